//! This client's part in directories that several clients write.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber, Key};
use logmerge_rpc::messages::{ClientLockMessage, LockMode, WriterProbe};

use crate::Client;
use crate::client::Shared;
use crate::state::State;

/// Pending probes are checked this often in each `writer_window`, so that operations need not look for them.
const PROBE_CHECKS_PER_WINDOW: u32 = 50;

pub(crate) struct PendingProbe {
    probe: WriterProbe,
    /// Not below the ctime of any change that preceded the probe.
    received_time: HybridTime,
    /// One `writer_window` after the last of those changes, on the monotonic clock.
    deadline: Duration,
}

impl Client {
    /// Whether this client may write the time of `directory` but not read it.
    pub fn is_concurrent_writer(&self, directory: InodeNumber) -> bool {
        self.shared.state.lock().locks.get_mode(&Key::for_directory_time(directory))
            == Some(LockMode::ConcurrentWrite)
    }
}

impl State {
    pub fn queue_writer_probe(&mut self, probe: WriterProbe) {
        self.metrics.writer_probes.inc();
        let ctime = self.get_own_ctime(probe.directory);
        let received_time = self.read_clock().max(ctime);
        let window = self.environment.settings.compute_lock_timeouts().writer_window;
        let deadline =
            self.get_monotonic_time() + window.saturating_sub(Duration::from_nanos(received_time - ctime));
        self.pending_probes.push(PendingProbe { probe, received_time, deadline });
        self.signals.probe_received.notify_one();
    }

    fn answer_writer_probes(&mut self) {
        for pending @ PendingProbe { probe, received_time, deadline } in
            std::mem::take(&mut self.pending_probes)
        {
            let key = Key::for_directory_time(probe.directory);
            let is_writing = self.get_own_ctime(probe.directory) > received_time;
            // The next change may follow a read that waits for this answer.
            let is_reading = || {
                let mut locks = self
                    .operations
                    .values()
                    .flat_map(|context| context.locks.iter().chain(&context.new_locks));
                locks.any(|(range, mode)| *mode == LockMode::Shared && range.contains(&key))
            };
            if is_writing || self.get_monotonic_time() >= deadline || is_reading() {
                self.send_to_shard(&key, ClientLockMessage::WriterProbed { probe, is_writing });
            } else {
                self.pending_probes.push(pending);
            }
        }
    }
}

pub(crate) async fn run_writer_probes(shared: Arc<Shared>) {
    let check_interval = shared.settings().compute_lock_timeouts().writer_window / PROBE_CHECKS_PER_WINDOW;
    loop {
        shared.signals.probe_received.notified().await;
        while !shared.state.read().pending_probes.is_empty() {
            tokio::time::sleep(check_interval).await;
            shared.state.lock().answer_writer_probes();
        }
    }
}
