//! The advisory locks that were granted while a fenced client had yet to reclaim its own.
//!
//! A client is **tracked** from just before its fence. A leader records each grant that may conflict with a tracked client's
//! locks before it answers the request. So any later leader can tell which of those locks have in effect been held all along.

use imbl::OrdMap;
use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::AdvisoryLock;
use serde::{Deserialize, Serialize};

/// An advisory lock that was granted, or was reported to be available.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockGrant {
    inode: InodeNumber,
    is_flock: bool,
    first_byte: u64,
    last_byte: u64,
    is_exclusive: bool,
}

impl From<AdvisoryLock> for LockGrant {
    fn from(AdvisoryLock { inode, is_flock, first_byte, last_byte, is_exclusive, .. }: AdvisoryLock) -> Self {
        Self { inode, is_flock, first_byte, last_byte, is_exclusive }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LockHistoryCommand {
    TrackClient(ClientId),
    RecordGrant(LockGrant),
    /// The client can reclaim no lock from then on.
    ForgetClient(ClientId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LockHistory {
    /// The Raft index of the last command.
    version: u64,
    /// The Raft index from which each client is tracked.
    clients: OrdMap<ClientId, u64>,
    /// The Raft index of the latest record of each grant.
    grants: OrdMap<LockGrant, u64>,
}

impl LockHistory {
    pub(crate) fn apply_command(&mut self, raft_index: u64, command: LockHistoryCommand) {
        self.version = raft_index;
        match command {
            LockHistoryCommand::TrackClient(client_id) => _ = self.clients.insert(client_id, raft_index),
            LockHistoryCommand::RecordGrant(_) if self.clients.is_empty() => {}
            LockHistoryCommand::RecordGrant(grant) => _ = self.grants.insert(grant, raft_index),
            LockHistoryCommand::ForgetClient(client_id) => {
                self.clients.remove(&client_id);
                let start_index = self.clients.values().copied().min().unwrap_or(raft_index);
                let needed_grants = self.grants.iter().filter(|(_, index)| **index > start_index);
                self.grants = needed_grants.map(|(grant, index)| (*grant, *index)).collect();
            }
        }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Yields each tracked client with the Raft index from which it is tracked.
    pub fn iter_clients(&self) -> impl ExactSizeIterator<Item = (ClientId, u64)> {
        self.clients.iter().map(|(client_id, start_index)| (*client_id, *start_index))
    }

    pub fn get_start_index(&self, client_id: ClientId) -> Option<u64> {
        self.clients.get(&client_id).copied()
    }

    pub fn count_grants(&self) -> usize {
        self.grants.len()
    }

    pub fn has_grant_after(&self, grant: LockGrant, start_index: u64) -> bool {
        self.grants.get(&grant).is_some_and(|index| *index > start_index)
    }

    /// Whether `client_id` is tracked, and no grant since conflicts with `lock`.
    pub fn is_intact(&self, client_id: ClientId, lock: AdvisoryLock) -> bool {
        let Some(start_index) = self.get_start_index(client_id) else { return false };
        let first = LockGrant { inode: lock.inode, is_flock: lock.is_flock, ..LockGrant::default() };
        let last = LockGrant { first_byte: lock.last_byte, last_byte: u64::MAX, is_exclusive: true, ..first };
        !self.grants.range(first..=last).any(|(grant, index)| {
            *index > start_index
                && grant.last_byte >= lock.first_byte
                && (grant.is_exclusive || lock.is_exclusive)
        })
    }
}
