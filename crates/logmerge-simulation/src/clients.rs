//! The client processes. The first runs the model workload. Each of the others runs threads of the history workload,
//! on contended names and on private files. Some seeds add the lock workload, the size workload, the version workload or `fsck`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::future::{BoxFuture, FutureExt, join_all};
use logmerge_check::fsck::{FsckOptions, ProblemKind, check_cluster};
use logmerge_check::history::{ProcessId, Record, ThreadId};
use logmerge_check::workload::{LibraryBackend, Recorder, WorkloadOptions, WorkloadThread};
use logmerge_fs::{Caller, FileSystem, Options};
use logmerge_merge::Worker;
use logmerge_rpc::{Role, Transport};
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use crate::lock_workload::{COUNTER_PATH, increment_counter};
use crate::model_workload::run_models;
use crate::options::choose_value;
use crate::size_workload::{SizeWorkload, WATCHED_PATH};
use crate::snapshots::SnapshotWorkload;
use crate::sync_workload::{SYNC_DIRECTORY, SyncWorkload};
use crate::version_workload::VersionWorkload;
use crate::{History, LEASE, Random, Simulation, connect_client};

pub(crate) const WORKLOAD_DIRECTORY: &str = "/history";
const PHASE_NANOSECONDS: NonZeroU64 = NonZeroU64::new(LEASE.as_nanos() as u64 / 3).unwrap();
const POLLING_THREAD_COUNT: u32 = 2;
/// The uids start at 1, since a resume by root applies to all.
const HISTORY_UID_COUNT: u32 = 2;
/// An operation that has not finished this long after the cluster became healthy is stuck.
const STUCK_LEASES: u32 = 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Load {
    General,
    /// Always has the version workload. The history workload, most of whose hand-offs force a commit, is slow and has small files.
    Readers,
}

#[derive(Clone)]
struct Workload {
    history: History,
    options: WorkloadOptions,
    is_stopped: Arc<AtomicBool>,
    /// `None` if the seed does not run the lock workload.
    increment_count: Option<Arc<AtomicU64>>,
    sizes: Option<Arc<SizeWorkload>>,
    versions: Option<Arc<VersionWorkload>>,
    syncs: Option<Arc<SyncWorkload>>,
    snapshots: Option<Arc<SnapshotWorkload>>,
}

impl Workload {
    async fn connect_client(&self, transport: Transport, name: String, process_id: ProcessId) -> FileSystem {
        let waits_for_admission = process_id.is_multiple_of(2);
        self.history.add_process_metrics(process_id, transport.environment().metrics.clone());
        self.history.append_record(Record::Start {
            process_id,
            client_name: name.clone(),
            waits_for_admission,
            has_unrecorded_changes: self.increment_count.is_some()
                || self.sizes.is_some()
                || self.versions.is_some()
                || self.syncs.is_some()
                || self.snapshots.is_some(),
        });
        let options = Options { name, wait_for_admission: waits_for_admission, ..Options::default() };
        FileSystem::connect(transport, options).await.expect("connect")
    }

    fn create_thread(&self, client: &FileSystem, process_id: ProcessId, thread_index: u32) -> WorkloadThread {
        let thread_id = ThreadId { process_id, thread_index, uid: 1 + thread_index % HISTORY_UID_COUNT };
        let backend = Box::new(LibraryBackend::new(client, WORKLOAD_DIRECTORY, thread_id));
        WorkloadThread::new(backend, Arc::new(self.history.clone()), thread_id, self.options)
    }

