//! Keeps the owners of the open files and cached directories that have left `KernelPermissions`, for the recheck after a failover.

use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_fs::{InodeNumber, Owner};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

/// The table is pruned when it has this many entries more than twice those that the last pruning kept (I12).
const PRUNING_MARGIN_COUNT: usize = 4096;

#[derive(Default)]
struct OwnerTable {
    owners: HashMap<InodeNumber, Owner>,
    kept_count: usize,
}

#[derive(Default)]
pub struct EvictedOwners {
    table: Mutex<OwnerTable>,
    needs_pruning: AtomicBool,
}

impl EvictedOwners {
    pub fn insert_owners(&self, owners: impl Iterator<Item = (InodeNumber, Owner)>) {
        let mut table = self.table.lock();
        table.owners.extend(owners);
        if table.owners.len() > 2 * table.kept_count + PRUNING_MARGIN_COUNT {
            self.needs_pruning.store(true, Ordering::Relaxed);
        }
    }

    pub fn get_owner(&self, inode: InodeNumber) -> Option<Owner> {
        self.table.lock().owners.get(&inode).copied()
    }

    /// Removes the inodes that `retain_unused` leaves in its argument. No mutex is held during that call.
    pub fn prune_if_needed(&self, retain_unused: impl FnOnce(&mut Vec<InodeNumber>)) {
        if self.needs_pruning.load(Ordering::Relaxed) && self.needs_pruning.swap(false, Ordering::Relaxed) {
            let mut inodes = Vec::from_iter(self.table.lock().owners.keys().copied());
            let inode_count = inodes.len();
            retain_unused(&mut inodes);
            let mut table = self.table.lock();
            table.kept_count = inode_count - inodes.len();
            inodes.iter().for_each(|inode| _ = table.owners.remove(inode));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_stays_bounded_and_keeps_the_owner_of_a_used_inode() {
        let (table, owner) = (EvictedOwners::default(), Owner { uid: 7, gid: 8 });
        for number in 0..100_000 {
            table.insert_owners([(InodeNumber(number), owner)].into_iter());
            table.prune_if_needed(|inodes| inodes.retain(|inode| inode.0 != 5));
            assert!(table.table.lock().owners.len() <= PRUNING_MARGIN_COUNT + 2);
        }
        assert_eq!([5, 6].map(|number| table.get_owner(InodeNumber(number))), [Some(owner), None]);
    }
}
