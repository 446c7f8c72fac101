//! Answers the shards' questions whether this client is writing a directory.

use std::sync::Arc;

use crate::shared::Shared;

/// Pending probes are checked this often in each `writer_window`, so that operations need not look for them.
const PROBE_CHECKS_PER_WINDOW: u32 = 100;

pub(crate) async fn run_writer_probes(shared: Arc<Shared>) {
    let check_interval = shared.settings().compute_lock_timeouts().writer_window / PROBE_CHECKS_PER_WINDOW;
    loop {
        shared.signals.probe_received.notified().await;
        while !shared.state.read().writer_probes.is_empty() {
            tokio::time::sleep(check_interval).await;
            shared.state.lock().answer_writer_probes();
        }
    }
}