    async fn run_client(self, transport: Transport, name: String, process_id: ProcessId, thread_count: u32) {
        let _worker =
            transport.config().settings.mount_worker.then(|| Worker::start(transport.clone(), &name));
        let client = self.connect_client(transport, name.clone(), process_id).await;
        let run_thread = async |index| {
            self.create_thread(&client, process_id, index)
                .with_private_phases(PHASE_NANOSECONDS)
                .run_until(&self.is_stopped)
                .await
        };
        let poll_object = async |index| {
            self.create_thread(&client, process_id, thread_count + index).poll_until(&self.is_stopped).await;
        };
        let [counting_client, resizing_client, syncing_client, series_client] =
            [1000, 1001, 1004, 1005].map(|id| client.with_caller(Caller { id, uid: id }));
        let increments = self.increment_count.as_ref().map(|count| {
            repeat_until_stopped(&counting_client, &self.history, &self.is_stopped, || {
                increment_counter(&counting_client, count)
            })
        });
        let versions = (self.versions.as_ref())
            .map(|versions| versions.run_client(&client, &name, &self.history, &self.is_stopped));
        let resizes = self
            .sizes
            .as_ref()
            .map(|sizes| sizes.run_resizes(&resizing_client, name.clone(), &self.history, &self.is_stopped));
        let syncs = self.syncs.as_ref().map(|syncs| {
            repeat_until_stopped(&syncing_client, &self.history, &self.is_stopped, || {
                syncs.append_and_sync(&syncing_client, process_id)
            })
        });
        let series = self.snapshots.as_ref().map(|snapshots| {
            repeat_until_stopped(&series_client, &self.history, &self.is_stopped, || {
                snapshots.write_series(&series_client, &name)
            })
        });
        futures::join!(
            join_all(series),
            join_all(syncs),
            join_all(increments),
            join_all(resizes),
            join_all(versions),
            join_all((0..thread_count).map(run_thread)),
            join_all((0..POLLING_THREAD_COUNT).map(poll_object))
        );
        // The history check decides whether a fence may have discarded the last changes.
        client.close().await.ok();
    }
}

/// Repeats `operation`, which may fail only by a refusal or a fence.
pub(crate) async fn repeat_until_stopped<F: Future<Output = logmerge_fs::Result<()>>>(
    client: &FileSystem,
    history: &History,
    is_stopped: &AtomicBool,
    operation: impl Fn() -> F,
) {
    while !is_stopped.load(Ordering::Relaxed) {
        let fence_count = resume_after_rejoin(client).await;
        let was_space_short = history.watch_for_shortage();
        let result = operation().await;
        let lacks_space = was_space_short();
        sleep(LEASE / 4).await;
        if let Err(error) = result {
            let is_refusal = error.is_retryable() || error.errno() == libc::ENOSPC && lacks_space;
            assert!(
                is_refusal || error.errno() == libc::EIO && client.fence_count() > fence_count,
                "an operation failed without a cause: {error}"
            );
        }
    }
}

/// Returns a number of fences, none of which refuses the uid of `client` any longer.
pub(crate) async fn resume_after_rejoin(client: &FileSystem) -> u64 {
    let fence_count = client.fence_count();
    client.resolve_path(WORKLOAD_DIRECTORY).await.expect("wait for the rejoin");
    client.resume();
    fence_count
}

/// Every view must be consistent, also in the middle of a round. Stores may be down or behind.
async fn run_fsck_until_stopped(transport: Transport, is_stopped: Arc<AtomicBool>) {
    use ProblemKind::{MissingReplica, UnreachableStore, UnreadableNode};
    while !is_stopped.load(Ordering::Relaxed) {
        if let Ok(report) = check_cluster(transport.clone(), &FsckOptions::default(), &|_| {}).await
            && !report.problem_counts.contains_key(&UnreadableNode)
        {
            let is_consistent =
                report.problem_counts.keys().all(|kind| matches!(kind, MissingReplica | UnreachableStore));
            assert!(is_consistent, "fsck found problems under load:\n{report}");
        }
        sleep(LEASE).await;
    }
}

pub(crate) struct Clients<'a> {
    simulation: &'a Simulation,
    workload: Workload,
    client_count: usize,
    thread_count: u32,
    last_process_id: Cell<ProcessId>,
    /// The end of each running process, by host.
    exits: RefCell<BTreeMap<String, BoxFuture<'static, ()>>>,
}

