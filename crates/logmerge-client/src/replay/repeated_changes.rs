//! Announces the moves and changes of ownership that a replay has repeated. Other clients may have started to use those inodes
//! while the changes were missing.
//!
//! The announcements follow the replay, since a user may be waiting for an operation of this client.

use std::sync::Arc;

use logmerge_format::{InodeNumber, Key};
use logmerge_rpc::messages::{InodeChange, MoveLockState};

use crate::client::move_locks::MoveLock;
use crate::shared::Shared;

#[derive(Default)]
pub(crate) struct RepeatedChanges {
    /// Each with its new entry.
    pub moved_directories: Vec<(InodeNumber, Key)>,
    pub inodes_with_new_owner: Vec<InodeNumber>,
}

impl RepeatedChanges {
    pub async fn announce_changes(self, shared: Arc<Shared>) {
        for inode in self.inodes_with_new_owner {
            let answer = shared.state.lock().get_use_protocol().announce_change(inode, InodeChange::Owner);
            shared.wait_for_announcement(answer).await;
        }
        for (directory, entry_key) in self.moved_directories {
            let lock = MoveLock::for_move(&shared);
            if lock.lock_directories(&[directory]).await.is_ok() {
                lock.announce_moves(vec![(directory, vec![entry_key], MoveLockState::Accepted)]).await;
            }
        }
    }
}
