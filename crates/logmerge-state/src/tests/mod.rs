//! Tests of the state machine, and the fixture that they share.

mod backlog;
mod commits;
mod feed;
mod fuzz;
mod intents;
mod ledger_model;
mod placement;
mod processes;
mod snapshots;
mod usage;

use std::ops::Range;

use logmerge_format::{BlockId, BlockRef, CommitSummary, InodeNumber, Item, Key, SegmentId, TreeId};
use logmerge_rpc::messages::SegmentWrite;
use serde::de::DeserializeOwned;

use super::*;

/// The length of every block in these tests.
const BLOCK_BYTES: u32 = 100;

fn encode_checkpoint(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).unwrap()
}

pub fn copy_through_checkpoint<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes_exact(&encode_checkpoint(value)).unwrap()
}

fn build_block(segment_id: SegmentId, block_index: u32) -> BlockRef {
    BlockRef { id: BlockId { segment_id, block_index }, length_bytes: BLOCK_BYTES, checksum: 0 }
}

pub fn build_root(segment_id: SegmentId, block_index: u32) -> NodeRef {
    NodeRef {
        block: build_block(segment_id, block_index),
        level: 0,
        item_count: 1,
        item_bytes: 30,
        stored_bytes: BLOCK_BYTES.into(),
    }
}

fn build_store(store_index: u32, capacity_bytes: u64) -> StoreSpec {
    StoreSpec {
        store_id: StoreId(store_index),
        address: format!("store-{store_index}:7000"),
        capacity_bytes,
        has_blocks: false,
        failure_domain: None,
    }
}

impl ClusterState {
    pub(super) fn with_stores(capacities: &[u64]) -> Self {
        let mut state = Self::default();
        let stores = (0..)
            .zip(capacities)
            .map(|(store_index, capacity)| build_store(store_index, *capacity))
            .collect();
        assert_eq!(state.apply_next_command(Command::plan_initial_map(stores)), Output::Done);
        state
    }

    fn apply_next_command(&mut self, command: Command) -> Output {
        let output = self.apply(self.applied_index + 1, copy_through_checkpoint(&command));
        while let Some(change) = self.plan_deferred_change() {
            change(self);
        }
        output
    }

    fn build_write(&self, segment_id: SegmentId, block_indexes: Range<u32>) -> SegmentWrite {
        let length_bytes = block_indexes.len() as u64 * u64::from(BLOCK_BYTES);
        SegmentWrite {
            segment_id,
            epoch: self.cluster_map().get_group(segment_id).epoch,
            block_indexes,
            length_bytes,
        }
    }

    /// Returns a record that changes the root inode and writes one log block.
    fn build_record(
        &self,
        transaction_number: u64,
        base_tree: Option<TreeId>,
        root: NodeRef,
    ) -> Box<CommitRecord> {
        let (sequence, BlockId { segment_id, block_index }) = (self.max_sequence() + 1, root.block.id);
        Box::new(CommitRecord {
            transaction_number,
            base_tree,
            root,
            sequence,
            time: sequence * 10,
            summary: CommitSummary::from_items(&[Item {
                key: Key::for_inode(InodeNumber::ROOT),
                sequence,
                value: None,
            }]),
            log_writes: vec![self.build_write(segment_id, block_index..block_index + 1)],
            data_writes: Vec::new(),
            released_blocks: Vec::new(),
            sealed_segments: Vec::new(),
            usage_deltas: None,
            last_intent_number: 0,
        })
    }

    /// Encodes everything but `applied_index` and the digests, which a refused command changes too.
    fn encode_contents(&self) -> Vec<u8> {
        encode_checkpoint(&Self { applied_index: 0, digests: Default::default(), ..self.clone() })
    }
}

#[test]
fn mutated_commands_and_checkpoints_decode_without_a_panic_or_large_allocation() {
    logmerge_fuzz::fuzz_message::<Command>();
    logmerge_fuzz::fuzz_message::<ClusterState>();
    Version::LATEST.run_codec(logmerge_fuzz::fuzz_message::<Command>);
    logmerge_fuzz::fuzz_message::<Snapshots>();
    logmerge_fuzz::fuzz_message::<retention::Retention>();
}
