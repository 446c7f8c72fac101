//! Finds out whether the store's disk refuses writes or hangs, by sampling the write queue.

use std::time::Duration;

use tokio::time::Instant;

use crate::storage::BlockStorage;

#[derive(Default)]
pub struct WriteMonitor {
    /// The number of the running batch, and the time of the first sample that showed it.
    running_batch: Option<(u64, Instant)>,
    last_error: Option<(String, Instant)>,
}

impl WriteMonitor {
    pub fn get_batch_duration(&self) -> Duration {
        self.running_batch.map_or(Duration::ZERO, |(_, start_time)| start_time.elapsed())
    }

    /// Returns the latest error of the last `lease`. A successful write does not clear it, since a full disk accepts
    /// some writes. A lasting fault renews it, since writers and the fetcher retry several times in each lease.
    pub fn poll_error(&mut self, storage: &BlockStorage, lease: Duration) -> Option<String> {
        let now = Instant::now();
        self.running_batch = storage.get_running_batch_number().map(|batch_number| {
            self.running_batch.filter(|batch| batch.0 == batch_number).unwrap_or((batch_number, now))
        });
        let duration = self.get_batch_duration();
        if let Some(error) = storage.take_write_error() {
            self.last_error = Some((error.to_string(), now));
        } else if duration > lease / 2 {
            self.last_error = Some((format!("disk write has not returned (duration={duration:.1?})"), now));
        }
        self.last_error.take_if(|(_, time)| now - *time > lease);
        self.last_error.as_ref().map(|(error, _)| error.clone())
    }
}
