//! Paces [`ServerMessage::ReceiveProgress`](logmerge_rpc::messages::ServerMessage::ReceiveProgress).

use std::time::Duration;

use tokio::time::Instant;

pub(crate) struct ProgressTimer {
    interval: Duration,
    start_time: Instant,
}

impl ProgressTimer {
    /// The interval is longer than that of the client's renewals, so a stream that keeps up gets no such message.
    pub fn new(client_lease: Duration) -> Self {
        Self { interval: client_lease / 8, start_time: Instant::now() }
    }

    /// Call it after each complete message.
    pub fn restart(&mut self) {
        self.start_time = Instant::now();
    }

    pub fn run_if_due(&mut self, report_progress: impl FnOnce()) {
        if self.start_time.elapsed() >= self.interval {
            self.restart();
            report_progress();
        }
    }
}
