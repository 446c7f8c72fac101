//! The steps that create a snapshot. Until the last one, the replicated state has no trace of it.
//!
//! 1. Every client commits.
//! 2. Admission reserves the space for the snapshot's tree, and revokes the credit that no longer fits.
//! 3. Every intent log closes, since a commit may depend on another client's unpublished record.
//! 4. One command makes the cut.

use std::sync::atomic::Ordering;

use logmerge_format::{HybridTime, SnapshotId};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{
    CreditKind, MAX_NAMED_CLIENTS, MAX_SNAPSHOT_COUNT, MissingClient, UncommittedClients,
};
use logmerge_state::{ClusterState, Command, Output, SnapshotCommand, SnapshotSpec};
use tokio::time::{Instant, sleep};

use super::admission::{ClusterLoad, compute_snapshot_reserve};
use super::commit_barrier::BarrierOutcome;
use super::lease::SILENT_LEASE_LIMIT;
use super::{Context, SessionService};

/// 10 ms, at the default lease.
const POLLS_PER_LEASE: u32 = 1000;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum SnapshotOrigin {
    Request { name: String },
    Schedule { name: String },
}

impl SnapshotOrigin {
    fn build_name(&self, creation_time: HybridTime) -> String {
        match self {
            Self::Request { name } => name.clone(),
            Self::Schedule { name } => {
                let time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(creation_time);
                // `scp` and `rsync` would take the part before a colon for a host.
                format!("{name}-{}", humantime::format_rfc3339_seconds(time).to_string().replace(':', ""))
            }
        }
    }

    /// A schedule frees the space of removed files only by replacing its snapshots. So it must continue on a full file system,
    /// and may take half of the delete reserve.
    fn adjust_load(&self, load: ClusterLoad) -> ClusterLoad {
        let borrowed_bytes = match self {
            Self::Request { .. } => 0,
            Self::Schedule { .. } => load.compute_delete_reserve() / 2,
        };
        let [used_bytes, stored_bytes] =
            [load.used_bytes, load.stored_bytes].map(|bytes| bytes.saturating_sub(borrowed_bytes));
        ClusterLoad { used_bytes, stored_bytes, next_snapshot_bytes: 0, ..load }
    }

