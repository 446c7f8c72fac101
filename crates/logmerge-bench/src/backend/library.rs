//! A library client. Every operation resolves its whole path, as it does through a mount.

use std::io;

use logmerge_fs::{AttributeChanges, Caller, File, FileSystem, FileType, TimeChange};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;

use super::{Backend, OpenMode};

/// The longest time from an aged file's last write to its rename.
const MAX_MTIME_AGE_NANOS: u64 = 10_000_000_000;
/// The longest time from an aged file's creation to its last write.
const MAX_WRITE_NANOS: u64 = 100_000_000;

pub(crate) struct LibraryBackend(pub FileSystem);

impl Backend for LibraryBackend {
    const IS_BLOCKING: bool = false;
    type File = File;

    fn duplicate(&self) -> io::Result<Self> {
        let caller = self.0.caller();
        Ok(Self(self.0.with_caller(Caller { id: !caller.id, ..caller })))
    }

    async fn open_file(&mut self, path: &str, mode: OpenMode) -> io::Result<File> {
        match mode {
            OpenMode::CreateAndAppend => self.create_file(path).await,
            OpenMode::Read | OpenMode::Append => Ok(self.0.open_path(path).await?),
        }
    }

    async fn append_file(&mut self, file: &mut File, contents: &[u8]) -> io::Result<()> {
        Ok(file.append(contents).await.map(drop)?)
    }

    async fn read_file_at(&mut self, file: &mut File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        Ok(file.read_at(offset, length).await?.into())
    }

    async fn create_file(&mut self, path: &str) -> io::Result<File> {
        let (parent, name) = self.0.resolve_parent(path.as_ref()).await?;
        Ok(self.0.create(parent, name, 0o644).await?.0)
    }

    /// Resolves `directory` once, since `populate` measures merging and not path walks. Files that are created
    /// microseconds apart compress too well, so each gets the three distinct times of a pipeline's file.
    async fn create_empty_files(&mut self, directory: &str, names: &[String]) -> io::Result<()> {
        let parent = self.0.resolve_path(directory).await?;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(parent.0);
        for name in names {
            let attributes = self.0.mknod(parent, name, FileType::Regular, 0, 0o644).await?;
            let ctime = attributes.ctime.to_hybrid_time().unwrap_or_default();
            let mtime = ctime.saturating_sub(random.random_range(0..MAX_MTIME_AGE_NANOS));
            let atime = mtime.saturating_sub(random.random_range(0..MAX_WRITE_NANOS));
            let [atime, mtime] = [atime, mtime].map(|time| Some(TimeChange::At(time.into())));
            self.0
                .set_attributes(attributes.inode, AttributeChanges { atime, mtime, ..Default::default() })
                .await?;
        }
        Ok(())
    }

    async fn write_file(&mut self, file: &mut File, contents: &[u8]) -> io::Result<()> {
        Ok(file.write_at(0, contents).await?)
    }

    async fn sync_file(&mut self, file: &mut File) -> io::Result<()> {
        Ok(file.sync().await.map(drop)?)
    }

    async fn close_file(&mut self, file: File) -> io::Result<()> {
        drop(file);
        Ok(())
    }

    async fn read_file(&mut self, path: &str, expected_bytes: usize) -> io::Result<Vec<u8>> {
        Ok(self.0.open_path(path).await?.read_at(0, expected_bytes + 1).await?.into())
    }

    async fn get_file_size(&mut self, path: &str) -> io::Result<u64> {
        Ok(self.0.metadata(path).await?.size_bytes)
    }

    async fn rename_file(&mut self, path: &str, new_path: &str) -> io::Result<()> {
        Ok(self.0.rename_path(path, new_path).await?)
    }

    async fn remove_file(&mut self, path: &str) -> io::Result<()> {
        Ok(self.0.remove_file(path).await?)
    }

    async fn create_symlink(&mut self, path: &str, target: &str) -> io::Result<()> {
        let (parent, name) = self.0.resolve_parent(path.as_ref()).await?;
        Ok(self.0.symlink(parent, name, target, None).await.map(drop)?)
    }

    async fn read_symlink(&mut self, path: &str) -> io::Result<String> {
        let (parent, name) = self.0.resolve_parent(path.as_ref()).await?;
        let inode = self.0.lookup_inode(parent, name).await?;
        Ok(self.0.read_link(inode).await?.to_string_lossy().into_owned())
    }

    async fn create_directory(&mut self, path: &str) -> io::Result<()> {
        Ok(self.0.create_dir(path).await.map(drop)?)
    }

    async fn list_directory(&mut self, path: &str) -> io::Result<Vec<String>> {
        Ok(self
            .0
            .read_dir(path)
            .await?
            .iter()
            .map(|entry| entry.name.to_string_lossy().into_owned())
            .collect())
    }

    async fn remove_directory(&mut self, path: &str) -> io::Result<()> {
        Ok(self.0.remove_dir(path).await?)
    }

    async fn sync_directory(&mut self, _path: &str) -> io::Result<()> {
        Ok(self.0.commit().await.map(drop)?)
    }
}
