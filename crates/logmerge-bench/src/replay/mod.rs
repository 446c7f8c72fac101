//! `replay`: repeats a trace of `scripts/record-trace` over several mounts, without the program's own CPU time.
//!
//! Each thread replays the whole trace in order, again and again, each time in a new directory. Node 0 of the trace uses
//! the thread's mount, and the other nodes use the other mounts in turn. Every answer must equal that of one replay on the
//! local file system.

mod step;

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use self::step::{Answer, Step};
use crate::args::BenchArgs;
use crate::statistics::Statistics;
use crate::summary::Summary;

struct Trace {
    /// Each with the index of its node.
    steps: Vec<(usize, Step)>,
    expected_answers: Vec<Result<Answer, Errno>>,
}

fn open_directory(path: &Path) -> Result<OwnedFd> {
    rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())
        .with_context(|| format!("open directory failed (path={path:?})"))
}

fn create_directory(path: &Path) -> Result<()> {
    std::fs::create_dir(path).with_context(|| format!("create directory failed (path={path:?})"))
}

impl Trace {
    fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)?;
        let steps: Vec<(usize, Step)> =
            serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?;
        ensure!(!steps.is_empty(), "the trace has no calls");
        let (directory, mut files) = (tempfile::TempDir::new()?, HashMap::new());
        let root = open_directory(directory.path())?;
        let answers = (0..).zip(&steps).map(|(index, (_, step))| step.execute_call(&root, &mut files, index));
        Ok(Self { expected_answers: answers.collect(), steps })
    }

    /// Replays the trace in the new `directory`, until `deadline` at most.
    fn replay_once(
        &self,
        mounts: &[PathBuf],
        directory: &str,
        deadline: Instant,
        statistics: &mut Statistics,
    ) -> Result<()> {
        create_directory(&mounts[0].join(directory))?;
        let (mut roots, mut files) = (Vec::from_iter(mounts.iter().map(|_| None)), HashMap::new());
        for (index, ((node, step), expected)) in (0..).zip(self.steps.iter().zip(&self.expected_answers)) {
            let start = Instant::now();
            if start >= deadline {
                break;
            }
            let mount_index = node.checked_sub(1).map_or(0, |job| 1 + job % (mounts.len() - 1));
            let root = match &mut roots[mount_index] {
                Some(root) => root,
                root => root.insert(open_directory(&mounts[mount_index].join(directory))?),
            };
            let actual = step.execute_call(root, &mut files, index);
            statistics.record_latency(step.get_operation(), start);
            if actual != *expected {
                statistics.checks.wrong_answers.record_failure(format!(
                    "wrong result of {step:?} (directory={directory}, line={}, expected={expected:?}, actual={actual:?})",
                    index + 1
                ));
            }
        }
        Ok(())
    }
}

pub(crate) fn run_replay(args: &BenchArgs, mounts: &[PathBuf]) -> Result<Summary> {
    let BenchArgs { parameters, hosts, .. } = args;
    let path = args.trace.as_deref().context("replay requires --trace FILE")?;
    ensure!(args.clients.is_none() && hosts.host_count == 1, "replay runs only on the mounts of one host");
    ensure!(mounts.len() > 1, "this workload requires at least 2 clients (client_count={})", mounts.len());
    let trace = Trace::load(path).with_context(|| format!("load trace failed (path={path:?})"))?;
    let directory = format!("bench-{:08x}", rand::random::<u32>());
    create_directory(&mounts[0].join(&directory))?;

    let start = Instant::now();
    let replay_repeatedly = |thread_index: usize| {
        let (mut mounts, mut statistics) = (mounts.to_vec(), Statistics::default());
        let mount_index = thread_index % mounts.len();
        mounts.rotate_left(mount_index);
        for number in (0..).take_while(|_| start.elapsed() < parameters.duration) {
            let directory = format!("{directory}/run-{thread_index}-{number}");
            if let Err(error) =
                trace.replay_once(&mounts, &directory, start + parameters.duration, &mut statistics)
            {
                statistics.checks.errors.record_failure(format!("{error:#}"));
                break;
            }
        }
        statistics
    };
    let mut summary = Summary::new(parameters.workload, directory.clone());
    for statistics in run_threads(mounts.len() * parameters.threads as usize, replay_repeatedly) {
        summary.statistics.merge(statistics);
    }
    let sync_mount = |index: usize| std::fs::File::open(&mounts[index])?.sync_all();
    run_threads(mounts.len(), sync_mount).into_iter().collect::<Result<(), _>>().context("sync failed")?;

    let call_count = summary.statistics.latencies.values().map(|latencies| latencies.0.len()).sum();
    summary.add_count("clients", mounts.len() as u64);
    summary.add_ratio("replays", call_count, trace.steps.len() as u64);
    summary.add_rate("operations_per_second", call_count, start.elapsed());
    if !parameters.keep && !summary.has_failures() {
        std::fs::remove_dir_all(mounts[0].join(&directory)).context("remove the run's directory failed")?;
    }
    Ok(summary)
}

fn run_threads<T: Send>(thread_count: usize, function: impl Fn(usize) -> T + Copy + Send) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || function(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a replay thread panicked")).collect()
    })
}
