//! One module for each command: its `Arguments` and its `run` function.

pub mod clients;
pub mod cluster;
pub mod credentials;
pub mod discard;
pub mod faults;
pub mod format;
pub mod fsck;
pub mod generate;
pub mod merge;
pub mod mount;
pub mod quota;
pub mod recover;
pub mod resume;
pub mod scan;
pub mod server;
pub mod servers;
pub mod shard_server;
pub mod snapshot;
mod snapshot_mount;
pub mod status;
pub mod store;
pub mod stores;
pub mod top;
pub mod umount;
pub mod upgrade;
pub mod worker;
