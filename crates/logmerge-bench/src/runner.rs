//! Starts the generators of one host and takes them through the phases of a run.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::args::{BenchArgs, WorkloadKind};
use crate::backend::{Backend, spawn_generator};
use crate::generator::{Context, Event, Generator, Phase, Run};
use crate::monitor::Monitor;
use crate::network::Network;
use crate::report::Report;
use crate::statistics::{CheckResults, Statistics};
use crate::workloads::{Churn, Pipeline, SharedDirectory, Workload};

/// `backends` has one entry per generator, with those of one client adjacent.
pub(crate) async fn run_workload<B: Backend>(
    args: &BenchArgs,
    backends: Vec<B>,
    monitor: Option<Monitor>,
) -> Result<Report> {
    use WorkloadKind as Kind;
    let host = match args.parameters.workload {
        Kind::Churn | Kind::Private | Kind::Fsync | Kind::Drain => {
            Host::start::<B, Churn>(args, backends).await
        }
        Kind::SharedDirectory => Host::start::<B, SharedDirectory>(args, backends).await,
        Kind::Pipeline => Host::start::<B, Pipeline>(args, backends).await,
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
    results: flume::Receiver<Statistics>,
    /// Of all hosts and all phases so far.
    checks: CheckResults,
}

impl Host {
    async fn start<B: Backend, W: Workload<B>>(args: &BenchArgs, backends: Vec<B>) -> Result<Self> {
        let BenchArgs { parameters, hosts, .. } = args;
        let generator_count = backends.len() as u32;
        let client_count = generator_count / parameters.threads * hosts.host_count;
        ensure!(!parameters.duration.is_zero(), "--duration must be above 0");
        ensure!(
            client_count > 1 || matches!(parameters.workload, WorkloadKind::Private | WorkloadKind::Fsync),
            "this workload requires at least 2 clients (client_count={client_count})"
        );
        let signature =
            serde_json::json!({"hosts": hosts.host_count, "clients": client_count, "parameters": parameters});
        let (senders, receivers): (_, Vec<_>) = (0..generator_count).map(|_| flume::unbounded()).unzip();
        let network = Network::join(hosts, signature.to_string(), senders).await?;
        let directory = format!("bench-{:08x}", network.run_id);
        let run = Arc::new(Run {
            parameters: parameters.clone(),
            directory,
            client_count,
            router: network.router.clone(),
        });
        let (result_sender, results) = flume::unbounded();
        let mut host =
            Self { run, network, generators: JoinSet::new(), results, checks: CheckResults::default() };

        for ((backend, events), index) in
            backends.into_iter().zip(receivers).zip(hosts.host_index * generator_count..)
        {
            let context = Context::new(host.run.clone(), index, backend);
            let future =
                Generator { context, workload: W::default(), events, results: result_sender.clone() }
                    .run_phases();
            spawn_generator::<B, _>(&mut host.generators, future)?;
        }
        Ok(host)
    }

    async fn run_phase(&mut self, phase: Phase) -> Result<Statistics> {
        tracing::debug!(?phase, "benchmark phase started");
        let queues = &self.run.router.generators;
        queues.iter().for_each(|queue| _ = queue.send(Event::Start(phase)));
        let local = async {
            let mut total = Statistics::default();
            for _ in queues {
                tokio::select! {
                    statistics = self.results.recv_async() => total.merge(statistics?),
                    result = self.generators.join_next() => bail!("a generator ended early (phase={phase:?}, result={result:?})"),
                }
            }
            Ok(total)
        };
        let mut statistics = self.network.gather_statistics(local).await?;
        self.checks.merge(std::mem::take(&mut statistics.checks));
        Ok(statistics)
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
            let cut_count = args.sizes.trees.div_ceil(run.client_count);
            let drain = monitor.as_mut().and_then(|monitor| monitor.merge_control.take()).map(|control| {
                let duration = run.parameters.warmup;
                AbortOnDropHandle::new(tokio::spawn(async move {
                    control.stall_and_drain(duration, cut_count).await
                }))
            });
            let sampler = monitor.map(|monitor| monitor.start_sampling(start));
            let mut statistics = self.run_phase(Phase::GenerateLoad).await?;
            statistics.merge(self.run_phase(Phase::Commit).await?);
            let load_time = start.elapsed();
            report.record_timed_phase(&statistics, load_time - run.parameters.warmup);
            if let Some(drain) = drain {
                report.drain = Some(drain.await??.with_file_count(statistics.warmup_units));
            }
            report.cluster = sampler.map(|sampler| sampler.finish(&run.parameters));

            if !run.parameters.keep {
                self.run_phase(Phase::VerifyFiles).await?;
                let removal_start = Instant::now();
                if self.run_until_failure(&[Phase::RemoveFiles, Phase::Commit]).await? {
                    report.record_lifecycle(&statistics, load_time + removal_start.elapsed());
                }
                self.run_until_failure(&[Phase::RemoveSharedDirectories, Phase::Commit]).await?;
            }
        }
        report.checks = std::mem::take(&mut self.checks);
        Ok(report)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.run.router.generators.iter().for_each(|queue| _ = queue.send(Event::Stop));
    }
}
