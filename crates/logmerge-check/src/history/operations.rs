//! Pairs each request with its response.

use std::collections::BTreeMap;
use std::fmt;

use super::losses::PossibleLoss;
use super::{HistoryReport, ProcessId, Record, Request, Response, ThreadId, ViolationKind};

/// The return time of an unfinished operation. Adding a clock skew to it does not overflow an `i64`.
pub(super) const NEVER: u64 = 1 << 62;

#[derive(Debug)]
pub(super) struct Operation<'a> {
    pub thread_id: ThreadId,
    pub request: Request,
    pub response: Option<&'a Response>,
    pub invoke_time: u64,
    pub return_time: u64,
    pub possible_loss: PossibleLoss,
}

impl Operation<'_> {
    pub fn is_successful_commit(&self) -> bool {
        self.request == Request::Commit && self.response == Some(&Response::Done)
    }

    pub fn is_successful_change(&self) -> bool {
        matches!(self.request, Request::Change(..)) && self.response == Some(&Response::Done)
    }

    /// Whether admission refused the operation, which then has no effect (P5).
    pub fn is_refused(&self) -> bool {
        matches!(self.response, Some(Response::Failed { errno: libc::ENOSPC | libc::EAGAIN }))
    }

    pub fn may_have_changed(&self) -> bool {
        matches!(self.request, Request::Change(..))
            && !self.is_refused()
            && !matches!(
                self.response,
                Some(Response::Unchanged | Response::NotFound | Response::Failed { errno: libc::ENOENT })
            )
    }
}

impl fmt::Display for Operation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ThreadId { process_id, thread_index, uid } = self.thread_id;
        write!(
            formatter,
            "time={} thread={process_id}.{thread_index} uid={uid} {:?}",
            self.invoke_time, self.request
        )?;
        match self.response {
            None => write!(formatter, " unfinished")?,
            Some(Response::Groups(group_ids)) => write!(formatter, " -> {} groups", group_ids.len())?,
            Some(response) => {
                write!(formatter, " -> {response:?} duration={}", self.return_time - self.invoke_time)?
            }
        }
        self.possible_loss
            .earliest_suspension_time
            .map_or(Ok(()), |_| write!(formatter, " {:?}", self.possible_loss))
    }
}

#[derive(Default)]
pub(super) struct Process<'a> {
    pub client_name: &'a str,
    pub waits_for_admission: bool,
    pub has_unrecorded_changes: bool,
    /// Sorted by invoke time.
    pub operations: Vec<Operation<'a>>,
}

pub(super) fn pair_records<'a>(
    records: &'a [Record],
    report: &mut HistoryReport,
) -> BTreeMap<ProcessId, Process<'a>> {
    let mut processes = BTreeMap::<_, Process>::new();
    let mut outstanding_indexes = BTreeMap::new();
    for record in records {
        match *record {
            Record::Start { process_id, ref client_name, waits_for_admission, has_unrecorded_changes } => {
                if processes.contains_key(&process_id) {
                    let message = format!("process id is repeated (process_id={process_id})");
                    report.add_violation(ViolationKind::MalformedHistory, message);
                }
                let process = processes.entry(process_id).or_default();
                (process.client_name, process.waits_for_admission) = (client_name, waits_for_admission);
                process.has_unrecorded_changes = has_unrecorded_changes;
            }
            Record::Invoke { thread_id, time, request } => {
                let operations = &mut processes.entry(thread_id.process_id).or_default().operations;
                outstanding_indexes.insert(thread_id, operations.len());
                operations.push(Operation {
                    thread_id,
                    request,
                    response: None,
                    invoke_time: time,
                    return_time: NEVER,
                    possible_loss: PossibleLoss::default(),
                });
            }
            Record::Return { thread_id, time, ref response } => {
                let operations = &mut processes.entry(thread_id.process_id).or_default().operations;
                match outstanding_indexes.remove(&thread_id).map(|index| &mut operations[index]) {
                    Some(operation) if (operation.invoke_time..NEVER).contains(&time) => {
                        (operation.response, operation.return_time) = (Some(response), time);
                    }
                    _ => report.add_violation(
                        ViolationKind::MalformedHistory,
                        format!("response has no earlier request (record={record:?})"),
                    ),
                }
            }
        }
    }
    for process in processes.values_mut() {
        process.operations.sort_by_key(|operation| operation.invoke_time);
    }
    processes
}
