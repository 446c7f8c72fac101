//! Linux's interfaces, without any state of the mount.

pub mod blocking;
pub mod convert;
pub mod core_dumps;
pub mod detached_mount;
pub mod encoded_reply;
pub mod notifications;
pub mod own_executable;
pub mod priority_inheritance;
pub mod process;
pub mod request_buffer;
