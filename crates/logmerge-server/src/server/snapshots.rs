//! Answers the requests about snapshots, and runs their creations, schedules and deletions. See `docs/internals/snapshots.md`.
//!
//! A creation can outlast a request, so one task runs the creations in turn. The next leader starts an unfinished one again when its
//! request is repeated. Everything else that is due follows from the replicated state.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use logmerge_format::{HybridTime, SnapshotId, Version};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{
    MAX_SCHEDULE_COUNT, MAX_SNAPSHOT_COUNT, ScheduleStatus, ServerError, SnapshotList, SnapshotRequest,
    SnapshotResponse, SnapshotSchedule, check_schedule_name, check_snapshot_name,
};
use logmerge_runtime::{Counter, DurationHistogram, Gauge, Metrics};
use logmerge_state::{ClusterState, Command, ScheduleState, SnapshotCommand};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::session::{CreationError, SnapshotOrigin, compute_snapshot_reserve};

/// The requested creations that are unfinished, or whose outcome is remembered.
const MAX_CREATION_COUNT: usize = 64;
/// A `Create` is answered within a lease divided by this.
const ANSWER_TIMEOUT_DIVISOR: u32 = 10;
/// Commits queue behind a `Reclaim`, for up to 0.1 ms per segment.
const RECLAIM_SEGMENT_COUNT: u32 = 64;
/// 100 ms, at the default lease.
const POLLS_PER_LEASE: u32 = 100;

struct Creation {
    nonce: u64,
    origin: SnapshotOrigin,
    outcome: Option<Result<SnapshotId, String>>,
}

/// The soft state of one term.
pub(super) struct SnapshotJobs {
    /// Oldest first.
    creations: watch::Sender<VecDeque<Creation>>,
    schedules_changed: Notify,
    snapshot_deleted: Notify,
    /// By schedule name.
    schedule_errors: Mutex<BTreeMap<String, String>>,
    /// Those that have lost blocks.
    pub damaged_ids: Mutex<BTreeSet<SnapshotId>>,
    failures: Counter,
    creation_seconds: DurationHistogram,
}

impl SnapshotJobs {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            creations: watch::Sender::default(),
            schedules_changed: Notify::new(),
            snapshot_deleted: Notify::new(),
            schedule_errors: Mutex::default(),
            damaged_ids: Mutex::default(),
            failures: metrics.register_metric("snapshot_failures", "Snapshots that could not be created"),
            creation_seconds: metrics.register_histogram(
                "snapshot_creation_seconds",
                "Time from the start of a snapshot to its cut",
            ),
        }
    }

    /// Queues the creation unless one has `nonce`, and returns its outcome.
    async fn request_creation(&self, origin: SnapshotOrigin, nonce: u64) -> Result<SnapshotId, String> {
        self.creations.send_modify(|creations| {
            if creations.iter().all(|creation| creation.nonce != nonce) {
                if creations.len() == MAX_CREATION_COUNT {
                    creations.pop_front_if(|oldest| oldest.outcome.is_some());
                }
                if creations.len() < MAX_CREATION_COUNT {
                    creations.push_back(Creation { nonce, origin, outcome: None });
                }
            }
        });
        let find_outcome = |creations: &VecDeque<Creation>| {
            let error = || format!("too many snapshots are being created (max_count={MAX_CREATION_COUNT})");
            let creation = creations.iter().find(|creation| creation.nonce == nonce);
            creation.map_or_else(|| Some(Err(error())), |creation| creation.outcome.clone())
        };
        self.wait_for_creations(find_outcome).await
    }

    async fn wait_for_creations<T>(&self, find: impl Fn(&VecDeque<Creation>) -> Option<T>) -> T {
        let mut receiver = self.creations.subscribe();
        let creations = receiver.wait_for(|creations| find(creations).is_some()).await;
        find(&creations.expect("self has the sender")).expect("the wait has checked it")
    }
}

/// Returns the time from `now` to the schedule's next snapshot. `latest_now` is the time by the fastest clock that counts.
fn compute_delay(
    ScheduleState { schedule, last_creation_time }: ScheduleState,
    (now, latest_now): (HybridTime, HybridTime),
) -> Duration {
    let interval_nanos = schedule.interval.as_nanos() as u64;
    // A time that is far in the future is from a clock that has been corrected since.
    let last_time = last_creation_time.filter(|time| *time <= latest_now.saturating_add(interval_nanos));
    let due_time = last_time.map_or(now, |time| (time / interval_nanos + 1).saturating_mul(interval_nanos));
    Duration::from_nanos(due_time.saturating_sub(now))
}

