//! The reads of a path walk, whose results a [`MetadataCache`](crate::MetadataCache) may keep.

use std::ffi::OsStr;
use std::time::Duration;

use logmerge_client::{CachePermit, InodeUse, LockMode, NameSource, Operation, PermitRequest};
use logmerge_format::{InodeNumber, Key};

use crate::inode::{Entry, Inode};
use crate::{Attributes, DirectoryEntry, FileSystem, FileType, InodePin, Result};

/// Attributes with an ACL are not cached for `lease / UNCACHED_ACL_DIVISOR` after a change: 1 s by default.
const UNCACHED_ACL_DIVISOR: u32 = 10;

/// The result of [`FileSystem::lookup_for_walk`].
pub struct WalkEntry {
    /// A directory's mtime and ctime may omit changes to its entries, so clients that write in it are not disturbed.
    pub attributes: Attributes,
    /// For the name, and for the attributes if they are complete.
    pub permit: CachePermit,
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
            let permit =
                self.issue_permit(operation, &inode, attributes.is_some(), Some((&key, NameSource::Lookup)));
            let directory_use = inode.is_directory().then(|| operation.use_inode(inode.number));
            let attributes = attributes.unwrap_or_else(|| inode.to_attributes());
            Ok((WalkEntry { attributes, permit, pin: None, directory_use }, is_pinned))
        };
        let (entry, is_pinned) = self.run(lookup).await?;
        Ok(WalkEntry { pin: is_pinned.then(|| InodePin::new(self, entry.attributes.inode)), ..entry })
    }

    /// Without `locks_time`, a directory's mtime and ctime may omit changes to its entries. The permit is `None` in that case.
    pub async fn get_attributes_for_walk(
        &self,
        inode: InodeNumber,
        locks_time: bool,
    ) -> Result<(Attributes, Option<CachePermit>)> {
        self.run(|operation| {
            let inode = Inode::load(operation, inode, LockMode::Shared)?;
            Ok(match inode.read_complete_attributes(operation, locks_time)? {
                Some(attributes) => (attributes, Some(self.issue_permit(operation, &inode, true, None))),
                None => (inode.to_attributes(), None),
            })
        })
        .await
    }

    /// Looks up those `entries` of `directory` that are symlinks or closed regular files, if that needs no message.
    pub async fn lookup_cached_entries(
        &self,
        directory: InodeNumber,
        entries: &[(DirectoryEntry, u64)],
    ) -> Result<Vec<Option<(Attributes, CachePermit)>>> {
        let lookup = |operation: &mut Operation<'_>, entry: &DirectoryEntry| {
            matches!(entry.file_type, FileType::Regular | FileType::Symlink).then_some(())?;
            let key = Entry::build_key(directory, &entry.name).ok()?;
            let inode = operation.read_cached(|operation| Inode::load_child(operation, &key))?;
            (inode.number == entry.inode && !operation.is_open_here(inode.number)).then_some(())?;
            Some((
                inode.to_attributes(),
                self.issue_permit(operation, &inode, true, Some((&key, NameSource::Listing))),
            ))
        };
        let mut results = Vec::with_capacity(entries.len());
        for (entry, _) in entries {
            results.push(self.run(|operation| Ok(lookup(operation, entry))).await?);
        }
        Ok(results)
    }

    pub(crate) fn issue_permit(
        &self,
        operation: &Operation<'_>,
        inode: &Inode,
        has_attributes: bool,
        name: Option<(&Key, NameSource)>,
    ) -> CachePermit {
        let (now, ctime) = (self.environment().clock.get_wall_time_nanos(), inode.value.ctime);
        let ctime = Duration::new(ctime.seconds.max(0) as u64, ctime.nanoseconds);
        let age = Duration::from_nanos(now).saturating_sub(ctime);
        // A kernel forgets an ACL before a GETATTR, but not before every lookup. Another thread can cache the old one again while
        // that GETATTR overlaps the change.
        let has_attributes = has_attributes
            && (!inode.may_have_stale_acl(operation)
                || name.is_none()
                    && !operation.has_waited()
                    && age > self.environment().settings.lease / UNCACHED_ACL_DIVISOR);
        operation.issue_permit(PermitRequest {
            inode: inode.number,
            is_directory: inode.is_directory(),
            has_attributes,
            name,
            age,
        })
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
