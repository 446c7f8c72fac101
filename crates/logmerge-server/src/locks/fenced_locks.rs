//! The advisory locks of fenced clients, which their processes reclaim when they register again.
//!
//! Such a lock blocks nobody. It is **broken**, and removed here, as soon as another request is answered as if it were not held.
//! So a lock that is still here has in effect been held all along. A new leader has none, and refuses every reclaim.

use std::collections::BTreeMap;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{AdvisoryAction, AdvisoryLock, AdvisoryLockSet};

/// Past either limit, the locks of the client with the lowest id are dropped (I12). One client has about 2^18 at most.
const MAX_LOCK_COUNT: usize = 1 << 19;
const MAX_CLIENT_COUNT: usize = 1 << 13;

/// The registration that has reclaimed a fenced client's locks.
#[derive(Clone, Copy)]
pub(crate) struct Successor {
    pub client_id: ClientId,
    /// Orders the registrations of one process, which repeats one whose answer it has missed.
    pub stream_number: u64,
}

struct FencedClient {
    inodes: Vec<InodeNumber>,
    lock_count: usize,
    successor: Option<Successor>,
}

/// The result of [`FencedLocks::start_reclaim`].
pub(super) enum Reclaim {
    /// The fenced client is unknown, or the request is a delayed one.
    Refused,
    /// `superseded_id` has reclaimed the locks before, and its process will never use them.
    Accepted { superseded_id: Option<ClientId> },
}

#[derive(Default)]
pub(super) struct FencedLocks {
    clients: BTreeMap<ClientId, FencedClient>,
    locks: BTreeMap<(InodeNumber, ClientId), AdvisoryLockSet>,
    /// The sum over `clients`.
    lock_count: usize,
}

impl FencedLocks {
    pub fn add_client(&mut self, client_id: ClientId, locks: Vec<(InodeNumber, AdvisoryLockSet)>) {
        if locks.is_empty() {
            return;
        }
        let lock_count = locks.iter().map(|(_, held)| held.len()).sum();
        let inodes = locks.iter().map(|(inode, _)| *inode).collect();
        self.clients.insert(client_id, FencedClient { inodes, lock_count, successor: None });
        self.locks.extend(locks.into_iter().map(|(inode, held)| ((inode, client_id), held)));
        self.lock_count += lock_count;
        while (self.lock_count > MAX_LOCK_COUNT || self.clients.len() > MAX_CLIENT_COUNT)
            && let Some((oldest_id, oldest)) = self.clients.pop_first()
        {
            self.lock_count -= oldest.lock_count;
            oldest.inodes.iter().for_each(|inode| _ = self.locks.remove(&(*inode, oldest_id)));
        }
    }

    /// Call it when `lock` is granted, or is reported to be available.
    pub fn break_conflicting_locks(&mut self, lock: AdvisoryLock) {
        let keys = (lock.inode, ClientId(0))..=(lock.inode, ClientId(u64::MAX));
        let break_locks = |_: &_, held: &mut AdvisoryLockSet| {
            for conflict in Vec::from_iter(held.iter_conflicts(lock, None)) {
                held.apply_action(AdvisoryAction::Unlock, conflict);
            }
            held.is_empty()
        };
        self.locks.extract_if(keys, break_locks).for_each(drop);
    }

    pub fn start_reclaim(&mut self, fenced_id: ClientId, successor: Successor) -> Reclaim {
        let is_latest = |client: &&mut FencedClient| {
            client.successor.is_none_or(|previous| previous.stream_number < successor.stream_number)
        };
        self.clients.get_mut(&fenced_id).filter(is_latest).map_or(Reclaim::Refused, |client| {
            let previous = client.successor.replace(successor);
            Reclaim::Accepted { superseded_id: previous.map(|previous| previous.client_id) }
        })
    }

    /// Whether `fenced_id` held `lock`, or a stronger one, and that is not broken.
    pub fn is_intact(&self, fenced_id: ClientId, lock: AdvisoryLock) -> bool {
        self.locks.get(&(lock.inode, fenced_id)).is_some_and(|held| held.contains_lock(lock))
    }
}
