//! Node ids, which are also the inode numbers that programs see.
//!
//! Each inode group of each snapshot gets a number at its first use, and a node id is that number and the inode's index. So
//! hard links have equal ids, and the versions of a file in two snapshots do not. No number is reused, so a descriptor of a
//! deleted snapshot never leads into another. The table needs no FORGET: it has one entry for up to 65,536 inodes.
//!
//! The numbers of a mount start at a random one. Programs such as `tar --listed-incremental` remember inode numbers, and the next
//! mount may get the same device number.

use std::sync::Arc;

use fuser::INodeNo;
use logmerge_format::InodeGroup;
use logmerge_fs::{Error, InodeNumber, Result};
use logmerge_runtime::HashMap;
use parking_lot::RwLock;

use super::catalog::OpenSnapshot;

/// Keeps node ids below 2^53, so that they are exact as floating-point numbers.
const FIRST_NUMBER_COUNT: u64 = 1 << 36;

#[derive(Default)]
struct Groups {
    /// By snapshot id.
    numbers: HashMap<(u64, InodeGroup), InodeGroup>,
    by_number: HashMap<InodeGroup, (Arc<OpenSnapshot>, InodeGroup)>,
    /// Number 0 is for the mount's root.
    last_number: u64,
}

impl Groups {
    fn find_number(&self, snapshot: &Arc<OpenSnapshot>, group: InodeGroup) -> Option<InodeGroup> {
        let number = *self.numbers.get(&(snapshot.listed.id, group))?;
        self.by_number.get(&number).filter(|(owner, _)| Arc::ptr_eq(owner, snapshot)).map(|_| number)
    }
}

pub struct NodeTable(RwLock<Groups>);

impl NodeTable {
    pub fn new(random_number: u64) -> Self {
        Self(RwLock::new(Groups { last_number: random_number % FIRST_NUMBER_COUNT, ..Groups::default() }))
    }

    pub fn get_node_id(&self, snapshot: &Arc<OpenSnapshot>, inode: InodeNumber) -> INodeNo {
        let group = inode.group();
        let known_number = self.0.read().find_number(snapshot, group);
        let number = known_number.unwrap_or_else(|| {
            let groups = &mut *self.0.write();
            groups.find_number(snapshot, group).unwrap_or_else(|| {
                groups.last_number += 1;
                let number = InodeGroup(groups.last_number);
                groups.numbers.insert((snapshot.listed.id, group), number);
                groups.by_number.insert(number, (snapshot.clone(), group));
                number
            })
        });
        INodeNo(InodeNumber::new(number, inode.index()).0)
    }

    /// Fails with `ESTALE` once the snapshot has been removed from the table.
    pub fn resolve_node(&self, node_id: INodeNo) -> Result<(Arc<OpenSnapshot>, InodeNumber)> {
        let (groups, node) = (self.0.read(), InodeNumber(node_id.0));
        let (snapshot, group) = groups.by_number.get(&node.group()).ok_or(Error::from_errno(libc::ESTALE))?;
        Ok((snapshot.clone(), InodeNumber::new(*group, node.index())))
    }

    pub fn remove_deleted_snapshots(&self) {
        let Groups { numbers, by_number, .. } = &mut *self.0.write();
        by_number.retain(|_, (snapshot, _)| !snapshot.deletion.is_cancelled());
        numbers.retain(|_, number| by_number.contains_key(number));
    }
}
