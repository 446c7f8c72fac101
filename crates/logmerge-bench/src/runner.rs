//! Starts the generators of one host and takes them through the phases of a run.

use std::io::IsTerminal;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::args::{BenchArgs, WorkloadKind};
use crate::backend::{Backend, spawn_generator};
use crate::backlog::drain::{LoadedDrainReport, stall_and_drain};
use crate::context::{Context, Run};
use crate::generator::{Event, Generator, Phase};
use crate::monitor::Monitor;
use crate::network::Network;
use crate::progress::print_progress;
use crate::report::{PhaseTime, Report, format_name};
use crate::statistics::{CheckResults, Statistics};
use crate::time_series::convert_to_unix_seconds;
use crate::workloads::{Append, CLIENTS_PER_OBSERVER, Churn, Observer, Pipeline, SharedDirectory, Workload};

/// `backends` has one entry per generator, with those of one client adjacent.
pub(crate) async fn run_workload<B: Backend>(
    args: &BenchArgs,
    backends: Vec<B>,
    monitor: Option<Monitor>,
) -> Result<Report> {
    use WorkloadKind as Kind;
    let host = match args.parameters.workload {
        Kind::Churn | Kind::Private | Kind::Fsync | Kind::Drain => {
            Host::start::<B, Churn<B>>(args, backends).await
        }
        Kind::SharedDirectory => Host::start::<B, SharedDirectory>(args, backends).await,
        Kind::Pipeline => Host::start::<B, Pipeline>(args, backends).await,
        Kind::Append => Host::start::<B, Append<B>>(args, backends).await,
        kind => bail!("workload has no timed phase (workload={kind:?})"),
    };
    let mut host = host?;
    let report = host.run_phases(args, monitor).await?;
    host.network.close().await;
    Ok(report)
}

struct Host {
    run: Arc<Run>,
    network: Network,
    generators: JoinSet<()>,
    /// Starts each observer, which runs only during the load.
    observer_starts: Vec<flume::Sender<()>>,
    results: flume::Receiver<Statistics>,
    /// Of all hosts and all phases so far.
    checks: CheckResults,
    /// This host's counts and histograms. They are large, so they are not sent while the clock runs.
    measurements: Statistics,
    phase_times: Vec<PhaseTime>,
}

impl Host {
    async fn start<B: Backend, W: Workload<B>>(args: &BenchArgs, backends: Vec<B>) -> Result<Self> {
        let BenchArgs { parameters, hosts, .. } = args;
        let generator_count = backends.len() as u32;
        ensure!(!parameters.duration.is_zero(), "--duration must be above 0");
        ensure!(
            !parameters.observers || parameters.workload == WorkloadKind::Churn,
            "--observers applies only to churn (workload={:?})",
            parameters.workload
        );
        let signature = serde_json::json!({
            "hosts": hosts.host_count,
            "host_timeout_seconds": hosts.host_timeout.as_secs_f64(),
            "parameters": parameters,
        });
        let (senders, receivers): (_, Vec<_>) = (0..generator_count).map(|_| flume::unbounded()).unzip();
        let network = Network::join(hosts, signature.to_string(), generator_count, senders).await?;
        let client_count = network.router.count_generators() / parameters.threads;
        if !matches!(parameters.workload, WorkloadKind::Private | WorkloadKind::Fsync) {
            ensure!(
                client_count > 1,
                "this workload requires at least 2 clients (client_count={client_count})"
            );
            network.router.connect_peers();
        }
        let run = Arc::new(Run {
            parameters: parameters.clone(),
            directory: format!("bench-{:08x}", network.run_id),
            client_count,
            router: network.router.clone(),
            progress: network.progress.clone(),
            handoff_timeout: hosts.get_handoff_timeout(),
        });
        let (result_sender, results) = flume::unbounded();
        let (generators, observer_starts, checks, measurements, phase_times) = Default::default();
        let mut host =
            Self { run, network, generators, observer_starts, results, checks, measurements, phase_times };

        for ((backend, events), index) in
            backends.into_iter().zip(receivers).zip(host.run.router.get_local_generators())
        {
            if parameters.observers && index.is_multiple_of(CLIENTS_PER_OBSERVER * parameters.threads) {
                let observer = Observer::new(host.run.clone(), index, backend.duplicate()?);
                let (start_sender, starts) = flume::unbounded();
                host.observer_starts.push(start_sender);
                spawn_generator::<B, _>(
                    &mut host.generators,
                    observer.run_loads(starts, result_sender.clone()),
                )?;
            }
            let context = Context::new(host.run.clone(), index, backend);
            let generator = Generator::<B, W>::new(context, events, result_sender.clone());
            spawn_generator::<B, _>(&mut host.generators, generator.run_phases())?;
        }
        Ok(host)
    }

    /// A barrier that sends the result of `local`.
    async fn gather_statistics(
        network: &Network,
        checks: &mut CheckResults,
        local: impl Future<Output = Result<Statistics>>,
    ) -> Result<Statistics> {
        let mut statistics = network.gather_statistics(local).await?;
        checks.merge(std::mem::take(&mut statistics.checks));
        Ok(statistics)
    }

