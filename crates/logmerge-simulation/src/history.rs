//! Records the clients' requests and the servers' events, and prints the log lines that `RUST_LOG` selects.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use logmerge_check::history::{HistoryReport, ProcessId, Record, check_history, parse_event};
use logmerge_check::workload::Recorder;
use logmerge_runtime::Metrics;
use logmerge_state::EVENT_TARGET;
use logmerge_testkit::Scheduler;
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::Level;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

use crate::space::SpaceShortages;

#[derive(Clone)]
pub struct History {
    scheduler: Scheduler,
    last_time: Arc<Mutex<u64>>,
    records: Arc<Mutex<Vec<Record>>>,
    /// The time and the JSON log line of each event.
    events: watch::Sender<Vec<(u64, String)>>,
    pub(crate) shortages: SpaceShortages,
    process_metrics: Arc<Mutex<BTreeMap<ProcessId, Arc<Metrics>>>>,
}

impl History {
    /// Records the events of this thread until the guard is dropped.
    pub(crate) fn start_recording(scheduler: Scheduler) -> (Self, DefaultGuard) {
        let (last_time, records, events, shortages, process_metrics) = Default::default();
        let history = Self { scheduler, last_time, records, events, shortages, process_metrics };
        let writer = history.clone();
        let events = fmt::layer()
            .json()
            .flatten_event(true)
            .without_time()
            .with_current_span(false)
            .with_span_list(false)
            .with_writer(move || writer.clone());
        let output = fmt::layer().with_ansi(false).with_timer(history.clone()).with_test_writer();
        let subscriber = tracing_subscriber::registry()
            .with(events.with_filter(Targets::new().with_target(EVENT_TARGET, Level::DEBUG)))
            .with(output.with_filter(EnvFilter::builder().from_env_lossy()));
        (history, tracing::subscriber::set_default(subscriber))
    }

    /// Returns a function that tells whether `ENOSPC` is a correct result of a call that starts now.
    pub(crate) fn watch_for_shortage(&self) -> impl Fn() -> bool {
        let start_time = self.scheduler.get_time();
        move || self.shortages.has_shortage_between(start_time, self.scheduler.get_time())
    }

    pub(crate) fn get_records(&self) -> Vec<Record> {
        self.records.lock().clone()
    }

    pub(crate) fn count_events_containing(&self, pattern: &str) -> u64 {
        self.events.borrow().iter().filter(|(_, line)| line.contains(pattern)).count() as u64
    }

    pub(crate) fn add_process_metrics(&self, process_id: ProcessId, metrics: Arc<Metrics>) {
        self.process_metrics.lock().insert(process_id, metrics);
    }

    pub(crate) fn check_promises(&self) -> HistoryReport {
        let mut records = self.get_records();
        // An unrecorded change explains a failed commit only if a replay of that process has dropped an operation.
        for record in &mut records {
            if let Record::Start { process_id, has_unrecorded_changes: has_changes @ true, .. } = record {
                let metrics = &self.process_metrics.lock()[process_id];
                *has_changes = metrics.read_counter("client_dropped_operations") > Some(0);
            }
        }
        let lines = self.events.borrow();
        let events = lines.iter().map(|(time, line)| parse_event(line, *time).ok().flatten().expect(line));
        check_history(&records, &events.collect::<Vec<_>>(), 0)
    }

    /// Returns the line of the next event called `name`.
    pub async fn wait_for_event(&self, name: &str) -> String {
        let (mut receiver, pattern) = (self.events.subscribe(), format!(r#""event":{name:?}"#));
        loop {
            let seen_count = receiver.borrow_and_update().len();
            receiver.changed().await.expect("self holds the sender");
            if let Some((_, line)) =
                receiver.borrow()[seen_count..].iter().find(|(_, line)| line.contains(&pattern))
            {
                return line.clone();
            }
        }
    }
}

impl Recorder for History {
    /// Simulated nanoseconds, made distinct.
    fn get_time(&self) -> u64 {
        let mut last_time = self.last_time.lock();
        *last_time = (*last_time + 1).max(self.scheduler.get_time().as_nanos() as u64);
        *last_time
    }

    fn append_record(&self, record: Record) {
        tracing::debug!(?record);
        self.records.lock().push(record);
    }
}

impl io::Write for History {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.events
            .send_modify(|events| events.push((self.get_time(), String::from_utf8_lossy(line).into())));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl FormatTime for History {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        write!(writer, "{:.3}", self.scheduler.get_time().as_secs_f64())
    }
}
