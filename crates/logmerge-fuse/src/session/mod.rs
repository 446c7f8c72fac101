//! The FUSE connection: its start, its features and its loop device.

mod backing_file;
pub mod block_mount;
pub mod device_commits;
mod device_writes;
pub mod negotiate;
pub mod requirements;
