//! The client's tasks, which do all its I/O but the loads of operations.

mod commits;
mod committed_items;
mod fence;
mod hosts;
mod intents;
mod listener_calls;
mod rejoin;
mod session;
mod stagger;
mod store_probes;
mod store_stall;
mod supervisor;
mod writer_probes;

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::BoxFuture;
use logmerge_btree::NodeReader;
use logmerge_rpc::messages::{ClientMessage, CommitAnswer, ServerRequest};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_store::BlockClient;
use parking_lot::RwLock;
use tokio::sync::mpsc;

use self::listener_calls::{run_inode_events, run_invalidations, run_lock_confirmations, run_orphan_sweeps};
use self::session::{find_first_leader, run_session};
use self::supervisor::Supervisor;
use self::writer_probes::run_writer_probes;
use crate::client::Client;
use crate::data::DataCache;
use crate::error::ClientError;
use crate::metrics::ClientMetrics;
use crate::shared::{ClientOptions, Shared};
use crate::state::{Signals, State, StateLock};

impl Client {
    /// Waits until a leader has registered the client.
    // Boxed, so that it is compiled in this crate and not again in each caller's.
    pub fn connect(
        transport: Transport,
        options: ClientOptions,
    ) -> BoxFuture<'static, Result<Self, ClientError>> {
        Box::pin(async move {
            let environment = transport.environment().clone();
            let metrics = ClientMetrics::register(&environment.metrics);
            let (invalidation_sender, invalidations) = mpsc::unbounded_channel();
            let signals = Arc::new(Signals::new(invalidation_sender));
            let server_client = ServerClient::new(transport.clone());
            let blocks = BlockClient::new(transport.clone(), server_client.clone());
            // Separate caches, so that streaming a file evicts no nodes and a scan does not slow the next commit.
            let cache_bytes = environment.settings.block_cache_size.as_u64() as usize;
            let (data, readahead) = DataCache::new(blocks.clone(), cache_bytes / 8 * 5);
            // An encoded leaf is about a tenth of a decoded one, so `data` is a second level.
            let nodes = NodeReader::with_cache(data.clone(), cache_bytes / 4);
            let shared = Arc::new_cyclic(|weak_self| Shared {
                weak_self: weak_self.clone(),
                view_loads: Default::default(),
                cached_nodes: nodes.to_cache_only(),
                nodes,
                active_tree_nodes: NodeReader::with_cache(Arc::new(blocks.clone()), cache_bytes / 8),
                data,
                state: StateLock::new(State::new(environment, metrics.clone(), signals.clone())),
                listener: RwLock::default(),
                page_cache: RwLock::default(),
                transport,
                server_client,
                options,
                metrics,
                signals,
                blocks,
            });

            let mut supervisor = Supervisor::new(shared.clone());
            supervisor.spawn_task("readahead", readahead);
            let connection = tokio::select! {
                biased;
                result = find_first_leader(&shared) => result.map_err(ClientError::Refused)?,
                never = learn_leader_address(&shared) => match never {},
            };
            supervisor.watch_cluster_version();
            supervisor.spawn_task("session", run_session(shared.clone(), connection));
            supervisor.spawn_task("invalidations", run_invalidations(shared.clone(), invalidations));
            supervisor.spawn_task("writer_probes", run_writer_probes(shared.clone()));
            supervisor.spawn_task("orphan_sweeps", run_orphan_sweeps(shared.clone()));
            supervisor.spawn_task("lock_confirmations", run_lock_confirmations(shared.clone()));
            supervisor.spawn_task("inode_events", run_inode_events(shared.clone()));
            supervisor.spawn_task("commit_requests", answer_commit_requests(shared.clone()));
            shared.wait_until(|state| state.session.client_id()).await?;
            supervisor.spawn_task("node_reports", run_node_reports(shared.clone()));
            Ok(Self::new(shared, supervisor.into_tasks()))
        })
    }
}

/// Commits for a snapshot. An answer that is lost with its stream is requested again.
async fn answer_commit_requests(shared: Arc<Shared>) {
    loop {
        shared.signals.commit_requested.notified().await;
        let Some(nonce) = shared.state.lock().process.commit_request_nonce.take() else { continue };
        let handle = shared.state.lock().start_commit();
        let is_complete = handle.wait_for_commit().await.is_ok();
        shared.state.lock().send(ClientMessage::AnswerCommitRequest(CommitAnswer { nonce, is_complete }));
    }
}

async fn run_node_reports(shared: Arc<Shared>) {
    let get_node = || shared.state.read().session.client_id().map(Into::into);
    match shared.server_client.clone().repeat_reports(String::new(), get_node).await {}
}

/// The leader may have moved since the configuration file was written. A request that finds no leader looks up its address.
async fn learn_leader_address(shared: &Shared) -> Infallible {
    shared.sleep_before_retry(4).await;
    _ = shared.server_client.call(ServerRequest::GetClusterMap).await;
    std::future::pending().await
}
