//! Everything that the client's [lock](StateLock) protects. Methods on it never wait.

mod commits;
mod deadlines;
mod grants;
mod hybrid_clock;
mod lease;
mod lock;
mod process;
mod releases;
mod revocations;
mod shared_directories;
mod signals;
mod transfers;

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{ClientId, HybridTime, InodeNumber};
use logmerge_rpc::messages::{AdvisoryLockSet, StoreStall};
use logmerge_runtime::Environment;

pub(crate) use self::lock::StateLock;
pub(crate) use self::process::Lifecycle;
use self::process::ProcessState;
pub(crate) use self::signals::Signals;
use crate::commit::Commits;
use crate::contexts::BlockedOperations;
use crate::credit::CreditAccount;
use crate::inode_uses::InodeUses;
use crate::inodes::FreeInodes;
use crate::items::Items;
use crate::listener::Invalidation;
use crate::locks::{LockView, Locks, RevocationDelays, WriterProbes};
use crate::metrics::ClientMetrics;
use crate::prefetch::{LockPredictor, create_predictor};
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
    pub locks: Locks,
    pub predictor: Box<dyn LockPredictor>,
    pub writer_probes: WriterProbes,
    pub items: Items,
    pub credit: CreditAccount,
    pub free_inodes: FreeInodes,

    /// Survives a fence.
    pub advisory_locks: AdvisoryLockSet,
    /// The id under which `advisory_locks` were held, until the next registration has reclaimed them.
    pub fenced_client_id: Option<ClientId>,
    /// As last reported to the leader.
    pub store_stall: Option<StoreStall>,
    /// Survives a fence.
    pub lock_attempts: Vec<crate::advisory::LockAttempt>,
    pub operations: BlockedOperations,
    pub commits: Commits,
    pub revocation_delays: RevocationDelays,
}

/// A macro, so that it borrows only these fields.
macro_rules! borrow_lock_view {
    ($state:ident) => {
        LockView {
            settings: &$state.environment.settings,
            tick: $state.process.tick(),
            locks: &$state.locks,
            items: &$state.items,
            commits: &$state.commits,
            operations: &$state.operations,
            open_inodes: &$state.process.open_inodes,
            free_inodes: &$state.free_inodes,
            invalidations: (!$state.process.replay_gate.ignores_invalidations())
                .then_some(&$state.process.invalidations),
        }
    };
}

impl State {
    pub fn new(environment: Environment, metrics: ClientMetrics, signals: Arc<Signals>) -> Self {
        Self {
            items: Items::new(&environment.settings),
            predictor: create_predictor(&environment),
            environment,
            metrics,
            signals,
            process: ProcessState::default(),
            client_id: None,
            shards: Shards::default(),
            locks: Locks::default(),
            inode_uses: InodeUses::default(),
            writer_probes: WriterProbes::default(),
            credit: CreditAccount::default(),
            free_inodes: FreeInodes::default(),

            advisory_locks: AdvisoryLockSet::default(),
            fenced_client_id: None,
            store_stall: None,
            lock_attempts: Vec::new(),
            operations: BlockedOperations::default(),
            commits: Commits::default(),
            stream: None,

            revocation_delays: RevocationDelays::default(),
        }
    }

    /// Discards everything that belongs to the fenced client id. Returns its transactions, which are still pending.
    pub fn reset_registration(&mut self) -> Items {
        self.process.lease.clear_expiry();
        let open_inodes = self.process.open_inodes.to_vec();
        let mut commits = Commits::default();
        // A record may have applied unanswered, and the view of a listing outlives the fence.
        commits.set_last_commit_tick(self.advance_tick());
        let rejoining = Self {
            commits,
            process: std::mem::take(&mut self.process),
            inode_uses: self.inode_uses.reset_registration(open_inodes),
            advisory_locks: std::mem::take(&mut self.advisory_locks),
            fenced_client_id: self.client_id.or(self.fenced_client_id),
            lock_attempts: std::mem::take(&mut self.lock_attempts),
            ..Self::new(self.environment.clone(), self.metrics.clone(), self.signals.clone())
        };
        std::mem::replace(self, rejoining).items
    }

    pub fn get_lock_view(&self) -> LockView<'_> {
        borrow_lock_view!(self)
    }

    fn split_predictor(&mut self) -> (&mut dyn LockPredictor, LockView<'_>) {
        (&mut *self.predictor, borrow_lock_view!(self))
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
        self.operations.find_oldest_pin_tick().unwrap_or(self.process.tick() + 1)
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