/// Returns the snapshots that are older than the `keep_count` newest intact ones of their schedules.
fn list_expired_snapshots(state: &ClusterState) -> Vec<SnapshotId> {
    let schedules = state.snapshots.schedules().iter();
    let expired = schedules.flat_map(|(name, ScheduleState { schedule, .. })| {
        let snapshots = state.snapshots.by_id().iter().rev();
        let own_snapshots =
            snapshots.filter(move |(_, other)| other.spec.schedule_name.as_ref() == Some(name));
        let mut intact_count = 0;
        let expired_snapshots = own_snapshots.skip_while(move |(_, snapshot)| {
            let is_kept = intact_count < schedule.keep_count;
            intact_count += u32::from(snapshot.is_intact());
            is_kept
        });
        expired_snapshots.map(|(id, _)| *id)
    });
    expired.collect()
}

pub(super) fn set_snapshot_gauges(metrics: &Metrics, state: &ClusterState) {
    let snapshots = &state.snapshots;
    let newest_time = snapshots.by_id().get_max().map_or(0, |(_, snapshot)| snapshot.spec.creation_time);
    for (name, help, value) in [
        ("snapshot_count", "Snapshots, pending ones included", snapshots.by_id().len() as u64),
        (
            "snapshot_pending_count",
            "Snapshots that are not merged yet",
            snapshots.iterate_pending().count() as u64,
        ),
        ("snapshot_retained_bytes", "Used bytes that only snapshots have", state.get_retained_bytes()),
        ("snapshot_reserved_bytes", "Free bytes reserved for snapshots", compute_snapshot_reserve(state)),
        (
            "snapshot_newest_timestamp_seconds",
            "Creation time of the newest snapshot, or 0",
            Duration::from_nanos(newest_time).as_secs(),
        ),
    ] {
        metrics.register_metric::<Gauge>(name, help).set(value as i64);
    }
}

impl Leader {
    pub(super) async fn handle_snapshot_request(
        &self,
        request: SnapshotRequest,
    ) -> Result<SnapshotResponse, ServerError> {
        // The sender knows of the finalization, so the next term has the version.
        if self.leadership.version() < Version::SNAPSHOTS {
            return Err(ServerError::NotLeader { leader: None });
        }
        match request {
            SnapshotRequest::List => {
                return Ok(SnapshotResponse::List(self.list_snapshots(&self.read_confirmed_state().await?)));
            }
            SnapshotRequest::Create { name, nonce } => {
                return self.handle_creation_request(name, nonce).await;
            }
            SnapshotRequest::Delete(id) => {
                self.propose_command(Command::Snapshot(SnapshotCommand::Delete(id))).await?;
                self.snapshot_jobs.snapshot_deleted.notify_one();
            }
            SnapshotRequest::SetSchedule { name, schedule } => self.set_schedule(name, schedule).await?,
            SnapshotRequest::ReviveBlocks(_) if self.leadership.version() < Version::BLOCK_REVIVAL => {
                return Err(ServerError::NotLeader { leader: None });
            }
            SnapshotRequest::RunCommitBarrier(()) => {
                let clients = self.sessions.run_commit_barrier().await;
                // A deposed leader may not know of the newest clients.
                self.read_confirmed_state().await?;
                return Ok(SnapshotResponse::BarrierOutcome(clients));
            }
            SnapshotRequest::ReviveBlocks(blocks) => {
                self.propose_command(Command::Snapshot(SnapshotCommand::ReviveBlocks(blocks))).await?;
            }
        }
        Ok(SnapshotResponse::Done)
    }

    fn list_snapshots(&self, state: &ClusterState) -> SnapshotList {
        let schedules = state.snapshots.schedules().iter().map(|(name, state)| ScheduleStatus {
            name: name.clone(),
            schedule: state.schedule,
            last_error: self.snapshot_jobs.schedule_errors.lock().get(name).cloned(),
        });
        let mut snapshots = state.list_snapshots();
        for snapshot in &mut snapshots {
            snapshot.has_lost_blocks = self.snapshot_jobs.damaged_ids.lock().contains(&snapshot.id);
        }
        SnapshotList {
            snapshots,
            schedules: schedules.collect(),
            retained_bytes: state.get_retained_bytes(),
            reserved_bytes: compute_snapshot_reserve(state),
            is_reclaiming: state.needs_snapshot_reclaim(),
        }
    }

