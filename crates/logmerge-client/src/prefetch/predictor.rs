//! The interface between the lock protocol and its policy.

use logmerge_format::{InodeNumber, Key, KeyRange, NodeRef};
use logmerge_rpc::messages::{Grant, LockMode, LockSpec, Prefetch, Revocation};

use crate::items::FrozenChanges;
use crate::locks::{IdleLock, LockView, PendingRevocation};

/// What a holder gives up together with a revoked range.
#[derive(Default)]
pub(crate) struct Offers {
    /// These go to the requester, with their items.
    pub transferred: Vec<IdleLock>,
    pub released: Vec<IdleLock>,
    /// The requester is expected to look up a name here next.
    pub walked_directory: Option<InodeNumber>,
}

pub(crate) enum PeriodAction {
    Release(Vec<IdleLock>),
    /// Like `Release`, with the items of the exclusive locks.
    Return(Vec<IdleLock>),
    /// Asks for exclusive locks on those of the ranges that are free.
    Reclaim(Vec<KeyRange>),
}

/// Chooses what the client requests beyond what it needs, and releases beyond what it must. Each default predicts nothing.
///
/// No choice affects correctness, as long as every returned range is a lock range that splits no required range. A fence replaces
/// the predictor. Methods with `&self` are called by operations in parallel, and must be cheap.
pub(crate) trait LockPredictor: Send + Sync {
    /// Called for each item that an operation reads.
    fn record_read(&self, _key: &Key, _mode: LockMode, _value: Option<&[u8]>) {}

    /// Called for each batch of entries that an operation lists.
    fn record_listing(&self, _directory: InodeNumber, _entry_count: usize) {}

    /// Called when the inode item or the first chunk `key` needs a load. Returns the name of its file, if the same load is to start
    /// for the files whose names follow.
    fn predict_sibling_loads(&self, _key: &Key) -> Option<Key> {
        None
    }

    /// Called when the load of `name` needs a view of its own. Returns the names around it that are to be loaded too.
    fn predict_name_loads(&mut self, _name: &Key) -> Option<KeyRange> {
        None
    }

    /// Called when `name` was granted alone, and needs a load from the main tree.
    fn record_main_tree_load(&mut self, _name: &Key) {}

    /// Called when the lock of `name` is requested. Returns the main root from which its nodes are to be cached meanwhile.
    fn predict_main_tree_load(&self, _name: &Key) -> Option<NodeRef> {
        None
    }

    /// Called for each lock of a request, also for one that is held.
    fn build_lock_spec(&mut self, _view: LockView<'_>, required: KeyRange, mode: LockMode) -> LockSpec {
        LockSpec { desired: required.clone(), required, mode, prefetch: Prefetch::default() }
    }

    /// Called before the grant is applied.
    fn record_grant(&mut self, _grant: &Grant) {}

    /// Called for each granted or transferred lock that was not held.
    fn record_new_lock(&mut self, _range: &KeyRange, _mode: LockMode) {}

    fn record_commit(&mut self, _changes: &FrozenChanges) {}

    /// Called when a revocation arrives. Returns the locks to release at once.
    fn record_revocation(&mut self, _view: LockView<'_>, _revocation: &Revocation) -> Vec<IdleLock> {
        Vec::new()
    }

    /// Called next. Returns a range around the required one, all of which is to be treated as revoked.
    fn widen_revocation(&mut self, _view: LockView<'_>, _revocation: &Revocation) -> Option<KeyRange> {
        None
    }

    /// Whether an intent record is to precede the answer to a reader's `revocation`, instead of a commit. Without `revocation`, the
    /// same for the next step of a path walk.
    fn prefers_record(&mut self, _view: LockView<'_>, _revocation: Option<&Revocation>) -> bool {
        true
    }

    /// Returns the ranges whose commit the answer to `revocation` is to wait for, so that they can be offered.
    fn list_awaited_offers(&self, _view: LockView<'_>, _revocation: &Revocation) -> Vec<KeyRange> {
        Vec::new()
    }

    /// Called when `pending` is answered by a release of `released`.
    fn choose_offers(
        &mut self,
        _view: LockView<'_>,
        _pending: &PendingRevocation,
        _released: &KeyRange,
    ) -> Offers {
        Offers::default()
    }

    /// Called before each lease renewal, until it returns `None`. Each action takes effect before the next call.
    fn choose_period_action(&mut self, _view: LockView<'_>) -> Option<PeriodAction> {
        None
    }
}

pub(crate) struct NoPredictor;

impl LockPredictor for NoPredictor {}
