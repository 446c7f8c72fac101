//! The FUSE connection: its start, its features and its last commit.

pub mod block_mount;
pub mod commits;
pub mod negotiate;
