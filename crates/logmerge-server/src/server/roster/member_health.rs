//! Decides a member's condition from its answers to probes. Does no I/O.
//!
//! A round is **late** for a member whose delay is far above that of the others, so a load that delays all of them makes
//! none slow. Times are counted in rounds, so a pause of the leader is not attributed to a member.

use std::time::Duration;

use logmerge_rpc::messages::{ServerCondition, ServerProbeAnswer, ShardLoad};
use tokio::time::Instant;

/// A round takes 200 ms with the default lease.
pub(super) const ROUNDS_PER_LEASE: u32 = 50;
/// Consecutive late rounds after which a member's subscribers get another source.
const SOURCE_LATE_ROUNDS: u32 = 2;
/// Consecutive late rounds after which a member is slow. Moving its shards is costly, so this outlasts a burst of load,
/// a shard's recovery and the replacement of a slow source.
const SLOW_LATE_ROUNDS: u32 = 20;
/// Consecutive timely rounds after which a member that was late is used again.
const RECOVERY_ROUNDS: u32 = 10;
/// Rounds without an answer after which a member is down.
const DOWN_ROUNDS: u32 = ROUNDS_PER_LEASE / 10;
/// Rounds without an answer after which a shard server is removed.
const REMOVAL_ROUNDS: u32 = 6 * ROUNDS_PER_LEASE;
/// Rounds in which a draining shard server must have no shard. Its subscribers have moved by then, and a shard that was
/// assigned before the drain was known has arrived.
const DRAINED_ROUNDS: u32 = 3;

#[derive(Default)]
pub(super) struct MemberHealth {
    /// The start time of the probe in flight, and the index that it asks for.
    pending_probe: Option<(Instant, u64)>,
    answer: ServerProbeAnswer,
    delay: Duration,
    has_last_probe_failed: bool,
    /// It has not reached a probe's index since it registered or was down.
    is_catching_up: bool,
    is_slow: bool,
    is_slow_source: bool,
    silent_round_count: u32,
    late_round_count: u32,
    timely_round_count: u32,
    drained_round_count: u32,
}

/// Returns the delay above which a round is late.
pub(super) fn compute_delay_limit<'a>(
    members: impl Iterator<Item = &'a MemberHealth>,
    round_interval: Duration,
) -> Duration {
    let answering = members.filter(|member| !member.is_catching_up && !member.has_last_probe_failed);
    let mut delays: Vec<Duration> = answering.map(MemberHealth::get_delay).collect();
    delays.sort_unstable();
    let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    median * 2 + round_interval / 5
}

impl MemberHealth {
    /// At the start of a term, so that an election moves no shard.
    pub fn for_existing_member() -> Self {
        Self::default()
    }

    pub fn for_new_member() -> Self {
        Self { is_catching_up: true, ..Self::default() }
    }

    /// Returns false if a probe is in flight.
    pub fn try_start_probe(&mut self, applied_index: u64) -> bool {
        let is_idle = self.pending_probe.is_none();
        self.pending_probe.get_or_insert((Instant::now(), applied_index));
        is_idle
    }

    pub fn finish_probe(&mut self, answer: Option<ServerProbeAnswer>) {
        let Some((start_time, applied_index)) = self.pending_probe.take() else { return };
        self.has_last_probe_failed = answer.is_none();
        if let Some(answer) = answer {
            self.is_catching_up &= answer.applied_index < applied_index;
            (self.answer, self.delay, self.silent_round_count) = (answer, start_time.elapsed(), 0);
        }
    }

    pub fn finish_round(&mut self, delay_limit: Duration) {
        let update_count =
            |count: &mut u32, condition| *count = if condition { count.saturating_add(1) } else { 0 };
        update_count(&mut self.silent_round_count, true);
        update_count(&mut self.drained_round_count, self.answer.is_draining && self.answer.load.shards == 0);
        self.is_catching_up |= self.is_down();
        let is_late = self.has_last_probe_failed || self.get_delay() > delay_limit;
        update_count(&mut self.late_round_count, is_late && !self.is_catching_up);
        update_count(&mut self.timely_round_count, !is_late);
        let has_recovered = self.timely_round_count >= RECOVERY_ROUNDS;
        self.is_slow = self.is_slow && !has_recovered || self.late_round_count >= SLOW_LATE_ROUNDS;
        self.is_slow_source =
            self.is_slow_source && !has_recovered || self.late_round_count >= SOURCE_LATE_ROUNDS;
    }

    /// A probe in flight counts once it has taken longer than the previous one.
    pub fn get_delay(&self) -> Duration {
        self.pending_probe.map_or(Duration::ZERO, |(start_time, _)| start_time.elapsed()).max(self.delay)
    }

    pub fn get_load(&self) -> ShardLoad {
        if self.is_down() { ShardLoad::default() } else { self.answer.load }
    }

    fn is_down(&self) -> bool {
        self.silent_round_count > DOWN_ROUNDS
    }

    pub fn get_condition(&self) -> ServerCondition {
        if self.is_down() {
            ServerCondition::Down
        } else if self.answer.is_draining {
            ServerCondition::Draining
        } else if self.is_slow || self.is_catching_up {
            ServerCondition::Slow
        } else {
            ServerCondition::Ready
        }
    }

    /// Whether the member may be the source of a shard server.
    pub fn can_feed(&self) -> bool {
        self.get_condition() == ServerCondition::Ready && !self.is_slow_source && !self.has_last_probe_failed
    }

    pub fn is_removal_due(&self) -> bool {
        self.silent_round_count > REMOVAL_ROUNDS || self.drained_round_count >= DRAINED_ROUNDS
    }
}
