//! A copy in memory of everything that a snapshot shows.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, try_join_all};
use logmerge_check::workload::{Backend, SystemResult, WritePosition};
use logmerge_format::InodeNumber;
use logmerge_fs::{Attributes, FileType, RenameMode, Result, Snapshot};

/// The model workload makes sparse files of any size. Of a larger file, the image has the start of each data range.
const MAX_READ_BYTES: usize = 32 << 20;
const SPARSE_READ_BYTES: usize = 1 << 20;

#[derive(Clone, PartialEq)]
pub(super) struct ImageFile {
    pub attributes: Attributes,
    /// Of a symlink, its target.
    pub contents: Vec<u8>,
    xattrs: Vec<(OsString, Vec<u8>)>,
}

/// By absolute path.
#[derive(Clone, PartialEq)]
pub(super) struct Image(BTreeMap<PathBuf, ImageFile>);

async fn read_contents(snapshot: &Snapshot, attributes: &Attributes) -> Result<Vec<u8>> {
    let inode = attributes.inode;
    match attributes.file_type {
        FileType::Symlink => Ok(snapshot.read_link(inode).await?.into_os_string().into_encoded_bytes()),
        FileType::Regular if attributes.size_bytes <= MAX_READ_BYTES as u64 => {
            snapshot.read_at(inode, 0, MAX_READ_BYTES).await
        }
        FileType::Regular => {
            let (mut contents, mut offset) = (Vec::new(), 0);
            loop {
                offset = match snapshot.seek_data(inode, offset).await {
                    Err(error) if error.errno() == libc::ENXIO => return Ok(contents),
                    result => result?,
                };
                contents.extend(snapshot.read_at(inode, offset, SPARSE_READ_BYTES).await?);
                offset = snapshot.seek_hole(inode, offset).await?;
            }
        }
        _ => Ok(Vec::new()),
    }
}

fn read_subtree(
    snapshot: &Snapshot,
    path: PathBuf,
    inode: InodeNumber,
) -> BoxFuture<'_, Result<Vec<(PathBuf, ImageFile)>>> {
    Box::pin(async move {
        let attributes = snapshot.get_attributes(inode).await?;
        let mut xattrs = Vec::new();
        for name in snapshot.list_xattrs(inode).await? {
            let value = snapshot.get_xattr(inode, &name).await?;
            xattrs.push((name, value.to_vec()));
        }
        let mut files = Vec::new();
        if attributes.file_type == FileType::Directory {
            let entries = snapshot.list_entries(inode, None, u32::MAX as usize).await?;
            let reads =
                entries.iter().map(|entry| read_subtree(snapshot, path.join(&entry.name), entry.inode));
            files.extend(try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten());
        }
        let contents = read_contents(snapshot, &attributes).await?;
        files.push((path, ImageFile { attributes, contents, xattrs }));
        Ok(files)
    })
}

impl Image {
    pub async fn read_snapshot(snapshot: &Snapshot) -> Result<Self> {
        Ok(Self(BTreeMap::from_iter(read_subtree(snapshot, "/".into(), InodeNumber::ROOT).await?)))
    }

    /// Returns the first path at which the images differ.
    pub fn find_difference<'a>(&'a self, other: &'a Self) -> Option<&'a PathBuf> {
        self.0.keys().chain(other.0.keys()).find(|path| self.0.get(*path) != other.0.get(*path))
    }

    /// Returns `None` if `directory` does not exist.
    pub fn list_files(&self, directory: &Path) -> Option<Vec<(String, &ImageFile)>> {
        self.0.get(directory)?;
        let files = self.0.range(directory.to_owned()..).take_while(|(path, _)| path.starts_with(directory));
        let children = files.filter(|(path, _)| path.parent() == Some(directory));
        children.map(|(path, file)| Some((path.file_name()?.to_string_lossy().into_owned(), file))).collect()
    }
}

/// Lets the history workload read an image.
pub(super) struct ImageBackend {
    pub image: Image,
    pub root: PathBuf,
}

impl ImageBackend {
    fn get_file(&self, path: &str) -> SystemResult<&ImageFile> {
        self.image.0.get(&self.root.join(path)).ok_or(libc::ENOENT)
    }
}

#[async_trait]
impl Backend for ImageBackend {
    async fn read_file(&mut self, path: &str) -> SystemResult<Vec<u8>> {
        Ok(self.get_file(path)?.contents.clone())
    }

    fn has_atomic_reads(&self) -> bool {
        true
    }

    async fn list_directory(&mut self, path: &str) -> SystemResult<Vec<String>> {
        let files = self.image.list_files(&self.root.join(path)).ok_or(libc::ENOENT)?;
        Ok(files.into_iter().map(|(name, _)| name).collect())
    }

    async fn get_permissions(&mut self, path: &str) -> SystemResult<u32> {
        Ok(self.get_file(path)?.attributes.permissions)
    }

    async fn write_file(&mut self, _: &str, _: &[u8], _: WritePosition) -> SystemResult {
        Err(libc::EROFS)
    }

    async fn remove_file(&mut self, _: &str) -> SystemResult {
        Err(libc::EROFS)
    }

    async fn rename_path(&mut self, _: &str, _: &str, _: RenameMode) -> SystemResult {
        Err(libc::EROFS)
    }

    async fn create_directory(&mut self, _: &str, _: u32) -> SystemResult {
        Err(libc::EROFS)
    }

    async fn remove_directory(&mut self, _: &str) -> SystemResult {
        Err(libc::EROFS)
    }

    async fn set_permissions(&mut self, _: &str, _: u32) -> SystemResult {
        Err(libc::EROFS)
    }

    async fn commit_changes(&mut self) -> SystemResult {
        Ok(())
    }

    async fn resume_changes(&mut self) -> SystemResult {
        Ok(())
    }

    async fn sleep_for(&mut self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
