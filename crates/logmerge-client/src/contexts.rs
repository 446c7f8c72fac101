//! What the blocked operations keep between calls of their closures: their locks, pins, tickets and credit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{InodeNumber, Key, KeyRange, QuotaId};
use logmerge_rpc::messages::{Credit, LockMode, QuotaAmount, ShardId, Ticket, View};
use logmerge_runtime::{HashMap, HashSet};
use smallvec::SmallVec;

use crate::items::Change;
use crate::keys::is_permitted;
use crate::quotas::QuotaCost;

/// Requests without progress after which an operation pins its parts.
const MAX_UNPINNED_LOSSES: u32 = 2;

pub(crate) type OperationId = u64;

/// The time of a directory with several writers, which one operation reads without a lock.
#[derive(Clone)]
pub(crate) enum UnlockedTime {
    /// `written` is this client's uncommitted time at the moment of the view. It may commit before the read.
    Unread {
        /// `None` if that of the grant lacks a commit of this client.
        view: Option<Arc<View>>,
        written: Option<Change>,
    },
    Read(Option<Bytes>),
}

/// What one operation keeps from its earlier lock requests.
#[derive(Default)]
pub(crate) struct RequestHistory {
    tickets: SmallVec<[(ShardId, Ticket); 2]>,
    /// The requests that were needed only because the operation had lost a lock.
    pub loss_count: u32,
    /// No call waits for the operation.
    pub is_background: bool,
    /// The operation has lacked an item of an unpublished range. Its later grants have no mark, so that it finishes.
    pub needs_view: bool,
}

impl RequestHistory {
    pub fn has_ticket(&self) -> bool {
        !self.tickets.is_empty()
    }

    pub fn is_starving(&self) -> bool {
        self.loss_count >= MAX_UNPINNED_LOSSES
    }

    /// Also forgets the tickets of the shards for which `has_stream` is false.
    pub fn set_ticket(&mut self, shard_id: ShardId, ticket: Ticket, has_stream: impl Fn(ShardId) -> bool) {
        self.tickets.retain(|(id, _)| *id != shard_id && has_stream(*id));
        self.tickets.push((shard_id, ticket));
    }

    pub fn get_ticket(&self, shard_id: ShardId) -> Option<Ticket> {
        self.tickets.iter().find(|ticket| ticket.0 == shard_id).map(|ticket| ticket.1)
    }
}

/// What a blocked operation keeps between calls of its closure. A fence discards it.
#[derive(Default)]
pub(crate) struct OperationContext {
    /// The locks that earlier calls needed.
    pub locks: HashSet<(KeyRange, LockMode)>,
    /// The operation uses delete credit, and has been refused the other credit that its preferred changes need.
    pub lacks_space: bool,
    /// The other locks that the current call needs.
    pub new_locks: HashSet<(KeyRange, LockMode)>,
    /// The tick since which `locks` are pinned.
    pub pinned_tick: Option<u64>,
    /// The monotonic time of the last grant, or of the last sign that the operation's future is being polled.
    pub activity_time: Duration,
    pub requests: RequestHistory,
    pub grant_count: usize,
    /// The credit that a revocation leaves to the operation.
    pub reserved_credit: Credit,
    pub reserved_quota: QuotaCost,
    pub unlocked_times: HashMap<InodeNumber, UnlockedTime>,
    /// One of `unlocked_times` may omit other clients' uncommitted changes.
    pub has_inexact_time: bool,
    pub confirmed_open_inodes: Vec<InodeNumber>,
}

impl OperationContext {
    /// Whether restricting `range` to `retained` would take a lock that the operation has needed.
    pub fn needs_range(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.locks.iter().any(|(required, mode)| !is_permitted(*mode, retained) && required.overlaps(range))
    }
}

/// The operations that have been blocked and have not finished.
#[derive(Default)]
pub(crate) struct BlockedOperations(HashMap<OperationId, OperationContext>);

impl BlockedOperations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, operation_id: OperationId) -> Option<&OperationContext> {
        self.0.get(&operation_id)
    }

    pub fn get_mut(&mut self, operation_id: OperationId) -> Option<&mut OperationContext> {
        self.0.get_mut(&operation_id)
    }

    pub fn insert(&mut self, operation_id: OperationId, context: OperationContext) {
        self.0.insert(operation_id, context);
    }

    pub fn remove(&mut self, operation_id: OperationId) -> Option<OperationContext> {
        self.0.remove(&operation_id)
    }

    pub fn find_oldest_pin_tick(&self) -> Option<u64> {
        self.0.values().filter_map(|context| context.pinned_tick).min()
    }

    pub fn has_ticket(&self) -> bool {
        self.0.values().any(|context| context.requests.has_ticket())
    }

    pub fn is_pinned(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.0.values().any(|context| context.pinned_tick.is_some() && context.needs_range(range, retained))
    }

    /// A grant omits the locks that the shard knows to be held. An operation that repeats its request would
    /// therefore never finish if each of its releases gave up another of them unasked.
    pub fn is_pinned_or_requested_again(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.0.values().any(|context| {
            (context.pinned_tick.is_some() || context.requests.has_ticket())
                && context.needs_range(range, retained)
        })
    }

    pub fn needs_range(&self, range: &KeyRange) -> bool {
        self.0.values().any(|context| context.needs_range(range, None))
    }

    /// Whether an operation needs a shared lock on `key`.
    pub fn is_reading(&self, key: &Key) -> bool {
        let mut locks = self.0.values().flat_map(|context| context.locks.iter().chain(&context.new_locks));
        locks.any(|(range, mode)| *mode == LockMode::Shared && range.contains(key))
    }

    pub fn unpin_operation(&mut self, operation_id: Option<OperationId>) {
        if let Some(context) = operation_id.and_then(|id| self.get_mut(id)) {
            context.pinned_tick = None;
        }
    }

    /// Ends the pins of futures that a program keeps without polling them, and returns whether there were any. Such an operation
    /// obtains its locks again when it resumes.
    pub fn unpin_suspended_operations(&mut self, now: Duration, timeout: Duration) -> bool {
        let suspended = self.0.values_mut().filter(|context| now > context.activity_time + timeout);
        suspended.filter_map(|context| context.pinned_tick.take()).count() > 0
    }

    pub fn iter_reserved_credit(&self) -> impl Iterator<Item = Credit> {
        self.0.values().map(|context| context.reserved_credit)
    }

    pub fn iter_reserved_quota(&self, id: QuotaId) -> impl Iterator<Item = QuotaAmount> {
        let reservations = self.0.values().flat_map(|context| &context.reserved_quota);
        reservations.filter(move |(reserved_id, _)| *reserved_id == id).map(|(_, amount)| *amount)
    }

    pub fn clear_reserved_credit(&mut self) {
        self.0.values_mut().for_each(|context| context.reserved_credit = Credit::default());
    }
}
