//! Compares the replicated usage table with the sum over all inodes.

use std::collections::BTreeSet;

use logmerge_format::{InodeValue, QuotaId, Usage};
use logmerge_rpc::messages::HeldViewUsage;
use logmerge_runtime::HashMap;

use super::report::{ProblemKind, ProblemLog};

/// Holds only the ids whose usage the table claims to know.
#[derive(Default)]
pub struct UsageCounter(HashMap<QuotaId, Usage>);

impl UsageCounter {
    pub fn add_inode(&mut self, inode: &InodeValue, table: &HeldViewUsage) {
        for (id, usage) in inode.iter_charges() {
            if !table.has_overflowed || matches!(id, QuotaId::Project(_)) || table.entries.contains_key(&id) {
                *self.0.entry(id).or_default() += usage;
            }
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        other.0.into_iter().for_each(|(id, usage)| *self.0.entry(id).or_default() += usage);
    }

    pub fn report_mismatches(&self, table: &HeldViewUsage, problems: &ProblemLog) {
        problems.record_usage_check();
        for id in BTreeSet::from_iter(self.0.keys().chain(table.entries.keys())) {
            let [expected, actual] =
                [self.0.get(id), table.entries.get(id)].map(|usage| usage.copied().unwrap_or_default());
            if expected != actual {
                let detail = format!(
                    "the usage of {id} differs from the sum over its inodes (expected_bytes={}, actual_bytes={}, \
                     expected_inodes={}, actual_inodes={})",
                    expected.bytes, actual.bytes, expected.inodes, actual.inodes
                );
                problems.add_problem(ProblemKind::UsageMismatch, detail);
            }
        }
    }
}