    async fn run_phase(&mut self, phase: Phase) -> Result<()> {
        tracing::debug!(?phase, "benchmark phase started");
        let (queues, start) = (&self.run.router.generators, Instant::now());
        queues.iter().for_each(|queue| _ = queue.send(Event::Start(phase)));
        let observer_starts = if phase == Phase::GenerateLoad { &self.observer_starts[..] } else { &[] };
        observer_starts.iter().for_each(|start_sender| _ = start_sender.send(()));
        let local = async {
            for _ in 0..queues.len() + observer_starts.len() {
                tokio::select! {
                    statistics = self.results.recv_async() => self.measurements.merge(statistics?),
                    result = self.generators.join_next() => bail!("a generator ended early (phase={phase:?}, result={result:?})"),
                }
            }
            Ok(self.measurements.take_progress())
        };
        Self::gather_statistics(&self.network, &mut self.checks, local).await?;
        self.phase_times.push(PhaseTime::new(
            format_name(&serde_json::json!(phase)["name"]),
            start,
            &self.network.record.lock(),
        ));
        Ok(())
    }

    /// Runs `phases` while nothing has failed, and returns whether all succeeded. After a failure the files
    /// remain for inspection.
    async fn run_until_failure(&mut self, phases: &[Phase]) -> Result<bool> {
        for &phase in phases {
            if self.checks.count_failures() == 0 {
                self.run_phase(phase).await?;
            }
        }
        Ok(self.checks.count_failures() == 0)
    }

    async fn run_phases(&mut self, args: &BenchArgs, mut monitor: Option<Monitor>) -> Result<Report> {
        let run = self.run.clone();
        let mut report = Report::new(args, &run);
        if self.run_until_failure(&[Phase::CreateSharedDirectories, Phase::SetUp, Phase::Commit]).await? {
            let start = Instant::now();
            let drain = monitor.as_mut().and_then(|monitor| {
                let task = tokio::spawn(stall_and_drain(
                    monitor.merge_control.take()?,
                    run.clone(),
                    args.sizes.trees,
                ));
                Some((AbortOnDropHandle::new(task), monitor.commit_interval))
            });
            let sampler = monitor.map(|monitor| monitor.start_sampling(start));
            let prints_progress = args.hosts.host_index == 0 && !std::io::stderr().is_terminal();
            let printer = prints_progress.then(|| {
                let (record, interval) = (self.network.record.clone(), args.hosts.get_progress_interval());
                let files_per_unit = run.parameters.get_files_per_unit();
                AbortOnDropHandle::new(tokio::spawn(print_progress(record, start, interval, files_per_unit)))
            });
            report.start_unix_seconds = Some(convert_to_unix_seconds(start));
            self.measurements = Statistics::default();
            self.run_phase(Phase::GenerateLoad).await?;
            self.run_phase(Phase::Commit).await?;
            let load_time = start.elapsed();
            drop(printer);
            report.parameters.duration = run.get_duration();
            let measurements = async { Ok(self.measurements.take_all()) };
            let statistics = Self::gather_statistics(&self.network, &mut self.checks, measurements).await?;
            report.record_timed_phase(
                &statistics,
                &self.network.record.lock(),
                load_time - run.parameters.warmup,
            );
            if prints_progress && args.hosts.host_count > 1 {
                eprint!("{}", report.throughput);
            }
            if let Some((task, commit_interval)) = drain {
                let (backlog, record) = (task.await??, self.network.record.lock());
                report.drain = Some(LoadedDrainReport::new(
                    backlog,
                    &record.time_series,
                    run.parameters.warmup,
                    commit_interval,
                ));
            }
            report.cluster = sampler.map(|sampler| sampler.finish(&report.parameters));

            if !run.parameters.keep || run.parameters.verify {
                let unit_count = statistics.warmup_units + statistics.count_created_units();
                self.run_phase(Phase::VerifyFiles { unit_count }).await?;
            }
            let removal_start = Instant::now();
            if !run.parameters.keep && self.run_until_failure(&[Phase::RemoveFiles, Phase::Commit]).await? {
                // Hosts may disagree on this, but only host 0 has work in either phase.
                let last_phase = if run.router.list_lost_generators().is_empty() {
                    report.record_lifecycle(&statistics, load_time + removal_start.elapsed());
                    Phase::RemoveSharedDirectories
                } else {
                    Phase::CheckSharedDirectories { max_unit_count: statistics.max_unit_count }
                };
                self.run_until_failure(&[last_phase, Phase::Commit]).await?;
            }
        }
        let record = std::mem::take(&mut *self.network.record.lock());
        (report.lost_hosts, report.uncommitted_changes) = (record.lost_hosts, record.uncommitted_changes);
        report.phases = std::mem::take(&mut self.phase_times);
        report.checks = std::mem::take(&mut self.checks);
        Ok(report)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.run.router.generators.iter().for_each(|queue| _ = queue.send(Event::Stop));
    }
}
