//! The report of a benchmark on an aged tree or a backlog: a list of named figures, and latencies.

use std::fmt;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::args::WorkloadKind;
use crate::network::LostHost;
use crate::report::{PhaseTime, summarize_latencies, write_checks, write_latencies, write_lost_hosts};
use crate::statistics::Statistics;

#[derive(Debug)]
pub(crate) struct Summary {
    pub directory: String,
    pub statistics: Statistics,
    pub lost_hosts: Vec<LostHost>,
    pub phases: Vec<PhaseTime>,
    figures: Vec<(String, Value)>,
}

impl Summary {
    pub fn new(workload: WorkloadKind, directory: String) -> Self {
        let figures = vec![("workload".into(), json!(workload)), ("directory".into(), json!(directory))];
        Self {
            directory,
            statistics: Statistics::default(),
            lost_hosts: Vec::new(),
            phases: Vec::new(),
            figures,
        }
    }

    pub fn has_failures(&self) -> bool {
        self.statistics.checks.count_failures() > 0
    }

    pub fn add_count(&mut self, name: &str, count: u64) {
        self.figures.push((name.into(), count.into()));
    }

    pub fn add_figure(&mut self, name: &str, value: f64) {
        self.figures.push((name.into(), ((value * 1e3).round() / 1e3).into()));
    }

    /// The figure is `null` if `denominator` is 0.
    pub fn add_ratio(&mut self, name: &str, numerator: u64, denominator: u64) {
        self.add_figure(name, numerator as f64 / denominator as f64);
    }

    /// Also adds `elapsed_seconds`.
    pub fn add_rate(&mut self, name: &str, count: u64, elapsed: Duration) {
        self.add_figure("elapsed_seconds", elapsed.as_secs_f64());
        self.add_figure(name, count as f64 / elapsed.as_secs_f64());
    }
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let checks = &self.statistics.checks;
        let details = [
            ("wrong_answers".to_owned(), json!(checks.wrong_answers)),
            ("errors".to_owned(), json!(checks.errors)),
            ("lost_hosts".to_owned(), json!(self.lost_hosts)),
            ("phases".to_owned(), json!(self.phases)),
            ("latencies".to_owned(), json!(summarize_latencies(&self.statistics))),
        ];
        serializer.collect_map(self.figures.iter().cloned().chain(details))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.figures.iter().map(|(name, _)| name.len() + 2).max().unwrap_or(0);
        for (name, value) in &self.figures {
            writeln!(output, "{:<width$}{}", name.replace('_', " "), value.to_string().trim_matches('"'))?;
        }
        writeln!(output)?;
        write_checks(output, &self.statistics.checks)?;
        write_lost_hosts(output, &self.lost_hosts)?;
        if self.statistics.latencies.is_empty() {
            return Ok(());
        }
        write_latencies(output, &summarize_latencies(&self.statistics))
    }
}

/// Drawn on standard error if that is a terminal, from the first call of `set_length`.
pub(crate) fn create_progress_bar(unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}, {eta} left");
    let progress_bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    progress_bar.with_message(unit).with_finish(ProgressFinish::AndClear)
}
