//! Exponential backoff with jitter.

use std::sync::Arc;
use std::time::Duration;

use logmerge_runtime::{Environment, Random};

/// Delays that double from a thousandth of `Settings::get_retry_base` to a twentieth.
pub struct Backoff {
    random: Arc<dyn Random>,
    base: Duration,
    next_delay: Duration,
}

impl Backoff {
    pub fn new(environment: &Environment) -> Self {
        Self {
            random: environment.random.clone(),
            base: environment.settings.get_retry_base(),
            next_delay: Duration::ZERO,
        }
    }

    pub fn reset(&mut self) {
        self.next_delay = Duration::ZERO;
    }

    /// Sleeps for 50% to 100% of the next delay.
    pub async fn wait(&mut self) {
        let delay = self.next_delay.clamp(self.base / 1000, self.base / 20);
        self.next_delay = 2 * delay;
        let percent = 50 + (self.random.generate_u64() % 51) as u32;
        tokio::time::sleep(delay * percent / 100).await;
    }
}
