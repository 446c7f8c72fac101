//! Open directories, and directories that another node has moved, removed or given to another owner.

pub mod inode_events;
pub mod lookup_barrier;
pub mod move_retries;
pub mod moved_directories;
pub mod open_directories;
pub mod owners;
pub mod pruning;
pub mod stale;
pub mod working_directories;
