//! Replicated state, locks, leases, admission and merge scheduling.

mod locks;
mod merge;

mod server;

mod session;
mod shards;

pub mod state;

pub use server::{Server, ServerFailure, ShardServer};
pub use state::{ClusterState, Command, Output};
