//! Builds one grant, adds its locks to their partitions and sends it.
//!
//! A grant has the locks that holders have offered, the requested ones, and the free ones that their footprints lead to.
//! Each comes with its cached items, or else with a view.

use std::sync::Weak;
use std::sync::atomic::Ordering;

use logmerge_format::{EntryValue, FixedValue, InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    Footprint, Grant, ItemRange, Likelihood, LockMode, LockSpec, MAX_TRANSFER_BYTES, Prefetch,
    PrefetchSource, Revocation, ServerLockMessage, Ticket, Transfer,
};
use smallvec::SmallVec;

use super::evaluation::get_time_directory;
use super::partition::{LockedPartitions, PendingRevocation, get_revocation_keys};
use super::popular_siblings::MAX_EXAMINED_SIBLINGS;
use super::queue::{Dependents, PendingRequest};
use super::stream::LockStream;
use super::table::LockTable;

/// The first this many grants of released items are loans.
const MAX_LOAN_COUNT: u8 = 8;
/// A reader's recursion stops at a directory whose attributes this many other clients hold.
const SHARED_TREE_USER_COUNT: usize = 3;
/// A grant has up to this many popular siblings for each examined one that its client holds.
const SIBLINGS_PER_HELD_SIBLING: usize = 4;
/// The lock ranges that usually come with a popular sibling: its name and attributes, and those of a subdirectory.
const RANGES_PER_SIBLING: usize = 4;

pub(super) struct GrantBuilder<'a, 'b> {
    table: &'a LockTable,
    partitions: &'a mut LockedPartitions<'b>,
    stream: &'a LockStream,
    grant: Box<Grant>,
    added_ranges: SmallVec<[KeyRange; 4]>,
    /// Of `MAX_TRANSFER_BYTES`.
    remaining_bytes: usize,
    /// The client expects to list the directories that it gets.
    is_recursive: bool,
    /// The desired range of a lock whose footprint has kept its siblings.
    sibling_range: Option<KeyRange>,
    /// The popular siblings that the client has space for.
    spare_sibling_count: usize,
}

impl<'a, 'b> GrantBuilder<'a, 'b> {
    pub fn new(
        table: &'a LockTable,
        partitions: &'a mut LockedPartitions<'b>,
        stream: &'a LockStream,
    ) -> Self {
        let (grant, added_ranges) = Default::default();
        Self {
            table,
            partitions,
            stream,
            grant,
            added_ranges,
            remaining_bytes: MAX_TRANSFER_BYTES,
            is_recursive: false,
            sibling_range: None,
            spare_sibling_count: 0,
        }
    }

    /// No other client holds a lock that conflicts with `request`.
    pub fn grant_request(mut self, ticket: Ticket, request: PendingRequest) {
        self.grant.is_time_exact = request.unanswered_flush_count.is_some();
        self.spare_sibling_count = request.spare_range_count as usize / RANGES_PER_SIBLING;
        let PendingRequest {
            request_id,
            mut locks,
            unlocked_times,
            offered_locks,
            transient_ranges,
            needs_view,
            ..
        } = request;
        let client_id = self.stream.client_id;
        (self.grant.request_id, self.grant.ticket) = (request_id, ticket);
        for time in
            unlocked_times.iter().map(|directory| KeyRange::for_kind(*directory, KeyKind::DirectoryTime))
        {
            self.partitions.get_for_range(&time).fenced_ranges.record_grant(
                client_id,
                &time,
                LockMode::Shared,
            );
        }
        self.grant.unlocked_times = unlocked_times;
        self.grant.is_loan = !offered_locks.is_empty();
        locks.retain(|LockSpec { required, mode, .. }| {
            // The view is all that such a request lacks.
            let is_held = needs_view
                && self.partitions.get_for_range(required).holders.is_held(client_id, required, *mode);
            if is_held {
                self.add_lock(required.clone(), *mode, false);
            }
            !is_held
        });
        locks.retain(|lock| {
            let partition = self.partitions.get_for_range(&lock.required);
            // The release that answers a revocation may be in transit, so such a range is granted again.
            (partition.revocations.range(get_revocation_keys(client_id)))
                .any(|(_, pending)| pending.required.overlaps(&lock.required))
                || !partition.holders.is_held(client_id, &lock.required, lock.mode)
        });
        for lock in &locks {
            self.is_recursive |= lock.prefetch.select_footprint(true).has_listing();
            self.add_requested_lock(lock, &offered_locks);
        }
        for range in transient_ranges {
            self.add_revocation(range);
        }
        self.send_with_offers(&offered_locks);
    }

