//! Backlog figures from synthetic status samples.

use std::time::Duration;

use super::try_parse_args;
use crate::monitor::{ClusterReport, Sample};

/// One sample per second, for 20 s of warm-up and a timed phase of 200 s.
fn analyze_samples(create_sample: impl Fn(u64) -> Sample) -> ClusterReport {
    let parameters = try_parse_args("churn --warmup 20 --duration 200").unwrap().parameters;
    let samples = (0..=220).map(|second| Sample { seconds: second as f64, ..create_sample(second) });
    ClusterReport::new(samples.collect(), &parameters, Duration::from_secs(2))
}

#[test]
fn backlog_is_flat_only_without_growth_and_without_old_commits() {
    let periodic = analyze_samples(|second| Sample {
        unmerged_bytes: second.min(20) * 100 + second % 10 * 500,
        ..Sample::default()
    });
    let growing = analyze_samples(|second| Sample { unmerged_bytes: 500 + second, ..Sample::default() });
    let stalled =
        analyze_samples(|second| Sample { oldest_commit_seconds: second as f64, ..Sample::default() });
    let unsampled =
        ClusterReport::new(Vec::new(), &try_parse_args("churn").unwrap().parameters, Duration::ZERO);
    assert_eq!(
        [periodic, growing, stalled, unsampled].map(|report| report.is_backlog_flat),
        [Some(true), Some(false), Some(false), None]
    );
}

#[test]
fn throttled_commits_are_summed_across_leaders_after_the_warmup() {
    let report = analyze_samples(|second| match second {
        ..100 => Sample { leader: Some(0), throttled_count: second.min(25), ..Sample::default() },
        _ => Sample { leader: Some(1), throttled_count: 30, ..Sample::default() },
    });
    assert_eq!(report.throttled_commits, 5 + 30);
}

#[test]
fn main_tree_share_depends_on_retired_rounds_and_not_on_cuts() {
    // A round every 20 s includes all long-lived files and half of those that live 10 s on average.
    let merging = analyze_samples(|second| Sample {
        last_cut_number: second,
        retired_cut_number: second / 20 * 20,
        ..Sample::default()
    });
    assert!((merging.estimated_main_tree_share.unwrap() - 0.75).abs() < 0.001);
    let paused = analyze_samples(|second| Sample { last_cut_number: second, ..Sample::default() });
    assert_eq!((paused.estimated_log_tree_share, paused.estimated_main_tree_share), (Some(1.0), Some(0.0)));
}
