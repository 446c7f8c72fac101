//! Restores the invariants of `chunks.rs` for a file whose inode or chunks were discarded.

use logmerge_format::{InodeNumber, InodeValue};

use crate::chunks::CHUNK_SIZE;
use crate::{ErrorKind, FileSystem, MAX_FILE_BYTES, Result};

impl FileSystem {
    /// Deletes the bytes that are stored past the size of the regular file `inode`, and counts the others again.
    /// If the chunk that contains the size is corrupt or missing on every replica, all of it becomes a hole.
    pub async fn repair_stored_length(&self, inode: InodeNumber) -> Result<()> {
        match self.delete_excess_bytes(inode, 1).await {
            Err(error) if error.kind() == ErrorKind::Corruption => {
                self.delete_excess_bytes(inode, CHUNK_SIZE).await
            }
            result => result,
        }
    }

    /// Deletes from the file's size, rounded down to a multiple of `alignment_bytes`.
    async fn delete_excess_bytes(&self, inode: InodeNumber, alignment_bytes: u64) -> Result<()> {
        self.modify_inode(inode, None, |operation, inode| {
            inode.check_regular()?;
            operation.use_delete_credit();
            let chunks = operation.scan_chunks(
                inode.number,
                0..MAX_FILE_BYTES.div_ceil(CHUNK_SIZE),
                u32::MAX as usize,
            )?;
            inode.value.allocated_bytes = chunks.iter().map(|&(_, length_bytes)| length_bytes as u64).sum();
            inode.value.flags &= !InodeValue::HAS_ONLY_INLINE_DATA;
            inode.value.flags |= InodeValue::TRUNCATION_PENDING;
            inode.value.parent_or_device = inode.value.size_bytes / alignment_bytes * alignment_bytes;
            inode.truncate(operation, inode.value.size_bytes)
        })
        .await
    }
}
