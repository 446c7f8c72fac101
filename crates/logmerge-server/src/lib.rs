//! Replicated state, locks, leases, admission and merge scheduling.

mod merge;

mod server;

#[path = "session_stub.rs"]
mod session;

pub mod state;

pub use server::{Server, ServerFailure};
pub use state::{ClusterState, Command, Output};
