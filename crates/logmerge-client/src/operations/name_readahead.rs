//! Reads the main tree's nodes for a name while its lock is requested, so that the two waits overlap.
//!
//! Only the node cache is filled, and nodes are immutable. The operation still reads the name through the view of its grant, so
//! a stale root or a failed read changes no answer, and no operation waits for a node that it does not need.

use std::future::poll_fn;

use futures::FutureExt;
use futures::future::BoxFuture;
use logmerge_format::KeyRange;
use logmerge_rpc::messages::LockMode;

use super::loader::Load;
use crate::shared::Shared;
use crate::state::State;

/// Ends with its operation.
#[derive(Default)]
pub(super) struct NameReadahead<'a>(Option<BoxFuture<'a, ()>>);

impl<'a> NameReadahead<'a> {
    /// Starts the read for the first name in `locks` that the predictor selects, unless one is running.
    pub fn start_read(&mut self, shared: &'a Shared, state: &State, locks: &[(KeyRange, LockMode)]) {
        let ranges = locks.iter().map(|(range, _)| range);
        let mut names = ranges
            .filter(|range| range.is_single_name() && !state.locks.held().is_held(range, LockMode::Shared));
        if self.0.is_none()
            && let Some((root, name)) = names.find_map(|KeyRange { start, .. }| {
                Some((state.predictor.predict_main_tree_load(start)?, start.clone()))
            })
        {
            shared.metrics.name_readaheads.inc();
            self.0 = Some(async move { drop(shared.nodes.get_item(Some(root), &name).await) }.boxed());
        }
    }

    /// Advances the read during a wait of the operation.
    pub async fn run_during<T>(&mut self, mut wait: impl Future<Output = T> + Unpin) -> T {
        poll_fn(|context| {
            self.0.take_if(|read| read.poll_unpin(context).is_ready());
            wait.poll_unpin(context)
        })
        .await
    }
}

/// Tells the predictor of the `loads` that a readahead would have shortened.
pub(super) fn record_name_loads(state: &mut State, loads: &[Load]) {
    for load in loads {
        if let Load::Item(key, slot) = load
            && slot.range.is_single_name()
            && slot.range.start == *key
            && slot.view.get().is_some_and(|view| view.log_roots.is_empty())
        {
            state.predictor.record_main_tree_load(key);
        }
    }
}
