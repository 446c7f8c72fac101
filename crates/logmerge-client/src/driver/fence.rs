//! From the end of a registration to the replay under the next one.

use std::convert::Infallible;
use std::sync::Arc;

use logmerge_rpc::messages::FenceRecord;
use tokio::task::JoinSet;

use crate::replay::Replay;
use crate::shared::Shared;
use crate::state::{Lifecycle, State};

#[derive(Default)]
pub(super) struct FenceRecovery {
    /// Until it has finished, which can take several registrations.
    replay: Option<Replay>,
    /// The id under which its operations ran first.
    fenced_id: Option<logmerge_format::ClientId>,
    announcements: JoinSet<()>,
}

impl FenceRecovery {
    /// Discards the state of the fenced registration, whose tasks have ended. Returns the lifecycle after that.
    pub fn handle_fence(&mut self, shared: &Shared, record: FenceRecord) -> Lifecycle {
        let mut state = shared.state.lock();
        let client_id = state.session.client_id();
        state.confirm_applied_records(record.get_last_applied_transaction().unwrap_or(0));
        state.confirm_published_intents(record.get_last_intent_number().unwrap_or(0));
        let items = state.reset_registration();
        state.process.last_fence_record = Some(record);
        self.fenced_id = self.fenced_id.or(client_id);
        let replay = match &mut self.replay {
            Some(replay) => {
                replay.rewind(&items);
                replay
            }
            none => none.insert(Replay::new(&mut state, client_id, &items)),
        };
        let may_replay = matches!(record, FenceRecord::Expired { .. });
        if !may_replay {
            replay.forbid();
        }
        let lifecycle = state.process.lifecycle();
        if lifecycle != Lifecycle::Running
            && !(lifecycle == Lifecycle::Draining && may_replay && replay.has_changes())
        {
            self.replay = None;
            state.advance_lifecycle(Lifecycle::Closed);
            return Lifecycle::Closed;
        }
        drop(state);
        tracing::warn!(?client_id, ?record, "client was fenced; rejoining under a new id");
        shared.metrics.fences.inc();
        if let Some(listener) = shared.get_listener() {
            listener.handle_fence();
        }
        shared.state.lock().invalidate_open_inodes();
        lifecycle
    }

    /// Runs the pending replay, if any. A fence may cancel it.
    pub async fn run_replay(&mut self, shared: &Arc<Shared>) -> Infallible {
        let read_decision = |state: &mut State| {
            state.session.client_id().map(|_| std::mem::take(&mut state.process.is_replay_forbidden))
        };
        // An eviction can follow the fence record that the client has received.
        if let Some(replay) = &mut self.replay
            && shared.wait_until(read_decision).await == Ok(true)
        {
            replay.forbid();
        }
        if let Some(replay) = &mut self.replay
            && let Ok(changes) = Box::pin(replay.run(shared)).await
        {
            self.replay = None;
            if let Some(fenced_id) = self.fenced_id.take() {
                shared.state.lock().release_fenced_quota_credit(fenced_id);
            }
            while self.announcements.try_join_next().is_some() {}
            self.announcements.spawn(changes.announce_changes(shared.clone()));
        }
        std::future::pending().await
    }
}
