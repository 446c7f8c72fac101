//! Sums the charges of all inodes of one state, on threads that serve no request.

use std::error::Error;
use std::sync::Arc;

use futures::future::try_join_all;
use logmerge_btree::{MergedCursor, NodeReader};
use logmerge_format::{BlockError, FixedValue, InodeValue, KeyKind, KeyRange, NodeRef, UsageDeltas};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_state::{ClusterState, UsageTotals};
use logmerge_store::BlockClient;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

pub(super) type CountError = Box<dyn Error + Send + Sync>;

const THREAD_COUNT: usize = 4;
/// More ranges balance the threads better, but each range descends every log tree.
const RANGE_COUNT: usize = 4 * THREAD_COUNT;
const READAHEAD_BYTES: usize = 8 << 20;
/// A thread adds its sums to the shared totals when they have this many ids.
const MAX_UNSHARED_IDS: usize = 256;

struct Count {
    transport: Transport,
    generation_nonce: u64,
    roots: Vec<NodeRef>,
    uncounted_ranges: Mutex<Vec<KeyRange>>,
    totals: Mutex<UsageTotals>,
}

impl Count {
    /// The reader's connections belong to the calling thread.
    fn create_reader(&self) -> NodeReader {
        let blocks = BlockClient::new(self.transport.clone(), ServerClient::new(self.transport.clone()));
        blocks.set_generation_nonce(self.generation_nonce);
        NodeReader::new(Arc::new(blocks))
    }

    async fn count_ranges(self: Arc<Self>) -> Result<(), BlockError> {
        let reader = self.create_reader();
        let take_range = || self.uncounted_ranges.lock().pop();
        while let Some(keys) = take_range() {
            let mut cursor = MergedCursor::open(&reader, self.roots.clone(), &keys, READAHEAD_BYTES).await?;
            let mut sums = UsageDeltas::default();
            while let Some(item) = cursor.next_item().await? {
                // A value that does not decode is charged to nobody, and `fsck` reports it.
                let value = item.value.filter(|_| item.key.kind() == Some(KeyKind::Inode));
                sums.add_inode_change(None, value.and_then(|value| InodeValue::decode(&value).ok()).as_ref());
                if sums.iter().len() >= MAX_UNSHARED_IDS {
                    self.add_sums(std::mem::take(&mut sums));
                }
            }
            self.add_sums(sums);
        }
        Ok(())
    }

    fn add_sums(&self, sums: UsageDeltas) {
        let mut totals = self.totals.lock();
        sums.iter().for_each(|(id, usage)| totals.add_delta(id, usage));
    }
}

/// The caller must keep the blocks of `state` from being dropped.
pub(super) async fn count_usage(
    transport: &Transport,
    generation_nonce: u64,
    state: &ClusterState,
) -> Result<UsageTotals, CountError> {
    let count = Arc::new(Count {
        transport: transport.clone(),
        generation_nonce,
        roots: state.get_log_trees().map(|(_, tree)| tree.root).chain(state.main_root).collect(),
        uncounted_ranges: Mutex::default(),
        totals: Mutex::new(state.create_recount_totals()),
    });
    let ranges = count.create_reader().split_key_space(state.main_root, RANGE_COUNT).await;
    *count.uncounted_ranges.lock() = ranges;
    let threads = (0..THREAD_COUNT)
        .map(|index| transport.environment().executor.start_thread(&format!("recount-{index}")));
    let threads = threads.collect::<Result<Vec<_>, _>>()?;
    let tasks = threads
        .iter()
        .map(|thread| AbortOnDropHandle::new(thread.handle().spawn(count.clone().count_ranges())));
    try_join_all(tasks.map(|task| async { Ok::<(), CountError>(task.await??) })).await?;
    Ok(std::mem::take(&mut count.totals.lock()))
}
