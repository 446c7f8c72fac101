//! Requires a cause for each error.
//!
//! | Error | Cause |
//! |---|---|
//! | `ENOSPC`, `EAGAIN` | The leader refused the client credit for that reason. A mount never returns `EAGAIN` |
//! | `ENOTCONN`, `ECONNABORTED` | The client is gone: it changes or opens nothing afterwards, and is fenced after its last change |
//! | `EIO` from a commit | A fence since the thread's previous commit, which may have dropped a change. An unrecorded change counts only if the commit started before the replay had ended |
//! | `EIO` from a change | A fence that may have found an uncommitted change of its uid, which has since made no change and has not been resumed |
//! | `EIO` | A fence during the request, which discards what its first system calls made |
//! | `NotFound` | A directory that the change needs is not known to be durable; or a fence during the request, if that makes a temporary name |
//! | `ENOENT` | The same, and a fence during the request, which has first created its directories |
//! | `ENODATA` from a change, the workload's code for a temporary name that it cannot find to remove | A fence during a request that removes one |
//! | `ENODATA` from a read, its code for a truncated file | A fence during the request, which can discard the client's own writes to the file that it has opened |
//! | `ESTALE` | None: every call takes a path |
//!
//! A refusal of credit explains one failed change of each thread, and a fence one failed commit.

use std::collections::BTreeMap;

use super::events::ClientEvents;
use super::fences::{Fence, Fences};
use super::operations::{NEVER, Operation, Process};
use super::{
    ABSENT, Change, GroupId, HistoryReport, Object, ObjectKind, Request, Response, ThreadId, ViolationKind,
};

/// The events of one kind that can still explain an error.
#[derive(Clone, Copy, Default)]
struct CauseCursor {
    first_unused_index: usize,
    earliest_time: u64,
}

impl CauseCursor {
    /// Uses the first such event of `times`, if it is not after `end_time`, and returns its time.
    fn take_cause(&mut self, times: &[u64], end_time: u64, max_clock_skew: u64) -> Option<u64> {
        let first_index = times.partition_point(|time| time + max_clock_skew < self.earliest_time);
        let index = first_index.max(self.first_unused_index);
        let time = times.get(index).filter(|&&time| time <= end_time + max_clock_skew)?;
        self.first_unused_index = index + 1;
        Some(*time)
    }
}

#[derive(Default)]
struct ThreadCauses {
    commit_fences: CauseCursor,
    space_refusals: CauseCursor,
    backlog_refusals: CauseCursor,
    last_change_time: u64,
}

impl ThreadCauses {
    /// Excludes the events that `operation` would have reported, or has shown to be over.
    fn expire_causes(&mut self, operation: &Operation) {
        let time = operation.invoke_time;
        match operation.request {
            Request::Commit => {
                self.commit_fences.earliest_time = time;
                // The reply to a commit follows each refusal from before the committed change.
                if operation.is_successful_commit() {
                    self.space_refusals.earliest_time = self.last_change_time;
                    self.backlog_refusals.earliest_time = self.last_change_time;
                }
            }
            _ if operation.is_successful_change() => self.last_change_time = time,
            _ => {}
        }
    }
}

/// For each directory, when the first change in it returned that cannot be lost. The workload removes no such
/// directory, so it exists from then on (P6). The key `None` is the temporary directory.
pub(super) struct DurableDirectories(BTreeMap<Option<GroupId>, u64>);

impl DurableDirectories {
    pub fn new<'a>(operations: impl Iterator<Item = &'a Operation<'a>>) -> Self {
        let mut times = BTreeMap::new();
        for operation in operations {
            if let Request::Change(object, change) = operation.request
                && operation.is_successful_change()
                && operation.possible_loss.earliest_suspension_time.is_none()
            {
                for directory in list_directories(object, change) {
                    let time = times.entry(directory).or_insert(NEVER);
                    *time = operation.return_time.min(*time);
                }
            }
        }
        Self(times)
    }
}

fn list_directories(object: Object, change: Change) -> impl Iterator<Item = Option<GroupId>> {
    change.uses_temporary_directory(object).then_some(None).into_iter().chain([Some(object.group_id)])
}

struct ErrorChecker<'a> {
    directories: &'a DurableDirectories,
    process: &'a Process<'a>,
    /// `None` means unknown, so that any event may have occurred.
    events: Option<&'a ClientEvents>,
    fences: &'a Fences,
    max_clock_skew: u64,
    threads: BTreeMap<ThreadId, ThreadCauses>,
}

