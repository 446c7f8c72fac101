//! What has recently delayed the answers to revocations.

use std::time::Duration;

/// Since the last lease renewal.
#[derive(Default)]
pub(crate) struct PeriodDelays {
    /// An invalidation has caused a writeback.
    pub is_writing_back: bool,
    /// A slow load has delayed a revocation.
    pub has_slow_load: bool,
}

#[derive(Default)]
pub(crate) struct RevocationDelays {
    period: PeriodDelays,
    /// When a load last failed because no replica was available.
    load_failure_time: Option<Duration>,
    slow_load_time: Option<Duration>,
}

impl RevocationDelays {
    pub fn record_writeback(&mut self) {
        self.period.is_writing_back = true;
    }

    pub fn record_delaying_load(&mut self) {
        self.period.has_slow_load = true;
    }

    pub fn finish_period(&mut self) -> PeriodDelays {
        std::mem::take(&mut self.period)
    }

    pub fn record_load_failure(&mut self, now: Duration) {
        self.load_failure_time = Some(now);
    }

    pub fn record_slow_load(&mut self, now: Duration) {
        self.slow_load_time = Some(now);
    }

    pub fn has_load_failure_within(&self, window: Duration, now: Duration) -> bool {
        self.load_failure_time.is_some_and(|time| now < time + window)
    }

    pub fn has_slow_load_within(&self, window: Duration, now: Duration) -> bool {
        self.slow_load_time.is_some_and(|time| now < time + window)
    }
}