    async fn handle_creation_request(
        &self,
        name: String,
        nonce: u64,
    ) -> Result<SnapshotResponse, ServerError> {
        check_snapshot_name(&name).map_err(ServerError::Rejected)?;
        // A deposed leader would answer `InProgress` indefinitely.
        self.read_confirmed_state().await?;
        let creation = self.snapshot_jobs.request_creation(SnapshotOrigin::Request { name }, nonce);
        let max_wait = self.transport.environment().settings.get_retry_base() / ANSWER_TIMEOUT_DIVISOR;
        let Ok(outcome) = timeout(max_wait, creation).await else { return Ok(SnapshotResponse::InProgress) };
        let id = outcome.map_err(ServerError::Rejected)?;
        let snapshots = self.read_confirmed_state().await?.list_snapshots();
        let snapshot = snapshots.into_iter().find(|snapshot| snapshot.id == id);
        let create_error =
            || ServerError::Rejected(format!("the snapshot has been deleted (snapshot_id={id})"));
        snapshot.map(SnapshotResponse::Created).ok_or_else(create_error)
    }

    async fn set_schedule(
        &self,
        name: String,
        schedule: Option<SnapshotSchedule>,
    ) -> Result<(), ServerError> {
        check_schedule_name(&name).map_err(ServerError::Rejected)?;
        if let Some(schedule) = schedule {
            schedule.check_limits().map_err(ServerError::Rejected)?;
            let state = self.read_confirmed_state().await?;
            let other_schedules = state.snapshots.schedules().without(&name);
            if other_schedules.len() >= MAX_SCHEDULE_COUNT {
                let reason = format!("too many schedules; remove one first (max_count={MAX_SCHEDULE_COUNT})");
                return Err(ServerError::Rejected(reason));
            }
            let other_keep_count: u32 = other_schedules.values().map(|other| other.schedule.keep_count).sum();
            let previous_keep_count =
                state.snapshots.schedules().get(&name).map_or(0, |old| old.schedule.keep_count);
            if schedule.keep_count > previous_keep_count
                && (other_keep_count + schedule.keep_count) as usize >= MAX_SNAPSHOT_COUNT
            {
                return Err(ServerError::Rejected(format!(
                    "all schedules together must keep at most {} snapshots (keep_count={}, other_keep_count={other_keep_count})",
                    MAX_SNAPSHOT_COUNT - 1,
                    schedule.keep_count
                )));
            }
        }
        self.propose_command(Command::Snapshot(SnapshotCommand::SetSchedule { name, schedule })).await?;
        self.snapshot_jobs.schedules_changed.notify_one();
        Ok(())
    }

    /// Runs until the term ends.
    pub(super) async fn maintain_snapshots(&self) -> Result<(), NotLeader> {
        futures::try_join!(
            self.run_creations(),
            self.run_schedules(),
            self.reclaim_blocks(),
            self.track_damaged_snapshots()
        )
        .map(drop)
    }

    async fn run_creations(&self) -> Result<(), NotLeader> {
        let jobs = &self.snapshot_jobs;
        let find_next = |creations: &VecDeque<Creation>| {
            let creation = creations.iter().find(|creation| creation.outcome.is_none())?;
            Some((creation.origin.clone(), creation.nonce))
        };
        loop {
            let (origin, nonce) = jobs.wait_for_creations(find_next).await;
            let start_time = Instant::now();
            let outcome = match self.sessions.create_snapshot(&origin, nonce).await {
                Ok(id) => {
                    jobs.creation_seconds.record_duration(start_time.elapsed());
                    // A scheduled snapshot waits for the next routine round, unless a requested one is pending too.
                    let pending_count =
                        self.leadership.read(|state| state.snapshots.iterate_pending().count());
                    if pending_count > usize::from(matches!(origin, SnapshotOrigin::Schedule { .. })) {
                        self.merge_request.notify_one();
                    }
                    Ok(id)
                }
                Err(CreationError::NotLeader(error)) => return Err(error),
                Err(CreationError::Refused(reason)) => {
                    tracing::warn!(?origin, reason, "create snapshot failed");
                    jobs.failures.inc();
                    Err(reason)
                }
            };
            jobs.creations.send_modify(|creations| {
                let creation = creations.iter_mut().find(|creation| creation.nonce == nonce);
                creation.expect("an unfinished creation stays queued").outcome = Some(outcome);
            });
        }
    }

