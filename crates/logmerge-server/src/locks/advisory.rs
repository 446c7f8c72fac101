//! `flock` and `fcntl` locks. A request never waits here: its client retries when it is notified of a change.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{AdvisoryAction, AdvisoryLock};

#[derive(Default)]
struct InodeLocks {
    held: BTreeMap<ClientId, Vec<AdvisoryLock>>,
    /// Clients that met a conflict since the last change.
    watchers: BTreeSet<ClientId>,
}

#[derive(Default)]
pub(crate) struct AdvisoryTable {
    inodes: BTreeMap<InodeNumber, InodeLocks>,
    notifications: Vec<(ClientId, InodeNumber)>,
}

impl AdvisoryTable {
    /// Applies `action`, or returns a conflicting lock and its client.
    pub fn apply_action(
        &mut self,
        client_id: ClientId,
        action: AdvisoryAction,
        lock: AdvisoryLock,
    ) -> Option<(ClientId, AdvisoryLock)> {
        let locks = self.inodes.entry(lock.inode).or_default();
        let mut all_held = locks.held.iter().flat_map(|(id, held)| held.iter().map(|held| (*id, *held)));
        let conflict = all_held.find(|(id, held)| {
            (*id, held.owner) != (client_id, lock.owner)
                && held.overlaps(&lock)
                && (held.is_exclusive || lock.is_exclusive)
        });
        match (action, conflict) {
            (AdvisoryAction::Test, Some(_)) => return conflict,
            (AdvisoryAction::Lock, Some(_)) => {
                locks.watchers.insert(client_id);
                return conflict;
            }
            _ => {}
        }
        self.update_locks(client_id, lock.inode, |held| action.apply_to(held, lock));
        None
    }

    /// Adds a reported lock. It may conflict with another until its client repeats an unanswered unlock.
    pub fn restore_lock(&mut self, client_id: ClientId, lock: AdvisoryLock) {
        self.update_locks(client_id, lock.inode, |held| AdvisoryAction::Lock.apply_to(held, lock));
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        let mut locked_inodes = Vec::new();
        for (inode, locks) in &mut self.inodes {
            locks.watchers.remove(&client_id);
            locked_inodes.extend(locks.held.contains_key(&client_id).then_some(*inode));
        }
        for inode in locked_inodes {
            self.update_locks(client_id, inode, Vec::clear);
        }
    }

    /// Returns the clients to notify, each with the inode whose locks changed.
    pub fn take_notifications(&mut self) -> Vec<(ClientId, InodeNumber)> {
        std::mem::take(&mut self.notifications)
    }

    fn update_locks(
        &mut self,
        client_id: ClientId,
        inode: InodeNumber,
        update: impl FnOnce(&mut Vec<AdvisoryLock>),
    ) {
        let locks = self.inodes.entry(inode).or_default();
        let held = locks.held.entry(client_id).or_default();
        update(held);
        if held.is_empty() {
            locks.held.remove(&client_id);
        }
        self.notifications.extend(std::mem::take(&mut locks.watchers).into_iter().map(|id| (id, inode)));
        if locks.held.is_empty() {
            self.inodes.remove(&inode);
        }
    }
}
