//! Checks the promises of docs/using/guarantees.md from outside, on real processes and mounts.

mod disks;
mod final_checks;
mod harness;
pub mod history_file;
pub mod hooks;
mod injection;
pub mod load;
pub mod network;
mod nodes;
mod progress;
mod schedule;
mod snapshots;

pub use self::harness::{HarnessOptions, run_harness};