impl ErrorChecker<'_> {
    fn has_fence_during(&self, operation: &Operation) -> bool {
        let mut cursor = CauseCursor { earliest_time: operation.invoke_time, first_unused_index: 0 };
        self.events.is_none_or(|events| {
            cursor.take_cause(&events.fence_times, operation.return_time, self.max_clock_skew).is_some()
        })
    }

    /// Whether a path that `operation` needs may have been absent. The other requests report that as a value.
    fn may_lack_path(&self, operation: &Operation) -> bool {
        let Request::Change(object, change) = operation.request else { return false };
        let is_durable = |directory| {
            self.directories
                .0
                .get(&directory)
                .is_some_and(|time| time + self.max_clock_skew < operation.invoke_time)
        };
        change != Change::Remove
            && (!list_directories(object, change).all(is_durable)
                || object.is_name() && self.has_fence_during(operation))
    }

    /// Whether a fence may have found an uncommitted change of the uid of `change`, which has not been resumed since.
    fn may_be_refused(&self, change: &Operation) -> bool {
        self.fences.list_between(0, change.return_time).any(|fence| {
            fence.may_refuse_change(change)
                && list_uncommitted_uids(&self.process.operations, fence)
                    .any(|uid| uid == change.thread_id.uid)
        })
    }

    fn has_cause(&mut self, operation: &Operation, errno: i32) -> bool {
        let Self { process, events, fences, max_clock_skew, .. } = *self;
        let (is_fenced, may_lack_path) = (self.has_fence_during(operation), self.may_lack_path(operation));
        let may_be_refused = self.may_be_refused(operation);
        let take_cause = |cursor: &mut CauseCursor, get_times: fn(&ClientEvents) -> &Vec<u64>, end_time| {
            events
                .is_none_or(|events| cursor.take_cause(get_times(events), end_time, max_clock_skew).is_some())
        };
        let has_fence_between = |earliest_time, end_time| {
            let mut cursor = CauseCursor { earliest_time, first_unused_index: 0 };
            take_cause(&mut cursor, |events| &events.fence_times, end_time)
        };
        let (thread, end_time) =
            (self.threads.entry(operation.thread_id).or_default(), operation.return_time);
        let take_loss = |cursor: &mut CauseCursor| {
            events.is_none_or(|events| {
                std::iter::from_fn(|| cursor.take_cause(&events.fence_times, end_time, max_clock_skew)).any(
                    |time| {
                        fences.list_between(time, time).any(|fence| {
                            let awaits_replay =
                                fence.replay_end_time.is_none_or(|time| operation.invoke_time <= time);
                            process.has_unrecorded_changes && awaits_replay
                                || list_uncommitted_uids(&process.operations, fence)
                                    .any(|uid| fence.may_have_refused(uid))
                        })
                    },
                )
            })
        };
        match (errno, operation.request) {
            (libc::ENOTCONN | libc::ECONNABORTED, _) => {
                let last_use = process.operations.iter().rfind(|other| needs_running_client(other));
                let last_change = process.operations.iter().rfind(|other| other.is_successful_change());
                let last_change_time = last_change.map_or(0, |change| change.invoke_time);
                last_use.is_none_or(|other| other.invoke_time <= end_time)
                    && has_fence_between(last_change_time, NEVER)
            }
            (libc::EIO, Request::Commit) => take_loss(&mut thread.commit_fences),
            (_, Request::Commit) => false,
            (libc::ENOSPC, Request::Change(..)) => {
                take_cause(&mut thread.space_refusals, |events| &events.space_refusal_times, end_time)
            }
            (libc::EAGAIN, Request::Change(..)) if !process.waits_for_admission => {
                take_cause(&mut thread.backlog_refusals, |events| &events.backlog_refusal_times, end_time)
            }
            (libc::EIO, _) if is_fenced => true,
            (libc::EIO, Request::Change(..)) if may_be_refused => true,
            (libc::ENOENT, _) => is_fenced && may_lack_path,
            (libc::ENODATA, Request::Read(object)) => {
                let is_lost_write = |other: &Operation| {
                    matches!(other.request, Request::Change(changed, Change::Write(_) | Change::Create(_)) if changed == object)
                        && other.possible_loss.earliest_suspension_time.is_some_and(|time| time <= end_time)
                };
                is_fenced && object.is_name() && process.operations.iter().any(is_lost_write)
            }
            (libc::ENODATA, Request::Change(_, Change::Create(_))) => is_fenced,
            (libc::ENODATA, Request::Change(object, Change::Remove)) => {
                is_fenced && object.kind() == ObjectKind::Directory
            }
            _ => false,
        }
    }
}

/// Whether the response cannot have come from the kernel's caches.
fn needs_running_client(operation: &Operation) -> bool {
    match (operation.request, operation.response) {
        (Request::Read(object), Some(&Response::Value(value))) => {
            value != ABSENT && object.kind() != ObjectKind::Mode
        }
        _ => operation.is_successful_change(),
    }
}

/// The uid of each change that may have been uncommitted at `fence`. A request without effect counts too, since it makes
/// temporary files.
fn list_uncommitted_uids(operations: &[Operation], fence: &Fence) -> impl Iterator<Item = u32> {
    let earlier = &operations[..operations.partition_point(|other| other.invoke_time <= fence.latest_time)];
    let last_commit =
        earlier.iter().rfind(|other| other.is_successful_commit() && other.return_time < fence.earliest_time);
    let commit_time = last_commit.map_or(0, |commit| commit.invoke_time);
    let changes = earlier.iter().rev().filter(|other| matches!(other.request, Request::Change(..)));
    changes.filter(move |change| change.return_time >= commit_time).map(|change| change.thread_id.uid)
}

pub(super) fn check_errors(
    process: &Process,
    events: Option<&ClientEvents>,
    fences: &Fences,
    directories: &DurableDirectories,
    max_clock_skew: u64,
    report: &mut HistoryReport,
) {
    let mut checker =
        ErrorChecker { directories, process, events, fences, max_clock_skew, threads: BTreeMap::new() };
    for operation in &process.operations {
        match operation.response {
            Some(Response::Corrupt(_)) => {
                report.add_violation(ViolationKind::CorruptData, operation.to_string())
            }
            Some(Response::NotFound) if !checker.may_lack_path(operation) => {
                report.add_violation(ViolationKind::UnexpectedError, operation.to_string())
            }
            Some(&Response::Failed { errno }) => {
                *report.counts_by_errno.entry(errno).or_default() += 1;
                if !checker.has_cause(operation, errno) {
                    report.add_violation(ViolationKind::UnexpectedError, operation.to_string());
                }
            }
            _ => {}
        }
        checker.threads.entry(operation.thread_id).or_default().expire_causes(operation);
    }
}
