//! Clock, disk, network, randomness, metrics and configuration.
//!
//! Node code reaches the operating system only through [`Environment`], [`Disk`] and `tokio`'s tasks and timers,
//! so that a seeded simulation can run it unchanged.

mod address;
mod cluster_version;
mod config;
mod delayed_network;
mod disk;
mod environment;
mod executor;
mod inline_poll;
mod lock_timeouts;
mod metrics;
mod panics;
mod resolver;
mod settings;
pub mod simulated;
mod system;
mod system_disk;
mod task_pool;

pub use address::*;
pub use cluster_version::*;
pub use config::*;
pub use disk::*;
pub use environment::*;
pub use executor::*;
pub use inline_poll::{leave_inline_poll, poll_woken_futures, spawn_pollable, spawn_when_woken};
pub use lock_timeouts::*;
pub use metrics::*;
pub use panics::abort_on_uncaught_panics;
pub use settings::*;
pub use system_disk::*;
pub use task_pool::TaskPool;

/// A hash map whose iteration order is the same in every run.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// A hash set whose iteration order is the same in every run.
pub type HashSet<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;