impl<'a> Clients<'a> {
    pub async fn start(
        simulation: &'a Simulation,
        load: Load,
        snapshots: Option<Arc<SnapshotWorkload>>,
        random: &mut Random,
    ) -> Self {
        let client = connect_client(&simulation.cluster).await;
        client.create_dir(WORKLOAD_DIRECTORY).await.expect("create the workload's directory");
        client.create_dir(SYNC_DIRECTORY).await.expect("create the directory of synced files");
        client.write(COUNTER_PATH, "").await.expect("create the counter");
        client.write(WATCHED_PATH, "").await.expect("create the watched file");
        client.close().await.expect("close");

        let (history_client_count, thread_count) = (random.random_range(2..=4), random.random_range(1..=3));
        let total_thread_count = history_client_count * thread_count;
        let mut options = WorkloadOptions {
            seed: random.random(),
            shared_group_count: u64::from(total_thread_count).div_ceil(4),
            claims_files: false,
            max_file_bytes: choose_value(random, &[200, 10_000, 10_000, 300_000]),
            request_interval: LEASE * total_thread_count
                / choose_value(random, &[50, 50, 50, 150, 150, 150, 150, 800]),
        };
        if load == Load::Readers {
            (options.max_file_bytes, options.request_interval) = (200, LEASE * total_thread_count / 40);
        }
        let clients = Self {
            simulation,
            workload: Workload {
                history: simulation.history.clone(),
                options,
                is_stopped: Arc::default(),
                increment_count: random.random_bool(0.3).then(Arc::default),
                sizes: options.seed.is_multiple_of(3).then(Arc::default),
                versions: (load == Load::Readers || options.seed % 4 == 1).then(Arc::default),
                syncs: (options.seed % 5 < 2).then(Arc::default),
                snapshots,
            },
            client_count: history_client_count as usize + 1,
            thread_count,
            last_process_id: Cell::new(0),
            exits: RefCell::default(),
        };
        (0..clients.client_count).for_each(|index| clients.start_client(index));
        if random.random_bool(0.3) {
            let transport = simulation.cluster.create_transport("fsck", Role::Admin);
            clients.start_process(
                "fsck".to_owned(),
                run_fsck_until_stopped(transport, clients.workload.is_stopped.clone()),
            );
        }
        if let Some(snapshots) = &clients.workload.snapshots {
            for host in (0..random.random_range(1..=2)).map(|index| format!("admin{index}")) {
                let transport = simulation.cluster.create_transport(&host, Role::Admin);
                let (random, is_stopped) = (Random::from_rng(random), clients.workload.is_stopped.clone());
                clients.start_process(
                    host.clone(),
                    snapshots.clone().run_administrator(transport, host, random, is_stopped),
                );
            }
        }
        clients
    }

    pub fn format_host(index: usize) -> String {
        format!("mount-{index}")
    }

    pub fn get_count(&self) -> usize {
        self.client_count
    }

    pub fn kill_client(&self, index: usize) {
        self.simulation.cluster.network().close_streams(&Self::format_host(index));
        self.simulation.scheduler.kill_process(&Self::format_host(index));
    }

    /// For a killed client.
    pub fn drop_kernel_caches(&self, client_name: &str) {
        self.workload.sizes.iter().for_each(|sizes| sizes.drop_cached_size(client_name));
    }

    pub fn start_client(&self, index: usize) {
        self.last_process_id.update(|process_id| process_id + 1);
        let (host, process_id, workload) =
            (Self::format_host(index), self.last_process_id.get(), self.workload.clone());
        let (transport, name) =
            (self.simulation.cluster.create_transport(&host, Role::Client), format!("{host}/{process_id}"));
        let environment = transport.environment().clone();
        let task = if index == 0 {
            let random = Random::seed_from_u64(workload.options.seed ^ process_id);
            run_models(transport, name, workload.history, random, workload.is_stopped).boxed()
        } else {
            workload.run_client(transport, name, process_id, self.thread_count).boxed()
        };
        // A mount exits if it was evicted, and has then missed a finalization.
        self.start_process(host, async move {
            tokio::select! {
                biased;
                reason = environment.cluster_version.wait_until_unsupported() => tracing::warn!(reason, "exiting"),
                () = task => {}
            }
        });
    }

    fn start_process(&self, host: String, task: impl Future<Output = ()> + Send + 'static) {
        let exit = self.simulation.scheduler.run_task(&host, task);
        self.exits.borrow_mut().insert(host, exit);
    }

    /// Ends the workloads, and adds a read of every object by a new client to the history.
    pub async fn stop_and_read_all(self) {
        self.workload.is_stopped.store(true, Ordering::Relaxed);
        for (host, exit) in self.exits.into_inner() {
            assert!(timeout(LEASE * STUCK_LEASES, exit).await.is_ok(), "an operation is stuck (host={host})");
        }
        let transport = self.simulation.cluster.create_client_transport();
        let client = self.workload.connect_client(transport, "reader".to_owned(), 0).await;
        const PART_COUNT: u32 = 8;
        let read_part = async |index| {
            self.workload
                .create_thread(&client, 0, index)
                .read_all_objects(index.into(), PART_COUNT.into())
                .await
        };
        // The history check reports the failed reads.
        join_all((0..PART_COUNT).map(read_part)).await;
        if let Some(versions) = &self.workload.versions {
            versions.check_all_series(&client).await;
        }
        if let Some(syncs) = &self.workload.syncs {
            syncs.check_files(&client).await;
        }
        client.close().await.expect("close");
        if let Some(snapshots) = &self.workload.snapshots {
            Box::pin(snapshots.check_contents(&self.simulation.cluster)).await;
        }
    }
}
