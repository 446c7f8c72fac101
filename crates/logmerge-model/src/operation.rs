//! Operations and their results. Paths are relative to the target's root and never cross a symlink.

use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;

use logmerge_fs::{FileType, RenameMode};

/// Open files are identified by an index below this.
pub const HANDLE_COUNT: usize = 6;
/// Modification times below this many seconds were set explicitly; the clock gives only later ones.
pub const BACKDATED_SECONDS_LIMIT: i64 = 1_000_000;
/// Every new inode has these permissions, which no common umask changes.
pub const INITIAL_PERMISSIONS: u32 = 0o700;

/// Bytes whose debug form is their length and hash.
#[derive(Clone, PartialEq, Eq)]
pub struct Contents(pub Vec<u8>);

impl fmt::Debug for Contents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Contents(length={}, hash={:016x})",
            self.0.len(),
            xxhash_rust::xxh3::xxh3_64(&self.0)
        )
    }
}

#[derive(Clone, Debug)]
pub enum Operation {
    /// `O_CREAT | O_EXCL`. On success the new file replaces the one open under the handle index.
    Create(PathBuf, usize),
    Open(PathBuf, usize),
    /// `O_TMPFILE` in a directory.
    CreateUnnamed(PathBuf, usize),
    Close(usize),
    /// Fails with `EBADF` unless the handle index is that of an open file.
    OnFile(usize, FileOperation),
    /// Names the file of [`Self::CreateUnnamed`].
    LinkOpenFile(usize, PathBuf),
    Mkdir(PathBuf),
    Mkfifo(PathBuf),
    Symlink {
        path: PathBuf,
        target: PathBuf,
    },
    Link {
        from: PathBuf,
        to: PathBuf,
    },
    Rename {
        from: PathBuf,
        to: PathBuf,
        mode: RenameMode,
    },
    Unlink(PathBuf),
    Rmdir(PathBuf),
    Stat(PathBuf),
    ReadLink(PathBuf),
    List(PathBuf),
    Chmod(PathBuf, u32),
    SetXattr(PathBuf, OsString, Contents),
    GetXattr(PathBuf, OsString),
    RemoveXattr(PathBuf, OsString),
    ListXattrs(PathBuf),
}

impl Operation {
    /// Whether the operation can change the tree or a file.
    pub fn is_change(&self) -> bool {
        use Operation::*;
        match self {
            OnFile(_, operation) => {
                !matches!(operation, FileOperation::Read { .. } | FileOperation::Stat | FileOperation::Sync)
            }
            _ => !matches!(
                self,
                Open(..) | Close(_) | Stat(_) | ReadLink(_) | List(_) | GetXattr(..) | ListXattrs(_)
            ),
        }
    }
}

#[derive(Clone, Debug)]
pub enum FileOperation {
    Read { offset: u64, length: usize },
    Write { offset: u64, contents: Contents },
    Append(Contents),
    Truncate { size_bytes: u64 },
    PunchHole { offset: u64, length: u64 },
    SetMtime { seconds: i64 },
    Stat,
    Sync,
}

/// The part of `stat` that is the same on every file system.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    file_type: FileType,
    permissions: u32,
    link_count: u64,
    size_bytes: u64,
    backdated_mtime_seconds: Option<i64>,
}

impl Status {
    pub fn new(
        file_type: FileType,
        permissions: u32,
        link_count: u64,
        size_bytes: u64,
        mtime_seconds: i64,
    ) -> Self {
        let is_compared = file_type != FileType::Directory;
        Self {
            file_type,
            permissions,
            link_count: if is_compared { link_count } else { 0 },
            size_bytes: if is_compared { size_bytes } else { 0 },
            backdated_mtime_seconds: (mtime_seconds < BACKDATED_SECONDS_LIMIT).then_some(mtime_seconds),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Done,
    Status(Status),
    Contents(Contents),
    Target(PathBuf),
    /// Sorted.
    Entries(Vec<(OsString, FileType)>),
    /// Sorted.
    XattrNames(Vec<OsString>),
}

/// The error is an errno.
pub type Outcome = Result<Output, i32>;
