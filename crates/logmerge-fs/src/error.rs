//! The error of every file system operation.

use std::{fmt, io};

use logmerge_client::{Blocked, ClientError};
use logmerge_format::FormatError;

/// The result of a file system operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An errno, with a message where the cause is not a plain POSIX condition such as a missing name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    errno: i32,
    message: Option<Box<str>>,
}

impl Error {
    /// Returns an error that displays as `message`.
    pub fn new(errno: i32, message: impl fmt::Display) -> Self {
        Self { errno, message: Some(format!("{message:#}").into()) }
    }

    /// Returns an error that displays as the system's description of `errno`.
    pub const fn from_errno(errno: i32) -> Self {
        Self { errno, message: None }
    }

    /// What the equivalent system call returns. `ESTALE` means that the inode no longer exists.
    pub fn errno(&self) -> i32 {
        self.errno
    }

    /// Whether the operation changed nothing and may succeed if repeated: the merge backlog is at its hard limit.
    pub fn is_retryable(&self) -> bool {
        self.errno == libc::EAGAIN
    }

    /// Whether the errno is `ENOENT`.
    pub fn is_not_found(&self) -> bool {
        self.errno == libc::ENOENT
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.message {
            Some(message) => formatter.write_str(message),
            None => io::Error::from_raw_os_error(self.errno).fmt(formatter),
        }
    }
}

impl std::error::Error for Error {}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let os_error = Self::from_raw_os_error(error.errno);
        if error.message.is_some() { Self::new(os_error.kind(), error) } else { os_error }
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        let errno = match error {
            ClientError::BacklogFull => libc::EAGAIN,
            ClientError::NoSpace => libc::ENOSPC,
            ClientError::Closed => libc::ENOTCONN,
            _ => libc::EIO,
        };
        Self::new(errno, error)
    }
}

/// The client discards this error and restarts the operation, so no caller sees it.
impl From<Blocked> for Error {
    fn from(_: Blocked) -> Self {
        Self::from_errno(libc::EINPROGRESS)
    }
}

impl From<FormatError> for Error {
    fn from(error: FormatError) -> Self {
        Self::new(libc::EIO, error)
    }
}

/// Fails with `errno` unless `condition` holds.
pub(crate) fn ensure(condition: bool, errno: i32) -> Result<()> {
    if condition { Ok(()) } else { Err(Error::from_errno(errno)) }
}
