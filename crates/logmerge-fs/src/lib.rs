//! POSIX operations on items: the public library API.
#![allow(unused)]

mod error;
mod types;

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

pub use bytes::Bytes;
pub use error::*;
pub use logmerge_format::{InodeNumber, MAX_NAME_BYTES, Sequence, Timestamp};
use logmerge_rpc::Transport;
pub use types::*;

#[derive(Clone, Debug)]
pub struct Options {
    /// Identifies this client in the servers' logs.
    pub name: String,
    /// Owns new inodes by default, and the root directory if this client is the first.
    pub owner: Owner,
    /// At the hard backlog limit, wait (as a mount must) instead of returning a retryable error.
    pub wait_for_admission: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { name: "library".into(), owner: Owner::default(), wait_for_admission: false }
    }
}

impl Options {
    /// The options of a mount: owned by this process's user, and waiting for admission.
    pub fn for_mount(name: impl Into<String>) -> Self {
        Self { name: name.into(), owner: Owner::for_process(), wait_for_admission: true }
    }
}

/// One client. Cheap to clone.
#[derive(Clone)]
pub struct FileSystem {}

/// An open regular file. Dropping it closes it.
pub struct File {}

impl File {
    pub fn inode(&self) -> InodeNumber {
        todo!()
    }
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        todo!()
    }
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        todo!()
    }
    pub async fn append(&self, data: &[u8]) -> Result<u64> {
        todo!()
    }
    pub async fn sync(&self) -> Result<Sequence> {
        todo!()
    }
}

impl FileSystem {
    pub async fn connect(transport: Transport, options: Options) -> Result<Self> {
        todo!()
    }
    /// Connects as this process's user, given the path of `cluster.toml`.
    pub async fn connect_with_config(config_path: impl AsRef<Path>) -> Result<Self> {
        todo!()
    }
    pub async fn commit(&self) -> Result<Sequence> {
        todo!()
    }
    pub async fn close(&self) -> Result<()> {
        todo!()
    }

    // By inode. The root is `InodeNumber::ROOT`.
    pub async fn lookup(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<Attributes> {
        todo!()
    }
    pub async fn get_attributes(&self, inode: InodeNumber) -> Result<Attributes> {
        todo!()
    }
    pub async fn set_attributes(&self, inode: InodeNumber, changes: AttributeChanges) -> Result<Attributes> {
        todo!()
    }
    /// `O_CREAT | O_EXCL`.
    pub async fn create(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        options: impl Into<CreateOptions>,
    ) -> Result<(File, Attributes)> {
        todo!()
    }
    pub async fn open(&self, inode: InodeNumber) -> Result<File> {
        todo!()
    }
    pub async fn mkdir(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        options: impl Into<CreateOptions>,
    ) -> Result<Attributes> {
        todo!()
    }
    pub async fn symlink(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        target: impl AsRef<Path>,
        owner: Option<Owner>,
    ) -> Result<Attributes> {
        todo!()
    }
    pub async fn read_link(&self, inode: InodeNumber) -> Result<PathBuf> {
        todo!()
    }
    pub async fn link(
        &self,
        inode: InodeNumber,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
    ) -> Result<Attributes> {
        todo!()
    }
    pub async fn unlink(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<()> {
        todo!()
    }
    pub async fn rmdir(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<()> {
        todo!()
    }
    pub async fn rename(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        new_parent: InodeNumber,
        new_name: impl AsRef<OsStr>,
        mode: RenameMode,
    ) -> Result<()> {
        todo!()
    }
    /// Up to `limit` entries in name order; an empty result is the end.
    pub async fn list_entries(
        &self,
        directory: InodeNumber,
        after_name: Option<&OsStr>,
        limit: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        todo!()
    }

    // By path, relative to the root, named as in `std::fs`.
    pub async fn resolve_path(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        todo!()
    }
    pub async fn metadata(&self, path: impl AsRef<Path>) -> Result<Attributes> {
        todo!()
    }
    pub async fn open_path(&self, path: impl AsRef<Path>) -> Result<File> {
        todo!()
    }
    /// `O_CREAT | O_TRUNC`.
    pub async fn create_path(&self, path: impl AsRef<Path>) -> Result<File> {
        todo!()
    }
    pub async fn read(&self, path: impl AsRef<Path>) -> Result<Vec<u8>> {
        todo!()
    }
    pub async fn write(&self, path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> Result<()> {
        todo!()
    }
    pub async fn create_dir(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        todo!()
    }
    pub async fn create_dir_all(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        todo!()
    }
    pub async fn read_dir(&self, path: impl AsRef<Path>) -> Result<Vec<DirectoryEntry>> {
        todo!()
    }
    pub async fn remove_file(&self, path: impl AsRef<Path>) -> Result<()> {
        todo!()
    }
    pub async fn remove_dir(&self, path: impl AsRef<Path>) -> Result<()> {
        todo!()
    }
    pub async fn rename_path(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        todo!()
    }
}
