//! The files that overlayfs may have copied to an upper layer on this mount, until the kernel forgets them.

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;
use parking_lot::Mutex;

/// Limits the table (I12).
const MAX_COPY_COUNT: usize = 1 << 20;

#[derive(Default)]
struct Table {
    inodes: HashSet<InodeNumber>,
    /// Any file may then be a copy.
    has_overflowed: bool,
}

#[derive(Default)]
pub struct OverlayCopies(Mutex<Table>);

impl OverlayCopies {
    pub fn record_copy(&self, inode: InodeNumber) {
        let table = &mut *self.0.lock();
        table.has_overflowed |= table.inodes.len() >= MAX_COPY_COUNT;
        if !table.has_overflowed {
            table.inodes.insert(inode);
        }
    }

    pub fn may_contain(&self, inode: InodeNumber) -> bool {
        let table = self.0.lock();
        table.has_overflowed || table.inodes.contains(&inode)
    }

    pub fn forget_inode(&self, inode: InodeNumber) {
        self.0.lock().inodes.remove(&inode);
    }
}
