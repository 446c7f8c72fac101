//! Samples the cluster status during a run, and derives the backlog figures of the report.

use std::time::{Duration, Instant};

use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{ClusterStatus, ServerRequest, ServerResponse};
use serde::Serialize;
use tokio::time::MissedTickBehavior;
use tokio_util::task::AbortOnDropHandle;

use crate::args::{Parameters, WorkloadKind};
use crate::merge_control::MergeControl;
use crate::workloads::compute_survival_share;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_UNMERGED_SECONDS: f64 = 120.0;
/// The backlog rises and falls with each merge round, so the means of two halves of a steady run differ slightly.
const MAX_GROWTH_RATIO: f64 = 1.1;
const MIN_SAMPLES_PER_HALF: usize = 5;

pub(crate) struct Monitor {
    pub server_client: ServerClient,
    pub commit_interval: Duration,
    /// Set for `drain`.
    pub merge_control: Option<MergeControl>,
}

pub(crate) struct Sampler {
    commit_interval: Duration,
    samples: flume::Receiver<Sample>,
    _task: AbortOnDropHandle<()>,
}

impl Monitor {
    pub fn start_sampling(self, start: Instant) -> Sampler {
        let (sender, samples) = flume::unbounded();
        let task = tokio::spawn(async move {
            let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
            interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
            loop {
                interval.tick().await;
                match self.server_client.call_with_timeout(ServerRequest::GetStatus, STATUS_TIMEOUT).await {
                    Ok(ServerResponse::Status(status)) => {
                        _ = sender.send(Sample::new(start.elapsed(), &status))
                    }
                    response => tracing::warn!(?response, "get status failed"),
                }
            }
        });
        Sampler { commit_interval: self.commit_interval, samples, _task: AbortOnDropHandle::new(task) }
    }
}

