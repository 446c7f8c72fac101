//! Derives an operation's usage deltas from the inode items that it replaces.
//!
//! Every writer of an inode item passes through here, a replay included. The deltas take effect with the writes, or not at all.

use bytes::Bytes;
use logmerge_format::{FixedValue, InodeValue, Key, KeyKind, UsageDeltas};
use logmerge_rpc::messages::LockMode;

use crate::{Blocked, Operation};

impl Operation<'_> {
    /// The effect on usage of the writes so far.
    pub fn usage_deltas(&self) -> &UsageDeltas {
        &self.usage_deltas
    }

    /// Locks `key` exclusively. Call it before `value` is buffered.
    pub(super) fn lock_and_charge(&mut self, key: &Key, value: Option<&Bytes>) -> Result<(), Blocked> {
        // A replay follows the effect of a write on a listing by the item's previous value.
        if key.kind() == Some(KeyKind::Xattr) {
            return self.get(key, LockMode::Exclusive).map(drop);
        } else if key.kind() != Some(KeyKind::Inode) {
            return self.lock_key(key, LockMode::Exclusive);
        }
        let old_value = self.get_value(key, LockMode::Exclusive)?.map(|value| value.bytes);
        let [old, new] = [old_value.as_ref(), value].map(|bytes| InodeValue::decode(bytes?).ok());
        self.usage_deltas.add_inode_change(old.as_ref(), new.as_ref());
        let [old, new] =
            [old, new].map(|inode| inode.filter(|inode| inode.flags & InodeValue::DELETION_PENDING != 0));
        self.deletion_deltas.add_inode_change(old.as_ref(), new.as_ref());
        Ok(())
    }
}
