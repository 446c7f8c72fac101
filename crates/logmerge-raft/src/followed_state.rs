//! A state that a process without a Raft log derives from the applied state of a replica.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_rpc::messages::RaftPosition;
use logmerge_runtime::Environment;
use tokio::time::Instant;

use crate::StateReader;
use crate::applied_state::{AppliedState, ReplicaState};

/// The writing side of a [`StateReader`]. The state is `S::default()` until the first write.
pub struct FollowedState<S>(StateReader<S>);

impl<S: Default> FollowedState<S> {
    pub fn new(environment: &Environment) -> Self {
        Self(StateReader(Arc::new(ReplicaState::new(environment))))
    }

    pub fn reader(&self) -> &StateReader<S> {
        &self.0
    }

    /// `update` makes the state that of the replica at `applied_index` and `position`.
    pub fn advance_to<T>(
        &self,
        applied_index: u64,
        position: RaftPosition,
        update: impl FnOnce(&mut S) -> T,
    ) -> T {
        let replica = &self.0.0;
        let output = self.measure_busy_time(|| {
            *replica.committed_position.lock() = position;
            replica.applied.write(|applied| {
                let output = update(&mut applied.state);
                applied.command_count = applied_index;
                replica.applied_index.store(applied_index, Ordering::Release);
                output
            })
        });
        replica.publish_index();
        output
    }

    /// Changes the state, and keeps its index.
    pub fn update_state(&self, update: impl FnOnce(&mut S)) {
        self.measure_busy_time(|| self.0.0.applied.write(|applied| update(&mut applied.state)));
    }

    /// Applies each result of `plan_change`, which blocks no reader, until it has none.
    pub fn apply_deferred_changes<C>(
        &self,
        plan_change: impl Fn(&S) -> Option<C>,
        apply_change: impl Fn(&mut S, C),
    ) {
        let plan = |applied: &AppliedState<S>| plan_change(&applied.state);
        let apply = |applied: &mut AppliedState<S>, change| apply_change(&mut applied.state, change);
        self.measure_busy_time(|| while self.0.0.applied.plan_and_write(plan, apply) {});
    }

    fn measure_busy_time<T>(&self, work: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let output = work();
        self.0.0.busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
        output
    }
}
