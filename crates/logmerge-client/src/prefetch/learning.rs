//! The default predictor, which combines the heuristics of this directory.

use logmerge_format::{InodeNumber, Key, KeyFields, KeyKind, KeyRange, NodeRef};
use logmerge_rpc::messages::{Grant, LockMode, LockSpec, Revocation};

use super::loans::Loans;
use super::main_tree_names::MainTreeNames;
use super::offers::OfferHistory;
use super::predictor::{LockPredictor, Offers, PeriodAction};
use super::records::{RecordPolicy, list_deferred_ranges};
use super::scan::ScanLocks;
use super::usage::LockUsage;
use super::volatile::VolatileLocks;
use crate::items::FrozenChanges;
use crate::keys::parse_item_key;
use crate::locks::{IdleLock, LockView, PendingRevocation};

/// The next action at the end of a period.
#[derive(Clone, Copy, Default)]
enum PeriodStep {
    #[default]
    BorrowedLocks,
    VolatileLocks,
    LentLocks,
    SingleNames,
    End,
}

#[derive(Default)]
pub(super) struct LearningPredictor {
    usage: LockUsage,
    loans: Loans,
    scan: ScanLocks,
    main_tree_names: MainTreeNames,
    volatile: VolatileLocks,
    offers: OfferHistory,
    records: RecordPolicy,
    period_step: PeriodStep,
}

impl LockPredictor for LearningPredictor {
    fn record_read(&self, key: &Key, mode: LockMode, value: Option<&[u8]>) {
        self.usage.misses.record_read(key, mode, value);
    }

    fn record_listing(&self, directory: InodeNumber, entry_count: usize) {
        self.usage.misses.record_listing(directory, entry_count);
    }

    fn predict_sibling_loads(&self, key: &Key) -> Option<Key> {
        let KeyFields { inode, kind, .. } = parse_item_key(key);
        self.usage.misses.record_load(inode, kind == KeyKind::Data)
    }

    fn predict_name_loads(&mut self, name: &Key) -> Option<KeyRange> {
        self.usage.missed_names.record_miss(name)
    }

    fn record_main_tree_load(&mut self, name: &Key) {
        self.main_tree_names.record_load(name);
    }

    fn predict_main_tree_load(&self, name: &Key) -> Option<NodeRef> {
        self.main_tree_names.predict_root(name)
    }

    fn build_lock_spec(&mut self, view: LockView<'_>, required: KeyRange, mode: LockMode) -> LockSpec {
        self.usage.build_lock_spec(view, &mut self.scan, required, mode)
    }

    fn record_grant(&mut self, grant: &Grant) {
        self.scan.record_grant(grant);
        self.main_tree_names.record_view(&grant.view);
        self.volatile.record_grant(grant);
        self.usage.record_grant_contents(grant);
        if grant.is_loan {
            self.loans.record_borrowed_ranges(&grant.transfers);
        }
    }

    fn record_new_lock(&mut self, range: &KeyRange, mode: LockMode) {
        self.usage.record_grant(range, mode);
    }

    fn record_commit(&mut self, changes: &FrozenChanges) {
        self.usage.expire_deleted_names(changes);
    }

    fn record_revocation(&mut self, view: LockView<'_>, revocation: &Revocation) -> Vec<IdleLock> {
        self.volatile.record_revocation(revocation);
        self.scan.choose_releases(view, revocation)
    }

    fn widen_revocation(&mut self, view: LockView<'_>, revocation: &Revocation) -> Option<KeyRange> {
        self.usage.widen_revocation(view, revocation)
    }

    fn prefers_record(&mut self, view: LockView<'_>, revocation: Option<&Revocation>) -> bool {
        self.records.prefers_record(view, revocation)
    }

    fn list_awaited_offers(&self, view: LockView<'_>, revocation: &Revocation) -> Vec<KeyRange> {
        list_deferred_ranges(view, revocation)
    }

    fn choose_offers(
        &mut self,
        view: LockView<'_>,
        pending: &PendingRevocation,
        released: &KeyRange,
    ) -> Offers {
        let Revocation { ref required, retained, requester, .. } = pending.revocation;
        self.records.record_answer(view, pending);
        let mut offers = self.offers.choose_offers(view, &pending.revocation);
        if retained == Some(LockMode::Shared) {
            offers.released.extend(self.usage.choose_idle_region(view, required));
        }
        if requester.is_some() && offers.released.is_empty() && *required == pending.original_range {
            let revoked = (released, retained.unwrap_or(LockMode::Exclusive));
            let transferred = offers.transferred.iter().map(|lock| (lock.range(), lock.mode()));
            self.loans.record_lent_ranges(view, [revoked].into_iter().chain(transferred));
        }
        offers
    }

    fn choose_period_action(&mut self, view: LockView<'_>) -> Option<PeriodAction> {
        let (action, next_step) = match std::mem::take(&mut self.period_step) {
            PeriodStep::BorrowedLocks => {
                (PeriodAction::Return(self.loans.choose_returns(view)), PeriodStep::VolatileLocks)
            }
            PeriodStep::VolatileLocks => {
                (PeriodAction::Release(self.volatile.choose_releases(view)), PeriodStep::LentLocks)
            }
            PeriodStep::LentLocks => {
                (PeriodAction::Reclaim(self.loans.choose_reclaims(view)), PeriodStep::SingleNames)
            }
            PeriodStep::SingleNames => {
                (PeriodAction::Release(self.usage.choose_single_names(view)), PeriodStep::End)
            }
            PeriodStep::End => {
                self.offers.start_period();
                self.usage.start_period();
                return None;
            }
        };
        self.period_step = next_step;
        Some(action)
    }
}
