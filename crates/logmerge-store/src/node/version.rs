//! Keeps the version of the store's directory equal to its cluster's, and leaves the directory alone if the store cannot join.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::select_ok;
use logmerge_format::Version;
use logmerge_rpc::{Backoff, RpcError, Service, Transport};
use logmerge_runtime::{Disk, run_blocking};
use tokio::time::sleep;

use super::NodeState;
use crate::StoreError;
use crate::storage::{read_identity_version, upgrade_identity};

/// Precedes the first write. Refuses a directory of a version that this process does not support.
///
/// The servers of a version before 4 refuse this store, and opening its blocks writes their summaries. So with such a directory
/// it waits until a server accepts it.
pub(super) async fn check_directory_version(
    transport: &Transport,
    disk: &Arc<dyn Disk>,
) -> Result<(), StoreError> {
    let (environment, job_disk) = (transport.environment(), disk.clone());
    let Some(version) = run_blocking(&**disk, move || read_identity_version(&*job_disk)).await else {
        return Ok(());
    };
    environment
        .cluster_version
        .observe_version(version, "the data directory")
        .map_err(StoreError::Refused)?;
    if version >= Version::FIRST_GATED {
        return Ok(());
    }
    let (mut backoff, mut previous_error) = (Backoff::new(environment), None::<RpcError>);
    let connect = |address| Box::pin(transport.connect::<(), ()>(address, Service::Server));
    while let Err(error) =
        select_ok(transport.server_addresses().iter().map(String::as_str).map(connect)).await
    {
        if previous_error.as_ref().map(std::mem::discriminant) != Some(std::mem::discriminant(&error)) {
            tracing::warn!(%error, %version, "waiting for a server of this release before opening the data directory");
        }
        previous_error = Some(error);
        backoff.wait().await;
    }
    Ok(())
}

/// Reports this store's version, and raises that of its directory after each finalization.
pub(super) async fn maintain_version(state: Arc<NodeState>) {
    let is_registered = || state.is_registered.load(Ordering::SeqCst);
    let get_node = || is_registered().then(|| state.store_id.into());
    let upgrade_directory = async {
        let mut stored_version = Version::FIRST_GATED;
        loop {
            let version = state.environment.cluster_version.wait_until_above(stored_version).await;
            if is_registered() {
                match state
                    .storage
                    .run_blocking(move |storage| upgrade_identity(storage.disk(), version))
                    .await
                {
                    Ok(()) => stored_version = version,
                    Err(error) => tracing::warn!(%error, %version, "record cluster version failed"),
                }
            }
            sleep(state.get_poll_interval()).await;
        }
    };
    let never: Infallible = tokio::select! {
        biased;
        never = state.server_client.clone().repeat_reports(String::new(), get_node) => never,
        never = upgrade_directory => never,
    };
    match never {}
}