    fn get_schedule_name(&self) -> Option<String> {
        match self {
            Self::Request { .. } => None,
            Self::Schedule { name } => Some(name.clone()),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CreationError {
    #[error(transparent)]
    NotLeader(#[from] NotLeader),
    #[error("{0}")]
    Refused(String),
}

/// Returns the snapshot reserve after a creation in `state`.
fn compute_next_reserve(state: &ClusterState) -> u64 {
    match state.unmerged_totals().tree_count {
        0 => state.get_main_tree_bytes(),
        _ => compute_snapshot_reserve(state).saturating_add(state.compute_snapshot_input_bytes()),
    }
}

fn find_snapshot_id(state: &ClusterState, nonce: u64) -> Option<SnapshotId> {
    state.snapshots.by_id().iter().find(|(_, snapshot)| snapshot.spec.nonce == nonce).map(|(id, _)| *id)
}

impl Context {
    pub(super) async fn wait_for_snapshot_poll(&self) {
        sleep(self.environment.settings.get_retry_base() / POLLS_PER_LEASE).await;
    }

    /// Disregards credit and dead blocks, whose space returns by itself.
    fn check_creation(
        &self,
        state: &ClusterState,
        origin: &SnapshotOrigin,
        name: &str,
    ) -> Result<(), String> {
        state.check_snapshot_creation(name)?;
        if state.snapshots.by_id().len() >= MAX_SNAPSHOT_COUNT {
            return Err(format!("too many snapshots; delete one first (max_count={MAX_SNAPSHOT_COUNT})"));
        }
        let snapshot_bytes = compute_snapshot_reserve(state);
        let load = ClusterLoad { stored_bytes: 0, snapshot_bytes, ..self.create_load_reader()(state) };
        let available_bytes = origin.adjust_load(load).get_available_bytes(CreditKind::Items);
        let required_bytes = compute_next_reserve(state).saturating_sub(snapshot_bytes);
        if required_bytes >= available_bytes {
            return Err(format!(
                "no space for a snapshot, which reserves the size of the metadata tree; delete files or snapshots, or add stores \
                 (required_bytes={required_bytes}, available_bytes={available_bytes})"
            ));
        }
        Ok(())
    }

    /// Returns whether the outstanding credit fits beside the reserve.
    fn try_reserve_space(&self, state: &ClusterState, origin: &SnapshotOrigin) -> bool {
        self.next_snapshot_reserve.store(compute_next_reserve(state), Ordering::Relaxed);
        let load = origin.adjust_load(self.create_load_reader()(state));
        self.state.lock().admission.can_honor_credit(&load)
    }

    async fn propose_snapshot(&self, origin: &SnapshotOrigin, nonce: u64) -> Result<(), CreationError> {
        let read_state = || self.leadership.read_async(ClusterState::clone_without_log_index);
        let name = origin.build_name(self.reference_clock.get_wall_time());
        self.check_creation(&read_state().await, origin, &name).map_err(CreationError::Refused)?;
        let deadline = Instant::now() + self.environment.settings.lease * SILENT_LEASE_LIMIT;
        let BarrierOutcome { mut missing_clients, late_clients } = self.commit_all_clients(deadline).await;
        if let Some(MissingClient { client_id, name }) = late_clients.first() {
            return Err(CreationError::Refused(format!(
                "clients have not committed; see `logmerge status` (client_count={}, first_client_id={client_id}, name={name:?})",
                late_clients.len()
            )));
        }
        let missing_client_count = missing_clients.len() as u64;
        missing_clients.truncate(MAX_NAMED_CLIENTS);

        let _release = scopeguard::guard((), |()| self.next_snapshot_reserve.store(0, Ordering::Relaxed));
        let _exclusion = self.intents.opening_lock.write().await;
        // Each repetition of a revocation makes its client close its segments again.
        let mut revocation_time = Instant::now();
        let (name, creation_time) = loop {
            let (state, creation_time) = (read_state().await, self.reference_clock.get_wall_time());
            let name = origin.build_name(creation_time);
            self.check_creation(&state, origin, &name).map_err(CreationError::Refused)?;
            let (has_space, has_open_logs) =
                (self.try_reserve_space(&state, origin), state.has_open_intent_logs());
            if has_space && !has_open_logs {
                break (name, creation_time);
            }
            if Instant::now() >= deadline {
                return Err(CreationError::Refused(format!(
                    "clients have not returned their credit or closed their intent logs; see `logmerge status` \
                     (has_space={has_space}, has_open_intent_logs={has_open_logs})"
                )));
            }
            if Instant::now() >= revocation_time {
                revocation_time = Instant::now() + self.get_intent_tick_interval();
                self.revoke_all_intent_segments(&state);
            }
            self.wait_for_snapshot_poll().await;
        };
        let schedule_name = origin.get_schedule_name();
        let spec =
            SnapshotSpec { name, nonce, creation_time, schedule_name, missing_clients, missing_client_count };
        let command = Command::Snapshot(SnapshotCommand::Create(Box::new(spec)));
        if let Output::Invalid(reason) = self.leadership.propose(command).await? {
            return Err(CreationError::Refused(reason));
        }
        let tree_id = self.leadership.read_async(ClusterState::last_finalized_tree_id).await;
        self.update_state(|state| state.announce_cut(tree_id));
        Ok(())
    }
}

impl SessionService {
    /// The first step alone, for a scan. It ends before the sender repeats its request.
    pub async fn run_commit_barrier(&self) -> UncommittedClients {
        let deadline = Instant::now() + self.context.environment.settings.lease * 3 / 4;
        let BarrierOutcome { missing_clients, late_clients } =
            self.context.commit_all_clients(deadline).await;
        UncommittedClients { missing_clients, late_clients }
    }

    /// Creates a snapshot, unless one has `nonce`. Calls must not overlap.
    pub async fn create_snapshot(
        &self,
        origin: &SnapshotOrigin,
        nonce: u64,
    ) -> Result<SnapshotId, CreationError> {
        let context = &self.context;
        let find_id = || context.leadership.read_async(move |state| find_snapshot_id(state, nonce));
        if find_id().await.is_none() {
            context.propose_snapshot(origin, nonce).await?;
        }
        let id = find_id().await;
        context.witnesses.wait_until_recorded().await?;
        id.ok_or_else(|| CreationError::Refused("the snapshot has been deleted".to_owned()))
    }
}
