//! Locks, leases, admission and merge scheduling.

mod locks;
mod merge;

mod server;

mod session;
mod shards;

pub use logmerge_state::{ClusterState, Command, HostState, Output, ShardServerState};
pub use server::{Server, ServerFailure, ShardServer};
