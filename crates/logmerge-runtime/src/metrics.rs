//! The metrics of one process. Components that register the same name share one metric.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
pub use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
pub use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::HashMap;

/// One gauge for each list of label names and values.
pub type LabeledGauges = Family<Vec<(&'static str, String)>, Gauge>;

/// One counter for each list of label names and values.
pub type LabeledCounters = Family<Vec<(&'static str, String)>, Counter>;

/// A histogram of durations whose owner counts them, and adds them in batches. Holds the sum in seconds, and each bucket's upper
/// bound and count.
#[derive(Clone, Debug)]
pub struct BatchHistogram(Arc<Mutex<(f64, Vec<Bucket>)>>);

type Bucket = (f64, u64);

impl BatchHistogram {
    /// `bucket_counts` has one more element than the histogram has bounds.
    pub fn add_batch(&self, sum: Duration, bucket_counts: &[u32]) {
        let (sum_seconds, buckets) = &mut *self.0.lock();
        *sum_seconds += sum.as_secs_f64();
        buckets.iter_mut().zip(bucket_counts).for_each(|((_, total), count)| *total += u64::from(*count));
    }
}

impl EncodeMetric for BatchHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let (sum_seconds, buckets) = &*self.0.lock();
        let total_count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(*sum_seconds, total_count, buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// In seconds, with buckets that double from 62.5 µs to 8 s.
#[derive(Clone)]
pub struct DurationHistogram(Histogram);

impl DurationHistogram {
    pub fn record_duration(&self, duration: Duration) {
        self.0.observe(duration.as_secs_f64());
    }
}

#[derive(Default)]
pub struct Metrics {
    registry: Mutex<Registry>,
    metrics_by_name: Mutex<HashMap<&'static str, Box<dyn Any + Send>>>,
}

impl Metrics {
    /// Returns the counter or gauge `logmerge_{name}`, registering it on first use.
    pub fn register_metric<M: Metric + Clone + Default>(&self, name: &'static str, help: &str) -> M {
        self.get_or_register(name, help, M::default)
    }

    /// Returns the histogram `logmerge_{name}`, registering it on first use.
    pub fn register_histogram(&self, name: &'static str, help: &str) -> DurationHistogram {
        let create_histogram = || Histogram::new(exponential_buckets(62.5e-6, 2.0, 18));
        DurationHistogram(self.get_or_register(name, help, create_histogram))
    }

    /// Returns the histogram `logmerge_{name}`, registering it on first use. `upper_bounds` must ascend.
    pub fn register_batch_histogram(
        &self,
        name: &'static str,
        help: &str,
        upper_bounds: impl Iterator<Item = Duration>,
    ) -> BatchHistogram {
        let bounds = upper_bounds.map(|bound| bound.as_secs_f64()).chain([f64::INFINITY]);
        let buckets = bounds.map(|bound| (bound, 0)).collect();
        self.get_or_register(name, help, || BatchHistogram(Arc::new(Mutex::new((0.0, buckets)))))
    }

    fn get_or_register<M: Metric + Clone>(
        &self,
        name: &'static str,
        help: &str,
        create_metric: impl FnOnce() -> M,
    ) -> M {
        let mut metrics_by_name = self.metrics_by_name.lock();
        let metric = metrics_by_name.entry(name).or_insert_with(|| {
            let metric = create_metric();
            self.registry.lock().register(format!("logmerge_{name}"), help, metric.clone());
            Box::new(metric)
        });
        metric.downcast_ref::<M>().expect("a metric name has one type").clone()
    }

    /// Returns the value of the counter `logmerge_{name}`, or `None` if no such counter is registered.
    pub fn read_counter(&self, name: &str) -> Option<u64> {
        Some(self.metrics_by_name.lock().get(name)?.downcast_ref::<Counter>()?.get())
    }

    /// Returns the name and value of every counter.
    pub fn list_counters(&self) -> Vec<(&'static str, u64)> {
        let metrics = self.metrics_by_name.lock();
        metrics
            .iter()
            .filter_map(|(name, metric)| Some((*name, metric.downcast_ref::<Counter>()?.get())))
            .collect()
    }

    /// Returns every metric in the OpenMetrics text format.
    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry.lock())
            .expect("writing to a String cannot fail");
        text
    }
}
