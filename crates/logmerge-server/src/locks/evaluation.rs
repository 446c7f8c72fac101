//! Evaluates the requests that one message adds or unblocks, on the thread that received the message.
//!
//! A request is evaluated while all its partitions are locked. Its grant or revocations are queued on their streams before
//! those are unlocked, so a client receives the messages about one key in the order in which they took effect.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use logmerge_format::{ClientId, InodeNumber, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec};

use super::grant::GrantBuilder;
use super::partition::{
    LockedPartitions, Partition, PartitionSet, PendingRevocation, get_retained_mode, get_revocation_keys,
};
use super::policy::MAX_TRANSFERRING_HOLDERS;
use super::queue::{Dependents, PendingRequest, Waiter, WaiterId};
use super::table::LockTable;

/// The directory whose time item is the required range of `lock`.
pub(super) fn get_time_directory(lock: &LockSpec) -> Option<InodeNumber> {
    let fields = lock.required.start.parse_fields().filter(|fields| fields.kind == KeyKind::DirectoryTime)?;
    KeyRange::for_kind(fields.inode, fields.kind).contains_range(&lock.required).then_some(fields.inode)
}

/// Requests whose last blocker this thread has ended, so that no other thread evaluates them. They stay queued until
/// then, so no younger request passes them.
#[derive(Default)]
pub(super) struct UnblockedRequests(BTreeMap<WaiterId, Arc<Waiter>>);

impl UnblockedRequests {
    /// The caller has locked the partition in which the blocker delayed each of `dependents`.
    pub fn remove_blocker(&mut self, dependents: impl IntoIterator<Item = Weak<Waiter>>) {
        for waiter in dependents.into_iter().filter_map(|waiter| waiter.upgrade()) {
            if waiter.blocker_count.fetch_sub(1, Ordering::AcqRel) == 1 {
                self.0.insert(waiter.id, waiter);
            }
        }
    }

    /// Must follow each change of `partition.active_writers` that can advance a query.
    pub fn flush_writer_queries(&mut self, table: &LockTable, partition: &mut Partition) {
        for (client_id, probe) in partition.active_writers.probes.drain(..) {
            table.send_message(client_id, probe);
        }
        self.remove_blocker(partition.active_writers.resumed_readers.drain(..));
    }
}

/// Ends with [`Self::evaluate_unblocked`].
#[must_use]
pub(super) struct Evaluation<'a> {
    pub table: &'a LockTable,
    pub partitions: LockedPartitions<'a>,
    pub unblocked: UnblockedRequests,
}

impl<'a> Evaluation<'a> {
    pub fn start(table: &'a LockTable, set: PartitionSet) -> Self {
        let partitions = table.partitions.lock_set(set);
        Self { table, partitions, unblocked: UnblockedRequests::default() }
    }

    pub fn evaluate_unblocked(mut self) {
        while let Some((_, waiter)) = self.unblocked.0.pop_first() {
            self.partitions.replace_set(waiter.partitions);
            self.evaluate_again(&waiter);
        }
    }

    fn evaluate_again(&mut self, waiter: &Arc<Waiter>) {
        // The requests of a closed stream are removed with the client's locks.
        if waiter.stream.is_closed() {
            return;
        }
        let request = std::mem::take(&mut *waiter.request.lock());
        for (lock_index, lock) in request.locks.iter().enumerate() {
            self.partitions.get_for_range(&lock.required).queue.remove_lock((waiter.id, lock_index), lock);
        }
        waiter.stream.waiter_count.fetch_sub(1, Ordering::Relaxed);
        self.evaluate_request(waiter, request);
    }

    /// Grants a request that is in no queue, or queues it behind its blockers.
    pub fn evaluate_request(&mut self, waiter: &Arc<Waiter>, mut request: PendingRequest) {
        let client_id = waiter.stream.client_id;
        request.locks.retain(|lock| {
            let unlocked_time = get_time_directory(lock).filter(|directory| {
                lock.mode == LockMode::Shared && waiter.actively_written_directory.get() == Some(directory)
            });
            request.unlocked_times.extend(unlocked_time);
            unlocked_time.is_none()
        });

        // An older request may be waiting for the invalidation of a page whose read needs this view.
        let is_view_request =
            request.needs_view && request.locks.iter().all(|lock| self.is_held_shared(client_id, lock));
        let is_ordered = !request.is_unlocked_read && !is_view_request;
        waiter.is_passable.store(!is_ordered, Ordering::Relaxed);
        let ordered_locks = request.locks.iter().filter(|_| is_ordered);
        let predecessors = ordered_locks.filter_map(|lock| self.find_predecessor(waiter, lock));
        let blocker_count = if let Some(predecessor) = predecessors.max_by_key(|other| other.id) {
            predecessor.dependents.lock().push(Arc::downgrade(waiter));
            1
        } else if !request.has_joined_writer_query
            && !is_view_request
            && request.locks.iter().any(|lock| self.join_writer_query(waiter, lock))
        {
            request.has_joined_writer_query = true;
            1
        } else if request.is_unlocked_read {
            request.has_joined_writer_query = true;
            self.advance_flush(waiter, &mut request)
        } else {
            for lock in &mut request.locks {
                self.partitions.get_for_range(&lock.required).get_policy(client_id).restrict_prefetch(lock);
            }
            let asks_for_offers = !std::mem::replace(&mut request.has_revoked, true) && !request.needs_view;
            let revoke = |lock| self.revoke_conflicts(waiter, lock, asks_for_offers, request.needs_view);
            request.locks.iter().map(revoke).sum()
        };

        if blocker_count == 0 {
            GrantBuilder::new(self.table, &mut self.partitions, &waiter.stream)
                .grant_request(waiter.id.ticket, request);
            return self.unblocked.remove_blocker(std::mem::take(&mut *waiter.dependents.lock()));
        }
        for (lock_index, lock) in request.locks.iter().enumerate() {
            self.partitions.get_for_range(&lock.required).queue.insert_lock(waiter, lock_index, lock);
        }
        waiter.stream.waiter_count.fetch_add(1, Ordering::Relaxed);
        waiter.blocker_count.store(blocker_count, Ordering::Release);
        for lock in request.locks.iter().filter(|_| request.has_joined_writer_query) {
            self.unblocked.flush_writer_queries(self.table, self.partitions.get_for_range(&lock.required));
        }
        *waiter.request.lock() = request;
    }

