//! Tells the leader which stores the client cannot reach, so that `status` shows a partition before a commit needs them.

use std::convert::Infallible;

use logmerge_rpc::messages::ClientMessage;
use tokio::time::sleep;

use super::stagger::stagger_first_period;
use crate::shared::Shared;

pub(super) async fn report_unreachable_stores(shared: &Shared) -> Infallible {
    let (lease, mut had_failure) = (shared.settings().lease, false);
    let client_id = shared.wait_until(|state| state.session.client_id()).await.unwrap_or_default();
    let mut period = stagger_first_period(client_id, lease);
    loop {
        sleep(if had_failure {
            shared.settings().compute_lock_timeouts().failed_store_probe_period
        } else {
            std::mem::replace(&mut period, lease)
        })
        .await;
        let store_ids = Box::pin(shared.blocks.probe_stores()).await;
        // A report is repeated, since the leader may have changed.
        if std::mem::replace(&mut had_failure, !store_ids.is_empty()) || had_failure {
            let lacks_writable_stores = !shared.blocks.can_write_without(&store_ids);
            let mut state = shared.state.lock();
            state.session.lacks_writable_stores = lacks_writable_stores;
            state.send(ClientMessage::SetUnreachableStores(store_ids));
        }
    }
}
