//! *Episodes* around the fence of a client that uses a mapping and a file lock. Each checks both directions:
//!
//! - The results are [serializable](oracle), all of them unless a uid is refused or a sync fails.
//! - If the other client has only read, nothing is refused and no sync fails, whatever else happens during the replay.

mod kernel;
mod oracle;
mod programs;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use logmerge_fs::{Caller, File, FileLock, FileSystem, LockOwner, Options, XattrMode};
use logmerge_rpc::Role;
use logmerge_runtime::ByteSize;
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use self::kernel::MappingKernel;
use self::oracle::{Call, FILE_COUNT, History, MAPPED_INDEX, Model, Outcome, is_serializable};
use self::programs::{INITIAL_VALUES, generate_programs};
use crate::faults::wait_for_random_polls;
use crate::options::{choose_value, generate_options};
use crate::{LEASE, Random, SeedReport, Simulation, assert_clean_and_reclaimable, connect_client};

const EPISODE_COUNT: usize = 10;
const JOB: Caller = Caller { id: 1, uid: 1 };
/// A call of a client that is cut off either returns from its caches, or waits for the rejoin.
const CALL_TIMEOUT: Duration = Duration::from_millis(50);

/// What happens at the rejoin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disturbance {
    None,
    /// The other client reads the files in a loop.
    Polling,
    /// Further cuts, each at a random time during the replay or just after it.
    Cuts(u32),
    /// A further cut after the replay, while the mapped page has not been written back.
    CutBeforeWriteback,
}

fn create_lock(owner: u64) -> FileLock {
    FileLock::for_whole_file(LockOwner::Flock(owner), true)
}

/// One client's view of an episode's directory.
struct Process {
    client: FileSystem,
    directory: PathBuf,
    lock_file: File,
}

impl Process {
    async fn start(client: FileSystem, directory: PathBuf, lock_uid: u32) -> Self {
        let holder = client.with_caller(Caller { id: 2, uid: lock_uid });
        let lock_file = holder.open_path(directory.join("lock")).await.expect("open the lock file");
        Self { client, directory, lock_file }
    }

    fn get_path(&self, index: usize) -> PathBuf {
        self.directory.join(index.to_string())
    }

    /// For any call that does not use the mapping. A cancelled one has no effect on the files.
    async fn run_call(&self, call: Call) -> Outcome {
        let client = &self.client;
        let run = async {
            match call {
                Call::Read(index) => {
                    return Ok(client
                        .read(self.get_path(index))
                        .await?
                        .try_into()
                        .map_or(0, u64::from_le_bytes));
                }
                Call::TestLock => {
                    return Ok(self.lock_file.test_lock(create_lock(2)).await?.is_some().into());
                }
                Call::Create(index) => drop(
                    client
                        .create(client.resolve_path(&self.directory).await?, index.to_string(), 0o666)
                        .await?,
                ),
                Call::Write(index, value) => {
                    client.open_path(self.get_path(index)).await?.write_at(0, &value.to_le_bytes()).await?
                }
                Call::Remove(index) => client.remove_file(self.get_path(index)).await?,
                Call::Rename(from, to) => client.rename_path(self.get_path(from), self.get_path(to)).await?,
                Call::Sync => drop(client.sync().await?),
                Call::Lock => self.lock_file.lock(create_lock(1), std::future::pending()).await?,
                Call::Unlock => self.lock_file.unlock(create_lock(1)).await?,
                Call::Store(_) | Call::WriteBack => {}
            }
            Ok(0)
        };
        let result: logmerge_fs::Result<u64> = run.await;
        let check_error = |error: &logmerge_fs::Error| {
            assert!([libc::ENOENT, libc::EEXIST].contains(&error.errno()), "{error} (call={call:?})")
        };
        result.inspect_err(check_error).ok()
    }

    async fn read_files(&self) -> Vec<(Call, Outcome)> {
        let mut calls = Vec::new();
        for call in (0..FILE_COUNT).map(Call::Read) {
            calls.push((call, self.run_call(call).await));
        }
        calls
    }