    /// Revokes `required` with this grant. No request waits for the answer.
    fn add_revocation(&mut self, required: KeyRange) {
        let pending = PendingRevocation {
            required: required.clone(),
            retained: None,
            requester: Weak::new(),
            sent_at: self.table.get_time(),
            dependents: Dependents::new(),
            is_awaited: false,
            is_background: true,
        };
        self.grant.revocations.push(Revocation {
            revocation_id: self
                .partitions
                .get_for_range(&required)
                .add_revocation(self.stream.client_id, pending),
            desired: required.clone(),
            required,
            retained: None,
            requester: None,
            prefetch: Prefetch::default(),
        });
    }

    /// Lends the free ones of `offered_locks` without a request.
    pub fn grant_offered_locks(mut self, offered_locks: &[(KeyRange, LockMode)]) {
        self.grant.is_loan = true;
        self.send_with_offers(offered_locks);
    }

    fn send_with_offers(mut self, offered_locks: &[(KeyRange, LockMode)]) {
        for (range, mode) in offered_locks {
            self.take_range(range, *mode);
        }
        self.send_grant();
    }

    /// Grants exclusively those of `ranges` that are free.
    pub fn grant_reclaimed_ranges(mut self, ranges: Vec<KeyRange>) {
        for range in ranges {
            let policy = self.partitions.get_for_range(&range).get_policy(self.stream.client_id);
            if policy.permits_range(&range, true) && policy.is_free(&range, LockMode::Exclusive) {
                self.add_lock(range, LockMode::Exclusive, true);
            }
        }
        self.send_grant();
    }

    fn add_requested_lock(&mut self, lock: &LockSpec, offered_locks: &[(KeyRange, LockMode)]) {
        let (client_id, required) = (self.stream.client_id, &lock.required);
        let partition = self.partitions.get_for_range(required);
        if let Some(directory) = get_time_directory(lock).filter(|_| lock.mode == LockMode::Exclusive) {
            // Readers must see the time that `utimensat` sets, without waiting for its commit.
            partition.contention.remove_directory(directory);
        }
        if self.added_ranges.iter().any(|added| added.contains_range(required))
            && partition.holders.is_held(client_id, required, lock.mode)
        {
            return;
        }
        // The creator of a name keeps it.
        let is_absent =
            required.is_single_name() && partition.item_cache.get_entry(&required.start) == Some(None);
        let max_loan_count = if is_absent { 0 } else { MAX_LOAN_COUNT };
        let history = partition.item_cache.record_grant(required, max_loan_count);
        let loan = history.filter(|history| history.grant_count < max_loan_count);
        self.grant.is_loan |= loan.is_some();
        let offers = offered_locks.iter().filter(|(range, _)| range.contains_range(required));
        let offered_mode = offers.map(|(_, mode)| *mode).reduce(LockMode::union);

        let policy = partition.get_policy(client_id);
        let footprint = policy.select_footprint(lock);
        let is_upgraded = (footprint.change == Likelihood::High
            || [footprint.siblings, offered_mode].contains(&Some(LockMode::Exclusive)))
            && policy.permits_range(required, self.is_recursive)
            && policy.is_free(required, LockMode::Exclusive);
        let mode = if is_upgraded { LockMode::Exclusive } else { lock.mode };
        let (range, range_mode) = policy.choose_lock(lock, mode);
        let Some(KeyFields { inode, kind, .. }) = required.start.parse_fields() else {
            return drop(self.add_lock(range, range_mode, false));
        };
        if is_upgraded && footprint.changes_name && required.is_single_name() {
            // This lookup is its writer's only request.
            partition.contention.record_write_request(inode, client_id, self.table.get_time());
            partition.busy_directories.record_write_request(inode);
        }
        let entry =
            required.is_single_name().then(|| partition.item_cache.get_entry(&required.start)?).flatten();
        // The lock of a region is no loan, and needs a view in any case.
        let is_region = !KeyRange::for_inodes(inode, inode).contains_range(&range);
        let entries =
            self.add_lock(range, range_mode, (history.is_some() || offered_mode.is_some()) && !is_region);

        if required.is_single_name() {
            self.follow_name(lock, footprint, inode, entry, mode);
            if let Some(loan) = loan.filter(|_| offered_mode.is_none()) {
                self.repeat_offer(
                    lock,
                    inode,
                    entry.filter(|_| self.table.is_recent_release(loan.release_time)),
                );
            }
        }
        match (kind, footprint.siblings) {
            (KeyKind::DirectoryEntry, Some(mode)) => footprint.follow_entries(self, entries, mode),
            (KeyKind::DirectoryTime, _) if footprint.children.is_some() => {
                footprint.follow_directory(self, inode)
            }
            (KeyKind::Inode, _) if history.is_some() => footprint.follow_directory(self, inode),
            _ => {}
        }
        if range_mode == LockMode::Shared
            && history.is_some_and(|history| history.grant_count == MAX_LOAN_COUNT)
        {
            self.add_popular_siblings(required, inode, entry);
        }
    }

