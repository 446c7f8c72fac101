//! The reads of a path walk.

use std::ffi::OsStr;
use std::time::Duration;

use logmerge_client::{CachedAnswer, ExternalCache, InodeUse, LockMode, Operation};
use logmerge_format::{DirectoryTimeValue, FixedValue, HybridTime, InodeNumber, Key};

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
    /// Set for a directory, whose entry an [`ExternalCache`] may keep.
    pub answer: Option<CachedAnswer>,
}

/// The inode item, and the time of a directory.
pub type AttributeAnswers = (CachedAnswer, Option<CachedAnswer>);

impl FileSystem {
    /// Reports each later write and release of a lock to `cache`.
    pub fn set_external_cache(&self, cache: std::sync::Arc<dyn ExternalCache>) {
        self.shared.client.set_external_cache(cache)
    }

    /// Calls [`ExternalCache::take_ended_answers`], as each write and release does.
    pub fn log_ended_answers(&self) {
        self.shared.client.log_ended_answers()
    }

    /// Like [`lookup`](Self::lookup), for a caller that keeps using the result. A replay does not compare its size and times.
    pub async fn lookup_for_walk(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        always_pins: bool,
    ) -> Result<WalkEntry> {
        self.shared.client.confirm_permission_check(self.caller.id, parent);
        let key = Entry::build_key(parent, name)?;
        self.read_walk_entry(|_| Ok(&key), always_pins).await
    }

    /// Looks up `target` for a rename whose lookup of `source` has found `inode`. If `inode` has since moved from `source` to `target`,
    /// looks up `source` instead. So the result is `inode` only if that has both names.
    pub async fn lookup_rename_target(
        &self,
        source: (InodeNumber, &OsStr),
        target: (InodeNumber, &OsStr),
        inode: InodeNumber,
        always_pins: bool,
    ) -> Result<WalkEntry> {
        let (source_key, target_key) =
            (&Entry::build_key(source.0, source.1)?, &Entry::build_key(target.0, target.1)?);
        let select_key = |operation: &mut Operation<'_>| {
            operation.declare_read(source_key, LockMode::Shared);
            let is_at_target = Entry::load(operation, target_key, LockMode::Shared)?.inode == inode;
            Ok(if is_at_target { source_key } else { target_key })
        };
        self.read_walk_entry(select_key, always_pins).await
    }

    async fn read_walk_entry<'a>(
        &self,
        select_key: impl Fn(&mut Operation<'_>) -> Result<&'a Key>,
        always_pins: bool,
    ) -> Result<WalkEntry> {
        let lookup = |operation: &mut Operation<'_>| {
            operation.declare_permission_check();
            let key = select_key(operation)?;
            let inode = Inode::load_child(operation, key)?;
            let is_pinned = always_pins || inode.file_type == FileType::Fifo;
            if is_pinned {
                operation.open_inode(inode.number)?;
            }
            let attributes = inode.read_complete_attributes(operation, false)?;
            let answer =
                inode.is_directory().then(|| operation.read_cached_answer(key.clone())).transpose()?;
            let directory_use = inode.is_directory().then(|| operation.use_inode(inode.number));
            let attributes = attributes.unwrap_or_else(|| inode.to_attributes());
            Ok((WalkEntry { attributes, pin: None, directory_use, answer }, is_pinned))
        };
        let (entry, is_pinned) = self.run(lookup).await?;
        Ok(WalkEntry { pin: is_pinned.then(|| InodePin::new(self, entry.attributes.inode)), ..entry })
    }

    /// Without `locks_time`, a directory's mtime and ctime may omit changes to its entries. If they are complete, also returns
    /// their items for an [`ExternalCache`].
    ///
    /// If this caller next opens `inode` or looks up a name in it, a replay does not compare the size and times.
    pub async fn get_attributes_for_walk(
        &self,
        inode: InodeNumber,
        locks_time: bool,
    ) -> Result<(Attributes, Option<AttributeAnswers>)> {
        self.run(|operation| {
            operation.declare_possible_permission_check(self.caller.id, inode);
            let inode = Inode::load(operation, inode, LockMode::Shared)?;
            let Some(attributes) = inode.read_complete_attributes(operation, locks_time)? else {
                return Ok((inode.to_attributes(), None));
            };
            let time_key = inode.is_directory().then(|| Key::for_directory_time(inode.number));
            let time = time_key.map(|key| operation.read_cached_answer(key)).transpose()?;
            Ok((attributes, Some((operation.read_cached_answer(Key::for_inode(inode.number))?, time))))
        })
        .await
    }

    /// Locks the time of `directory`, unless its entries have a committed change that is younger than `min_age`.
    pub async fn lock_idle_directory_time(&self, directory: InodeNumber, min_age: Duration) -> Result<()> {
        let bytes = self.shared.client.read_without_revoking(&Key::for_directory_time(directory)).await?;
        let time = bytes.as_deref().map(DirectoryTimeValue::decode).transpose()?;
        self.run(|operation| {
            operation.declare_internal();
            if time.is_none_or(|time| time.ctime + min_age.as_nanos() as HybridTime <= operation.read_clock())
            {
                operation.get_directory_time(directory)?;
            }
            Ok(())
        })
        .await
    }

    /// Like [`get_attributes`](Self::get_attributes), for a size and times that no program learns. A replay does not compare them.
    pub async fn get_attributes_for_open(&self, inode: InodeNumber) -> Result<Attributes> {
        self.run(|operation| {
            operation.declare_permission_check();
            Inode::load(operation, inode, LockMode::Shared)?.read_attributes(operation)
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
