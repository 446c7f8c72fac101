//! A server's replica of the state machine, which runs one incarnation after another.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use logmerge_rpc::{Incoming, Transport};
use logmerge_runtime::{ClusterId, Counter, Disk, Gauge, TaskThread};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::applied_state::ReplicaState;
use crate::incarnation::{Incarnation, ProbeRound};
use crate::network::{Connection, Peers};
use crate::recovery::RecoveryState;
use crate::storage::{DataDirectory, Identity, Storage, check_disk, format_disk};
use crate::{Leadership, ReplicaError, StateMachine, StateReader, peer_service};

const RUN_OPERATION: &str = "run server replica";

pub(crate) struct ReplicaMetrics {
    pub leader_terms: Counter,
    pub written_checkpoints: Counter,
    pub installed_checkpoints: Counter,
    pub log_bytes: Gauge,
    pub checkpoint_bytes: Gauge,
}

impl ReplicaMetrics {
    fn register(metrics: &logmerge_runtime::Metrics) -> Self {
        Self {
            leader_terms: metrics
                .register_metric("raft_leader_terms", "Terms that this server started as leader"),
            written_checkpoints: metrics.register_metric("raft_written_snapshots", "Checkpoints taken"),
            installed_checkpoints: metrics
                .register_metric("raft_installed_snapshots", "Checkpoints received"),
            log_bytes: metrics.register_metric("raft_log_bytes", "Size of the Raft log in memory"),
            checkpoint_bytes: metrics.register_metric("raft_snapshot_bytes", "Size of the last checkpoint"),
        }
    }
}

/// The parts of a replica that outlive its incarnations.
pub(crate) struct Shared<S: StateMachine> {
    pub identity: Identity,
    pub peers: Arc<Peers>,
    pub metrics: ReplicaMetrics,
    /// Runs Raft and its connections, so that no other work delays a heartbeat.
    raft_thread: TaskThread,
    pub apply_thread: TaskThread,
    pub applied: Arc<ReplicaState<S>>,
    incarnation: Mutex<Option<Arc<Incarnation<S>>>>,
    leadership: Mutex<Option<Leadership<S>>>,
    leadership_started: Notify,
    /// When an entry or a heartbeat last arrived.
    pub last_append_time: Mutex<Instant>,
    pub recovery: RecoveryState,
    failure: SetOnce<ReplicaError>,
    stop_requested: CancellationToken,
    stopped: CancellationToken,
}

impl<S: StateMachine> Shared<S> {
    pub fn get_incarnation(&self) -> Option<Arc<Incarnation<S>>> {
        self.incarnation.lock().clone()
    }

    pub fn set_incarnation(&self, incarnation: Arc<Incarnation<S>>) {
        *self.incarnation.lock() = Some(incarnation);
    }

    pub fn get_leadership(&self) -> Option<Leadership<S>> {
        self.leadership.lock().clone().filter(|leadership| !leadership.has_ended())
    }

    pub fn set_leadership(&self, leadership: Leadership<S>) {
        *self.leadership.lock() = Some(leadership);
        self.leadership_started.notify_waiters();
    }

    pub fn end_leadership(&self) {
        if let Some(leadership) = self.get_leadership() {
            leadership.end();
        }
    }

    /// Returns a connection to each other server.
    pub fn create_connections(&self) -> Vec<Connection> {
        let other_indexes =
            (0..self.identity.server_count).filter(|index| *index != self.identity.server_index);
        other_indexes.map(|index| Connection::new(&self.peers, index)).collect()
    }

    pub fn list_unreachable_servers(&self, round: &ProbeRound) -> Vec<u32> {
        let is_unreachable =
            |index: &u32| round.reports.iter().all(|report| report.id.server_index != *index);
        (0..self.identity.server_count).filter(is_unreachable).collect()
    }

    /// Returns when no task of the current incarnation runs.
    async fn stop_incarnation(&self) {
        self.end_leadership();
        let incarnation = self.incarnation.lock().take();
        if let Some(incarnation) = incarnation {
            incarnation.tasks.close().shutdown().await;
        }
    }

