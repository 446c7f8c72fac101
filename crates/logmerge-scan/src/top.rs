//! Finds the inode at which a scan starts. Its path must name it in the scan's view, since the output has that path.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use logmerge_btree::{MergedCursor, NodeReader};
use logmerge_format::{EntryValue, FixedValue, InodeNumber, InodeValue, Key, KeyRange, MAX_NAME_BYTES};
use logmerge_fs::FileType;
use logmerge_rpc::messages::HeldViewRoots;
use logmerge_runtime::Executor;

use crate::ScanError;

/// Symlinks that one path may have, as on Linux.
const MAX_SYMLINK_COUNT: u32 = 40;

#[derive(Clone, Debug)]
pub enum Top {
    Inode(InodeNumber),
    /// An absolute path in the file system. Symlinks are followed.
    Path(PathBuf),
    /// A path on this machine that named `inode` before the clients' commits. Only the kernel can resolve it, so the scan fails with
    /// [`ScanError::TopReplaced`] unless it still does so once the view is held.
    MountedPath {
        path: PathBuf,
        inode: InodeNumber,
    },
}

impl Top {
    pub(crate) async fn find_inode(
        &self,
        nodes: &NodeReader,
        roots: &HeldViewRoots,
        executor: Executor,
    ) -> Result<InodeNumber, ScanError> {
        match self.clone() {
            Self::Inode(inode) => Ok(inode),
            Self::Path(path) => PathResolver { nodes, roots, path: &path }.resolve_path().await,
            Self::MountedPath { path, inode } => {
                let check_path = move || match path.metadata() {
                    Ok(metadata) if metadata.ino() == inode.0 => Ok(inode),
                    _ => Err(ScanError::TopReplaced(path)),
                };
                executor.run_blocking(check_path).await
            }
        }
    }
}

struct PathResolver<'a> {
    nodes: &'a NodeReader,
    roots: &'a HeldViewRoots,
    path: &'a Path,
}

/// Returns the names of `path`, last first. A slash at its start or end gives an empty one.
fn split_names(path: &OsStr) -> impl Iterator<Item = Vec<u8>> {
    path.as_bytes().rsplit(|byte| *byte == b'/').map(<[u8]>::to_vec)
}

impl PathResolver<'_> {
    fn create_error(&self, errno: i32) -> ScanError {
        ScanError::InvalidTopPath { path: self.path.to_owned(), source: io::Error::from_raw_os_error(errno) }
    }

    async fn read_value(&self, key: Key) -> Result<Bytes, ScanError> {
        let roots = self.roots.log_roots.iter().map(|(_, root)| *root).chain(self.roots.main_root);
        let mut cursor = MergedCursor::open(self.nodes, roots.collect(), &KeyRange::for_key(key), 0).await?;
        cursor.next_item().await?.and_then(|item| item.value).ok_or_else(|| self.create_error(libc::ENOENT))
    }

    async fn resolve_path(&self) -> Result<InodeNumber, ScanError> {
        let mut names = Vec::from_iter(split_names(self.path.as_os_str()));
        let (mut inode, mut is_directory, mut symlink_count) = (InodeNumber::ROOT, true, 0);
        while let Some(name) = names.pop() {
            match &name[..] {
                _ if !is_directory => return Err(self.create_error(libc::ENOTDIR)),
                _ if name.len() > MAX_NAME_BYTES => return Err(self.create_error(libc::ENAMETOOLONG)),
                b"" | b"." => {}
                b".." => {
                    inode = InodeNumber(
                        InodeValue::decode(&self.read_value(Key::for_inode(inode)).await?)?.parent_or_device,
                    )
                }
                name => {
                    let entry = EntryValue::decode(&self.read_value(Key::for_entry(inode, name)).await?)?;
                    if entry.file_type != FileType::Symlink as u8 {
                        (inode, is_directory) = (InodeNumber(entry.inode), entry.is_directory());
                        continue;
                    }
                    symlink_count += 1;
                    if symlink_count > MAX_SYMLINK_COUNT {
                        return Err(self.create_error(libc::ELOOP));
                    }
                    let target = self.read_value(Key::for_symlink(InodeNumber(entry.inode))).await?;
                    names.extend(split_names(OsStr::from_bytes(&target)));
                    if target.starts_with(b"/") {
                        inode = InodeNumber::ROOT;
                    }
                }
            }
        }
        Ok(inode)
    }
}