    /// `required` is the popular name with `entry` in the directory `inode`, or the popular attributes of `inode`.
    fn add_popular_siblings(&mut self, required: &KeyRange, inode: InodeNumber, entry: Option<EntryValue>) {
        let cache = &self.partitions.get_for_range(required).item_cache;
        let mut siblings = match cache.get_parent(inode) {
            _ if self.spare_sibling_count == 0 => return,
            _ if entry.is_some_and(|entry| entry.is_directory()) => {
                cache.list_sibling_names(inode, required, MAX_EXAMINED_SIBLINGS)
            }
            Some(parent) if *required == KeyRange::for_attributes(inode) => {
                self.table.sibling_index.add_directory(parent, inode)
            }
            _ => return,
        };
        let (client_id, mut held_count) = (self.stream.client_id, 0);
        siblings.retain(|range| {
            self.partitions.try_add_range(range).is_some_and(|partition| {
                let is_popular = partition.item_cache.get_grant_count(&range.start) == MAX_LOAN_COUNT;
                let is_held = is_popular && partition.holders.is_held(client_id, range, LockMode::Shared);
                held_count += usize::from(is_held);
                is_popular && !is_held
            })
        });
        siblings.truncate(self.spare_sibling_count.min(held_count * SIBLINGS_PER_HELD_SIBLING));
        self.spare_sibling_count -= siblings.len();
        for range in siblings {
            let directory = match self.take_range(&range, LockMode::Shared).pop() {
                Some(entry) => InodeNumber(entry.inode),
                None => range.start.parse_fields().expect("a cached item has a valid key").inode,
            };
            self.take_range(&KeyRange::for_attributes(directory), LockMode::Shared);
            Footprint::default().follow_directory(self, directory);
        }
    }

    /// `mode` is that of the granted name.
    fn follow_name(
        &mut self,
        lock: &LockSpec,
        mut footprint: Footprint,
        directory: InodeNumber,
        entry: Option<EntryValue>,
        mode: LockMode,
    ) {
        // Only a change of a directory's own name or attributes needs them exclusively.
        let is_walk = entry.is_some_and(|entry| entry.is_directory()) && footprint.change < Likelihood::High;
        // The free names there are those that other clients have walked through. Each removal would revoke all walkers of any.
        let policy = self.partitions.get_for_range(&lock.required).get_policy(self.stream.client_id);
        if is_walk && !footprint.is_recursive && policy.is_in_written_directory(&lock.required) {
            footprint.siblings = None;
        }
        self.sibling_range = footprint.siblings.map(|_| lock.desired.clone());
        footprint.follow_name(self, directory, &lock.desired, entry, if is_walk { lock.mode } else { mode });
    }

    /// Does for a later reader of a name what its holder did for the first. `recent_entry` is that of a recent release.
    fn repeat_offer(&mut self, lock: &LockSpec, directory: InodeNumber, recent_entry: Option<EntryValue>) {
        recent_entry.inspect(|entry| self.notify_directory_writer(entry));
        if lock.prefetch.absent.is_none() {
            let (cache, names) = (
                &self.partitions.get_for_range(&lock.required).item_cache,
                KeyRange::for_directory(directory),
            );
            for name in cache.list_following_names(&lock.required.start, &names) {
                let entries = self.take_range(&name, LockMode::Shared);
                Footprint::default().follow_entries(self, entries, LockMode::Shared);
            }
        }
    }

    /// Lets the writer of a directory commit while this client walks on. The revocation has told it of the first walker.
    fn notify_directory_writer(&mut self, entry: &EntryValue) {
        let directory = InodeNumber(entry.inode);
        let time = KeyRange::for_kind(directory, KeyKind::DirectoryTime);
        if entry.is_directory()
            && let Some(partition) = self.partitions.try_add_range(&time)
            && let Some((_, holders)) = partition.holders.iter_overlapping(&time).next()
            && let mut writer_ids = holders.iter_conflicts(self.stream.client_id, LockMode::Shared)
            && let (Some(writer_id), None) = (writer_ids.next(), writer_ids.next())
        {
            self.table.send_message(writer_id, ServerLockMessage::DirectoryWalked(directory));
        }
    }