    async fn run_incarnations(self: &Arc<Self>, mut directory: DataDirectory) -> Result<(), ReplicaError> {
        let identity = self.identity;
        let log_size_bytes = self.peers.transport.environment().settings.raft_log_size.as_u64();
        let max_version = self.peers.transport.environment().cluster_version.max_version();
        loop {
            let load = move |directory| Storage::load(directory, identity, log_size_bytes, max_version);
            let storage = directory.run_blocking(load).await;
            let storage = storage.map_err(|error| ReplicaError::from_load_error(RUN_OPERATION, error))?;
            Incarnation::run(self, storage).await.map_err(|error| ReplicaError::new(RUN_OPERATION, error))?;
            self.stop_incarnation().await;
            directory = directory.run_blocking(|directory| directory.transfer_ownership()).await;
        }
    }

    async fn run_until_stopped(self: Arc<Self>, directory: DataDirectory) {
        let _stop_guard = StopGuard(&self);
        let run = std::panic::AssertUnwindSafe(self.run_incarnations(directory)).catch_unwind();
        let result = tokio::select! {
            biased;
            () = self.stop_requested.cancelled() => Ok(()),
            result = run => result.unwrap_or_else(|_| Err(ReplicaError::new(RUN_OPERATION, "a task panicked"))),
        };
        self.stop_incarnation().await;
        if let Err(error) = result {
            tracing::error!(%error, "the replica has stopped");
            let _ = self.failure.set(error);
        }
    }
}

/// Marks the replica as stopped, also when its runtime shuts down.
struct StopGuard<'a, S: StateMachine>(&'a Shared<S>);

impl<S: StateMachine> Drop for StopGuard<'_, S> {
    fn drop(&mut self) {
        // The incarnation refers back to `Shared`.
        let _incarnation = self.0.incarnation.lock().take();
        self.0.stopped.cancel();
    }
}

/// Stops the replica when the last `Replica` is dropped.
struct Owner<S: StateMachine> {
    shared: Arc<Shared<S>>,
    directory: DataDirectory,
}

impl<S: StateMachine> Owner<S> {
    fn stop(&self) {
        self.shared.stop_requested.cancel();
        self.shared.end_leadership();
        self.directory.close();
    }
}

impl<S: StateMachine> Drop for Owner<S> {
    fn drop(&mut self) {
        self.stop();
    }
}

/// A server's replica of the state machine. Cheap to clone. Dropping the last clone stops it as a crash would, and
/// the disk does not change afterwards.
#[derive(Clone)]
pub struct Replica<S: StateMachine>(Arc<Owner<S>>);

fn create_identity(cluster_id: ClusterId, server_index: u32, server_count: u32) -> io::Result<Identity> {
    if server_index >= server_count {
        return Err(io::Error::other(format!(
            "server_index is out of range (server_index={server_index}, server_count={server_count})"
        )));
    }
    Ok(Identity { cluster_id, server_index, server_count })
}

impl<S: StateMachine> Replica<S> {
    /// Prepares `disk` for a server of a new cluster. Refuses a disk that is not empty. Blocks.
    pub fn format(
        disk: Arc<dyn Disk>,
        cluster_id: ClusterId,
        server_index: u32,
        server_count: u32,
    ) -> Result<(), ReplicaError> {
        create_identity(cluster_id, server_index, server_count)
            .and_then(|identity| format_disk(&*disk, identity))
            .map_err(|error| ReplicaError::new("format server", error))
    }

