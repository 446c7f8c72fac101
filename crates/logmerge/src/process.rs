//! Process-wide state: logging, panics, limits, signals and standard output.

use std::fmt::Display;
use std::io::{self, Write};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::log_writer::LogWriter;

/// Starts the message of a command that fails.
pub const ERROR_PREFIX: &str = "error: ";
pub const NODE_LOG_FILTER: &str = "info,fuser=error,openraft=off";
/// The voters log the events of the replicated state.
pub const SHARD_SERVER_LOG_FILTER: &str = "info,logmerge::event=off";

/// `default_log_filter` applies unless `RUST_LOG` is set. With `has_log_thread`, logging never blocks for long.
pub fn initialize_process(default_log_filter: &str, has_log_thread: bool) -> io::Result<()> {
    let log_writer = match has_log_thread {
        true => BoxMakeWriter::new(LogWriter::start(io::stderr())?),
        false => BoxMakeWriter::new(io::stderr),
    };
    let log_filter = std::env::var("RUST_LOG").unwrap_or_else(|_| default_log_filter.into());
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_env_filter(log_filter)
        .with_writer(log_writer)
        .log_internal_errors(false)
        .init();

    logmerge_runtime::abort_on_uncaught_panics();

    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?)
}

/// Keeps the process running when its terminal closes, or a log rotation signals it. Tokio's handler outlasts its listener.
pub fn ignore_hangups() -> io::Result<()> {
    signal(SignalKind::hangup()).map(drop)
}

/// Returns a future that completes at the first SIGTERM or SIGINT after this call.
pub fn watch_termination() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        let signal = tokio::select! {
            _ = terminate.recv() => "SIGTERM",
            _ = interrupt.recv() => "SIGINT",
        };
        tracing::info!(signal, process_id = std::process::id(), "stopping");
    })
}

/// Whether `log_line` is the one that [`watch_termination`] writes in the process `process_id`.
pub fn is_termination_record(log_line: &str, process_id: i32) -> bool {
    serde_json::from_str::<serde_json::Value>(log_line)
        .is_ok_and(|record| record["message"] == "stopping" && record["process_id"] == process_id)
}

/// Returns `HOST:DETAIL`, which identifies a client or a worker in the servers' logs.
pub fn format_node_name(detail: impl Display) -> String {
    format!("{}:{detail}", rustix::system::uname().nodename().to_string_lossy())
}

/// Unlike `println!`, does not panic if standard output is closed.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}
