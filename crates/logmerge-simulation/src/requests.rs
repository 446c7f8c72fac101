//! Checks the requests of a history for a false `ENOSPC` and for stalls.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_check::history::{Record, Request, Response};

use crate::LEASE;
use crate::space::SpaceShortages;

/// Without faults, only a lost wake-up or starvation makes a request take two leases. A change on a full file system may
/// wait for three more.
pub(crate) fn check_requests(
    records: &[Record],
    shortages: &SpaceShortages,
    has_faults: bool,
) -> Result<(), String> {
    let mut invocations = BTreeMap::new();
    for record in records {
        match record {
            Record::Start { .. } => {}
            Record::Invoke { thread_id, time, request } => {
                invocations.insert(thread_id, (Duration::from_nanos(*time), request));
            }
            Record::Return { thread_id, time, response } => {
                let ((start_time, request), end_time) = (invocations[thread_id], Duration::from_nanos(*time));
                let lacks_space = matches!(request, Request::Change(..))
                    && shortages.has_shortage_between(start_time, end_time);
                let (latency, limit) = (end_time - start_time, LEASE * if lacks_space { 5 } else { 2 });
                let violation = if *response == (Response::Failed { errno: libc::ENOSPC }) && !lacks_space {
                    "ENOSPC although space is free"
                } else if !has_faults && latency >= limit {
                    "request stalled without a fault"
                } else {
                    continue;
                };
                return Err(format!(
                    "{violation} (request={request:?}, latency={latency:?}, record={record:?})"
                ));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use logmerge_check::history::{Change, Object, ThreadId};

    use super::*;

    #[test]
    fn only_a_shortage_during_a_change_explains_enospc_or_a_longer_wait() {
        let (object, thread_id) =
            (Object { group_id: 0, slot: 0 }, ThreadId { process_id: 1, thread_index: 0, uid: 0 });
        let (read, write) = (Request::Read(object), Request::Change(object, Change::Write(1)));
        let enospc = Response::Failed { errno: libc::ENOSPC };
        // Times are in leases, and each request starts at 10.
        for (request, response, end_time, shortage_time, has_faults, is_valid) in [
            (write, &enospc, 14, 10, false, true),
            (write, &enospc, 11, 8, true, false),
            (write, &enospc, 11, 12, true, false),
            (read, &enospc, 11, 10, true, false),
            (write, &enospc, 15, 10, false, false),
            (write, &Response::Done, 12, 8, false, false),
            (write, &Response::Done, 12, 8, true, true),
            (read, &Response::Value(1), 12, 10, false, false),
        ] {
            let to_nanos = |lease_count: u32| (LEASE * lease_count).as_nanos() as u64;
            let records = [
                Record::Invoke { thread_id, time: to_nanos(10), request },
                Record::Return { thread_id, time: to_nanos(end_time), response: response.clone() },
            ];
            let shortages = SpaceShortages::default();
            shortages.record_shortage(LEASE * shortage_time);
            assert_eq!(check_requests(&records, &shortages, has_faults).is_ok(), is_valid, "{records:?}");
        }
    }
}
