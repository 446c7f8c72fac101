//! The snapshots that the leader has listed.
//!
//! The kernel keeps a snapshot's name until [`SNAPSHOT_NAME_TTL`] after the start of the request that listed it. An unknown
//! name waits for a new list. So with a leader, a snapshot is visible as soon as it is readable, and not for longer than that
//! time after its deletion. Without one, the last list stays in use.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ffi::OsStr;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use logmerge_format::NodeRef;
use logmerge_fs::{Snapshot, SnapshotCache};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// How long a mount may show a snapshot after its deletion, if it reaches the leader.
pub const SNAPSHOT_NAME_TTL: Duration = Duration::from_millis(500);
/// Bounds the load that the users of one mount can put on the leader.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// An idle mount thereby drops deleted snapshots, and takes part in a rotation of the credentials.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// After this time without an answer, requests use the last list.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

/// A snapshot that can be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedSnapshot {
    pub id: u64,
    pub name: String,
    pub root: Option<NodeRef>,
}

#[async_trait]
pub trait SnapshotSource: Send + Sync {
    /// The result includes every change that finished before the call.
    async fn list_snapshots(&self) -> io::Result<Vec<ListedSnapshot>>;
}

pub struct OpenSnapshot {
    pub listed: ListedSnapshot,
    pub reader: Snapshot,
    /// Cancelled when the leader no longer lists the snapshot.
    pub deletion: CancellationToken,
}

struct SnapshotList {
    snapshots: BTreeMap<u64, Arc<OpenSnapshot>>,
    /// The start of the request that returned `snapshots`.
    request_time: Instant,
    /// A later request has failed or has exceeded `LEADER_TIMEOUT`.
    is_outdated: bool,
}

impl SnapshotList {
    fn find_snapshot(&self, name: &OsStr) -> Option<&Arc<OpenSnapshot>> {
        self.snapshots.values().find(|snapshot| *snapshot.listed.name == *name)
    }

    fn compute_name_ttl(&self) -> Duration {
        let age = if self.is_outdated { Duration::ZERO } else { self.request_time.elapsed() };
        SNAPSHOT_NAME_TTL.saturating_sub(age)
    }
}

pub struct Catalog {
    source: Box<dyn SnapshotSource>,
    cache: SnapshotCache,
    list: watch::Sender<SnapshotList>,
    refresh_request: Notify,
}

impl Catalog {
    pub async fn load(source: Box<dyn SnapshotSource>, cache: SnapshotCache) -> io::Result<Self> {
        let list =
            SnapshotList { snapshots: BTreeMap::new(), request_time: Instant::now(), is_outdated: false };
        let catalog = Self { source, cache, list: watch::Sender::new(list), refresh_request: Notify::new() };
        catalog.refresh_list().await?;
        Ok(catalog)
    }

    /// Calls `handle_refresh` after each new list.
    pub async fn refresh_periodically(&self, handle_refresh: impl Fn()) -> Infallible {
        loop {
            sleep(MIN_REFRESH_INTERVAL).await;
            let _ = timeout(MAX_REFRESH_INTERVAL, self.refresh_request.notified()).await;
            let mut refresh = std::pin::pin!(self.refresh_list());
            let mark_outdated = || self.list.send_modify(|list| list.is_outdated = true);
            let result = match timeout(LEADER_TIMEOUT, &mut refresh).await {
                Ok(result) => result,
                Err(_) => {
                    mark_outdated();
                    refresh.await
                }
            };
            match result {
                Ok(()) => handle_refresh(),
                Err(error) => {
                    tracing::warn!(%error, "list snapshots failed");
                    mark_outdated();
                    sleep(LEADER_TIMEOUT).await;
                    self.refresh_request.notify_one();
                }
            }
        }
    }

    async fn refresh_list(&self) -> io::Result<()> {
        let request_time = Instant::now();
        let listed_snapshots = self.source.list_snapshots().await?;
        self.list.send_modify(|list| {
            let mut earlier_snapshots = std::mem::take(&mut list.snapshots);
            for listed in listed_snapshots {
                // A cluster that was restored from a backup repeats ids.
                let is_known = earlier_snapshots.get(&listed.id).is_some_and(|known| known.listed == listed);
                let snapshot = is_known.then(|| earlier_snapshots.remove(&listed.id)).flatten();
                let snapshot = snapshot.unwrap_or_else(|| {
                    let reader = self.cache.open_snapshot(listed.root);
                    Arc::new(OpenSnapshot { listed, reader, deletion: CancellationToken::new() })
                });
                list.snapshots.insert(snapshot.listed.id, snapshot);
            }
            earlier_snapshots.values().for_each(|snapshot| snapshot.deletion.cancel());
            (list.request_time, list.is_outdated) = (request_time, false);
        });
        Ok(())
    }

    /// Returns once `snapshot` is no longer listed. Asks the leader meanwhile, since a slow read may be retrying a freed block.
    pub async fn wait_for_deletion(&self, snapshot: &OpenSnapshot) {
        while timeout(SNAPSHOT_NAME_TTL, snapshot.deletion.cancelled()).await.is_err() {
            self.refresh_request.notify_one();
        }
    }

    /// Applies `read` to the first list that is `is_sufficient`, or that was requested after this call.
    async fn read_list<T>(
        &self,
        is_sufficient: impl Fn(&SnapshotList) -> bool,
        read: impl FnOnce(&SnapshotList) -> T,
    ) -> T {
        let (start_time, mut receiver) = (Instant::now(), self.list.subscribe());
        let is_ready = |list: &SnapshotList| {
            let is_ready = list.request_time >= start_time || is_sufficient(list);
            if !is_ready {
                self.refresh_request.notify_one();
            }
            is_ready
        };
        read(&receiver.wait_for(is_ready).await.expect("the catalog has the sender"))
    }

    /// Also returns how long the kernel may keep the name.
    pub async fn find_snapshot(&self, name: &OsStr) -> Option<(Arc<OpenSnapshot>, Duration)> {
        let is_sufficient = |list: &SnapshotList| {
            list.compute_name_ttl() > SNAPSHOT_NAME_TTL / 2 && list.find_snapshot(name).is_some()
        };
        self.read_list(is_sufficient, |list| {
            Some((list.find_snapshot(name)?.clone(), list.compute_name_ttl()))
        })
        .await
    }

    /// Returns the snapshots from `first_id` on, and how long the kernel may keep their names. `first_id` 0 starts a listing.
    pub async fn list_snapshots(&self, first_id: u64) -> (Vec<Arc<OpenSnapshot>>, Duration) {
        let read = |list: &SnapshotList| {
            (
                list.snapshots.range(first_id..).map(|(_, snapshot)| snapshot.clone()).collect(),
                list.compute_name_ttl(),
            )
        };
        self.read_list(|list| first_id > 0 || list.is_outdated, read).await
    }
}
