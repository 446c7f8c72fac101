//! Everything that the client's [lock](crate::state_lock) protects. Methods on it never wait.

use std::collections::BTreeMap;
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logmerge_format::{ClientId, HybridTime, InodeNumber, SegmentId, Sequence, TreeId};
use logmerge_rpc::messages::AdvisoryLock;
use logmerge_runtime::{Environment, HashMap};
use tokio::sync::{Notify, mpsc};

use crate::commit::PendingRecord;
use crate::credit::CreditAccount;
use crate::hybrid_clock::HybridClock;
use crate::idle_commits::IdleCommits;
use crate::inode_uses::InodeUses;
use crate::inodes::{FreeInodes, OpenInodes};
use crate::items::Items;
use crate::listener::{ClientListener, Invalidation};
use crate::locks::{EarlyReleases, Loans, LockCache, LockUsage, OfferHistory, PendingRevocation, ScanLocks};
use crate::metrics::ClientMetrics;
use crate::runner::{OperationContext, OperationId};
use crate::shards::Shards;
use crate::stream::Stream;

/// Wakes the tasks that wait for the state.
pub(crate) struct Signals {
    /// The stream, the lease or the lifecycle changed, a revocation advanced, ids arrived, or the open
    /// transaction was frozen. Register for it while holding the state mutex.
    pub state_changed: Notify,
    pub advisory_locks_changed: Notify,
    pub commit_needed: Notify,
    pub appends: crate::appends::AppendChannels,
    pub sweep_requested: Notify,
    pub confirmation_requested: Notify,
    /// Holds at most one entry for each revocation, announced size, lease expiry and fence.
    pub invalidations: mpsc::UnboundedSender<Invalidation>,
}