    fn is_held_shared(&mut self, client_id: ClientId, lock: &LockSpec) -> bool {
        lock.mode == LockMode::Shared
            && self.partitions.get_for_range(&lock.required).holders.is_held(
                client_id,
                &lock.required,
                lock.mode,
            )
    }

    /// The youngest of the older requests that conflict with `lock`.
    fn find_predecessor(&mut self, waiter: &Waiter, lock: &LockSpec) -> Option<Arc<Waiter>> {
        let queue = &self.partitions.get_for_range(&lock.required).queue;
        let conflicts = queue.iter_conflicts(waiter.stream.client_id, &lock.required, lock.mode);
        let older = conflicts.map(|(other, _)| other).filter(|other| other.id < waiter.id);
        older.max_by_key(|other| other.id).cloned()
    }

    /// Returns whether the request waits to learn who is writing a contended directory whose time it reads.
    fn join_writer_query(&mut self, waiter: &Arc<Waiter>, lock: &LockSpec) -> bool {
        let client_id = waiter.stream.client_id;
        get_time_directory(lock).filter(|_| lock.mode == LockMode::Shared).is_some_and(|directory| {
            let partition = self.partitions.get_for_range(&lock.required);
            partition.contention.is_contended(directory) && {
                let holder_ids = (partition.holders.iter_overlapping(&lock.required))
                    .flat_map(|(_, holders)| holders.iter_conflicts(client_id, lock.mode));
                let reader = (client_id, Arc::downgrade(waiter));
                partition.active_writers.join_writer_query(directory, reader, holder_ids)
            }
        })
    }

    /// Makes `waiter` depend on a revocation from each conflicting holder and, if it `asks_for_offers`, on an optional one
    /// from each holder that conflicts only with the footprint of `lock`. Returns their number.
    fn revoke_conflicts(
        &mut self,
        waiter: &Arc<Waiter>,
        lock: &LockSpec,
        asks_for_offers: bool,
        needs_view: bool,
    ) -> usize {
        let (client_id, partition) = (waiter.stream.client_id, self.partitions.get_for_range(&lock.required));
        let mut holder_ids = partition.list_conflicting_holders(client_id, lock);
        let retained = get_retained_mode(lock);
        let needs_commit =
            partition.add_awaited_writers(client_id, lock, needs_view, &mut holder_ids) || needs_view;
        let requester = (holder_ids.len() <= MAX_TRANSFERRING_HOLDERS && !needs_commit).then_some(client_id);
        let conflict_count = holder_ids.len();
        let policy = partition.get_policy(client_id);
        if let Some((range, mode)) = policy.find_expected_lock(lock).filter(|_| asks_for_offers) {
            for holder_id in policy.list_few_conflicts(range, mode).unwrap_or_default() {
                let mut revocations = partition.revocations.range(get_revocation_keys(holder_id));
                let is_slow = revocations.any(|(_, pending)| self.table.is_offer_overdue(pending));
                holder_ids.extend((!is_slow && !holder_ids.contains(&holder_id)).then_some(holder_id));
            }
        }
        for (index, &holder_id) in holder_ids.iter().enumerate() {
            let is_optional = index >= conflict_count;
            let sufficient =
                partition.revocations.range_mut(get_revocation_keys(holder_id)).find(|(_, pending)| {
                    !pending.dependents.is_empty()
                        && pending.required.contains_range(&lock.required)
                        && pending.retained.is_none_or(|mode| Some(mode) == retained)
                });
            if let Some((_, pending)) = sufficient.filter(|_| !is_optional) {
                pending.dependents.push(Arc::downgrade(waiter));
                pending.is_background &= waiter.is_background;
                continue;
            }
            let mut pending = PendingRevocation::for_request(waiter, lock, self.table.get_time());
            if is_optional {
                (pending.dependents, pending.is_awaited) = (Dependents::new(), true);
                pending.sent_at = self.table.get_message_time();
            }
            self.table.send_revocation(partition, holder_id, pending, lock, requester);
        }
        holder_ids.len()
    }
}