    /// Commits changes of items that it has read, of which none is another client's change.
    async fn change_private_files(&self, random: &mut Random) -> logmerge_fs::Result<()> {
        let (client, path) = (&self.client, self.directory.join("private"));
        let file = client.create_path(&path).await?;
        for index in 0..random.random_range(0..5) {
            client.set_xattr(file.inode(), format!("user.{index}"), b"value", XattrMode::Create).await?;
            client.list_xattrs(file.inode()).await?;
            let append_and_sync = async {
                sleep(Duration::from_millis(random.random_range(0..10))).await;
                file.append(b"x").await?;
                file.get_size().await?;
                client.sync().await
            };
            futures::try_join!(client.commit(), append_and_sync)?;
        }
        client.write(self.directory.join("held"), "data").await?;
        client.commit().await.map(drop)
    }
}

struct Episode<'a> {
    simulation: &'a Simulation,
    random: &'a mut Random,
    max_latency: Duration,
    host: String,
    directory: PathBuf,
    history: History,
}

impl Episode<'_> {
    async fn create_files(&self, client: &FileSystem) -> logmerge_fs::Result<()> {
        client.create_dir(&self.directory).await?;
        client.write(self.directory.join("lock"), "").await?;
        for (index, value) in INITIAL_VALUES.into_iter().enumerate() {
            if let Some(value) = value {
                client.write(self.directory.join(index.to_string()), value.to_le_bytes()).await?;
            }
        }
        client.commit().await.map(drop)
    }

    /// Ends with the client cut off. An unlock may then be waiting for its reply.
    async fn run_local_calls(&mut self, local: &Process, kernel: &MappingKernel, calls: Vec<Call>) {
        let Simulation { scheduler, cluster, .. } = self.simulation;
        let mut is_cut_off = false;
        for call in calls {
            if call == Call::Unlock && self.random.random_bool(0.3) {
                kernel.write_back_page().await;
                local.client.sync().await.expect("sync");
                cluster.network().add_partition(None, Some(&self.host));
                let file = local.lock_file.clone();
                scheduler.spawn_task(&self.host, async move {
                    file.unlock(create_lock(1)).await.expect("unlock")
                });
                sleep(CALL_TIMEOUT).await;
                cluster.network().isolate_host(&self.host);
                self.history.local_calls.extend([(Call::Sync, Some(0)), (call, Some(0))]);
                is_cut_off = true;
                continue;
            }
            let run = async {
                match call {
                    Call::Store(value) if !kernel.store_value(value) => std::future::pending().await,
                    Call::WriteBack | Call::Sync => kernel.write_back_page().await,
                    _ => {}
                }
                local.run_call(call).await
            };
            let Ok(outcome) = timeout(if is_cut_off { CALL_TIMEOUT } else { LEASE }, run).await else {
                break;
            };
            self.history.local_calls.push((call, outcome));
        }
        cluster.network().isolate_host(&self.host);
    }

    /// Returns when the client that is cut off has been fenced.
    async fn wait_for_fence(&self, remote: &Process) {
        let lease_end = sleep(LEASE + LEASE / 5);
        remote
            .client
            .read(self.directory.join("held"))
            .await
            .expect("read the file whose lock causes the fence");
        lease_end.await;
    }

    async fn rejoin_client(
        &mut self,
        [local, remote]: [&Process; 2],
        kernel: &MappingKernel,
        disturbance: Disturbance,
    ) {
        let Simulation { scheduler, cluster, .. } = self.simulation;
        let delay_guard = (disturbance == Disturbance::CutBeforeWriteback)
            .then(|| kernel.writeback_lock.try_lock().ok())
            .flatten();
        let wait_for_replay = async || {
            timeout(LEASE * 10, local.client.metadata(&self.directory))
                .await
                .expect("the rejoin is stuck")
                .expect("stat")
        };
        let cut_count = match disturbance {
            Disturbance::Cuts(count) => count,
            Disturbance::CutBeforeWriteback => 1,
            _ => 0,
        };
        for _ in 0..cut_count {
            cluster.network().heal_partitions();
            if delay_guard.is_some() {
                wait_for_replay().await;
            }
            sleep(self.random.random_range(Duration::ZERO..self.max_latency * 30)).await;
            wait_for_random_polls(scheduler, self.random).await;
            cluster.network().isolate_host(&self.host);
            remote.read_files().await;
            self.wait_for_fence(remote).await;
        }
        drop(delay_guard);
        cluster.network().heal_partitions();
        let poll_files = async {
            loop {
                remote.read_files().await;
                remote.client.read_dir(&self.directory).await.expect("list");
                remote.client.metadata(&self.directory).await.expect("stat");
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            _ = wait_for_replay() => {}
            () = poll_files, if disturbance == Disturbance::Polling => {}
        }
    }

    /// Returns the name of what happened to the client.
    async fn run_and_check(mut self) -> &'static str {
        let Simulation { scheduler, cluster, .. } = self.simulation;
        let transport = cluster.create_transport(&self.host, Role::Client);
        let options = Options { name: self.host.clone(), wait_for_admission: true, ..Options::default() };
        let client =
            scheduler.run_task(&self.host, FileSystem::connect(transport, options)).await.expect("connect");
        let client = client.with_caller(JOB);
        self.create_files(&client).await.expect("create the files");
        let [local_calls, mut remote_calls] = generate_programs(self.random);
        // Another uid's lock does not cover the job's pages, unless that is root.
        let has_store = local_calls.iter().any(|call| matches!(call, Call::Store(_)));
        let lock_uid = choose_value(self.random, &[0, JOB.uid, if has_store { 0 } else { JOB.uid + 1 }]);
        let local = Process::start(client.clone(), self.directory.clone(), lock_uid).await;
        let mapped_file = client.open_path(local.get_path(MAPPED_INDEX)).await.expect("open the mapped file");
        let kernel = MappingKernel::map_file(&client, mapped_file).await;
        local.change_private_files(self.random).await.expect("change the private files");
        self.run_local_calls(&local, &kernel, local_calls).await;

        let only_reads = self.random.random_bool(0.4);
        if only_reads {
            remote_calls = Vec::from_iter((0..FILE_COUNT).filter(|_| self.random.random()).map(Call::Read));
        }
        let remote = Process::start(connect_client(cluster).await, self.directory.clone(), 0).await;
        for call in remote_calls {
            self.history.remote_calls.push((call, remote.run_call(call).await));
        }
        self.history.fenced_count = self.history.remote_calls.len();
        remote.client.commit().await.expect("commit");
        self.wait_for_fence(&remote).await;
        let cuts = Disturbance::Cuts(choose_value(self.random, &[1, 1, 2, 12]));
        let disturbance = choose_value(
            self.random,
            &[
                Disturbance::None,
                Disturbance::None,
                Disturbance::Polling,
                cuts,
                Disturbance::CutBeforeWriteback,
            ],
        );
        self.rejoin_client([&local, &remote], &kernel, disturbance).await;
        kernel.write_back_page().await;
        let is_clean = kernel.file.sync().await.is_ok() && client.list_refusals().is_empty();
        self.history.remote_calls.extend(remote.read_files().await);

        let case = format!(
            "(host={}, is_clean={is_clean}, lock_uid={lock_uid}, disturbance={disturbance:?})",
            self.host
        );
        let history = &self.history;
        assert!(
            is_clean || !only_reads,
            "a replay is not clean although no other client changed anything {case}\n{history:?}"
        );
        assert!(
            is_serializable(Model::new(INITIAL_VALUES), history, is_clean),
            "no serial order gives these results {case}\n{history:?}"
        );
        let fence_count = client.fence_count();
        remote.client.close().await.expect("close");
        // It reports the losses again.
        client.close().await.ok();
        match fence_count {
            0 => "not_fenced",
            _ if !is_clean => "refused",
            1 => "clean",
            _ => "clean_after_several_fences",
        }
    }
}

/// Panics on any violation.
pub fn run_replay_seed(seed: u64) -> SeedReport {
    let mut random = Random::seed_from_u64(seed);
    let mut options = generate_options(seed, &mut random);
    // Changes stay uncommitted, and none is refused for space.
    (options.settings.commit_interval, options.store_capacity) = (LEASE, ByteSize::mib(256));
    Simulation::run(options, async move |simulation| {
        let max_latency = Duration::from_millis(choose_value(&mut random, &[1, 3, 10]));
        simulation.cluster.network().set_latency(Duration::ZERO..=max_latency);
        let mut counts = BTreeMap::new();
        for index in 0..EPISODE_COUNT {
            let (host, directory) = (format!("mount-{index}"), format!("/episode-{index}").into());
            let episode = Episode {
                simulation,
                random: &mut random,
                max_latency,
                host,
                directory,
                history: History::default(),
            };
            *counts.entry(format!("episodes.{}", Box::pin(episode.run_and_check()).await)).or_default() += 1;
        }
        let report = simulation.history.check_promises();
        assert!(report.is_clean(), "the events break a promise:\n{report}");
        Box::pin(assert_clean_and_reclaimable(&simulation.cluster)).await;
        SeedReport { counts, records: Vec::new() }
    })
}