impl Signals {
    pub fn new(invalidations: mpsc::UnboundedSender<Invalidation>) -> Self {
        let [state_changed, advisory_locks_changed, commit_needed, sweep_requested] = Default::default();
        Self {
            state_changed,
            advisory_locks_changed,
            commit_needed,
            sweep_requested,
            confirmation_requested: Notify::new(),
            appends: Default::default(),
            invalidations,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lifecycle {
    Running,
    /// Operations are refused, and the last commit is under way.
    Draining,
    Unregistering,
    Closed,
}

pub(crate) struct State {
    pub environment: Environment,
    pub metrics: ClientMetrics,
    pub signals: Arc<Signals>,

    // These fields survive a fence.
    pub listener: Option<Weak<dyn ClientListener>>,
    pub metadata_cache: Option<Arc<dyn crate::MetadataCache>>,
    pub lifecycle: Lifecycle,
    /// A logical clock that orders cache use and provides unique ids.
    pub tick: u64,
    pub hybrid_clock: HybridClock,
    /// The highest sequence that the client has issued or seen.
    pub max_sequence: Sequence,
    pub last_commit_sequence: Sequence,
    pub open_inodes: OpenInodes,
    pub inode_uses: InodeUses,
    /// The number of running invalidations of each inode that has any.
    pub invalidation_counts: BTreeMap<InodeNumber, u32>,

    // These fields belong to one client id.
    pub client_id: Option<ClientId>,
    /// On the monotonic clock.
    pub lease_expiry: Duration,
    /// See [`Client::set_lease_observer`](crate::Client::set_lease_observer).
    pub lease_margin: Duration,
    pub lease_observer: Box<dyn Fn(Duration) + Send + Sync>,
    pub shards: Shards,
    pub locks: LockCache,
    pub lock_usage: LockUsage,
    pub loans: Loans,
    pub idle_commits: IdleCommits,
    pub early_releases: EarlyReleases,
    pub scan_locks: ScanLocks,
    pub offer_history: OfferHistory,
    pub items: Items,
    pub credit: CreditAccount,
    pub free_inodes: FreeInodes,
    pub free_segments: VecDeque<SegmentId>,
    /// Exclusively locked inodes that another client had open at the time of the grant.
    pub open_elsewhere: BTreeSet<InodeNumber>,
    pub advisory_locks: Vec<AdvisoryLock>,
    /// The operations that have been blocked and have not finished.
    pub operations: HashMap<OperationId, OperationContext>,
    /// At most two, oldest first.
    pub pending_records: Vec<PendingRecord>,
    /// The tick at which the last committed transaction had moved to the item cache.
    pub last_commit_tick: u64,
    pub last_finalized_tree: Option<TreeId>,

    // These fields belong to one stream.
    pub stream: Option<Stream>,
    /// Oldest first.
    pub revocations: Vec<PendingRevocation>,
    /// An invalidation has caused a writeback since the last lease renewal.
    pub is_writing_back: bool,
    /// A slow load has delayed a revocation since the last lease renewal.
    pub has_slow_load: bool,
    /// When a load last failed because no replica was available.
    pub load_failure_time: Option<Duration>,
}

impl State {
    pub fn new(environment: Environment, metrics: ClientMetrics, signals: Arc<Signals>) -> Self {
        Self {
            items: Items::new(&environment.settings),
            environment,
            metrics,
            signals,
            listener: None,
            metadata_cache: None,
            lifecycle: Lifecycle::Running,
            tick: 0,
            hybrid_clock: HybridClock::default(),
            max_sequence: 0,
            last_commit_sequence: 0,
            open_inodes: OpenInodes::default(),
            invalidation_counts: BTreeMap::new(),
            client_id: None,
            lease_expiry: Duration::ZERO,
            lease_margin: Duration::ZERO,
            lease_observer: Box::new(drop),
            shards: Shards::default(),
            locks: LockCache::default(),
            lock_usage: LockUsage::default(),
            loans: Loans::default(),
            idle_commits: IdleCommits::default(),
            early_releases: EarlyReleases::default(),
            scan_locks: ScanLocks::default(),
            inode_uses: InodeUses::default(),
            offer_history: OfferHistory::default(),
            credit: CreditAccount::default(),
            free_inodes: FreeInodes::default(),
            free_segments: VecDeque::new(),
            open_elsewhere: BTreeSet::new(),
            advisory_locks: Vec::new(),
            operations: HashMap::default(),
            pending_records: Vec::new(),
            last_commit_tick: 0,
            last_finalized_tree: None,
            stream: None,
            revocations: Vec::new(),
            is_writing_back: false,
            has_slow_load: false,
            load_failure_time: None,
        }
    }

    /// Discards everything that belongs to the fenced client id, and returns the lost advisory locks.
    pub fn reset_registration(&mut self) -> Vec<AdvisoryLock> {
        let rejoining = Self {
            listener: self.listener.take(),
            metadata_cache: self.metadata_cache.take(),
            inode_uses: self.inode_uses.reset_registration(),
            lease_margin: self.lease_margin,
            lease_observer: std::mem::replace(&mut self.lease_observer, Box::new(drop)),
            lifecycle: self.lifecycle,
            tick: self.tick,
            hybrid_clock: std::mem::take(&mut self.hybrid_clock),
            max_sequence: self.max_sequence,
            last_commit_sequence: self.last_commit_sequence,
            open_inodes: std::mem::take(&mut self.open_inodes),
            invalidation_counts: std::mem::take(&mut self.invalidation_counts),
            ..Self::new(self.environment.clone(), self.metrics.clone(), self.signals.clone())
        };
        let Self { items: Items { open, frozen, .. }, advisory_locks, .. } =
            std::mem::replace(self, rejoining);
        for transaction in frozen {
            transaction.contents.handle.set_outcome(None);
        }
        open.handle.set_outcome(open.first_write_time.is_none().then_some(self.last_commit_sequence));
        advisory_locks
    }

    pub fn advance_lifecycle(&mut self, lifecycle: Lifecycle) {
        self.lifecycle = self.lifecycle.max(lifecycle);
        self.signals.state_changed.notify_waiters();
    }

    pub fn advance_tick(&mut self) -> u64 {
        self.tick += 1;
        self.tick
    }

    pub fn get_monotonic_time(&self) -> Duration {
        self.environment.clock.get_monotonic_time()
    }

    pub fn renew_lease(&mut self, sent_at: Duration, leader_time: HybridTime) {
        let Environment { clock, settings, .. } = &self.environment;
        self.hybrid_clock.record_leader_time(&**clock, leader_time, settings.lease);
        let expiry = sent_at + settings.lease;
        self.set_lease_expiry(self.lease_expiry.max(expiry.saturating_sub(self.lease_margin)));
        self.signals.state_changed.notify_waiters();
    }

    pub fn set_lease_expiry(&mut self, expiry: Duration) {
        self.lease_expiry = expiry;
        (self.lease_observer)(expiry);
    }

    pub fn observe_time(&self, time: HybridTime) {
        self.hybrid_clock.observe_time(&*self.environment.clock, time);
    }

    /// Returns a hybrid time above every earlier one.
    pub fn read_clock(&self) -> HybridTime {
        self.hybrid_clock.issue_time(&*self.environment.clock)
    }

    /// Brings the fields up to date that operations change only through atomic counters.
    pub fn collect_operation_totals(&mut self) {
        self.items.open.collect_growth(&mut self.items.open_growth, &mut self.credit.available);
        self.free_inodes.remove_taken_inodes();
    }

    /// Eviction keeps what an operation has used since it pinned its locks, so that it finishes with any cache size.
    pub fn get_protected_tick(&self) -> u64 {
        self.operations.values().filter_map(|context| context.pinned_tick).min().unwrap_or(self.tick + 1)
    }

    pub fn evict_cache_entries(&mut self) {
        self.items.evict_committed_items(
            self.items.take_eviction_budget(),
            || self.get_protected_tick(),
            || false,
        );
        if self.items.views.is_generation_full() {
            self.items.views.start_generation(self.get_protected_tick());
        }
    }

    /// Queues a call of the listener. Returns `false` if there is nothing to invalidate.
    pub fn start_invalidation(
        &mut self,
        inodes: Vec<InodeNumber>,
        retained: Option<crate::LockMode>,
    ) -> bool {
        if self.listener.is_none() || inodes.is_empty() {
            return false;
        }
        for inode in &inodes {
            *self.invalidation_counts.entry(*inode).or_default() += 1;
        }
        self.signals.invalidations.send(Invalidation { inodes, retained }).is_ok()
    }

    pub fn invalidate_open_inodes(&mut self) {
        let inodes = self.open_inodes.take_all_cached_inodes();
        self.start_invalidation(inodes, None);
    }
}
