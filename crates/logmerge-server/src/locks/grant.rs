//! Builds one grant, adds its locks to their partitions and sends it.

use std::sync::atomic::Ordering;

use logmerge_format::{KeyKind, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode, LockSpec, ServerLockMessage, Ticket, Transfer};
use smallvec::SmallVec;

use super::evaluation::get_time_directory;
use super::partition::{LockedPartitions, get_revocation_keys};
use super::queue::PendingRequest;
use super::stream::LockStream;
use super::table::LockTable;
use super::transfers::Offer;

pub(super) struct GrantBuilder<'a, 'b> {
    table: &'a LockTable,
    partitions: &'a mut LockedPartitions<'b>,
    stream: &'a LockStream,
    grant: Box<Grant>,
    added_ranges: SmallVec<[KeyRange; 4]>,
}

impl<'a, 'b> GrantBuilder<'a, 'b> {
    pub fn new(
        table: &'a LockTable,
        partitions: &'a mut LockedPartitions<'b>,
        stream: &'a LockStream,
    ) -> Self {
        Self { table, partitions, stream, grant: Box::default(), added_ranges: SmallVec::new() }
    }

    /// No other client holds a lock that conflicts with `request`.
    pub fn grant_request(mut self, ticket: Ticket, request: PendingRequest, offer: &mut Option<Offer>) {
        let PendingRequest { request_id, mut locks, unlocked_times, mut offered_locks, .. } = request;
        let client_id = self.stream.client_id;
        (self.grant.request_id, self.grant.ticket) = (request_id, ticket);
        self.grant.unlocked_times = unlocked_times;
        locks.retain(|lock| {
            let partition = self.partitions.get_for_range(&lock.required);
            // The release that answers a revocation may be in transit, so such a range is granted again.
            (partition.revocations.range(get_revocation_keys(client_id)))
                .any(|(_, pending)| pending.required.overlaps(&lock.required))
                || !partition.holders.is_held(client_id, &lock.required, lock.mode)
        });
        let mut transfers = Vec::new();
        locks.iter().for_each(|lock| self.take_transfers(&lock.required, offer, &mut transfers));
        locks.iter().for_each(|lock| self.add_requested_lock(lock, &mut transfers));
        transfers.append(&mut offered_locks);
        self.send_with_transfers(transfers);
    }

    /// Adds the current transfers that go with a lock on `required` to `output`.
    fn take_transfers(&mut self, required: &KeyRange, offer: &mut Option<Offer>, output: &mut Vec<Transfer>) {
        if let Some(mut offer) =
            offer.take_if(|offer| offer.requester == self.stream.client_id && offer.required == *required)
        {
            std::mem::swap(output, &mut offer.transfers);
            output.append(&mut offer.transfers);
            self.grant.is_loan = true;
        } else if let Some(loan) = self.table.transfers.copy_transfers(required, self.partitions, output) {
            self.grant.is_loan = true;
            if let Some(writer) = loan.writer.filter(|writer| self.table.get_time() < writer.expiry) {
                self.table
                    .send_message(writer.client_id, ServerLockMessage::DirectoryWalked(writer.directory));
            }
        }
    }

    fn add_requested_lock(&mut self, lock: &LockSpec, transfers: &mut Vec<Transfer>) {
        if let Some(directory) = get_time_directory(lock).filter(|_| lock.mode == LockMode::Exclusive) {
            // Readers must see the time that `utimensat` sets, without waiting for its commit.
            self.partitions.get_for_range(&lock.required).contention.remove_directory(directory);
        }
        // A reader needs no view of a name whose contents come with it.
        let is_complete = |Transfer { range, mode, contents }: &Transfer| {
            (*mode, lock.mode) == (LockMode::Shared, LockMode::Shared)
                && range.start.kind() == Some(KeyKind::DirectoryEntry)
                && *range == lock.required
                && contents.first().is_some_and(|contents| contents.keys == *range)
        };
        if let Some(index) = transfers.iter().position(is_complete) {
            self.add_transfer(transfers.remove(index));
        } else if !self.is_last_lock_sufficient(&lock.required, lock.mode) {
            let partition = self.partitions.get_for_range(&lock.required);
            let (range, mode) = partition.get_policy(self.stream.client_id).choose_lock(lock);
            let parts = self.add_lock(range, mode);
            self.grant.locks.extend(parts);
        }
    }

    fn is_last_lock_sufficient(&self, required: &KeyRange, mode: LockMode) -> bool {
        self.grant.locks.last().is_some_and(|lock| lock.1.includes(mode) && lock.0.contains_range(required))
    }

    fn add_lock(&mut self, range: KeyRange, mode: LockMode) -> SmallVec<[(KeyRange, LockMode); 1]> {
        let parts =
            self.partitions.get_for_range(&range).holders.add_lock(self.stream.client_id, &range, mode);
        self.added_ranges.push(range);
        parts
    }

    fn add_transfer(&mut self, mut transfer: Transfer) {
        match self.add_lock(transfer.range.clone(), transfer.mode)[..] {
            [(_, mode)] => transfer.mode = mode,
            ref parts => self.grant.locks.extend_from_slice(parts),
        }
        self.grant.transfers.push(transfer);
    }

    /// Adds those of `transfers` that are available, and sends the grant.
    pub fn send_with_transfers(mut self, transfers: impl IntoIterator<Item = Transfer>) {
        let client_id = self.stream.client_id;
        for transfer in transfers {
            if self.is_last_lock_sufficient(&transfer.range, transfer.mode) {
                self.grant.transfers.push(transfer);
            } else if let Some(partition) = self.partitions.try_add_range(&transfer.range)
                && partition.get_policy(client_id).accepts_transfer(&transfer)
            {
                self.add_transfer(transfer);
            }
        }
        let mut grant = self.grant;
        let transferred = grant.transfers.iter().map(|transfer| (&transfer.range, transfer.mode));
        for (range, mode) in grant.locks.iter().map(|(range, mode)| (range, *mode)).chain(transferred) {
            if mode == LockMode::Exclusive
                && let Some((first, last)) = range.get_locked_inodes()
            {
                let open_inodes = self.table.open_inodes.read();
                let opens = open_inodes.iter_other_opens(client_id, first..=last);
                grant.open_elsewhere.extend(opens.map(|open| open.0));
            }
        }
        grant.open_elsewhere.dedup();
        grant.time = self.table.hybrid_time.load(Ordering::Relaxed);
        self.stream.send_grant(grant, self.added_ranges);
    }
}
