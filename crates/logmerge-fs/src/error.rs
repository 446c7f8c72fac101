//! The error of every file system operation.

use std::{fmt, io};

use logmerge_client::{Blocked, ClientError};
use logmerge_format::{FormatError, InodeNumber, QuotaId};

/// The result of a file system operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The cause of an [`Error`], by what the caller does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// A plain POSIX condition, such as a missing name or a full file system, with its errno.
    Posix(i32),
    /// The merge backlog is at its hard limit. Nothing has changed; retry later. A call that has
    /// already had an effect, such as a write of several parts, waits instead.
    BacklogFull,
    /// The call would exceed a limit of this user, group or project. Its errno is `EDQUOT`.
    QuotaExceeded(QuotaId),
    /// A fence discarded a change or an advisory lock. Reopen the file, [resume](crate::FileSystem::resume) and
    /// repeat the work.
    Fenced,
    /// Stored data is invalid or is missing on every replica. Run `fsck`.
    Corruption,
    /// Every server refused the credentials, the cluster id or the protocol version.
    Refused,
    /// The client is closed.
    Closed,
    /// The file does not have the size that [`WritePosition::EndAt`](crate::WritePosition::EndAt) expects.
    UnexpectedSize,
    /// The directory that a removal or a rename expects at a name has another name by now.
    DirectoryMoved,
    /// The client discards this error and restarts the operation, so no caller sees it.
    #[doc(hidden)]
    Blocked,
}

/// A kind, with a message where the cause is not a plain POSIX condition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    kind: ErrorKind,
    message: Option<Box<str>>,
    deleted_inode: Option<InodeNumber>,
}

impl Error {
    /// Returns an error that displays as `message`.
    pub fn new(errno: i32, message: impl fmt::Display) -> Self {
        Self::with_kind(ErrorKind::Posix(errno), message)
    }

    /// Returns an error that displays as `message`.
    pub fn with_kind(kind: ErrorKind, message: impl fmt::Display) -> Self {
        Self { kind, message: Some(format!("{message:#}").into()), deleted_inode: None }
    }

    pub(crate) fn for_deleted_inode(inode: InodeNumber) -> Self {
        let error = Self::new(libc::ESTALE, format!("inode was deleted (inode={inode})"));
        Self { deleted_inode: Some(inode), ..error }
    }

    /// The inode whose deletion has caused this `ESTALE`.
    pub fn deleted_inode(&self) -> Option<InodeNumber> {
        self.deleted_inode
    }

    /// Returns an error that displays as the system's description of `errno`.
    pub const fn from_errno(errno: i32) -> Self {
        Self { kind: ErrorKind::Posix(errno), message: None, deleted_inode: None }
    }

    /// The cause.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    /// What the equivalent system call returns. `ESTALE` means that the inode no longer exists.
    pub fn errno(&self) -> i32 {
        match self.kind {
            ErrorKind::Posix(errno) => errno,
            ErrorKind::BacklogFull | ErrorKind::UnexpectedSize => libc::EAGAIN,
            ErrorKind::Fenced | ErrorKind::Corruption | ErrorKind::Refused | ErrorKind::Blocked => libc::EIO,
            ErrorKind::QuotaExceeded(_) => libc::EDQUOT,
            ErrorKind::Closed => libc::ENOTCONN,
            ErrorKind::DirectoryMoved => libc::EBUSY,
        }
    }

    /// Whether the operation changed nothing and may succeed if repeated: the merge backlog is at its hard limit.
    pub fn is_retryable(&self) -> bool {
        self.kind == ErrorKind::BacklogFull
    }

    /// Whether the errno is `ENOENT`.
    pub fn is_not_found(&self) -> bool {
        self.kind == ErrorKind::Posix(libc::ENOENT)
    }
}

impl From<ErrorKind> for Error {
    fn from(kind: ErrorKind) -> Self {
        Self { kind, message: None, deleted_inode: None }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.message {
            Some(message) => formatter.write_str(message),
            None => io::Error::from_raw_os_error(self.errno()).fmt(formatter),
        }
    }
}

impl std::error::Error for Error {}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let os_error = Self::from_raw_os_error(error.errno());
        if error.message.is_some() { Self::new(os_error.kind(), error) } else { os_error }
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        let kind = match error {
            ClientError::BacklogFull => ErrorKind::BacklogFull,
            ClientError::NoSpace => ErrorKind::Posix(libc::ENOSPC),
            ClientError::QuotaExceeded(id) => ErrorKind::QuotaExceeded(id),
            ClientError::IncompleteDowngrade => ErrorKind::Posix(libc::EIO),
            ClientError::TooManyLocks => ErrorKind::Posix(libc::ENOLCK),
            ClientError::Fenced => ErrorKind::Fenced,
            ClientError::Closed | ClientError::UnsupportedVersion(_) => ErrorKind::Closed,
            ClientError::Refused(_) => ErrorKind::Refused,
            ClientError::Read(_) | ClientError::InvalidItem { .. } => ErrorKind::Corruption,
            ClientError::Blocked(_) => ErrorKind::Blocked,
        };
        Self::with_kind(kind, error)
    }
}

impl From<Blocked> for Error {
    fn from(_: Blocked) -> Self {
        ErrorKind::Blocked.into()
    }
}

impl From<FormatError> for Error {
    fn from(error: FormatError) -> Self {
        Self::with_kind(ErrorKind::Corruption, error)
    }
}

/// Fails with `errno` unless `condition` holds.
pub(crate) fn ensure(condition: bool, errno: i32) -> Result<()> {
    if condition { Ok(()) } else { Err(Error::from_errno(errno)) }
}