    /// Creates no snapshot while another is pending, since each pending one reserves a copy of the main tree.
    async fn run_schedules(&self) -> Result<(), NotLeader> {
        let (jobs, mut retry_times) = (&self.snapshot_jobs, BTreeMap::<String, Instant>::new());
        // For each due schedule that waits for a pending snapshot, the time at which that counts as a failure.
        let mut failure_times = BTreeMap::<String, Instant>::new();
        loop {
            let state = self.leadership.read_async(ClusterState::clone_without_log_index).await;
            let (expired_ids, schedules) =
                (list_expired_snapshots(&state), state.snapshots.schedules().clone());
            let pending_name =
                state.snapshots.iterate_pending().last().map(|(_, other)| other.spec.name.clone());
            drop(state);
            for id in expired_ids {
                self.leadership.propose(Command::Snapshot(SnapshotCommand::Delete(id))).await?;
                jobs.snapshot_deleted.notify_one();
            }
            jobs.schedule_errors.lock().retain(|name, _| schedules.contains_key(name));
            retry_times.retain(|_, time| *time > Instant::now());
            let now = self.sessions.reference_clock().get_time_range();
            let delays = schedules.iter().map(|(name, state)| {
                let retry_delay = retry_times.get(name).map_or(Duration::ZERO, |time| *time - Instant::now());
                (compute_delay(*state, now).max(retry_delay), state.last_creation_time, name)
            });
            let due_names =
                Vec::from_iter(delays.clone().filter(|(delay, ..)| delay.is_zero()).map(|(.., name)| name));
            failure_times.retain(|name, _| pending_name.is_some() && due_names.contains(&name));
            match delays.min() {
                None => jobs.schedules_changed.notified().await,
                Some(_) if let Some(pending_name) = pending_name => {
                    for name in due_names {
                        self.merge_request.notify_one();
                        let failure_time =
                            failure_times.entry(name.clone()).or_insert(Instant::now() + self.lease());
                        if Instant::now() >= *failure_time {
                            *failure_time += self.lease();
                            self.record_delayed_schedule(name, &pending_name);
                        }
                    }
                    self.wait_for_snapshot_poll().await;
                }
                Some((Duration::ZERO, _, name)) => {
                    let nonce = self.transport.environment().random.generate_u64();
                    match jobs.request_creation(SnapshotOrigin::Schedule { name: name.clone() }, nonce).await
                    {
                        Ok(_) => jobs.schedule_errors.lock().remove(name),
                        Err(reason) => {
                            retry_times.insert(name.clone(), Instant::now() + self.lease());
                            jobs.schedule_errors.lock().insert(name.clone(), reason)
                        }
                    };
                }
                // The wall clock can step.
                Some((delay, ..)) => tokio::select! {
                    biased;
                    () = jobs.schedules_changed.notified() => {}
                    () = sleep(delay.min(self.lease())) => {}
                },
            }
        }
    }

    async fn wait_for_snapshot_poll(&self) {
        sleep(self.transport.environment().settings.get_retry_base() / POLLS_PER_LEASE).await;
    }

    fn record_delayed_schedule(&self, name: &str, pending_name: &str) {
        let reason = format!(
            "an earlier snapshot is still pending, since merging is paused or behind; see `logmerge status` \
             (pending_name={pending_name:?})"
        );
        tracing::warn!(schedule_name = name, reason, "create snapshot failed");
        self.snapshot_jobs.failures.inc();
        self.snapshot_jobs.schedule_errors.lock().insert(name.to_owned(), reason);
    }

    /// Proposes one step at a time, so that commits are applied between the steps.
    async fn reclaim_blocks(&self) -> Result<(), NotLeader> {
        loop {
            while self.leadership.read_async(ClusterState::needs_snapshot_reclaim).await {
                // A discard exposes items that reference retained blocks. Those are revived before its fence.
                if self.leadership.read_async(|state| state.needs_discard_fence).await {
                    self.wait_for_snapshot_poll().await;
                    continue;
                }
                let command = SnapshotCommand::Reclaim { segment_count: RECLAIM_SEGMENT_COUNT };
                self.leadership.propose(Command::Snapshot(command)).await?;
            }
            self.snapshot_jobs.snapshot_deleted.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_is_due_once_in_each_interval_and_after_a_clock_correction() {
        let schedule = SnapshotSchedule { interval: Duration::from_secs(60), keep_count: 1 };
        for (last_seconds, now_seconds, expected_seconds) in [
            (None, 610, 0),
            (Some(605), 610, 50),
            (Some(599), 610, 0),
            (Some(0), 610, 0),
            (Some(661), 659, 61),
            (Some(6000), 610, 0),
        ] {
            let last_creation_time = last_seconds.map(|seconds| seconds * 1_000_000_000);
            let now = now_seconds * 1_000_000_000;
            let delay = compute_delay(ScheduleState { schedule, last_creation_time }, (now, now));
            assert_eq!(delay, Duration::from_secs(expected_seconds), "last_seconds={last_seconds:?}");
        }
    }
}
