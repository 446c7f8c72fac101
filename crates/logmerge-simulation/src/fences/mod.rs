//! Directed *episodes* around one fence, of which the [`oracle`] checks every result.
//!
//! 1. Two uids of one client run [`programs`], and the client is cut off with uncommitted changes.
//! 2. Another client reads and changes the same tree, which has the first one fenced.
//! 3. A change of each uid waits for the end of the cut. Another fault may hit the replay.
//! 4. The programs run to their end, and a new client reads the whole tree.

mod oracle;
mod plan;
mod programs;
mod runner;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::{File, FileLock, FileSystem, LockOwner, Options};
use logmerge_model::{Model, Operation};
use logmerge_rpc::Role;
use logmerge_runtime::ByteSize;
use logmerge_testkit::NodeId;
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use self::oracle::{Call, EpisodeRecord, Errors, Verdict, check_episode};
use self::plan::{Cut, LockUse, Plan, SecondFault};
use self::programs::{
    PROGRAM_HANDLE_COUNT, Protocol, generate_operations, list_setup_operations, shift_handle,
};
use self::runner::Runner;
use crate::faults::wait_for_random_polls;
use crate::options::{choose_value, generate_options};
use crate::{LEASE, Random, SeedReport, Simulation, assert_clean_and_reclaimable, connect_client};

const EPISODE_COUNT: usize = 10;
/// About as many messages as follow each other from a registration to the end of its replay.
const REPLAY_MESSAGE_COUNT: u32 = 12;
/// The first may hold a file lock.
const UIDS: [u32; 2] = [1, 2];
/// A call of a client that is cut off either returns from its caches, or waits for the rejoin.
const CALL_TIMEOUT: Duration = Duration::from_millis(50);

fn create_lock() -> FileLock {
    FileLock::for_whole_file(LockOwner::Flock(1), true)
}

/// Any error but `EIO` is a violation.
fn is_eio<T>(result: logmerge_fs::Result<T>) -> bool {
    result.inspect_err(|error| assert_eq!(error.errno(), libc::EIO, "{error}")).is_err()
}

struct Episode<'a> {
    simulation: &'a Simulation,
    random: &'a mut Random,
    plan: Plan,
    max_latency: Duration,
    /// The host and the process of the fenced client.
    host: String,
    directory: PathBuf,
    initial: Model,
    program_count: usize,
    record: EpisodeRecord,
}

