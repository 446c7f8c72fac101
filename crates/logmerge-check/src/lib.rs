//! File system checker and history checker.

pub mod fsck;
pub mod history;
pub mod workload;
