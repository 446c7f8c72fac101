//! Background compaction and scrubbing.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::BlockId;
use logmerge_runtime::Counter;
use tokio::time::{Instant, sleep};

use super::NodeState;
use crate::protocol::ReadResult;
use crate::storage::{BlockStorage, FIRST_BLOCK_ID};

const SCRUB_BATCH_BLOCKS: usize = 32;
/// The least that a block counts toward `scrub_rate`, which therefore also limits reads per second.
const MIN_SCRUB_COST_BYTES: usize = 16 << 10;
/// The first pass starts after at most this many leases, so that frequent restarts do not prevent scrubbing.
const FIRST_SCRUB_DELAY_LEASES: u32 = 60;
const SCRUB_SAVE_INTERVAL_LEASES: u32 = 6;

pub(super) async fn run_compaction(state: Arc<NodeState>) {
    loop {
        match state.storage.run_blocking(BlockStorage::compact_zones).await {
            Ok(true) => {}
            Ok(false) => sleep(state.get_poll_interval()).await,
            Err(error) => {
                tracing::warn!(store_id = state.store_id.0, %error, "compaction failed");
                sleep(state.get_lease()).await;
            }
        }
    }
}

/// Loads the index again if a page that was unreadable at the start becomes readable while the store may lack a block.
pub(super) async fn retry_unreadable_pages(state: Arc<NodeState>) {
    for attempt_index in (0..).take_while(|_| state.storage.has_unreadable_pages()) {
        sleep(state.get_poll_interval()).await;
        if state.storage.run_blocking(move |storage| storage.has_page_become_readable(attempt_index)).await {
            tracing::info!(store_id = state.store_id.0, "an unreadable page has become readable");
            return state.reload_requested.notify_one();
        }
    }
}

/// Reads every zone header and block. A failed read marks the block corrupt, and reconciliation then fetches it from a peer.
pub(super) async fn run_scrubber(state: Arc<NodeState>) {
    let settings = &state.environment.settings;
    let pass_count: Counter =
        state.environment.metrics.register_metric("store_scrub_passes", "Completed scrubs");
    sleep(settings.scrub_interval.min(state.get_lease() * FIRST_SCRUB_DELAY_LEASES)).await;
    if settings.scrub_rate.as_u64() == 0 {
        return;
    }
    let wait_for_rate_limit = |cost_bytes: usize| {
        sleep(Duration::from_secs_f64(cost_bytes as f64 / settings.scrub_rate.as_u64() as f64))
    };
    let storage = &state.storage;
    let scrub_zone_headers = |zone_indexes: Vec<u32>| async move {
        let mut failed_zones = Vec::new();
        for zone_index in zone_indexes {
            if let Err(error) =
                storage.run_blocking(move |storage| storage.scrub_zone_header(zone_index)).await
            {
                tracing::warn!(zone_index, %error, "write zone header failed");
                failed_zones.push(zone_index);
            }
            wait_for_rate_limit(MIN_SCRUB_COST_BYTES).await;
        }
        failed_zones
    };
    let mut is_first_pass = true;
    loop {
        let mut failed_zones = scrub_zone_headers(Vec::from_iter(0..state.storage.count_zones())).await;
        let mut saved_id = state.storage.run_blocking(BlockStorage::load_scrub_position).await;
        let mut save_time = Instant::now();
        let mut ids = state
            .storage
            .list_block_ids(if is_first_pass { saved_id } else { FIRST_BLOCK_ID }, SCRUB_BATCH_BLOCKS);
        while let Some(&last_id) = ids.last() {
            let cost_bytes = state.storage.run_blocking(move |storage| scrub_blocks(storage, &ids)).await;
            wait_for_rate_limit(cost_bytes).await;
            let next_id = BlockId { block_index: last_id.block_index + 1, ..last_id };
            ids = state.storage.list_block_ids(next_id, SCRUB_BATCH_BLOCKS);
            if save_time.elapsed() >= state.get_lease() * SCRUB_SAVE_INTERVAL_LEASES {
                state.storage.run_blocking(move |storage| storage.save_scrub_position(next_id)).await;
                (saved_id, save_time) = (next_id, Instant::now());
            }
        }
        if saved_id != FIRST_BLOCK_ID {
            state.storage.run_blocking(|storage| storage.save_scrub_position(FIRST_BLOCK_ID)).await;
        }
        is_first_pass = false;
        pass_count.inc();
        let pass_end_time = Instant::now();
        // This pass has started the repair of the blocks that share a page with an unreadable header.
        while !failed_zones.is_empty()
            && pass_end_time.elapsed() + state.get_lease() < settings.scrub_interval
        {
            sleep(state.get_lease()).await;
            failed_zones = scrub_zone_headers(failed_zones).await;
        }
        sleep(settings.scrub_interval.saturating_sub(pass_end_time.elapsed()).max(state.get_poll_interval()))
            .await;
    }
}

/// Returns the cost in bytes.
fn scrub_blocks(storage: &BlockStorage, ids: &[BlockId]) -> usize {
    let scrub_block = |&id| match storage.scrub_block(id) {
        ReadResult::Found(block) => block.contents.len().max(MIN_SCRUB_COST_BYTES),
        ReadResult::Absent | ReadResult::Corrupt | ReadResult::Unreadable | ReadResult::BadSector => {
            MIN_SCRUB_COST_BYTES
        }
    };
    ids.iter().map(scrub_block).sum()
}
