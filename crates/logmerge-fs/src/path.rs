//! Operations by path, named as in [`std::fs`].
//!
//! Paths and absolute symlink targets start at the root of this file system. A walk reads only directory entries,
//! so it takes no lock on the inodes or times of the directories that it crosses.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use logmerge_client::{LockMode, Operation};
use logmerge_format::InodeNumber;

use crate::error::ensure;
use crate::inode::{Entry, Inode, read_symlink_target};
use crate::{Attributes, DirectoryEntry, Error, File, FileSystem, FileType, RenameMode, Result};

/// Symlinks that one walk follows, as on Linux.
const MAX_SYMLINK_COUNT: u32 = 40;
const FILE_PERMISSIONS: u32 = 0o644;
const DIRECTORY_PERMISSIONS: u32 = 0o755;

fn walk_path(operation: &mut Operation<'_>, path: &Path) -> Result<Entry> {
    walk_from(operation, Entry::for_directory(InodeNumber::ROOT), path, &mut 0)
}

fn walk_from(
    operation: &mut Operation<'_>,
    mut current: Entry,
    path: &Path,
    symlink_count: &mut u32,
) -> Result<Entry> {
    for component in path.components() {
        ensure(current.is_directory(), libc::ENOTDIR)?;
        current = match component {
            Component::RootDir | Component::Prefix(_) => Entry::for_directory(InodeNumber::ROOT),
            Component::CurDir => current,
            Component::ParentDir => {
                Entry::for_directory(Inode::load_directory(operation, current.inode)?.parent())
            }
            Component::Normal(name) => {
                let entry =
                    Entry::load(operation, &Entry::build_key(current.inode, name)?, LockMode::Shared)?;
                if entry.file_type == FileType::Symlink {
                    *symlink_count += 1;
                    ensure(*symlink_count <= MAX_SYMLINK_COUNT, libc::ELOOP)?;
                    let target = read_symlink_target(operation, entry.inode)?;
                    walk_from(operation, current, OsStr::from_bytes(&target).as_ref(), symlink_count)?
                } else {
                    entry
                }
            }
        };
    }
    Ok(current)
}

impl FileSystem {
    /// Returns the inode at `path`, following symlinks.
    pub async fn resolve_path(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        let path = path.as_ref();
        self.run(|operation| Ok(walk_path(operation, path)?.inode)).await
    }

    async fn resolve_directory(&self, path: &Path) -> Result<InodeNumber> {
        let entry = self.run(|operation| walk_path(operation, path)).await?;
        ensure(entry.is_directory(), libc::ENOTDIR).map(|()| entry.inode)
    }

    /// Returns the directory that contains `path`, and the last component.
    pub async fn resolve_parent<'a>(&self, path: &'a Path) -> Result<(InodeNumber, &'a OsStr)> {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return Err(Error::new(libc::EINVAL, format!("path does not end in a name (path={path:?})")));
        };
        Ok((self.resolve_directory(parent).await?, name))
    }

    /// `stat`.
    pub async fn metadata(&self, path: impl AsRef<Path>) -> Result<Attributes> {
        let path = path.as_ref();
        self.run(|operation| {
            let entry = walk_path(operation, path)?;
            Inode::load(operation, entry.inode, LockMode::Shared)?.read_attributes(operation)
        })
        .await
    }

    /// Opens an existing regular file.
    pub async fn open_path(&self, path: impl AsRef<Path>) -> Result<File> {
        let path = path.as_ref();
        let open = |operation: &mut Operation<'_>| {
            let entry = walk_path(operation, path)?;
            Inode::open_regular(operation, entry.inode)
        };
        Ok(File::new(self, self.run(open).await?))
    }

    /// Opens a file as `O_CREAT | O_TRUNC` does, except that a dangling symlink fails with `ENOENT`.
    pub async fn create_path(&self, path: impl AsRef<Path>) -> Result<File> {
        let path = path.as_ref();
        let (parent, name) = self.resolve_parent(path).await?;
        let file = match self.open_or_create(parent, name, FILE_PERMISSIONS).await {
            Ok((file, _, true)) => return Ok(file),
            Err(error) if error.errno() == libc::EEXIST => self.open_path(path).await?,
            result => result?.0,
        };
        file.set_size(0).await?;
        Ok(file)
    }

    /// Returns the contents of a file.
    pub async fn read(&self, path: impl AsRef<Path>) -> Result<Vec<u8>> {
        Ok(self.open_path(path).await?.read_at(0, usize::MAX).await?.into())
    }

    /// Creates or truncates a file, and writes `contents`.
    pub async fn write(&self, path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> Result<()> {
        self.create_path(path).await?.write_at(0, contents.as_ref()).await
    }

    /// Creates a directory with the permissions 0o755. Its parent must exist.
    pub async fn create_dir(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        let (parent, name) = self.resolve_parent(path.as_ref()).await?;
        Ok(self.mkdir(parent, name, DIRECTORY_PERMISSIONS).await?.inode)
    }

    /// `mkdir -p`. Succeeds if other clients create the same directories at the same time.
    pub async fn create_dir_all(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        let path = path.as_ref();
        let (mut prefix, mut directory) = (PathBuf::new(), InodeNumber::ROOT);
        for component in path.components() {
            prefix.push(component);
            directory = match self.resolve_directory(&prefix).await {
                Err(error) if error.is_not_found() => {
                    match self.mkdir(directory, component, DIRECTORY_PERMISSIONS).await {
                        Err(error) if error.errno() == libc::EEXIST => {
                            self.resolve_directory(&prefix).await?
                        }
                        result => result?.inode,
                    }
                }
                result => result?,
            };
        }
        Ok(directory)
    }

    /// Returns every entry of a directory. [`list_entries`](Self::list_entries) lists in bounded memory.
    pub async fn read_dir(&self, path: impl AsRef<Path>) -> Result<Vec<DirectoryEntry>> {
        self.list_entries(self.resolve_directory(path.as_ref()).await?, None, usize::MAX).await
    }

    /// Removes a name that is not a directory. A symlink is removed itself, and its target stays.
    pub async fn remove_file(&self, path: impl AsRef<Path>) -> Result<()> {
        let (parent, name) = self.resolve_parent(path.as_ref()).await?;
        self.unlink(parent, name).await
    }

    /// Removes an empty directory.
    pub async fn remove_dir(&self, path: impl AsRef<Path>) -> Result<()> {
        let (parent, name) = self.resolve_parent(path.as_ref()).await?;
        self.rmdir(parent, name).await
    }

    /// Renames `from` to `to`, replacing `to` if it exists.
    pub async fn rename_path(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        let (parent, name) = self.resolve_parent(from.as_ref()).await?;
        let (new_parent, new_name) = self.resolve_parent(to.as_ref()).await?;
        self.rename(parent, name, new_parent, new_name, RenameMode::Replace).await
    }
}
