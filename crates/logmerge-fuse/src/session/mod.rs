//! The FUSE connection: its features, its threads and its end.

pub mod block_mount;
pub mod core_dumps;
pub mod negotiate;
pub mod placement;
pub mod request_buffer;
pub mod shutdown;
