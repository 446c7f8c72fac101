//! Operations by path, named as in [`std::fs`].
//!
//! Paths and absolute symlink targets start at the root of this file system. A walk reads only directory entries,
//! so it takes no lock on the inodes or times of the directories that it crosses. A call whose directory is replaced
//! after the walk is repeated, so it does not fail with `ENOENT` on a path that always existed.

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
    ensure(current.is_directory() || !requires_directory(path), libc::ENOTDIR)?;
    Ok(current)
}

/// [`Path`] omits a final `.` from its components.
fn ends_with_dot(path: &Path) -> bool {
    path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/').find(|name| !name.is_empty()) == Some(b".")
}

fn requires_directory(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(b"/") || ends_with_dot(path)
}

fn split_path(path: &Path) -> Result<(&Path, &OsStr)> {
    (path.parent().zip(path.file_name()).filter(|_| !ends_with_dot(path)))
        .ok_or_else(|| Error::new(libc::EINVAL, format!("path does not end in a name (path={path:?})")))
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
        let (parent, name) = split_path(path)?;
        Ok((self.resolve_directory(parent).await?, name))
    }

    /// Passes the directories at `paths` to `call`. After `ENOENT`, repeats it if a path now names another directory.
    async fn call_with_directories<const COUNT: usize, T, F: Future<Output = Result<T>>>(
        &self,
        paths: [&Path; COUNT],
        call: impl Fn([InodeNumber; COUNT]) -> F,
    ) -> Result<T> {
        let mut previous_directories = None;
        loop {
            let mut directories = [InodeNumber::ROOT; COUNT];
            for (directory, path) in directories.iter_mut().zip(paths) {
                *directory = self.resolve_directory(path).await?;
            }
            ensure(previous_directories.replace(directories) != Some(directories), libc::ENOENT)?;
            match call(directories).await {
                Err(error) if error.is_not_found() => {}
                result => return result,
            }
        }
    }

    /// Like [`Self::call_with_directories`], for the parent and the last component of `path`.
    async fn call_with_parent<'a, T, F: Future<Output = Result<T>>>(
        &self,
        path: &'a Path,
        call: impl Fn(InodeNumber, &'a OsStr) -> F,
    ) -> Result<T> {
        let (parent_path, name) = split_path(path)?;
        self.call_with_directories([parent_path], move |[parent]| call(parent, name)).await
    }

    /// Fails unless the last component of `path` is a directory, and not a symlink to one.
    async fn check_directory_entry(&self, path: &Path) -> Result<()> {
        let (parent_path, name) = split_path(path)?;
        self.run(|operation| {
            let parent = walk_path(operation, parent_path)?;
            ensure(parent.is_directory(), libc::ENOTDIR)?;
            let entry = Entry::load(operation, &Entry::build_key(parent.inode, name)?, LockMode::Shared)?;
            ensure(entry.is_directory(), libc::ENOTDIR)
        })
        .await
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
        Ok(self.create_or_truncate(path.as_ref()).await?.0)
    }

    /// Also returns whether an existing file was truncated.
    async fn create_or_truncate(&self, path: &Path) -> Result<(File, bool)> {
        ensure(!requires_directory(path), libc::EISDIR)?;
        let open_or_create = |parent, name| self.open_or_create(parent, name, FILE_PERMISSIONS);
        let file = loop {
            match self.call_with_parent(path, open_or_create).await {
                Ok((file, _, true)) => return Ok((file, false)),
                Err(error) if error.errno() == libc::EEXIST => {}
                result => break result?.0,
            }
            if let Some(file) = self.open_if_named(path).await? {
                break file;
            }
        };
        file.set_size(0).await?;
        Ok((file, true))
    }

    /// Like [`Self::open_path`], but distinguishes an absent name, `None`, from a dangling symlink.
    async fn open_if_named(&self, path: &Path) -> Result<Option<File>> {
        let (parent_path, name) = split_path(path)?;
        let open = |operation: &mut Operation<'_>| {
            let key = Entry::build_key(walk_path(operation, parent_path)?.inode, name)?;
            if Entry::find(operation, &key, LockMode::Shared)?.is_none() {
                return Ok(None);
            }
            let entry = walk_path(operation, path)?;
            Inode::open_regular(operation, entry.inode).map(Some)
        };
        Ok(self.run(open).await?.map(|inode| File::new(self, inode)))
    }

    /// Returns the contents of a file.
    pub async fn read(&self, path: impl AsRef<Path>) -> Result<Vec<u8>> {
        Ok(self.open_path(path).await?.read_at(0, usize::MAX).await?.into())
    }

    /// Creates or truncates a file, and writes `contents`. A retryable error leaves an existing file unchanged, but can leave a
    /// new, empty one.
    pub async fn write(&self, path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> Result<()> {
        let (file, is_truncated) = self.create_or_truncate(path.as_ref()).await?;
        file.write_parts(0, contents.as_ref(), is_truncated).await
    }

    /// Creates a directory with the permissions 0o755. Its parent must exist.
    pub async fn create_dir(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        let mkdir = |parent, name| self.mkdir(parent, name, DIRECTORY_PERMISSIONS);
        Ok(self.call_with_parent(path.as_ref(), mkdir).await?.inode)
    }

    /// `mkdir -p`. Succeeds if other clients create the same directories at the same time.
    pub async fn create_dir_all(&self, path: impl AsRef<Path>) -> Result<InodeNumber> {
        let path = path.as_ref();
        let (mut prefix, mut directory) = (PathBuf::new(), InodeNumber::ROOT);
        for component in path.components() {
            prefix.push(component);
            directory = match self.resolve_directory(&prefix).await {
                Err(error) if error.is_not_found() => match self.create_dir(&prefix).await {
                    Err(error) if error.errno() == libc::EEXIST => self.resolve_directory(&prefix).await?,
                    result => result?,
                },
                result => result?,
            };
        }
        Ok(directory)
    }

    /// Returns every entry of a directory. [`list_entries`](Self::list_entries) lists in bounded memory.
    pub async fn read_dir(&self, path: impl AsRef<Path>) -> Result<Vec<DirectoryEntry>> {
        self.call_with_directories([path.as_ref()], |[directory]| {
            self.list_entries(directory, None, usize::MAX)
        })
        .await
    }

    /// Removes a name that is not a directory. A symlink is removed itself, and its target stays.
    pub async fn remove_file(&self, path: impl AsRef<Path>) -> Result<()> {
        if requires_directory(path.as_ref()) {
            return self.check_directory_entry(path.as_ref()).await.and(Err(Error::from_errno(libc::EISDIR)));
        }
        self.call_with_parent(path.as_ref(), |parent, name| self.unlink(parent, name)).await
    }

    /// Removes an empty directory.
    pub async fn remove_dir(&self, path: impl AsRef<Path>) -> Result<()> {
        self.call_with_parent(path.as_ref(), |parent, name| self.rmdir(parent, name)).await
    }

    /// Renames `from` to `to`, replacing `to` if it exists.
    pub async fn rename_path(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        let ((parent_path, name), (new_parent_path, new_name)) =
            (split_path(from.as_ref())?, split_path(to.as_ref())?);
        if requires_directory(from.as_ref()) || requires_directory(to.as_ref()) {
            self.check_directory_entry(from.as_ref()).await?;
        }
        self.call_with_directories([parent_path, new_parent_path], |[parent, new_parent]| {
            self.rename(parent, name, new_parent, new_name, RenameMode::Replace)
        })
        .await
    }
}
