//! The append receipts that format version 2 stored. Nothing writes them now, and they are deleted with their file.

use logmerge_client::{LockMode, Operation};
use logmerge_format::{AppendReceipt, InodeValue};

use crate::Result;
use crate::inode::Inode;

impl Inode {
    pub fn delete_append_receipts(&self, operation: &mut Operation<'_>) -> Result<()> {
        if self.has_flag(InodeValue::HAS_APPEND_RECEIPTS) {
            let keys = AppendReceipt::build_key_range(self.number);
            for (key, _) in operation.scan(&keys, LockMode::Exclusive, AppendReceipt::SLOT_COUNT.into())? {
                operation.delete(key)?;
            }
        }
        Ok(())
    }
}
