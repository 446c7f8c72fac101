//! Keeps locked what unreported clients may hold, and lists what a stopped table's clients do.
//!
//! During a **reservation**, one stand-in client holds every key in the strongest mode that the reports leave possible. It never
//! answers a revocation, so conflicting requests wait, and the rest of the table needs no special case.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use logmerge_format::{ClientId, InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::{ClientReport, LockMode, UnpublishedRange};
use logmerge_runtime::HashSet;
use rangemap::RangeSet;

use super::evaluation::Evaluation;
use super::holders::Holders;
use super::partition::{PARTITION_COUNT, PartitionSet, get_revocation_keys};
use super::table::LockTable;

/// The stand-in. No client has this id.
pub(crate) const UNREPORTED_CLIENTS: ClientId = ClientId(0);

/// During a reservation, the groups of one partition that the stand-in has locked. It locks each before its first use.
#[derive(Default)]
pub(super) struct Reservation(Option<HashSet<InodeGroup>>);

impl Reservation {
    pub fn reserve_group(&mut self, holders: &mut Holders, group: InodeGroup) {
        if self.0.as_mut().is_some_and(|groups| groups.insert(group)) {
            holders.add_lock(UNREPORTED_CLIENTS, &KeyRange::for_group(group), LockMode::Exclusive);
        }
    }

    /// Calls [`Holders::build_group`], unless `group` has locks or has had any during the reservation.
    pub fn try_build_group(
        &mut self,
        holders: &mut Holders,
        group: InodeGroup,
        locks: &[(ClientId, &(KeyRange, LockMode))],
    ) -> bool {
        let is_used =
            holders.has_group(group) || self.0.as_ref().is_some_and(|groups| groups.contains(&group));
        let is_built =
            !is_used && holders.build_group(group, locks, self.0.is_some().then_some(UNREPORTED_CLIENTS));
        self.0.iter_mut().for_each(|groups| groups.extend(is_built.then_some(group)));
        is_built
    }

    /// Gives up what conflicts with a reported lock.
    pub fn admit_lock(&mut self, holders: &mut Holders, range: &KeyRange, mode: LockMode) {
        if self.0.is_some() {
            self.reserve_group(holders, range.start.group());
            let retained = (mode != LockMode::Exclusive).then_some(mode);
            holders.restrict_locks(UNREPORTED_CLIENTS, &[(range.clone(), retained)], &RangeSet::new());
        }
    }
}

impl LockTable {
    /// Call it before any partition has applied its reports.
    pub fn start_reservation(&self) {
        for mut partition in self.partitions.lock_each() {
            assert_eq!(partition.holders.count_ranges(), 0, "a partition has locks before its reservation");
            partition.reservation = Reservation(Some(HashSet::default()));
        }
    }

    /// Counts `inodes` as open elsewhere until [`Self::end_reservation`].
    pub fn add_unreported_opens(&self, inodes: &[InodeNumber]) {
        self.open_inodes.write().add_inodes(UNREPORTED_CLIENTS, inodes);
    }

    /// Call it after a late report, which may have ended the reservation of what a request waits for.
    pub fn evaluate_reserved_requests(&self) {
        for index in 0..PARTITION_COUNT {
            let mut evaluation = Evaluation::start(self, PartitionSet::for_index(index));
            let revocations = &mut evaluation.partitions.get_for_index(index).revocations;
            for (_, revocation) in
                revocations.extract_if(get_revocation_keys(UNREPORTED_CLIENTS), |_, _| true)
            {
                evaluation.unblocked.remove_blocker(revocation.into_blocked_requests());
            }
            evaluation.evaluate_unblocked();
        }
    }

    pub fn end_reservation(&self) {
        // Until its last reports are applied, they conflict with the stand-in's locks.
        for index in 0..PARTITION_COUNT {
            self.partitions.lock_set(PartitionSet::for_index(index)).get_for_index(index).reservation =
                Reservation(None);
        }
        self.remove_client(UNREPORTED_CLIENTS);
    }

    /// The locks, marks and open inodes of each of `client_ids`. While their streams are open, it can miss a concurrent grant.
    pub fn build_reports(&self, client_ids: &[ClientId]) -> BTreeMap<ClientId, ClientReport> {
        // A thread that saw an open stream may still be adding locks, also to partitions below those that it has locked.
        self.partitions.lock_each().for_each(drop);
        let mut reports = BTreeMap::from_iter(client_ids.iter().map(|id| (*id, ClientReport::default())));
        for index in 0..PARTITION_COUNT {
            let mut partitions = self.partitions.lock_set(PartitionSet::for_index(index));
            for (client_id, range, mode) in partitions.get_for_index(index).holders.list_locks(client_ids) {
                if let Some(report) = reports.get_mut(&client_id) {
                    report.locks.push((range, mode));
                }
            }
            for (client_id, range) in
                partitions.get_for_index(index).unpublished.list_writer_marks(client_ids)
            {
                if let Some(report) = reports.get_mut(&client_id) {
                    report.unpublished.push(UnpublishedRange { range, writer_ids: vec![client_id] });
                }
            }
        }
        // Read last, since a release changes these before its locks.
        for (client_id, report) in &mut reports {
            report.open_inodes = self.open_inodes.read().list_client_inodes(*client_id);
            report.time = self.hybrid_time.load(Ordering::Relaxed);
        }
        reports
    }
}
