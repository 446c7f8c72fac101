//! Messages between block clients and stores. Every request is safe to repeat.

use bytes::Bytes;
use logmerge_format::{
    BlockId, BlockRef, FieldSince, MAX_BLOCK_BYTES, MAX_SEGMENT_BLOCKS, SegmentId, VariantSince,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Limits a read response to `MAX_READ_BLOCKS * MAX_BLOCK_BYTES` = 16 MiB.
pub const MAX_READ_BLOCKS: usize = 64;
/// Limits a list response to 1,024 bitmaps of at most 8 KiB.
pub const MAX_LISTED_SEGMENTS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub id: BlockId,
    pub checksum: u64,
    pub contents: Bytes,
}

impl Block {
    pub fn new(id: BlockId, contents: Bytes) -> Self {
        Self { id, checksum: BlockRef::new(id, &contents).checksum, contents }
    }

    pub fn to_reference(&self) -> BlockRef {
        BlockRef { id: self.id, length_bytes: self.contents.len() as u32, checksum: self.checksum }
    }

    /// The CRC of no bytes is zero, so a torn record that ends in zeros could pass for an empty block.
    pub fn is_valid(&self) -> bool {
        self.id.block_index < MAX_SEGMENT_BLOCKS
            && (1..=MAX_BLOCK_BYTES).contains(&self.contents.len())
            && BlockRef::new(self.id, &self.contents).checksum == self.checksum
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum StoreRequest {
    /// `epoch` is that of the blocks' placement group in the writer's map. Answered by `Durable`.
    Write { generation_nonce: u64, epoch: u64, blocks: Vec<Block> },
    /// Answered by `Blocks`, in request order.
    Read(Vec<BlockId>),
    /// Answered by `BlockIndexes`, in request order.
    List(Vec<SegmentId>),
    /// A `Read` for a caller that does not hedge. It fails if the disk returns no block for a lease.
    Fetch { generation_nonce: u64, ids: Vec<BlockId> },
    /// A `List` of one segment, whose answer acknowledges the listed blocks under `epoch`.
    Confirm { generation_nonce: u64, epoch: u64, segment_id: SegmentId },
    /// Answered by `BlockRange`.
    ReadRange { id: BlockId, bytes: std::ops::Range<u32> },
    /// A `Fetch` that is answered by `Checksums`, in request order.
    FetchChecksums { generation_nonce: u64, ids: Vec<BlockId> },
    /// Servers only. Invalidates the stored blocks that differ from these references. Answered by `Verified`.
    Verify { generation_nonce: u64, blocks: Vec<BlockRef> },
    #[serde(with = "VariantSince::<5>")]
    Intent(IntentRequest),
    /// Answered by `MaskedLeaves`, in request order.
    #[serde(with = "VariantSince::<5>")]
    ReadMaskedLeaves(Vec<BlockRef>),
    /// A `Read` of one block. Its result is `Unreadable` instead of `Absent` if a reload of the index may find the block.
    #[serde(with = "VariantSince::<6>")]
    Probe(BlockId),
}

/// `epoch` is that of the segment's opening.
#[derive(Debug, Serialize, Deserialize)]
pub enum IntentRequest {
    /// Answered by `Durable`, unless the segment is sealed or its group has a higher epoch.
    Append { generation_nonce: u64, epoch: u64, block: Block },
    /// Servers only. Answered by `Sealed`.
    Seal {
        generation_nonce: u64,
        epoch: u64,
        segment_id: SegmentId,
        /// An administrator has confirmed that the stores that registered up to this epoch did so on their current disks.
        #[serde(with = "FieldSince::<6>")]
        confirmed_epoch: u64,
    },
}

/// The intact blocks of an intent segment, to which the store acknowledges no more appends.
#[derive(Debug, Serialize, Deserialize)]
pub struct SealedBlocks {
    pub blocks: Vec<Block>,
    /// The store has run since the opening, or on a confirmed disk, and has read every block, so `blocks` has all that it has acknowledged.
    pub is_complete: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum StoreResponse {
    /// `is_epoch_stale` is set if the group has a higher epoch in the store's map than in the request.
    Durable {
        is_epoch_stale: bool,
    },
    /// `map_epoch` tells a reader whether a miss may be due to its own map being old.
    Blocks {
        map_epoch: u64,
        results: Vec<ReadResult>,
    },
    /// The blocks that the store holds, less those known to be corrupt.
    BlockIndexes(Vec<RoaringBitmap>),
    /// Not verified. `None` after any failure, whose cause a `Read` reports.
    BlockRange(Option<Bytes>),
    /// `None` for a block that is absent, corrupt or unreadable.
    Checksums(Vec<Option<u64>>),
    Verified,
    #[serde(with = "VariantSince::<5>")]
    Sealed(SealedBlocks),
    /// The [masked](logmerge_format::mask_leaf) form of each leaf that the store has verified against its reference. `None` after
    /// any failure, whose cause a `Read` reports.
    #[serde(with = "VariantSince::<5>")]
    MaskedLeaves(Vec<Option<Bytes>>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum ReadResult {
    Found(Block),
    Absent,
    /// The stored bytes fail verification.
    Corrupt,
    /// The disk returned an error. The block may be intact, and a later read may succeed.
    Unreadable,
    /// Like `Unreadable`, from a disk that returns other sectors.
    BadSector,
}

impl ReadResult {
    pub fn get_checksum(&self) -> Option<u64> {
        if let Self::Found(block) = self { Some(block.checksum) } else { None }
    }

    /// Returns the contents if they match `block`.
    pub fn get_verified_contents(&self, block: BlockRef) -> Option<Bytes> {
        let Self::Found(found) = self else { return None };
        (BlockRef::new(block.id, &found.contents) == block).then(|| found.contents.clone())
    }

    pub fn is_disk_error(&self) -> bool {
        matches!(self, Self::Unreadable | Self::BadSector)
    }
}

/// Returns the valid blocks among the `results` of reading `ids`.
pub fn select_valid_blocks(results: Vec<ReadResult>, ids: &[BlockId]) -> Vec<Block> {
    let blocks = std::iter::zip(results, ids).filter_map(|(result, &id)| match result {
        ReadResult::Found(block) if block.id == id && block.is_valid() => Some(block),
        _ => None,
    });
    blocks.collect()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// The store has left the group.
    #[error("stale placement group epoch (epoch={epoch}, current_epoch={current_epoch})")]
    StaleEpoch { epoch: u64, current_epoch: u64 },
    #[error("store is full (used_bytes={used_bytes}, capacity_bytes={capacity_bytes})")]
    Full { used_bytes: u64, capacity_bytes: u64 },
    #[error("disk error: {0}")]
    Disk(String),
    #[error("invalid request: {0}")]
    Invalid(String),
    #[error("write queue is full (size_bytes={size_bytes})")]
    Overloaded { size_bytes: u64 },
    /// The store is unreachable, starting or stopping, or its disk hangs.
    #[error("{0}")]
    Unavailable(String),
}

impl From<std::io::Error> for RequestError {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

pub type StoreResult = Result<StoreResponse, RequestError>;
