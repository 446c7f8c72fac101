//! Everything that the client's [lock](StateLock) protects. Methods on it never wait.

mod hybrid_clock;
mod lease;
mod lock;
mod process;
mod signals;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use lock::StateLock;
use logmerge_format::{ClientId, HybridTime, InodeNumber, SegmentId, TreeId};
use logmerge_rpc::messages::{AdvisoryLockSet, StoreStall};
use logmerge_runtime::{Environment, HashMap};
pub(crate) use process::Lifecycle;
use process::ProcessState;
pub(crate) use signals::Signals;

use crate::commit::PendingRecord;
use crate::credit::CreditAccount;
use crate::inode_uses::InodeUses;
use crate::inodes::FreeInodes;
use crate::items::Items;
use crate::listener::Invalidation;
use crate::locks::{
    EarlyReleases, Loans, LockCache, LockUsage, OfferHistory, PendingRevocation, RevocationDelays, ScanLocks,
    VolatileLocks,
};
use crate::metrics::ClientMetrics;
use crate::operations::runner::{OperationContext, OperationId};
use crate::session::stream::Stream;
use crate::shards::Shards;

/// A fence replaces all of it but `process`.
pub(crate) struct State {
    pub environment: Environment,
    pub metrics: ClientMetrics,
    pub signals: Arc<Signals>,
    pub process: ProcessState,

    pub client_id: Option<ClientId>,
    /// Holds what belongs to one connection to the leader.
    pub stream: Option<Stream>,
    pub inode_uses: InodeUses,
    pub shards: Shards,
    pub locks: LockCache,
    pub lock_usage: LockUsage,
    pub loans: Loans,
    pub early_releases: EarlyReleases,
    pub scan_locks: ScanLocks,
    pub volatile_locks: VolatileLocks,
    pub offer_history: OfferHistory,
    pub pending_probes: Vec<crate::locks::PendingProbe>,
    pub items: Items,
    pub credit: CreditAccount,
    pub free_inodes: FreeInodes,
    pub free_segments: VecDeque<SegmentId>,
    /// Exclusively locked inodes that another client had open at the time of the grant.
    pub open_elsewhere: BTreeSet<InodeNumber>,
    /// Survives a fence.
    pub advisory_locks: AdvisoryLockSet,
    /// The id under which `advisory_locks` were held, until the next registration has reclaimed them.
    pub fenced_client_id: Option<ClientId>,
    /// As last reported to the leader.
    pub store_stall: Option<StoreStall>,
    /// Survives a fence.
    pub lock_attempts: Vec<crate::advisory::LockAttempt>,
    /// The operations that have been blocked and have not finished.
    pub operations: HashMap<OperationId, OperationContext>,
    /// At most two, oldest first.
    pub pending_records: Vec<PendingRecord>,
    /// The tick at which the last committed transaction had moved to the item cache.
    pub last_commit_tick: u64,
    pub last_finalized_tree: Option<TreeId>,
    /// Oldest first.
    pub revocations: Vec<PendingRevocation>,
    pub revocation_delays: RevocationDelays,
}

impl State {
    pub fn new(environment: Environment, metrics: ClientMetrics, signals: Arc<Signals>) -> Self {
        Self {
            items: Items::new(&environment.settings),
            environment,
            metrics,
            signals,
            process: ProcessState::default(),
            client_id: None,
            shards: Shards::default(),
            locks: LockCache::default(),
            lock_usage: LockUsage::default(),
            loans: Loans::default(),
            early_releases: EarlyReleases::default(),
            scan_locks: ScanLocks::default(),
            volatile_locks: VolatileLocks::default(),
            inode_uses: InodeUses::default(),
            pending_probes: Vec::new(),
            offer_history: OfferHistory::default(),
            credit: CreditAccount::default(),
            free_inodes: FreeInodes::default(),
            free_segments: VecDeque::new(),
            open_elsewhere: BTreeSet::new(),
            advisory_locks: AdvisoryLockSet::default(),
            fenced_client_id: None,
            store_stall: None,
            lock_attempts: Vec::new(),
            operations: HashMap::default(),
            pending_records: Vec::new(),
            last_commit_tick: 0,
            last_finalized_tree: None,
            stream: None,
            revocations: Vec::new(),
            revocation_delays: RevocationDelays::default(),
        }
    }

    /// Discards everything that belongs to the fenced client id. Returns its transactions, which are still pending.
    pub fn reset_registration(&mut self) -> Items {
        self.process.lease.clear_expiry();
        let open_inodes = self.process.open_inodes.to_vec();
        let rejoining = Self {
            // A record may have applied unanswered, and the view of a listing outlives the fence.
            last_commit_tick: self.advance_tick(),
            process: std::mem::take(&mut self.process),
            inode_uses: self.inode_uses.reset_registration(open_inodes),
            advisory_locks: std::mem::take(&mut self.advisory_locks),
            fenced_client_id: self.client_id.or(self.fenced_client_id),
            lock_attempts: std::mem::take(&mut self.lock_attempts),
            ..Self::new(self.environment.clone(), self.metrics.clone(), self.signals.clone())
        };
        std::mem::replace(self, rejoining).items
    }

    pub fn advance_lifecycle(&mut self, lifecycle: Lifecycle) {
        self.process.advance_lifecycle(lifecycle);
        self.signals.state_changed.notify_waiters();
    }

    pub fn advance_tick(&mut self) -> u64 {
        self.process.advance_tick()
    }

    pub fn get_monotonic_time(&self) -> Duration {
        self.environment.clock.get_monotonic_time()
    }

    pub fn renew_lease(&mut self, sent_at: Duration, leader_time: HybridTime) {
        let Environment { clock, settings, .. } = &self.environment;
        self.process.hybrid_clock.record_leader_time(&**clock, leader_time, settings.lease);
        self.process.lease.extend_to(sent_at + settings.lease);
        self.signals.state_changed.notify_waiters();
    }

    pub fn observe_time(&self, time: HybridTime) {
        self.process.hybrid_clock.observe_time(&*self.environment.clock, time);
    }

    /// Returns a hybrid time above every earlier one.
    pub fn read_clock(&self) -> HybridTime {
        self.process.hybrid_clock.issue_time(&*self.environment.clock)
    }

    /// Brings the fields up to date that operations change only through atomic counters.
    pub fn collect_operation_totals(&mut self) {
        self.items.open.collect_growth(&mut self.items.open_growth, &mut self.credit.available);
        self.free_inodes.remove_taken_inodes();
    }

    /// Eviction keeps what an operation has used since it pinned its locks, so that it finishes with any cache size.
    pub fn get_protected_tick(&self) -> u64 {
        self.operations
            .values()
            .filter_map(|context| context.pinned_tick)
            .min()
            .unwrap_or(self.process.tick() + 1)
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
        if self.process.listener.is_none() || inodes.is_empty() {
            return false;
        }
        self.process.invalidations.add_inodes(&inodes);
        self.signals.invalidations.send(Invalidation { inodes, retained }).is_ok()
    }

    pub fn invalidate_open_inodes(&mut self) {
        let inodes = self.process.open_inodes.take_all_cached_inodes();
        self.start_invalidation(inodes, None);
    }
}
