//! Benchmark workloads for POSIX mounts and library clients. `docs/benchmarks.md` describes them and their reports.
//!
//! - A **host** is one `logmerge bench` process. Host 0 coordinates the phases and prints the report.
//! - A **client** is one mount or one library client.
//! - A **generator** is one thread of a client, which runs one operation at a time. Generators are numbered
//!   consecutively across all hosts.
//! - A **unit** is one file, or one task of `pipeline`. Its names, contents and lifetime are a function of the seed
//!   and its id, so generators exchange only ids and any of them can check it.
//! - A **handoff** asks a generator of another client to act on a unit.
//! - A **lost** host did not join, exited or was silent for too long. The run continues without it.

mod aged_tree;
mod args;
mod backend;
mod backlog;
mod checker;
mod command;
mod context;
mod generator;
mod handoffs;
mod merge_control;
mod monitor;
mod network;
mod progress;
mod replay;
mod report;
mod runner;
mod statistics;
mod summary;
#[cfg(test)]
mod tests;
mod time_series;
mod workloads;

pub use args::BenchArgs;
pub use command::run_benchmark;
