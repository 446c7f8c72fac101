//! Wakes a connection when the record that its held release waits for has applied.
//!
//! One task checks all of them after each Raft entry. If each connection did, a lagging host would have more of them to wake
//! for every entry, and so lag further.

use std::sync::Arc;

use logmerge_format::ClientId;
use logmerge_state::HostState;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::server::HostStateReader;

struct OutcomeWait {
    client_id: ClientId,
    transaction_number: u64,
    /// Dropping it ends the wait.
    sender: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct OutcomeWatcher {
    /// At most one for each stream.
    waits: Arc<Mutex<Vec<OutcomeWait>>>,
    wait_added: Notify,
}

impl OutcomeWatcher {
    /// The receiver completes when a record of the client with at least `transaction_number` has applied.
    pub fn watch_outcome(&self, client_id: ClientId, transaction_number: u64) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.waits.lock().push(OutcomeWait { client_id, transaction_number, sender });
        self.wait_added.notify_one();
        receiver
    }

    pub async fn run(&self, cluster_state: &HostStateReader) {
        loop {
            let waits = self.waits.clone();
            let take_ended_waits = move |state: &dyn HostState| {
                let has_ended = |wait: &mut OutcomeWait| {
                    wait.sender.is_closed()
                        || (state.find_applied_transactions(wait.client_id))
                            .is_some_and(|numbers| wait.transaction_number <= *numbers.end())
                };
                (state.applied_index(), Vec::from_iter(waits.lock().extract_if(.., has_ended)))
            };
            let (applied_index, ended_waits) = cluster_state.read_async(take_ended_waits).await;
            drop(ended_waits);
            let has_waits = !self.waits.lock().is_empty();
            tokio::select! {
                biased;
                () = self.wait_added.notified() => {}
                () = cluster_state.wait_for_index(applied_index + 1), if has_waits => {}
            }
        }
    }
}
