//! The files that overlayfs may have copied to an upper layer on this mount, until the kernel forgets them.

use std::ffi::OsStr;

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

    /// Call it when the xattr `name` of `inode` has been read or is removed. A descriptor of a file whose attributes alone were
    /// copied has only the lower file open.
    pub fn record_xattr_use(&self, inode: InodeNumber, name: &OsStr) {
        if name == "trusted.overlay.metacopy" || name == "user.overlay.metacopy" {
            self.record_copy(inode);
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
