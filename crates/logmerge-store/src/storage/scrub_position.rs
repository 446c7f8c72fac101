//! The id at which an interrupted scrub resumes, so that a store that restarts often still verifies every block.

use logmerge_format::{BlockId, SegmentId};
use logmerge_runtime::replace_file;

use super::{BlockStorage, FIRST_BLOCK_ID, decode_with_checksum, encode_with_checksum};

const FILE_NAME: &str = "scrub-position";
/// Segment id and block index.
type StoredPosition = [u64; 2];

impl BlockStorage {
    /// Returns `FIRST_BLOCK_ID` if the file is absent, corrupt or unreadable. Blocks.
    pub fn load_scrub_position(&self) -> BlockId {
        let mut bytes = [0; size_of::<(StoredPosition, u64)>()];
        let read_result = self.disk.open_file(FILE_NAME).and_then(|file| file.read_exact_at(&mut bytes, 0));
        let position = read_result.ok().and_then(|()| decode_with_checksum::<StoredPosition>(&bytes));
        position.map_or(FIRST_BLOCK_ID, |[segment_id, block_index]| BlockId {
            segment_id: SegmentId(segment_id),
            block_index: block_index as u32,
        })
    }

    /// Only logs a failure, since a store on a full disk must still scrub. Blocks.
    pub fn save_scrub_position(&self, next_id: BlockId) {
        let position: StoredPosition = [next_id.segment_id.0, next_id.block_index.into()];
        if let Err(error) = replace_file(&*self.disk, FILE_NAME, &encode_with_checksum(&position)) {
            tracing::warn!(%error, "save scrub position failed");
        }
    }
}
