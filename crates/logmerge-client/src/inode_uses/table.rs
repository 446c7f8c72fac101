//! The inodes that this client uses, and which of those uses the server knows. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use logmerge_format::{InodeNumber, Key};
use logmerge_rpc::messages::UsedInodes;
use parking_lot::Mutex;

/// Beyond this many reported uses, further ones are reported by group (I12).
pub const MAX_REPORTED_USES: usize = 1 << 14;

/// While it exists, other clients' moves and changes of ownership of its inode wait until this client's listener has
/// handled them. Unlike an open, it does not keep the inode from being deleted.
pub struct InodeUse {
    table: SharedUseTable,
    inode: InodeNumber,
}

impl InodeUse {
    pub(super) fn new(table: &SharedUseTable, inode: InodeNumber) -> Self {
        table.lock().inodes.entry(inode).or_default().use_count += 1;
        Self { table: table.clone(), inode }
    }

    pub fn inode(&self) -> InodeNumber {
        self.inode
    }
}

impl Drop for InodeUse {
    fn drop(&mut self) {
        self.table.lock().end_use(self.inode);
    }
}

/// No other mutex is locked under this one, so an operation may create and drop uses.
pub(super) type SharedUseTable = Arc<Mutex<UseTable>>;

#[derive(Default)]
struct UsedInode {
    use_count: u32,
    /// `InodeChange::Moved` of the last move that this client has made or has been told of.
    entry_keys: Box<[Key]>,
}

#[derive(Default)]
pub(super) struct UseTable {
    inodes: BTreeMap<InodeNumber, UsedInode>,
    reported: BTreeSet<UsedInodes>,
    /// Those of `reported` in which a use has ended since the last `take_ended_uses`.
    possibly_ended: BTreeSet<UsedInodes>,
    /// The inodes whose lock was released since the last `take_unlocked_inodes`.
    unlocked: Vec<InodeNumber>,
}

impl UseTable {
    fn end_use(&mut self, inode: InodeNumber) {
        let used = self.inodes.get_mut(&inode).expect("an inode stays in the table while it has a use");
        used.use_count -= 1;
        if used.use_count == 0 {
            self.inodes.remove(&inode);
            let units = UsedInodes::list_containing(inode).into_iter();
            self.possibly_ended.extend(units.filter(|inodes| self.reported.contains(inodes)));
        }
    }

    /// Records that this client holds no lock of `inodes`. Returns the uses that it must report first.
    pub fn record_release(&mut self, inodes: RangeInclusive<InodeNumber>) -> Vec<UsedInodes> {
        let mut started = Vec::new();
        for (&inode, _) in self.inodes.range(inodes) {
            if self.unlocked.len() < MAX_REPORTED_USES {
                self.unlocked.push(inode);
            }
            let [single, group] = UsedInodes::list_containing(inode);
            if !self.reported.contains(&single) && !self.reported.contains(&group) {
                let unit = if self.reported.len() < MAX_REPORTED_USES { single } else { group };
                self.reported.insert(unit);
                started.push(unit);
            }
        }
        started
    }

    /// Returns the reported uses that have ended, which then count as withdrawn.
    pub fn take_ended_uses(&mut self) -> Vec<UsedInodes> {
        let candidates = std::mem::take(&mut self.possibly_ended);
        let has_ended = |unit: &UsedInodes| {
            self.inodes.range(unit.to_inode_range()).next().is_none() && self.reported.remove(unit)
        };
        candidates.into_iter().filter(has_ended).collect()
    }

    pub fn take_unlocked_inodes(&mut self) -> Vec<InodeNumber> {
        std::mem::take(&mut self.unlocked)
    }

    pub fn has_use(&self, inode: InodeNumber) -> bool {
        self.inodes.contains_key(&inode)
    }

    pub fn reported(&self) -> &BTreeSet<UsedInodes> {
        &self.reported
    }

    /// An inode can occur twice.
    pub fn list_reported_inodes(&self) -> Vec<InodeNumber> {
        let used = self.reported.iter().flat_map(|inodes| self.inodes.range(inodes.to_inode_range()));
        used.map(|(inode, _)| *inode).collect()
    }

    pub fn record_move(&mut self, directory: InodeNumber, entry_keys: &[Key]) {
        self.inodes.entry(directory).and_modify(|used| used.entry_keys = entry_keys.into());
    }

    pub fn list_entry_keys(&self, directory: InodeNumber) -> Vec<Key> {
        self.inodes.get(&directory).map_or_else(Vec::new, |used| used.entry_keys.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::InodeGroup;

    use super::*;

    const ALL_INODES: RangeInclusive<InodeNumber> = InodeNumber(0)..=InodeNumber(u64::MAX);

    #[test]
    fn use_is_reported_once_and_withdrawn_only_if_it_has_not_restarted() {
        let (table, inode) = (SharedUseTable::default(), InodeNumber(7));
        drop(InodeUse::new(&table, InodeNumber(8)));
        let first_use = InodeUse::new(&table, inode);
        assert_eq!(table.lock().record_release(ALL_INODES), [UsedInodes::Inode(inode)]);
        drop(first_use);
        let second_use = InodeUse::new(&table, inode);
        assert_eq!(table.lock().record_release(ALL_INODES), []);
        assert_eq!(table.lock().take_ended_uses(), []);
        drop(second_use);
        assert_eq!(table.lock().take_ended_uses(), [UsedInodes::Inode(inode)]);
    }

    #[test]
    fn uses_beyond_the_limit_are_reported_by_group() {
        let (table, group) = (SharedUseTable::default(), InodeGroup(1));
        let mut uses =
            Vec::from_iter((0..=u16::MAX).map(|index| InodeUse::new(&table, InodeNumber::new(group, index))));
        let started = table.lock().record_release(ALL_INODES);
        assert_eq!(started[MAX_REPORTED_USES..], [UsedInodes::Group(group)]);
        let last_use = uses.pop();
        drop(uses);
        assert_eq!(table.lock().take_ended_uses(), started[..MAX_REPORTED_USES]);
        drop(last_use);
        assert_eq!(table.lock().take_ended_uses(), [UsedInodes::Group(group)]);
    }
}
