//! When a process was fenced, and what its requests show about each rejoin. It uses no report of the client.

use std::collections::{BTreeMap, BTreeSet};

use super::events::ClientEvents;
use super::operations::{NEVER, Operation};
use super::{Request, Response};

/// Its resume applies to every uid.
const ROOT_UID: u32 = 0;

/// Times are by the client's clock.
pub(super) struct Fence {
    pub earliest_time: u64,
    pub latest_time: u64,
    /// When the replay had ended, since every call waits for it. `None` if the client never registered again.
    pub replay_end_time: Option<u64>,
    /// For each uid, when a change or a resume first showed that this fence does not refuse it, or no longer does.
    acceptance_times: BTreeMap<u32, u64>,
    /// The uids that made a change after the fence, without a resume.
    unrefused_uids: BTreeSet<u32>,
}

impl Fence {
    fn new(earliest_time: u64, latest_time: u64, has_rejoined: bool, operations: &[Operation]) -> Self {
        let later = &operations[operations.partition_point(|other| other.invoke_time <= latest_time)..];
        let answered = later.iter().filter(|other| {
            other.request != Request::Resume && !matches!(other.response, Some(Response::Failed { .. }))
        });
        let replay_end_time = answered.map(|other| other.return_time).min().unwrap_or(NEVER);
        let acceptance_times = find_first_times(
            later.iter().filter(|other| {
                other.is_successful_change()
                    || other.request == Request::Resume && other.invoke_time > replay_end_time
            }),
            |other| other.return_time,
        );
        let resume_times = find_first_times(
            operations
                .iter()
                .filter(|other| other.request == Request::Resume && other.return_time >= earliest_time),
            |resume| resume.invoke_time,
        );
        let unrefused_uids = acceptance_times
            .iter()
            .filter(|(uid, time)| {
                [**uid, ROOT_UID]
                    .iter()
                    .filter_map(|uid| resume_times.get(uid))
                    .all(|resume_time| *time < resume_time)
            })
            .map(|(uid, _)| *uid)
            .collect();
        Self {
            earliest_time,
            latest_time,
            replay_end_time: has_rejoined.then_some(replay_end_time),
            acceptance_times,
            unrefused_uids,
        }
    }

    pub fn may_have_refused(&self, uid: u32) -> bool {
        !self.unrefused_uids.contains(&uid)
    }

    /// Whether the refusal of this fence can have failed `change`.
    pub fn may_refuse_change(&self, change: &Operation) -> bool {
        let uid = change.thread_id.uid;
        self.may_have_refused(uid)
            && self.earliest_time <= change.return_time
            && self.acceptance_times.get(&uid).is_none_or(|time| change.invoke_time <= *time)
    }
}

/// Returns the lowest result of `get_time` for each uid.
fn find_first_times<'a>(
    operations: impl Iterator<Item = &'a Operation<'a>>,
    get_time: fn(&Operation) -> u64,
) -> BTreeMap<u32, u64> {
    let mut times = BTreeMap::new();
    for operation in operations {
        let time = times.entry(operation.thread_id.uid).or_insert(NEVER);
        *time = get_time(operation).min(*time);
    }
    times
}

/// Sorted by time.
pub(super) struct Fences(Vec<Fence>);

impl Fences {
    /// Without `events`, the process may have been fenced at any time, which is one fence of unknown time.
    pub fn new(operations: &[Operation], events: Option<&ClientEvents>, max_clock_skew: u64) -> Self {
        let Some(events) = events else { return Self(vec![Fence::new(0, NEVER, true, operations)]) };
        let create_fence = |&time: &u64| {
            let has_rejoined = events.last_register_time + max_clock_skew >= time;
            Fence::new(time.saturating_sub(max_clock_skew), time + max_clock_skew, has_rejoined, operations)
        };
        Self(events.fence_times.iter().map(create_fence).collect())
    }

    /// The fences that may have occurred from `start_time` to `end_time`.
    pub fn list_between(&self, start_time: u64, end_time: u64) -> impl Iterator<Item = &Fence> {
        let first_index = self.0.partition_point(|fence| fence.latest_time < start_time);
        self.0[first_index..].iter().take_while(move |fence| fence.earliest_time <= end_time)
    }
}