impl Episode<'_> {
    async fn create_tree(&mut self, client: &FileSystem) {
        client.create_dir_all(self.directory.join("tree")).await.expect("create the tree");
        client.write(self.directory.join("lock"), "").await.expect("create the lock file");
        let mut operations = list_setup_operations(self.random);
        operations.extend(generate_operations(
            &Model::default(),
            self.random.random_range(0..10),
            self.random,
        ));
        operations.extend((0..PROGRAM_HANDLE_COUNT).map(Operation::Close));
        let mut runner = Runner::new(client, &self.directory);
        for operation in operations {
            let call = runner.finish_call(0, operation).await;
            assert_eq!(call.outcome, Some(self.initial.apply_operation(&call.operation)), "{call:?}");
        }
        client.commit().await.expect("commit the tree");
    }

    fn generate_program(&mut self, usual_side: u8) -> Vec<Operation> {
        let side = usual_side ^ u8::from(self.random.random_bool(0.25));
        let operations = match self.random.random_range(0..4) {
            0 => generate_operations(&self.initial, self.random.random_range(0..12), self.random),
            1 => choose_value(self.random, &Protocol::CHOICES).list_operations(side, self.random),
            _ => self.plan.protocol.list_operations(side, self.random),
        };
        self.program_count += 1;
        let offset = self.program_count * PROGRAM_HANDLE_COUNT;
        operations.into_iter().map(|operation| shift_handle(operation, offset)).collect()
    }

    /// Interleaves the programs of the uids. Each operation has the index of its uid.
    fn generate_local_operations(&mut self) -> VecDeque<(usize, Operation)> {
        let mut programs = UIDS.map(|_| VecDeque::from(self.generate_program(0)));
        if self.random.random() {
            programs[self.random.random_range(0..UIDS.len())].clear();
        }
        let next_operation = || {
            let (index, program) = programs
                .iter_mut()
                .enumerate()
                .filter(|(_, program)| !program.is_empty())
                .choose(self.random)?;
            Some((index, program.pop_front()?))
        };
        std::iter::from_fn(next_operation).collect()
    }

    async fn start_cut(&mut self, cut: Cut) {
        let Simulation { scheduler, cluster, .. } = self.simulation;
        let (host, network) = (&self.host, cluster.network());
        tracing::info!(?cut, "cutting the client off");
        match cut {
            Cut::Pause => scheduler.set_paused(host, true),
            Cut::AllServersButOne => {
                let kept = NodeId::Server(self.random.random_range(0..3));
                for node in cluster.list_nodes() {
                    if matches!(node, NodeId::Server(_) | NodeId::ShardServer(_)) && node != kept {
                        network.partition_hosts(host, &node.to_host());
                    }
                }
            }
            Cut::LostReplies => {
                network.add_partition(None, Some(host));
                sleep(CALL_TIMEOUT).await;
                network.isolate_host(host);
            }
            Cut::Isolation | Cut::Eviction => network.isolate_host(host),
        }
    }

    fn end_cut(&mut self) {
        let Simulation { scheduler, cluster, .. } = self.simulation;
        tracing::info!("ending the cut");
        if self.random.random() {
            cluster.network().reset_connections(&self.host);
        }
        cluster.network().heal_partitions();
        scheduler.set_paused(&self.host, false);
    }

    async fn end_cut_and_wait_for_replay_start(&mut self) {
        self.end_cut();
        timeout(LEASE, self.simulation.history.wait_for_event("register")).await.ok();
        sleep(self.random.random_range(Duration::ZERO..self.max_latency * REPLAY_MESSAGE_COUNT)).await;
        wait_for_random_polls(&self.simulation.scheduler, self.random).await;
    }

    /// Returns when the lease of the client that is cut off has expired.
    async fn run_remote_phase(&mut self) {
        let lease_end = sleep(LEASE + LEASE / 10);
        let client = connect_client(&self.simulation.cluster).await;
        if matches!(self.plan.lock_use, Some(LockUse::Taken | LockUse::HandedOver))
            && self.record.remote_phases.is_empty()
        {
            let file = client.open_path(self.directory.join("lock")).await.expect("open the lock file");
            file.lock(create_lock(), std::future::pending()).await.expect("take the lock");
            self.record.unreplayable_uids.insert(UIDS[0]);
        }
        let (mut runner, mut calls) = (Runner::new(&client, &self.directory), Vec::new());
        let operations = if self.plan.has_remote_changes { self.generate_program(1) } else { Vec::new() };
        for operation in operations {
            calls.push(runner.finish_call(0, operation).await);
        }
        // It shows which changes are committed, and needs every lock that a replay has taken.
        if self.random.random() || !self.record.remote_phases.is_empty() {
            runner.read_tree(&mut calls).await;
        }
        client.read(self.directory.join("held")).await.expect("read the file whose lock causes the fence");
        drop(runner);
        client.close().await.expect("close");
        self.record.remote_phases.push(calls);
        lease_end.await;
        // The events of that client must not pass for those of the rejoin.
        sleep(LEASE / 10).await;
    }

    async fn restart_leader(&self) {
        let cluster = &self.simulation.cluster;
        cluster.restart_node(cluster.wait_for_leader().await).await;
        cluster.wait_until_healthy().await;
    }

    /// The first change of each uid waits for the end of the cut.
    async fn rejoin_client(&mut self, callers: &[FileSystem]) -> Errors {
        let directory = self.directory.clone();
        let changes =
            callers.iter().map(|caller| caller.create_dir(directory.join(caller.caller().uid.to_string())));
        let end_cut = async {
            sleep(CALL_TIMEOUT).await;
            if self.plan.second_fault == Some(SecondFault::FailoverDuringReplay) {
                self.end_cut_and_wait_for_replay_start().await;
                self.restart_leader().await;
            } else {
                self.end_cut();
            }
        };
        let (results, ()) = futures::join!(timeout(LEASE * 10, join_all(changes)), end_cut);
        let mut errors = Errors::default();
        for ((uid, caller), result) in
            UIDS.into_iter().zip(callers).zip(results.expect("the rejoin is stuck"))
        {
            errors.refused_uids.extend(is_eio(result).then_some(uid));
            errors.notified_uids.extend(is_eio(caller.commit().await).then_some(uid));
        }
        errors
    }

    /// A refusal outlasts the report of the loss, and ends with a resume and an unlock.
    async fn check_refusals(&self, callers: &[FileSystem], lock_file: File, refused_uids: &BTreeSet<u32>) {
        let other = connect_client(&self.simulation.cluster).await;
        let file = other.open_path(self.directory.join("lock")).await.expect("open the lock file");
        if self.plan.holds_lock() && !refused_uids.contains(&UIDS[0]) {
            assert_ne!(self.plan.lock_use, Some(LockUse::Taken), "the holder of a lost lock is not refused");
            assert!(
                !file.try_lock(create_lock()).await.expect("try the lock"),
                "a file lock has two holders"
            );
        }
        other.close().await.expect("close");
        for (uid, caller) in UIDS.into_iter().zip(callers) {
            let is_refused = is_eio(caller.create_dir(self.directory.join(format!("second-{uid}"))).await);
            assert_eq!(
                is_refused,
                refused_uids.contains(&uid),
                "the second change differs from the first (uid={uid})"
            );
        }
        lock_file.unlock_all().await.expect("unlock");
        for (uid, caller) in UIDS.into_iter().zip(callers) {
            caller.resume();
            caller
                .create_dir(self.directory.join(format!("resumed-{uid}")))
                .await
                .expect("change after a resume");
        }
    }

    /// Returns how often the client has learned of a fence.
    async fn run_client(&mut self) -> u64 {
        let Simulation { scheduler, cluster, .. } = self.simulation;
        let transport = cluster.create_transport(&self.host, Role::Client);
        let options = Options { name: self.host.clone(), wait_for_admission: true, ..Options::default() };
        let client =
            scheduler.run_task(&self.host, FileSystem::connect(transport, options)).await.expect("connect");
        let other = connect_client(cluster).await;
        let creator = if self.random.random() { &client } else { &other };
        self.create_tree(creator).await;
        other.close().await.expect("close");
        // Repeated syncs open an intent segment.
        for _ in 0..choose_value(self.random, &[1, 3, 3]) {
            client.write(self.directory.join("held"), "data").await.expect("write a file");
            client.sync().await.expect("sync");
        }
        client.commit().await.expect("commit");
        let mut runner = Runner::new(&client, &self.directory);
        let lock_file =
            runner.callers[0].open_path(self.directory.join("lock")).await.expect("open the lock file");
        if self.plan.lock_use.is_some() {
            lock_file.lock(create_lock(), std::future::pending()).await.expect("lock");
        }

        let mut operations = self.generate_local_operations();
        let connected_count = operations.len().saturating_sub(choose_value(self.random, &[0, 0, 1, 3]));
        let sync_probability = choose_value(self.random, &[0.0, 0.0, 0.2, 0.5]);
        for (index, operation) in operations.drain(..connected_count) {
            self.record.calls.push(runner.finish_call(index, operation).await);
            if self.random.random_bool(sync_probability) {
                client.sync().await.expect("sync");
                self.record.synced_count = self.record.calls.len();
            }
        }
        if self.plan.lock_use == Some(LockUse::HandedOver) {
            lock_file.unlock_all().await.expect("unlock");
            operations.retain(|(index, _)| *index != 0);
        }
        if self.plan.cut == Cut::LostReplies || self.random.random_bool(0.2) {
            let (committer, is_sync) = (client.clone(), self.random.random());
            scheduler.spawn_task(&self.host, async move {
                _ = if is_sync { committer.sync().await } else { committer.commit().await }
            });
            wait_for_random_polls(&self.simulation.scheduler, self.random).await;
        }
        self.start_cut(self.plan.cut).await;
        while self.plan.cut != Cut::Pause
            && self.record.calls.last().is_none_or(|call| call.outcome.is_some())
            && self.random.random_bool(0.6)
            && let Some((index, operation)) = operations.pop_front()
        {
            self.record.calls.push(runner.run_call(index, operation, CALL_TIMEOUT).await);
        }
        if self.plan.cut == Cut::Eviction {
            cluster.evict_clients().await;
            self.record.unreplayable_uids.extend(UIDS);
        }

        self.run_remote_phase().await;
        match self.plan.second_fault {
            Some(SecondFault::FailoverBeforeRejoin) => self.restart_leader().await,
            Some(SecondFault::CutDuringReplay) => {
                self.end_cut_and_wait_for_replay_start().await;
                let cut = choose_value(self.random, &[Cut::Isolation, Cut::Pause, Cut::LostReplies]);
                self.start_cut(cut).await;
                self.run_remote_phase().await;
            }
            Some(SecondFault::CrashDuringReplay) => {
                self.end_cut_and_wait_for_replay_start().await;
                cluster.network().close_streams(&self.host);
                scheduler.kill_process(&self.host);
                return client.fence_count();
            }
            _ => {}
        }
        let errors = self.rejoin_client(&runner.callers).await;
        if errors == Errors::default() {
            self.finish_programs(&mut runner, operations).await;
        }
        self.check_refusals(&runner.callers, lock_file, &errors.refused_uids).await;
        self.record.errors = Some(errors);
        drop(runner);
        is_eio(client.close().await);
        client.fence_count()
    }

    async fn finish_programs(&mut self, runner: &mut Runner, operations: VecDeque<(usize, Operation)>) {
        for (index, operation) in operations {
            let call = runner.finish_call(index, operation).await;
            // The open files of a fenced client do not keep another client from deleting them.
            let has_lost_file = self.has_remote_change()
                && matches!((&call.operation, &call.outcome), (Operation::OnFile(..), Some(Err(libc::EIO))));
            self.record.later_calls.extend((!has_lost_file).then_some(call));
        }
    }

    fn has_remote_change(&self) -> bool {
        self.record.remote_phases.iter().flatten().any(Call::is_successful_change)
    }

    /// Returns the name of what happened to the client.
    async fn run_and_check(mut self) -> &'static str {
        tracing::info!(plan = ?self.plan, "starting an episode");
        let fence_count = Box::pin(self.run_client()).await;
        let reader = connect_client(&self.simulation.cluster).await;
        Runner::new(&reader, &self.directory).read_tree(&mut self.record.later_calls).await;
        reader.close().await.expect("close");

        let (plan, record) = (self.plan, &self.record);
        let describe = || format!("(host={}, plan={plan:?})\n{record}", self.host);
        let verdict = check_episode(&self.initial, record);
        assert!(
            verdict >= Verdict::PathsChanged,
            "no correct replay gives these results: {verdict:?} {}",
            describe()
        );
        let has_errors = record.errors.as_ref().is_some_and(|errors| *errors != Errors::default());
        let has_cause = fence_count > 0
            && (self.has_remote_change() || plan.cut == Cut::Eviction || plan.may_lose_lock());
        assert!(
            !has_errors || has_cause,
            "a call failed although no other client changed anything {}",
            describe()
        );
        assert!(
            plan.cut != Cut::AllServersButOne || fence_count == 0,
            "a client that reaches a server was fenced {}",
            describe()
        );
        match verdict {
            Verdict::PathsChanged => "refused_with_changed_paths",
            _ if record.errors.is_none() => "killed",
            _ if fence_count == 0 => "not_fenced",
            _ if has_errors => "refused",
            _ if self.has_remote_change() => "clean_after_remote_changes",
            _ => "clean",
        }
    }
}

