//! Appends intent records, several at once.
//!
//! A record needs all stores of its segment. If they are slow, a commit of the same changes starts too, since that needs only a
//! majority. Whichever finishes first acknowledges the operations, so no timeout stands for a store's answer.

use std::convert::Infallible;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_format::BlockError;
use tokio::time::sleep;

use crate::shared::Shared;
use crate::state::IntentAppend;

/// Further syncs share the next record.
const MAX_CONCURRENT_APPENDS: usize = 4;

pub(super) async fn run_intent_appends(shared: &Shared) -> Infallible {
    let mut appends = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = appends.next() => {}
            () = shared.signals.sync_needed.notified(), if appends.len() < MAX_CONCURRENT_APPENDS => {
                let append = shared.state.lock().start_intent_append();
                appends.extend(append.map(|append| run_append(shared, append)));
            }
        }
    }
}

async fn run_append(shared: &Shared, append: IntentAppend) {
    let IntentAppend { record_number, contents, segment, block_index, handle, timeout } = append;
    let commit_after_timeout = async {
        sleep(timeout).await;
        shared.state.lock().publish_intents();
        handle.wait_for_commit().await.ok();
    };
    let result = tokio::select! {
        biased;
        result = shared.blocks.append_intent(&segment, block_index, contents) => result,
        () = commit_after_timeout => Err(BlockError::Unavailable("a commit has finished first".to_owned())),
    };
    match result {
        Ok(()) => shared.state.lock().finish_intent_append(record_number),
        Err(error) => {
            tracing::info!(%error, record_number, ?segment, "intent record was left to a commit");
            shared.state.lock().fail_intent_append(segment.segment_id);
        }
    }
}
