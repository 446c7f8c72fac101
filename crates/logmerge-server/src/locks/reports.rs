//! Adds reported locks to the table.
//!
//! Each report touches the groups of all clients, so adding one after another misses the CPU's caches on every range. A
//! new leader, which grants nothing yet, therefore collects the reports and adds them group by group.

use std::collections::BTreeMap;

use logmerge_format::{ClientId, KeyRange};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::HashMap;

use super::holders::Holders;

struct PendingReport {
    locks: Vec<(KeyRange, LockMode)>,
    /// Of the releases that followed the report.
    released_ranges: Vec<(KeyRange, Option<LockMode>)>,
}

#[derive(Default)]
pub(super) struct PendingReports(BTreeMap<ClientId, PendingReport>);

impl PendingReports {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_report(&mut self, client_id: ClientId, locks: Vec<(KeyRange, LockMode)>) {
        self.0.insert(client_id, PendingReport { locks, released_ranges: Vec::new() });
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.0.remove(&client_id);
    }

    pub fn record_release(&mut self, client_id: ClientId, ranges: Vec<(KeyRange, Option<LockMode>)>) {
        if let Some(report) = self.0.get_mut(&client_id) {
            report.released_ranges.extend(ranges);
        }
    }

    /// Skips the locks that conflict with another client's, and returns one of them for each client that has any.
    pub fn apply_reports(&mut self, holders: &mut Holders) -> BTreeMap<ClientId, KeyRange> {
        let reports = std::mem::take(&mut self.0);
        let mut runs_by_group = HashMap::<_, Vec<_>>::default();
        for (&client_id, report) in &reports {
            for run in report.locks.chunk_by(|left, right| left.0.start.group() == right.0.start.group()) {
                runs_by_group.entry(run[0].0.start.group()).or_default().push((client_id, run));
            }
        }
        let mut conflicts = BTreeMap::new();
        for runs in runs_by_group.into_values() {
            let mut locks = Vec::from_iter(
                runs.into_iter().flat_map(|(client_id, run)| run.iter().map(move |lock| (client_id, lock))),
            );
            locks.sort_by_key(|(_, (range, _))| &range.start);
            for (client_id, (range, mode)) in locks {
                if holders.has_conflict(client_id, range, *mode) {
                    conflicts.insert(client_id, range.clone());
                } else {
                    holders.add_lock(client_id, range, *mode, None);
                }
            }
        }
        for (client_id, report) in reports {
            holders.restrict_locks(client_id, &report.released_ranges, 0);
        }
        conflicts
    }
}
