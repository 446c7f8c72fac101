//! Requests an operation's locks from their shards. Each shard grants its **part** whole, and the last grant pins all parts.
//!
//! Until then another client may revoke a granted part. An operation that keeps losing locks therefore requests its parts one
//! after another, in the order of the map, and pins each while it waits for the next. That order has no cycle. The pins still
//! time out, so that a wait for a dead client does not spread, and since a kernel can make a revocation wait for an operation.

use std::time::Duration;

use logmerge_format::{KeyRange, Version};
use logmerge_rpc::messages::{ClientLockMessage, LockMode, LockSpec, ShardId, Ticket};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::{ShardRequest, Shards};
use crate::contexts::{BlockedOperations, OperationId, RequestHistory};
use crate::locks::LockView;
use crate::metrics::ClientMetrics;
use crate::ticks::Ticks;

pub(crate) type WaitId = u64;

struct Part {
    shard_id: ShardId,
    ticket: Option<Ticket>,
    /// Emptied when they are sent, unless they are to be pinned.
    locks: Vec<LockSpec>,
    is_granted: bool,
}

pub(crate) struct LockWait {
    /// Dropping the sender resumes the operation.
    operation: Option<(OperationId, oneshot::Sender<()>)>,
    parts: SmallVec<[Part; 1]>,
    is_sequential: bool,
    is_background: bool,
    needs_view: bool,
    spare_range_count: u32,
    /// `None` if granted parts are not pinned, or no longer.
    pin_timeout: Option<Duration>,
    first_grant_time: Option<Duration>,
}

impl LockWait {
    pub fn awaits_shard(&self, shard_id: ShardId) -> bool {
        self.parts.iter().any(|part| part.shard_id == shard_id && !part.is_granted)
    }
}

/// The operation that a grant is for.
pub(crate) struct GrantedPart {
    pub operation_id: OperationId,
    /// Set for the last part. Dropping it resumes the operation.
    pub completion: Option<oneshot::Sender<()>>,
}

impl Shards {
    pub fn iter_waiting_operations(&self) -> impl Iterator<Item = OperationId> {
        self.lock_waits.values().filter_map(|wait| Some(wait.operation.as_ref()?.0))
    }

    /// Resumes the waiting operations that `is_satisfied` accepts.
    pub fn resume_operations(&mut self, is_satisfied: impl Fn(OperationId) -> bool) {
        self.lock_waits
            .retain(|_, wait| !wait.operation.as_ref().is_some_and(|operation| is_satisfied(operation.0)));
    }

    /// Divides `locks` among their shards. Returns `None` if they cannot be sent until the state changes.
    pub fn plan_lock_requests(
        &self,
        history: &RequestHistory,
        locks: Vec<LockSpec>,
        view: LockView<'_>,
        version: Version,
    ) -> Option<LockWait> {
        let lock_count = locks.len();
        let mut parts = self.split_locks(history, locks);
        // Each attempt at a lock that spans shards revokes all writers of a busy directory, so the first must succeed.
        let has_split_lock = parts.iter().map(|part| part.locks.len()).sum::<usize>() > lock_count;
        let is_pinning = parts.len() > 1 && (history.is_starving() || has_split_lock);
        let is_needed =
            |part: &Part| part.locks.iter().any(|lock| !view.is_lock_usable(&lock.required, lock.mode));
        if parts.len() > 1 && !is_pinning && parts.iter().any(is_needed) {
            parts.retain(|part| is_needed(part));
        }
        if parts.is_empty() || !parts.iter().all(|part| self.accepts_request(part.shard_id)) {
            return None;
        }

        let pin_timeout = is_pinning
            .then(|| view.settings.compute_lock_timeouts().part_pin_timeout * history.loss_count.clamp(1, 4));
        // The last quarter of the lock cache is left to requested locks.
        let spare_range_count =
            (view.settings.lock_cache_ranges / 4 * 3).saturating_sub(view.locks.held().count_ranges()) as u32;
        Some(LockWait {
            spare_range_count: if version >= Version::POPULAR_SIBLINGS { spare_range_count } else { 0 },
            operation: None,
            parts,
            is_sequential: history.is_starving(),
            is_background: history.is_background,
            needs_view: history.needs_view,
            pin_timeout,
            first_grant_time: None,
        })
    }

    /// The receiver completes after the last grant, or when one of the streams ends.
    pub fn send_lock_requests(
        &mut self,
        mut wait: LockWait,
        operation_id: Option<OperationId>,
        ticks: &mut Ticks,
        metrics: &ClientMetrics,
    ) -> oneshot::Receiver<()> {
        metrics.pinned_lock_requests.inc_by(wait.pin_timeout.is_some().into());
        let ((sender, receiver), wait_id) = (oneshot::channel(), ticks.advance());
        let sent_count = if wait.is_sequential { 1 } else { wait.parts.len() };
        wait.operation = operation_id.map(|operation_id| (operation_id, sender));
        self.lock_waits.insert(wait_id, wait);
        (0..sent_count).for_each(|part_index| self.send_part(wait_id, part_index, ticks, metrics));
        receiver
    }

