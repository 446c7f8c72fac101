//! Inode numbers: free ones, open ones, and those being invalidated.

mod free;
mod invalidations;
mod open;

pub(crate) use self::free::{FreeInodes, get_group_tail};
pub(crate) use self::invalidations::RunningInvalidations;
pub(crate) use self::open::OpenInodes;
