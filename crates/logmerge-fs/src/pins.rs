//! Keeps an inode of any type from being deleted.

use logmerge_client::LockMode;
use logmerge_format::InodeNumber;

use crate::inode::Inode;
use crate::{File, FileSystem, Result};

/// Counts as an open of its inode, so the removal of the last name leaves an orphan. The attributes and extended attributes
/// of an orphan can be read and changed. A pin has no effect while its client is fenced.
#[derive(Clone, Debug)]
pub struct InodePin(File);

impl InodePin {
    /// Takes over the open count of a completed `Operation::open_inode`.
    pub(crate) fn new(file_system: &FileSystem, inode: InodeNumber) -> Self {
        Self(File::new(file_system, inode))
    }

    /// The pinned inode.
    pub fn inode(&self) -> InodeNumber {
        self.0.inode()
    }
}

impl FileSystem {
    /// Fails with `ESTALE` if `inode` has been deleted.
    pub async fn pin_inode(&self, inode: InodeNumber) -> Result<InodePin> {
        self.run(|operation| {
            Inode::load(operation, inode, LockMode::Shared)?;
            Ok(operation.open_inode(inode)?)
        })
        .await?;
        Ok(InodePin::new(self, inode))
    }
}
