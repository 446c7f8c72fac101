//! Holds the components under the client's [lock](StateLock), and connects them: a method here passes an event to one component,
//! and its effects to the others. No method waits.

mod advisory;
mod commits;
mod credit;
mod deadlines;
mod grants;
mod hybrid_clock;
mod intents;
mod lease;
mod lock;
mod operation_log;
mod process;
mod quotas;
mod releases;
mod revocations;
mod session;
mod shards;
mod shared_directories;
mod signals;
mod transfers;

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::Environment;

pub(crate) use self::intents::IntentAppend;
pub(crate) use self::lock::StateLock;
pub(crate) use self::process::Lifecycle;
use self::process::ProcessState;
pub(crate) use self::signals::{Invalidation, Signals};
use crate::advisory::AdvisoryLocks;
use crate::commit::Commits;
use crate::contexts::BlockedOperations;
use crate::credit::CreditAccount;
use crate::inode_uses::{InodeUses, UseProtocol};
use crate::inodes::FreeInodes;
use crate::intent_segments::IntentSegments;
use crate::items::Items;
use crate::locks::{LockView, Locks, RevocationDelays, WriterProbes};
use crate::metrics::ClientMetrics;
use crate::prefetch::{LockPredictor, create_predictor};
use crate::quotas::QuotaAccounts;
use crate::session::Session;
use crate::shards::Shards;

/// A fence replaces all components but `process`, `inode_uses` and `advisory`.
pub(crate) struct State {
    pub environment: Environment,
    pub metrics: ClientMetrics,
    pub signals: Arc<Signals>,
    pub process: ProcessState,

    pub session: Session,
    pub inode_uses: InodeUses,
    pub shards: Shards,
    pub locks: Locks,
    pub predictor: Box<dyn LockPredictor>,
    pub writer_probes: WriterProbes,
    pub items: Items,
    pub credit: CreditAccount,
    pub quotas: QuotaAccounts,
    pub free_inodes: FreeInodes,

    pub advisory: AdvisoryLocks,
    pub operations: BlockedOperations,
    pub commits: Commits,
    pub intent_segments: IntentSegments,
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
            invalidations: $state.process.replay_gate.select_invalidations(&$state.process.invalidations),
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
            session: Session::default(),
            shards: Shards::default(),
            locks: Locks::default(),
            inode_uses: InodeUses::default(),
            writer_probes: WriterProbes::default(),
            credit: CreditAccount::default(),
            quotas: QuotaAccounts::default(),
            free_inodes: FreeInodes::default(),

            advisory: AdvisoryLocks::default(),
            operations: BlockedOperations::default(),
            commits: Commits::default(),
            intent_segments: IntentSegments::default(),
            revocation_delays: RevocationDelays::default(),
        }
    }

    /// Discards everything that belongs to the fenced client id. Returns its transactions, which are still pending.
    pub fn reset_registration(&mut self) -> Items {
        self.process.lease.clear_expiry();
        if let Some(cache) = &self.process.external_cache {
            cache.record_release(&logmerge_format::KeyRange::for_all_keys(), false);
        }
        let open_inodes = self.process.open_inodes.to_vec();
        let mut commits = Commits::default();
        // A record may have applied unanswered, and the view of a listing outlives the fence.
        commits.set_last_commit_tick(self.advance_tick());
        let rejoining = Self {
            commits,
            process: std::mem::take(&mut self.process),
            inode_uses: self.inode_uses.reset_registration(open_inodes),
            advisory: self.advisory.reset_registration(self.session.client_id()),
            ..Self::new(self.environment.clone(), self.metrics.clone(), self.signals.clone())
        };
        std::mem::replace(self, rejoining).items
    }

    /// Ends every wait for the client. Discarding the components closes the channels of their requests.
    pub fn fail_client(&mut self) {
        self.advance_lifecycle(Lifecycle::Failed);
        self.signals.advisory_locks_changed.notify_waiters();
        self.reset_registration().mark_transactions_lost();
        // Last, since the lease observer may panic.
        self.process.lease.end_after_fence();
    }

    pub fn get_lock_view(&self) -> LockView<'_> {
        borrow_lock_view!(self)
    }

    pub fn get_use_protocol(&mut self) -> UseProtocol<'_> {
        UseProtocol {
            uses: &mut self.inode_uses,
            ticks: &mut self.process.ticks,
            shards: &self.shards,
            open_inodes: &self.process.open_inodes,
            client_id: self.session.client_id(),
            environment: &self.environment,
            metrics: &self.metrics,
            state_changed: &self.signals.state_changed,
        }
    }

    fn split_predictor(&mut self) -> (&mut dyn LockPredictor, LockView<'_>) {
        (&mut *self.predictor, borrow_lock_view!(self))
    }

    pub fn advance_lifecycle(&mut self, lifecycle: Lifecycle) {
        self.process.advance_lifecycle(lifecycle);
        self.signals.state_changed.notify_waiters();
    }

    pub fn advance_tick(&mut self) -> u64 {
        self.process.ticks.advance()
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
        self.credit.spend_credit(self.items.collect_growth());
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
        if self.items.views().is_generation_full() {
            let protected_tick = self.get_protected_tick();
            self.items.views_mut().start_generation(protected_tick);
        }
    }

    /// Queues a call of the listener. Returns `false` if there is nothing to invalidate.
    pub fn start_invalidation(&mut self, inodes: Vec<InodeNumber>, retained: Option<LockMode>) -> bool {
        if !self.process.has_listener || inodes.is_empty() {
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