/// Panics on any violation.
pub fn run_fence_seed(seed: u64) -> SeedReport {
    let mut random = Random::seed_from_u64(seed);
    let mut options = generate_options(seed, &mut random);
    // Changes stay uncommitted, and none is refused for space.
    (options.settings.commit_interval, options.store_capacity) = (LEASE, ByteSize::mib(256));
    Simulation::run(options, async move |simulation| {
        let max_latency = Duration::from_millis(choose_value(&mut random, &[1, 3, 10]));
        simulation.cluster.network().set_latency(Duration::ZERO..=max_latency);
        let mut counts = BTreeMap::new();
        for index in 0..EPISODE_COUNT {
            let episode = Episode {
                simulation,
                plan: Plan::generate(&mut random),
                max_latency,
                random: &mut random,
                host: format!("mount-{index}"),
                directory: format!("/episode-{index}").into(),
                initial: Model::default(),
                program_count: 0,
                record: EpisodeRecord::default(),
            };
            *counts.entry(format!("episodes.{}", episode.run_and_check().await)).or_default() += 1;
        }
        counts.insert(
            "client_intent_records".to_owned(),
            simulation.cluster.sum_counters()["client_intent_records"],
        );
        let report = simulation.history.check_promises();
        assert!(report.is_clean(), "the events break a promise:\n{report}");
        Box::pin(assert_clean_and_reclaimable(&simulation.cluster)).await;
        SeedReport { counts, records: Vec::new() }
    })
}
