//! Linux's interfaces, without any state of the mount.

pub mod convert;
pub mod notifications;
pub mod process;
