//! Errors that prevent a store from starting.

use std::io;

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StoreError {
    /// The data directory or the capacity is not valid for this store. Nothing was changed.
    #[error("open store failed: {0}")]
    Refused(String),
    #[error("open store failed: {0}")]
    Disk(io::Error),
    #[error(transparent)]
    Listen(io::Error),
    #[error("start thread failed: {0}")]
    StartThread(io::Error),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}
