//! An operation's access to the state: shared, with the shards that it has locked, or exclusive.

use std::ops::Deref;

use logmerge_format::{InodeNumber, Key};

use crate::items::{Shard, ShardLocks, ShardMode};
use crate::keys::parse_item_key;
use crate::state::State;

#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one, and is on the stack")]
pub(crate) enum StateAccess<'a> {
    Shared(&'a State, ShardLocks<'a>),
    Exclusive(&'a mut State),
}

impl Deref for StateAccess<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        match self {
            Self::Shared(state, _) => state,
            Self::Exclusive(state) => state,
        }
    }
}

impl StateAccess<'_> {
    /// Returns `None` after a conflict.
    pub(super) fn lock_shard(&mut self, inode: InodeNumber, mode: ShardMode) -> Option<&Shard> {
        match self {
            Self::Shared(_, locks) => locks.lock_shard(inode, mode),
            Self::Exclusive(state) => Some(state.items.get_shard_mut(inode)),
        }
    }

    /// The shard of `key`, which the operation has locked.
    pub fn get_shard(&mut self, key: &Key) -> &Shard {
        self.lock_shard(parse_item_key(key).inode, ShardMode::Read).expect("the shard is locked")
    }

    pub(super) fn get_shard_mut(&mut self, inode: InodeNumber) -> &mut Shard {
        match self {
            Self::Shared(_, locks) => locks.lock_shard_mut(inode).expect("the shard is locked for writing"),
            Self::Exclusive(state) => state.items.get_shard_mut(inode),
        }
    }
}
