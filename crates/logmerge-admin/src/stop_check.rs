//! Decides whether some stores can stop without making a placement group unwritable or a block unreadable.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{bail, ensure};
use logmerge_format::StoreId;
use logmerge_rpc::messages::{ClusterMap, ClusterStatus, ServerRequest, ServerResponse};
use tokio::time::{Instant, sleep};

use crate::{AdminClient, POLL_INTERVAL};

/// `current_ids` are the stores that are known to run and to have every block.
fn check_remaining_stores(
    status: &ClusterStatus,
    map: &ClusterMap,
    current_ids: &BTreeSet<StoreId>,
    stopped_ids: &BTreeSet<StoreId>,
) -> anyhow::Result<()> {
    let remaining_ids = current_ids - stopped_ids;
    let lost_groups = Vec::from_iter(map.groups.iter().filter(|group| {
        stopped_ids.iter().any(|store_id| group.contains_store(*store_id))
            && !group.has_majority(|store_id| remaining_ids.contains(&store_id))
    }));
    let members = lost_groups.iter().flat_map(|group| &group.stores);
    let unavailable_ids = BTreeSet::from_iter(members.filter(|id| !current_ids.contains(id)).map(|id| id.0));
    ensure!(
        lost_groups.is_empty(),
        "not safe to stop: {} of {} placement groups would lack a majority of stores that have caught up \
         (down_or_catching_up={unavailable_ids:?})",
        lost_groups.len(),
        map.groups.len()
    );
    ensure!(
        status.witnesses.intersection(&remaining_ids).count() > status.witnesses.len() / 2
            || remaining_ids.len() >= status.stores.len().div_ceil(2),
        "not safe to stop: neither most witnesses nor half of the stores would remain (witnesses={:?})",
        Vec::from_iter(status.witnesses.iter().map(|id| id.0))
    );
    ensure!(
        status.pending_intent_logs.is_empty(),
        "not safe to stop: the intent logs of some clients may lack a replica (client_ids={:?})",
        Vec::from_iter(status.pending_intent_logs.iter().map(|log| log.client_id.0))
    );
    Ok(())
}

impl AdminClient {
    /// The leader counts a stopped store as up for half a lease, so only those count that report after this call has started.
    pub async fn check_stores_can_stop(&self, store_ids: &BTreeSet<StoreId>) -> anyhow::Result<()> {
        let first_status = self.get_status().await?;
        let start_time = Instant::now();
        let is_unknown = |id: &&StoreId| first_status.stores.iter().all(|store| store.index != **id);
        if let Some(store_id) = store_ids.iter().find(is_unknown) {
            bail!("store is not in the cluster map (store_id={store_id})");
        }
        loop {
            sleep(POLL_INTERVAL).await;
            let elapsed = start_time.elapsed();
            let ServerResponse::ClusterMap { map, .. } =
                self.call_leader(ServerRequest::GetClusterMap).await?
            else {
                bail!("unexpected response to GetClusterMap");
            };
            let status = self.get_status().await?;
            let current_stores = status.stores.iter().filter(|store| {
                store.caught_up
                    && store.silent_seconds < elapsed.as_secs_f64()
                    && store.reconciled_version >= first_status.ledger_version
            });
            let current_ids = current_stores.map(|store| store.index).collect();
            let result = check_remaining_stores(&status, &map, &current_ids, store_ids);
            if result.is_ok() || elapsed > Duration::from_secs_f64(status.lease_seconds / 4.0) {
                return result;
            }
        }
    }
}