    /// Checks that `disk` belongs to this server, and starts the replica in the background. An empty disk is taken
    /// for a lost one, and is filled from the other servers.
    pub async fn start(
        transport: Transport,
        disk: Arc<dyn Disk>,
        server_index: u32,
    ) -> Result<Self, ReplicaError> {
        let (cluster_id, server_count) =
            (transport.config().cluster_id, transport.server_addresses().len() as u32);
        let directory = DataDirectory::new(disk.clone());
        let check = move |directory: DataDirectory| {
            let identity = create_identity(cluster_id, server_index, server_count)?;
            check_disk(&*directory.disk, identity).map(|()| identity)
        };
        let identity = directory
            .run_blocking(check)
            .await
            .map_err(|error| ReplicaError::from_load_error("start server", error))?;
        let executor = transport.environment().executor;
        let convert_error = |error| ReplicaError::new("start thread", error);
        let start_thread = |name| executor.start_thread(name).map_err(convert_error);
        let applied = Arc::new(ReplicaState::new(transport.environment()));
        let shared = Arc::new(Shared {
            raft_thread: start_thread("raft")?,
            apply_thread: executor.start_priority_thread("apply").map_err(convert_error)?,
            identity,
            metrics: ReplicaMetrics::register(&transport.environment().metrics),
            peers: Arc::new(Peers::new(transport, disk)),
            applied,
            incarnation: Mutex::new(None),
            leadership: Mutex::new(None),
            leadership_started: Notify::new(),
            last_append_time: Mutex::new(Instant::now()),
            recovery: RecoveryState::default(),
            failure: SetOnce::new(),
            stop_requested: CancellationToken::new(),
            stopped: CancellationToken::new(),
        });
        shared
            .raft_thread
            .handle()
            .spawn(tracing::Instrument::in_current_span(shared.clone().run_until_stopped(directory.clone())));
        Ok(Self(Arc::new(Owner { shared, directory })))
    }

    /// Serves a connection to `Service::Raft` until it ends or the replica stops.
    pub async fn serve_peer(&self, incoming: Incoming) {
        let shared = self.0.shared.clone();
        let serve = async move |incoming| {
            shared.stopped.run_until_cancelled(peer_service::serve_connection(&shared, incoming)).await;
        };
        incoming.serve_on_thread(&self.0.shared.raft_thread, serve).await;
    }

    /// Reads the applied state, which may be arbitrarily old. `reader` must not call `read` again.
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        reader(&self.0.shared.applied.read().state)
    }

    /// For tests: makes this replica's state differ from the log's, as a memory error does.
    pub fn apply_unlogged_command(&self, command: S::Command) {
        self.0.shared.applied.apply_unlogged_command(command);
    }

    pub fn get_state_reader(&self) -> StateReader<S> {
        StateReader(self.0.shared.applied.clone())
    }

    /// Returns the server index of the last known leader.
    pub fn get_leader_hint(&self) -> Option<u32> {
        let metrics = self.0.shared.get_incarnation()?.get_node()?.raft.metrics();
        metrics.borrow_watched().current_leader.map(|id| id.server_index)
    }

    /// Whether no leader has sent this server an entry or a heartbeat for a leader lease.
    pub fn is_leader_silent(&self) -> bool {
        self.0.shared.last_append_time.lock().elapsed() > self.0.shared.peers.timeouts.leader_lease
    }

    /// Returns the current term of this server as leader, or waits for the next one. Cancel-safe.
    pub async fn wait_for_leadership(&self) -> Leadership<S> {
        loop {
            let started = self.0.shared.leadership_started.notified();
            if let Some(leadership) = self.0.shared.get_leadership() {
                return leadership;
            }
            started.await;
        }
    }

    /// Returns the error that has stopped the replica, such as a failed disk write. The process should then exit.
    pub async fn wait_for_failure(&self) -> ReplicaError {
        self.0.shared.failure.wait().await.clone()
    }

    pub(crate) fn get_shared(&self) -> &Shared<S> {
        &self.0.shared
    }

    /// Stops the replica and waits for its tasks. A leader first passes its leadership to another server.
    pub async fn shutdown(&self) {
        /// A transfer takes a few round trips, whatever the lease. It never ends if the successor is stopping too.
        const MAX_TRANSFER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
        let shared = &self.0.shared;
        if let Some(leadership) =
            shared.get_leadership().filter(|current| current.select_successor().is_some())
        {
            leadership.step_down();
            let deadline = Instant::now() + shared.peers.timeouts.poll_interval.min(MAX_TRANSFER_TIMEOUT);
            while Instant::now() < deadline
                && self.get_leader_hint().is_none_or(|index| index == shared.identity.server_index)
            {
                sleep(shared.peers.timeouts.retry_interval / 10).await;
            }
        }
        self.0.stop();
        shared.stopped.cancelled().await;
    }
}
