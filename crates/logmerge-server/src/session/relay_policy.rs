//! Decides whether sessions are relayed. A relay adds a network hop to each commit, so it is used only while the leader would
//! otherwise be short of packets.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use logmerge_runtime::Settings;

#[derive(Default)]
pub(super) struct RelayPolicy {
    /// Since the last measurement.
    request_count: AtomicU64,
    is_busy: AtomicBool,
}

impl RelayPolicy {
    pub fn record_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn is_leader_busy(&self, settings: &Settings) -> bool {
        settings.relay_request_rate == 0 || self.is_busy.load(Ordering::Relaxed)
    }

    /// The leader is busy from `relay_request_rate` on, until the rate has been below half of that for three leases.
    pub async fn measure_rate(&self, settings: &Settings) {
        let (interval, mut quiet_duration) = (settings.lease / 10, Duration::ZERO);
        let limit = settings.relay_request_rate as f64 * interval.as_secs_f64();
        loop {
            tokio::time::sleep(interval).await;
            let request_count = self.request_count.swap(0, Ordering::Relaxed) as f64;
            quiet_duration =
                if request_count < limit / 2.0 { quiet_duration + interval } else { Duration::ZERO };
            if request_count >= limit || quiet_duration >= settings.lease * 3 {
                self.is_busy.store(request_count >= limit, Ordering::Relaxed);
            }
        }
    }
}
