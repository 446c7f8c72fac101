//! This client's part in directories that several clients write.

use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber, Key};
use logmerge_rpc::messages::WriterProbe;

use super::State;
use crate::locks::PendingProbe;

impl State {
    pub fn queue_writer_probe(&mut self, probe: WriterProbe, window: Duration) {
        self.metrics.writer_probes.inc();
        let ctime = self.get_own_ctime(probe.directory);
        let received_time = self.read_clock().max(ctime);
        let (now, idle_duration) = (self.get_monotonic_time(), Duration::from_nanos(received_time - ctime));
        let writer_window = self.environment.settings.compute_lock_timeouts().writer_window;
        let [idle_deadline, blocked_deadline] =
            [window, writer_window].map(|window| now + window.saturating_sub(idle_duration));
        self.writer_probes.add_probe(PendingProbe { probe, received_time, idle_deadline, blocked_deadline });
        self.answer_writer_probes();
        if !self.writer_probes.is_empty() {
            self.signals.probe_received.notify_one();
        }
    }

    /// The ctime of this client's last change to a shared directory. May be 0 if that is older than `writer_window`.
    fn get_own_ctime(&self, directory: InodeNumber) -> HybridTime {
        let uncommitted =
            self.items.get_uncommitted(&Key::for_directory_time(directory)).and_then(|change| change.ctime);
        uncommitted.or(self.shards.get_committed_ctime(directory)).unwrap_or(0)
    }

    pub fn answer_writer_probes(&mut self) {
        let mut probes = std::mem::take(&mut self.writer_probes);
        let get_own_ctime = |directory| self.get_own_ctime(directory);
        for (directory, answer) in
            probes.take_answers(self.get_monotonic_time(), &self.operations, get_own_ctime)
        {
            self.shards.send_to_shard(&Key::for_directory_time(directory), answer);
        }
        self.writer_probes = probes;
    }
}
