//! The reads of a path walk.

use std::ffi::OsStr;

use logmerge_client::{InodeUse, LockMode, Operation};
use logmerge_format::InodeNumber;

use crate::inode::{Entry, Inode};
use crate::{Attributes, FileSystem, FileType, InodePin, Result};

/// The result of [`FileSystem::lookup_for_walk`].
pub struct WalkEntry {
    /// A directory's mtime and ctime may omit changes to its entries, so clients that write in it are not disturbed.
    pub attributes: Attributes,
    /// Set on request, and for a FIFO, which a kernel opens without a request.
    pub pin: Option<InodePin>,
    /// Set for a directory.
    pub directory_use: Option<InodeUse>,
}

impl FileSystem {
    /// Like [`lookup`](Self::lookup), for a caller that keeps using the result.
    pub async fn lookup_for_walk(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        always_pins: bool,
    ) -> Result<WalkEntry> {
        let key = Entry::build_key(parent, name)?;
        let lookup = |operation: &mut Operation<'_>| {
            let inode = Inode::load_child(operation, &key)?;
            let is_pinned = always_pins || inode.file_type == FileType::Fifo;
            if is_pinned {
                operation.open_inode(inode.number)?;
            }
            let attributes = inode.read_complete_attributes(operation, false)?;
            let directory_use = inode.is_directory().then(|| operation.use_inode(inode.number));
            let attributes = attributes.unwrap_or_else(|| inode.to_attributes());
            Ok((WalkEntry { attributes, pin: None, directory_use }, is_pinned))
        };
        let (entry, is_pinned) = self.run(lookup).await?;
        Ok(WalkEntry { pin: is_pinned.then(|| InodePin::new(self, entry.attributes.inode)), ..entry })
    }

    /// Without `locks_time`, a directory's mtime and ctime may omit changes to its entries. Also returns whether they are complete.
    pub async fn get_attributes_for_walk(
        &self,
        inode: InodeNumber,
        locks_time: bool,
    ) -> Result<(Attributes, bool)> {
        self.run(|operation| {
            let inode = Inode::load(operation, inode, LockMode::Shared)?;
            Ok(match inode.read_complete_attributes(operation, locks_time)? {
                Some(attributes) => (attributes, true),
                None => (inode.to_attributes(), false),
            })
        })
        .await
    }
}

impl Inode {
    /// Without `locks_time`, returns `None` for a directory whose time would need a message.
    fn read_complete_attributes(
        &self,
        operation: &mut Operation<'_>,
        locks_time: bool,
    ) -> Result<Option<Attributes>> {
        let is_readable =
            !self.is_directory() || locks_time || operation.is_directory_time_readable(self.number);
        is_readable.then(|| self.read_attributes(operation)).transpose()
    }
}
