//! Retries of failed reads.

use logmerge_format::{BlockError, BlockId};
use logmerge_runtime::Environment;
use tokio::time::Instant;

use crate::ClientError;

/// Missing blocks that one operation remembers.
const MAX_MISSING_BLOCKS: usize = 256;
const MIN_MISSING_BLOCK_RETRIES: u32 = 8;

pub(crate) async fn sleep_before_retry(environment: &Environment, failure_count: u32) {
    let delay = environment.settings.get_retry_base() / (1024 >> failure_count.min(6));
    let jitter_percent = 50 + environment.random.generate_u64() % 75;
    tokio::time::sleep(delay * jitter_percent as u32 / 100).await;
}

/// Decides whether a failed read is repeated.
#[derive(Default)]
pub(crate) struct ReadRetries {
    /// The blocks that were not found, each with the time of its first failure.
    missing_blocks: Vec<(BlockId, Instant)>,
    /// The time and the `failure_count` of the first of the latest consecutive `BadSector` errors.
    first_bad_sector: Option<(Instant, u32)>,
    failure_count: u32,
}

impl ReadRetries {
    fn find_first_failure(&self, id: BlockId) -> Option<Instant> {
        self.missing_blocks.iter().find(|missing| missing.0 == id).map(|missing| missing.1)
    }

    /// A block that is missing for the first time was probably freed by a merge.
    pub fn is_stale_view(&self, error: &BlockError) -> bool {
        matches!(error, BlockError::NotFound(id) if self.find_first_failure(*id).is_none())
    }

    /// Waits for unavailable stores without a limit, and for one lease for a live block that is missing or has a bad sector.
    pub async fn wait_for_retry(
        &mut self,
        environment: &Environment,
        error: BlockError,
    ) -> Result<(), ClientError> {
        let first_bad_sector = self.first_bad_sector.take();
        let is_retryable = match error {
            BlockError::BadSector(_) => {
                let (time, failure_count) = *self
                    .first_bad_sector
                    .insert(first_bad_sector.unwrap_or((Instant::now(), self.failure_count)));
                self.failure_count < failure_count + MIN_MISSING_BLOCK_RETRIES
                    || time.elapsed() < environment.settings.lease
            }
            BlockError::NotFound(id) => {
                let Some(first_failure) = self.find_first_failure(id) else {
                    self.missing_blocks.truncate(MAX_MISSING_BLOCKS - 1);
                    self.missing_blocks.insert(0, (id, Instant::now()));
                    return Ok(());
                };
                // The count ensures that a pause of this process does not use up the retries.
                self.failure_count < MIN_MISSING_BLOCK_RETRIES
                    || first_failure.elapsed() < environment.settings.lease
            }
            BlockError::Unavailable(_) => true,
            BlockError::Corrupt { .. } => false,
        };
        if !is_retryable {
            return Err(error.into());
        }
        self.failure_count += 1;
        if self.failure_count.is_power_of_two() && self.failure_count >= MIN_MISSING_BLOCK_RETRIES {
            tracing::warn!(%error, failure_count = self.failure_count, "read failed; retrying");
        }
        sleep_before_retry(environment, self.failure_count - 1).await;
        Ok(())
    }
}