    /// Adds a lock that conflicts with no other client's. Returns the cached entries of `range`.
    fn add_lock(&mut self, range: KeyRange, mode: LockMode, is_transfer: bool) -> Vec<EntryValue> {
        let (client_id, partition) = (self.stream.client_id, self.partitions.get_for_range(&range));
        let was_readable = partition.holders.is_held(client_id, &range, LockMode::Shared);
        let mut entries = Vec::new();
        for (range, mode) in partition.holders.add_lock(client_id, &range, mode) {
            partition.fenced_ranges.record_grant(client_id, &range, mode);
            let mut contents = Vec::new();
            if mode.includes(LockMode::Shared) {
                let remaining_bytes =
                    if was_readable { &mut { self.remaining_bytes } } else { &mut self.remaining_bytes };
                contents = partition.item_cache.copy_items(&range, remaining_bytes);
            }
            if mode == LockMode::Shared {
                self.grant.unpublished.extend(partition.unpublished.iter_marks(client_id, &range));
            } else {
                partition.item_cache.remove_items(&range);
            }
            let items = contents.iter().flat_map(|contents| &contents.items);
            let names = items.filter(|(key, _)| key.kind() == Some(KeyKind::DirectoryEntry));
            entries.extend(names.filter_map(|(_, value)| EntryValue::decode(value).ok()));
            contents.retain(|_| !was_readable);
            if !is_transfer
                || !was_readable && mode.includes(LockMode::Shared) && !is_complete(&range, &contents)
            {
                self.grant.locks.push((range.clone(), mode));
            }
            if is_transfer || !contents.is_empty() {
                self.grant.is_loan &= is_transfer;
                self.grant.transfers.push(Transfer { range, mode, contents });
            }
        }
        self.added_ranges.push(range);
        entries
    }

    fn send_grant(self) {
        let (client_id, mut grant) = (self.stream.client_id, self.grant);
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
        grant.open_elsewhere.sort_unstable();
        grant.open_elsewhere.dedup();
        grant.time = self.table.hybrid_time.load(Ordering::Relaxed);
        self.stream.send_grant(grant, self.added_ranges);
    }
}

impl PrefetchSource for GrantBuilder<'_, '_> {
    /// An inode that other readers keep from being exclusive is taken shared.
    fn take_range(&mut self, range: &KeyRange, mode: LockMode) -> Vec<EntryValue> {
        let (mut entries, is_inode) = (Vec::new(), range.start.kind() == Some(KeyKind::Inode));
        for mode in [Some(mode), (is_inode && mode == LockMode::Exclusive).then_some(LockMode::Shared)]
            .into_iter()
            .flatten()
        {
            let Some(partition) = self.partitions.try_add_range(range) else { break };
            let policy = partition.get_policy(self.stream.client_id);
            if policy.holders.is_held(policy.client_id, range, mode)
                || mode == LockMode::Shared && policy.is_popular_directory(range)
                || !policy.permits_range(range, self.is_recursive)
                    && self.sibling_range.as_ref() != Some(range)
            {
                break;
            }
            let mut parts = policy.list_free_parts(range, mode);
            parts.retain(|part| part == range || !policy.holders.is_held(policy.client_id, part, mode));
            for part in parts {
                entries.append(&mut self.add_lock(part, mode, true));
            }
        }
        entries
    }

    fn list_entries(&mut self, directory: InodeNumber, limit: usize) -> Vec<(Key, EntryValue)> {
        let partition = self.partitions.try_add_range(&KeyRange::for_directory(directory));
        let entries = partition.map(|partition| partition.item_cache.list_entries(directory, limit));
        // A guess among several entries must come back.
        entries.filter(|entries| self.grant.is_loan || entries.len() == 1).unwrap_or_default()
    }

    fn has_other_users(&mut self, directory: InodeNumber) -> bool {
        let partition = self.partitions.try_add_range(&KeyRange::for_attributes(directory));
        partition.is_some_and(|partition| {
            partition.get_policy(self.stream.client_id).has_users(directory, SHARED_TREE_USER_COUNT)
        })
    }
}

/// Whether `contents`, which are in key order, have every item that `lock_range` protects.
fn is_complete(lock_range: &KeyRange, contents: &[ItemRange]) -> bool {
    lock_range.iter_protected_ranges().all(|KeyRange { start, end }| {
        let ranges = contents.iter().map(|contents| &contents.keys);
        *ranges.fold(&start, |position, keys| if keys.start == *position { &keys.end } else { position })
            == end
    })
}
