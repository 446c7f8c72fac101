//! A predictor whose choices are arbitrary, with which the simulation checks that correctness depends on none of them.

use std::collections::VecDeque;

use logmerge_format::{Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{Footprint, Likelihood, LockMode, LockSpec, Prefetch, Revocation};
use logmerge_runtime::Environment;

use super::predictor::{LockPredictor, Offers, PeriodAction};
use crate::keys::parse_item_key;
use crate::locks::{IdleLock, LockView, PendingRevocation};

/// The most ranges in one choice.
const MAX_RANGE_COUNT: u64 = 4;
const MAX_RECENT_RANGES: usize = 64;

pub(super) struct RandomPredictor {
    environment: Environment,
    /// The required ranges of the last requests and revocations. Choices are made around them.
    recent_ranges: VecDeque<KeyRange>,
}

impl RandomPredictor {
    pub fn new(environment: Environment) -> Self {
        Self { environment, recent_ranges: VecDeque::new() }
    }

    fn choose_number(&self, end: u64) -> u64 {
        self.environment.random.generate_u64() % end
    }

    fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        values[self.choose_number(values.len() as u64) as usize]
    }

    fn choose_bool(&self) -> bool {
        self.choose_value(&[false, true])
    }

    fn record_range(&mut self, required: &KeyRange) {
        self.recent_ranges.truncate(MAX_RECENT_RANGES - 1);
        self.recent_ranges.push_front(required.clone());
    }

    /// Returns `required` or a lock range around it.
    fn choose_enclosing_range(&self, required: &KeyRange) -> KeyRange {
        let Some(KeyFields { inode, .. }) = required.start.parse_fields() else { return required.clone() };
        let range = match self.choose_number(5) {
            0 => required.clone(),
            1 => KeyRange::for_directory(inode),
            2 => KeyRange::for_inodes(inode, inode),
            3 => KeyRange::for_aligned_inodes(inode, 2 << self.choose_number(10)),
            _ => KeyRange::for_group(inode.group()),
        };
        if range.contains_range(required) { range } else { required.clone() }
    }

    fn choose_ranges(&self) -> impl Iterator<Item = KeyRange> {
        (0..self.choose_number(MAX_RANGE_COUNT + 1)).filter_map(|_| {
            let index =
                self.choose_number(MAX_RECENT_RANGES as u64) as usize % self.recent_ranges.len().max(1);
            Some(self.choose_enclosing_range(self.recent_ranges.get(index)?))
        })
    }

    fn choose_idle_locks(&self, view: LockView<'_>, modes: &[LockMode]) -> Vec<IdleLock> {
        self.choose_ranges()
            .filter_map(|range| view.check_idle(range, self.choose_value(modes)).ok())
            .collect()
    }

    fn choose_footprint(&self) -> Option<Footprint> {
        let modes = [None, Some(LockMode::Shared), Some(LockMode::Exclusive)];
        self.choose_bool().then(|| Footprint {
            change: self.choose_value(&[Likelihood::Low, Likelihood::Medium, Likelihood::High]),
            changes_name: self.choose_bool(),
            siblings: self.choose_value(&modes),
            children: self.choose_value(&modes),
            is_recursive: self.choose_bool(),
            lists_children: self.choose_bool(),
        })
    }
}

impl LockPredictor for RandomPredictor {
    fn predict_name_loads(&mut self, name: &Key) -> Option<KeyRange> {
        self.choose_bool().then(|| KeyRange::for_kind(parse_item_key(name).inode, KeyKind::DirectoryEntry))
    }

    fn build_lock_spec(&mut self, _view: LockView<'_>, required: KeyRange, mode: LockMode) -> LockSpec {
        self.record_range(&required);
        let prefetch = Prefetch { absent: self.choose_footprint(), present: self.choose_footprint() };
        LockSpec { desired: self.choose_enclosing_range(&required), required, mode, prefetch }
    }

    fn record_revocation(&mut self, view: LockView<'_>, revocation: &Revocation) -> Vec<IdleLock> {
        self.record_range(&revocation.required);
        if self.choose_number(4) == 0 {
            self.choose_idle_locks(view, &[LockMode::Exclusive])
        } else {
            Vec::new()
        }
    }

    fn widen_revocation(&mut self, _view: LockView<'_>, revocation: &Revocation) -> Option<KeyRange> {
        let KeyFields { inode, kind, .. } = revocation.required.start.parse_fields()?;
        (kind == KeyKind::DirectoryEntry
            && revocation.required.is_single_name()
            && self.choose_number(4) == 0)
            .then(|| KeyRange::for_kind(inode, kind))
    }

    fn prefers_record(&mut self, _view: LockView<'_>, _revocation: Option<&Revocation>) -> bool {
        self.choose_bool()
    }

    fn choose_offers(
        &mut self,
        view: LockView<'_>,
        pending: &PendingRevocation,
        _released: &KeyRange,
    ) -> Offers {
        let modes = [LockMode::Shared, LockMode::Exclusive];
        let directory = pending.revocation.required.start.parse_fields().map(|fields| fields.inode);
        Offers {
            transferred: self.choose_idle_locks(view, &modes),
            released: self.choose_idle_locks(view, &modes),
            walked_directory: directory.filter(|_| self.choose_bool()),
        }
    }

    fn choose_period_action(&mut self, view: LockView<'_>) -> Option<PeriodAction> {
        match self.choose_number(4) {
            0 => Some(PeriodAction::Release(
                self.choose_idle_locks(view, &[LockMode::Shared, LockMode::Exclusive]),
            )),
            1 => Some(PeriodAction::Return(self.choose_idle_locks(view, &[LockMode::Exclusive]))),
            2 => Some(PeriodAction::Reclaim(self.choose_ranges().collect())),
            _ => None,
        }
    }
}
