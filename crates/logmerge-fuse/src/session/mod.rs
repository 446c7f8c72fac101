//! The FUSE connection: its start, its features and its commits.

mod backing_file;
pub mod block_mount;
pub mod commits;
pub mod device_commits;
pub mod negotiate;
pub mod requirements;
