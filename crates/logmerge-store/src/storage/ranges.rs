//! Reads a part of a block. The caller verifies it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::BlockId;

use super::BlockStorage;
use super::layout::RECORD_HEADER_BYTES;

impl BlockStorage {
    pub async fn read_range(self: &Arc<Self>, id: BlockId, bytes: Range<u32>) -> Option<Bytes> {
        let locate_block = || {
            let (entry, generation) = self.index.lock().locate_block(id)?;
            (!entry.is_corrupt).then_some((entry.location, generation))
        };
        let located @ (location, _) = locate_block()
            .filter(|(location, _)| bytes.start < bytes.end && bytes.end <= location.length_bytes)?;
        let (offset, length_bytes) =
            (location.offset + RECORD_HEADER_BYTES + bytes.start, bytes.len() as u32);
        let contents = match self.file.read_cached_bytes(location.zone_index, offset, length_bytes) {
            Some(contents) => contents,
            None => self
                .run_read(move |storage| storage.file.read_bytes(location.zone_index, offset, length_bytes))
                .await
                .ok()?,
        };
        // The zone may have been reused meanwhile.
        (locate_block() == Some(located)).then_some(contents)
    }
}
