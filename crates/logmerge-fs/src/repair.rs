//! Repairs a file whose inode, chunks or names were discarded.

use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, Key};

use crate::chunks::CHUNK_SIZE;
use crate::error::ensure;
use crate::inode::{Entry, Inode};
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

    /// Gives `inode`, which has no name, its number as its only name in `parent`. Fails with `ESTALE` unless its link count is still
    /// `expected_link_count`, since a descriptor can have linked it.
    pub async fn link_nameless_inode(
        &self,
        inode: InodeNumber,
        expected_link_count: u64,
        parent: InodeNumber,
    ) -> Result<()> {
        let key = Entry::build_key(parent, inode.0.to_string().as_ref())?;
        let link = |operation: &mut Operation<'_>| {
            operation.declare_project_change();
            operation.declare_read(&Key::for_inode(inode), LockMode::Exclusive);
            let directory = self.prepare_new_entry(operation, parent, &key)?;
            let mut inode = Inode::load(operation, inode, LockMode::Exclusive)?;
            ensure(u64::from(inode.value.link_count) == expected_link_count, libc::ESTALE)?;
            inode.value.link_count = 1;
            if inode.is_directory() {
                inode.value.parent_or_device = parent.0;
            } else {
                inode.value.set_project_id(directory.get_child_project_id());
            }
            inode.update_ctime(operation);
            inode.store(operation)?;
            inode.to_entry().store(operation, &key)
        };
        self.run_change(&[parent, inode], link).await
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
