//! The calls for inodes in use.

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{InodeChange, LockMode};
use tokio::sync::oneshot;

use super::Client;
use crate::inode_uses::InodeUse;
use crate::operations::Operation;
use crate::shared::Shared;
use crate::state::State;

impl Operation<'_> {
    /// Starts a use of `inode`, which this operation has locked.
    pub fn use_inode(&self, inode: InodeNumber) -> InodeUse {
        self.state.inode_uses.start_use(inode)
    }

    /// Whether another client may have seen `inode`.
    pub fn may_be_shared(&self, inode: InodeNumber) -> bool {
        self.state.inode_uses.may_be_shared(inode)
    }

    /// Whether another client had `inode` open when this one was granted its exclusive lock.
    pub fn may_be_open_elsewhere(&self, inode: InodeNumber) -> bool {
        self.state.locks.is_open_elsewhere(inode)
    }

    /// Keeps this operation out of intent records. A client that has missed the announcement of a change looks for it in a view.
    pub fn declare_announced_change(&self) {
        self.state.items.open().forbids_records.store(true, std::sync::atomic::Ordering::Relaxed);
    }
}

impl Client {
    /// Like [`Operation::use_inode`]. A change that another client has already started may not be reported.
    pub fn use_inode(&self, inode: InodeNumber) -> InodeUse {
        let mut state = self.shared.state.lock();
        let inode_use = state.inode_uses.start_use(inode);
        if !is_inode_locked(&state, inode) {
            state.get_use_protocol().report_started_uses(inode..=inode);
        }
        inode_use
    }

    /// Removes the inodes whose lock this client holds.
    pub fn retain_unlocked_inodes(&self, inodes: &mut Vec<InodeNumber>) {
        let state = self.shared.state.lock();
        inodes.retain(|inode| !is_inode_locked(&state, *inode));
    }

    /// Removes the inodes that this client uses or has open.
    pub fn retain_unused_inodes(&self, inodes: &mut Vec<InodeNumber>) {
        let state = self.shared.state.read();
        inodes
            .retain(|inode| !state.process.open_inodes.contains(*inode) && !state.inode_uses.has_use(*inode));
    }

    /// See [`MAX_REPORTED_USES`].
    pub fn count_reported_uses(&self) -> usize {
        self.shared.state.lock().inode_uses.count_reported_uses()
    }

    /// `InodeChange::Moved` of the last known move of `directory` during its current use.
    pub fn list_moved_entry_keys(&self, directory: InodeNumber) -> Vec<Key> {
        self.shared.state.lock().inode_uses.list_entry_keys(directory)
    }

    pub fn list_open_inodes(&self) -> Vec<InodeNumber> {
        self.shared.state.lock().process.open_inodes.to_vec()
    }

    /// Whether a move by this client may be waiting for a client that waits for an [`InodeEvent::Moved`] here.
    pub fn has_unordered_move(&self) -> bool {
        self.shared.state.lock().inode_uses.has_unordered_move()
    }

    /// Returns when each other client that uses `inode` or has it open has handled the change or has been fenced.
    pub async fn announce_owner_change(&self, inode: InodeNumber) {
        let answer = self.shared.state.lock().get_use_protocol().announce_change(inode, InodeChange::Owner);
        self.shared.wait_for_announcement(answer).await
    }

    /// Like [`Self::announce_owner_change`], without the wait.
    pub fn start_owner_announcement(&self, inode: InodeNumber) {
        drop(self.shared.state.lock().get_use_protocol().announce_change(inode, InodeChange::Owner));
    }
}

impl Shared {
    pub async fn wait_for_announcement(&self, answer: oneshot::Receiver<()>) {
        let wait_for_close = self.wait_until(|_| None::<()>);
        tokio::select! {
            biased;
            _ = answer => {}
            _ = wait_for_close => {}
        }
    }
}

fn is_inode_locked(state: &State, inode: InodeNumber) -> bool {
    state.locks.held().is_held(&KeyRange::for_attributes(inode), LockMode::Shared)
}