impl Sampler {
    pub fn finish(self, parameters: &Parameters) -> ClusterReport {
        ClusterReport::new(self.samples.drain().collect(), parameters, self.commit_interval)
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Sample {
    /// Since the start of the warm-up.
    pub seconds: f64,
    /// Finalized and active trees.
    pub unmerged_bytes: u64,
    pub backlog_trees: u64,
    pub oldest_commit_seconds: f64,
    pub main_tree_items: u64,
    pub commit_count: u64,
    /// Restarts from 0 with each leader.
    pub throttled_count: u64,
    pub leader: Option<u32>,
    pub last_cut_number: u64,
    pub retired_cut_number: u64,
}

impl Sample {
    fn new(elapsed: Duration, status: &ClusterStatus) -> Self {
        Self {
            seconds: elapsed.as_secs_f64(),
            unmerged_bytes: status.backlog.bytes + status.backlog.active_bytes,
            backlog_trees: status.backlog.trees,
            oldest_commit_seconds: status.backlog.oldest_commit_seconds,
            main_tree_items: status.main_tree.items,
            commit_count: status.commit_count,
            throttled_count: status.throttled_count,
            leader: status.leader,
            last_cut_number: status.merge.last_cut_number,
            retired_cut_number: status.merge.retired_cut_number,
        }
    }
}

/// All fields but `samples` describe only the timed phase.
#[derive(Debug, Serialize)]
pub(crate) struct ClusterReport {
    /// `None` if the timed phase is too short or has too few samples.
    pub is_backlog_flat: Option<bool>,
    /// Mean unmerged bytes of the second half, divided by those of the first half.
    pub backlog_growth_ratio: Option<f64>,
    pub max_unmerged_bytes: u64,
    pub max_oldest_commit_seconds: f64,
    pub commits: u64,
    pub throttled_commits: u64,
    pub estimated_log_tree_share: Option<f64>,
    pub estimated_main_tree_share: Option<f64>,
    pub samples: Vec<Sample>,
}

impl ClusterReport {
    pub fn new(samples: Vec<Sample>, parameters: &Parameters, commit_interval: Duration) -> Self {
        let (start, duration) = (parameters.warmup.as_secs_f64(), parameters.duration.as_secs_f64());
        let timed = &samples[samples.partition_point(|sample| sample.seconds < start)..];
        let (first_half, second_half) =
            timed.split_at(timed.partition_point(|sample| sample.seconds < start + duration / 2.0));
        let compute_mean_bytes = |half: &[Sample]| {
            let total_bytes: f64 = half.iter().map(|sample| sample.unmerged_bytes.max(1) as f64).sum();
            (half.len() >= MIN_SAMPLES_PER_HALF).then(|| total_bytes / half.len() as f64)
        };
        let growth_ratio = compute_mean_bytes(first_half)
            .zip(compute_mean_bytes(second_half))
            .map(|(first, second)| second / first);
        let max_age_seconds = timed.iter().map(|sample| sample.oldest_commit_seconds).fold(0.0, f64::max);
        let count_throttled = |[previous, next]: &[Sample; 2]| {
            let increase = next.throttled_count.checked_sub(previous.throttled_count);
            increase.filter(|_| next.leader == previous.leader).unwrap_or(next.throttled_count)
        };

        // A file reaches a log tree if it outlives its client's next commit, and the main tree if it outlives the
        // next cut that ends a merge round. Otherwise its delete cancels its create.
        let compute_share_alive = |seconds: f64| compute_survival_share(seconds / parameters.time_scale);
        let round_ends = find_round_ends(&samples);
        let main_tree_share = compute_mean(duration, |offset| {
            let next_end = round_ends.iter().find(|&&seconds| seconds >= start + offset);
            next_end.map_or(0.0, |seconds| compute_share_alive(seconds - start - offset))
        });
        let log_tree_share = match parameters.workload {
            WorkloadKind::Churn | WorkloadKind::Private | WorkloadKind::Drain => {
                Some(compute_mean(commit_interval.as_secs_f64(), compute_share_alive))
            }
            WorkloadKind::Fsync => Some(1.0),
            _ => None,
        };
        Self {
            is_backlog_flat: if max_age_seconds > MAX_UNMERGED_SECONDS {
                Some(false)
            } else {
                // In a shorter run the ratio depends on where the merge rounds fall within each half.
                growth_ratio
                    .filter(|_| duration >= MAX_UNMERGED_SECONDS)
                    .map(|ratio| ratio <= MAX_GROWTH_RATIO)
            },
            backlog_growth_ratio: growth_ratio,
            max_unmerged_bytes: timed.iter().map(|sample| sample.unmerged_bytes).max().unwrap_or(0),
            max_oldest_commit_seconds: max_age_seconds,
            commits: timed.last().map_or(0, |last| last.commit_count.saturating_sub(timed[0].commit_count)),
            throttled_commits: timed.array_windows().map(count_throttled).sum(),
            estimated_log_tree_share: log_tree_share,
            estimated_main_tree_share: log_tree_share.and(Some(main_tree_share)),
            samples,
        }
    }
}

/// For each round that was seen to retire, the time at which its last cut was first seen.
fn find_round_ends(samples: &[Sample]) -> Vec<f64> {
    let retirements = samples
        .array_windows()
        .filter(|[previous, next]| next.retired_cut_number > previous.retired_cut_number);
    let find_cut = |number| samples.get(samples.partition_point(|sample| sample.last_cut_number < number));
    retirements.filter_map(|[_, next]| Some(find_cut(next.retired_cut_number)?.seconds)).collect()
}

/// The mean of `function` over `0..end`, by the midpoint rule.
fn compute_mean(end: f64, function: impl Fn(f64) -> f64) -> f64 {
    const STEP_COUNT: u32 = 1_000;
    let values = (0..STEP_COUNT).map(|step| function(end * (f64::from(step) + 0.5) / f64::from(STEP_COUNT)));
    values.sum::<f64>() / f64::from(STEP_COUNT)
}