    /// Returns the parts in the order of the map.
    fn split_locks(&self, history: &RequestHistory, locks: Vec<LockSpec>) -> SmallVec<[Part; 1]> {
        let (map, mut parts) = (&self.map, SmallVec::<[Part; 1]>::new());
        for lock in locks {
            for (shard_id, desired) in map.split_range(&lock.desired) {
                let Some(required) = lock.required.intersect(&desired) else { continue };
                let lock = LockSpec { required, desired, ..lock };
                match parts.iter_mut().find(|part| part.shard_id == shard_id) {
                    Some(part) => part.locks.push(lock),
                    None => parts.push(Part {
                        shard_id,
                        ticket: history.get_ticket(shard_id),
                        locks: vec![lock],
                        is_granted: false,
                    }),
                }
            }
        }
        parts.sort_by_key(|part| map.shards.iter().position(|shard| shard.id == part.shard_id));
        parts
    }

    fn send_part(&mut self, wait_id: WaitId, part_index: usize, ticks: &mut Ticks, metrics: &ClientMetrics) {
        let wait = self.lock_waits.get_mut(&wait_id).expect("the caller has the wait");
        let &mut LockWait { is_background, needs_view, spare_range_count, .. } = wait;
        let &mut Part { shard_id, ticket, ref mut locks, .. } = &mut wait.parts[part_index];
        let locks = if wait.pin_timeout.is_some() { locks.clone() } else { std::mem::take(locks) };
        metrics.lock_requests.inc();
        let request_id = ticks.advance();
        let message = ClientLockMessage::RequestLocks {
            request_id,
            ticket,
            locks,
            is_background,
            needs_view,
            spare_range_count,
        };
        self.send_request(shard_id, request_id, ShardRequest::Locks(wait_id), message);
    }

    /// Call it for each grant, before applying it, with the request that it answers. Returns the wait of that request.
    pub fn count_grant(&mut self, shard_id: ShardId, request: Option<ShardRequest>) -> Option<WaitId> {
        self.streams.get_mut(&shard_id)?.grant_count += 1;
        let ShardRequest::Locks(wait_id) = request? else { return None };
        Some(wait_id)
    }

    /// Records the grant of the part of `shard_id`, and requests the next part if the parts are sequential.
    pub fn record_granted_part(
        &mut self,
        wait_id: WaitId,
        (shard_id, ticket): (ShardId, Ticket),
        now: Duration,
        operations: &mut BlockedOperations,
        ticks: &mut Ticks,
        metrics: &ClientMetrics,
    ) -> Option<GrantedPart> {
        let mut wait = self.lock_waits.remove(&wait_id)?;
        let operation_id = wait.operation.as_ref()?.0;
        let history = &mut operations.get_mut(operation_id)?.requests;
        history.set_ticket(shard_id, ticket, |id| self.streams.contains_key(&id));
        wait.parts.iter_mut().for_each(|part| part.is_granted |= part.shard_id == shard_id);
        let Some(next_index) = wait.parts.iter().position(|part| !part.is_granted) else {
            return Some(GrantedPart {
                operation_id,
                completion: wait.operation.map(|operation| operation.1),
            });
        };
        if wait.pin_timeout.is_some() {
            wait.first_grant_time.get_or_insert(now);
            self.maintenance_due.notify_one();
        }
        let is_sequential = wait.is_sequential;
        self.lock_waits.insert(wait_id, wait);
        if is_sequential {
            self.send_part(wait_id, next_index, ticks, metrics);
        }
        Some(GrantedPart { operation_id, completion: None })
    }

    /// The granted parts that are pinned while their operations wait for other parts.
    pub fn iter_pinned_parts<'a>(
        &'a self,
        operations: &'a BlockedOperations,
    ) -> impl Iterator<Item = (&'a KeyRange, LockMode)> {
        let waits = self.lock_waits.values().filter(|wait| {
            wait.pin_timeout.is_some()
                && wait.operation.as_ref().is_some_and(|operation| operations.get(operation.0).is_some())
        });
        let parts = waits.flat_map(|wait| &wait.parts).filter(|part| part.is_granted);
        parts.flat_map(|part| &part.locks).map(|lock| (&lock.required, lock.mode))
    }

    /// Returns the time until the next pin of a part is overdue.
    pub fn end_overdue_pins(&mut self, now: Duration) -> Option<Duration> {
        let mut next_expiry = None::<Duration>;
        for wait in self.lock_waits.values_mut() {
            match wait.first_grant_time.zip(wait.pin_timeout).map(|(time, timeout)| time + timeout) {
                Some(expiry) if expiry <= now => wait.pin_timeout = None,
                expiry => next_expiry = next_expiry.into_iter().chain(expiry).min(),
            }
        }

        next_expiry.map(|expiry| expiry - now)
    }
}
