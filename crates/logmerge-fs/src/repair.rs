//! Repairs a file or a directory whose inode, chunks or names were discarded.

use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, Key};
use logmerge_runtime::HashSet;

use crate::chunks::CHUNK_SIZE;
use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::{Error, ErrorKind, FileSystem, FileType, MAX_FILE_BYTES, Owner, Result};

fn parse_directory(entry_key: &Key) -> Result<InodeNumber> {
    Ok(entry_key.parse_fields().ok_or(Error::from_errno(libc::EINVAL))?.inode)
}

fn is_entry_of(operation: &mut Operation<'_>, entry_key: &Key, inode: InodeNumber) -> Result<bool> {
    Ok(Entry::find(operation, entry_key, LockMode::Exclusive)?.is_some_and(|entry| entry.inode == inode))
}

/// Returns `None` also if the deletion of the inode has begun.
fn find_live_inode(operation: &mut Operation<'_>, number: InodeNumber) -> Result<Option<Inode>> {
    Ok(Inode::find(operation, number, LockMode::Exclusive)?
        .filter(|inode| !inode.has_flag(InodeValue::DELETION_PENDING)))
}

/// Whether the parent pointers lead from `directory` to `ancestor`. They may also end at a missing inode, or in another cycle.
fn has_ancestor(
    operation: &mut Operation<'_>,
    mut directory: InodeNumber,
    ancestor: InodeNumber,
) -> Result<bool> {
    let mut visited = HashSet::default();
    while directory != ancestor && visited.insert(directory) {
        directory =
            Inode::find(operation, directory, LockMode::Shared)?.map_or(directory, |inode| inode.parent());
    }
    Ok(directory == ancestor)
}

/// Returns the entry that `directory` keeps: one that is not below it, and preferably in its parent.
fn select_directory_entry<'a>(
    operation: &mut Operation<'_>,
    directory: &Inode,
    entry_keys: &'a [Key],
) -> Result<Option<&'a Key>> {
    let mut selected_key = None;
    for key in entry_keys {
        // A rename since the check would leave an entry that is not in `entry_keys`.
        ensure(is_entry_of(operation, key, directory.number)?, libc::ESTALE)?;
        let parent = parse_directory(key)?;
        if (selected_key.is_none() || parent == directory.parent())
            && !has_ancestor(operation, parent, directory.number)?
        {
            selected_key = Some(key);
        }
    }
    Ok(selected_key)
}

fn delete_entry(operation: &mut Operation<'_>, entry_key: &Key) -> Result<()> {
    let directory = parse_directory(entry_key)?;
    operation.delete(entry_key.clone())?;
    if Inode::find(operation, directory, LockMode::Shared)?.is_some() {
        operation.touch_directory(directory)?;
    }
    Ok(())
}

impl FileSystem {
    /// Deletes the bytes that are stored past the size of the regular file `inode`, and counts the others again.
    /// If the chunk that contains the size is corrupt or missing on every replica, all of it becomes a hole.
    pub async fn repair_stored_length(&self, inode: InodeNumber) -> Result<()> {
        match self.delete_excess_bytes(inode, 1).await {
            Err(error) if error.kind() == ErrorKind::Corruption => {
                self.delete_excess_bytes(inode, CHUNK_SIZE).await
            }
            result => result,
        }
    }

    /// Gives `inode`, which has no name, its number as its only name in `parent`. Fails with `ESTALE` unless its link count is still
    /// `expected_link_count`, since a descriptor can have linked it.
    pub async fn link_nameless_inode(
        &self,
        inode: InodeNumber,
        expected_link_count: u64,
        parent: InodeNumber,
    ) -> Result<()> {
        let key = Entry::build_key(parent, inode.0.to_string().as_ref())?;
        let link = |operation: &mut Operation<'_>| {
            operation.declare_project_change();
            operation.declare_read(&Key::for_inode(inode), LockMode::Exclusive);
            let directory = self.prepare_new_entry(operation, parent, &key)?;
            let mut inode = Inode::load(operation, inode, LockMode::Exclusive)?;
            ensure(u64::from(inode.value.link_count) == expected_link_count, libc::ESTALE)?;
            inode.value.link_count = 1;
            if inode.is_directory() {
                inode.value.parent_or_device = parent.0;
            } else {
                inode.value.set_project_id(directory.get_child_project_id());
            }
            inode.update_ctime(operation);
            inode.store(operation)?;
            inode.to_entry().store(operation, &key)
        };
        self.run_change(&[parent, inode], link).await
    }

    /// Creates the inode of `directory`, which has entries, unless it exists. Only root can enter it. Its parent is the root
    /// directory until [`Self::repair_links`] or [`Self::link_nameless_inode`] corrects that.
    pub async fn recreate_directory(&self, directory: InodeNumber) -> Result<()> {
        let create = |operation: &mut Operation<'_>| {
            if Inode::find(operation, directory, LockMode::Exclusive)?.is_some() {
                return Ok(());
            }
            let mut inode =
                Inode::new(operation, directory, FileType::Directory, 0o700, Owner { uid: 0, gid: 0 });
            inode.value.parent_or_device = InodeNumber::ROOT.0;
            inode.store(operation)
        };
        self.run_change(&[directory], create).await
    }

    /// Makes `inode` agree with `entry_keys`, which were all its entries when its link count was `expected_link_count`. Fails with
    /// `ESTALE` if that has changed. Returns the entries that it has deleted:
    ///
    /// - A file keeps all, and gets their number as its link count.
    /// - A directory keeps one, or none if all are below it.
    /// - A missing inode keeps none.
    pub async fn repair_links(
        &self,
        inode: InodeNumber,
        expected_link_count: u64,
        entry_keys: &[Key],
    ) -> Result<Vec<Key>> {
        let repair = |operation: &mut Operation<'_>| {
            operation.use_delete_credit();
            let Some(mut inode) = find_live_inode(operation, inode)? else { return Ok(None) };
            ensure(u64::from(inode.value.link_count) == expected_link_count, libc::ESTALE)?;
            let mut deleted_keys = Vec::new();
            inode.value.link_count =
                entry_keys.len().try_into().map_err(|_| Error::from_errno(libc::EMLINK))?;
            if inode.is_directory() {
                let selected_key = select_directory_entry(operation, &inode, entry_keys)?;
                deleted_keys.extend(entry_keys.iter().filter(|key| Some(*key) != selected_key).cloned());
                deleted_keys.iter().try_for_each(|key| delete_entry(operation, key))?;
                inode.value.link_count = 1;
                inode.value.parent_or_device = selected_key.map_or(Ok(InodeNumber::ROOT), parse_directory)?.0;
            }
            inode.update_ctime(operation);
            inode.store(operation).map(|()| Some(deleted_keys))
        };
        if let Some(deleted_keys) = self.run_change(&[inode], repair).await? {
            return Ok(deleted_keys);
        }
        // An inode number is never reused, so each of the entries can have its own operation.
        for key in entry_keys {
            let delete = |operation: &mut Operation<'_>| {
                operation.use_delete_credit();
                if is_entry_of(operation, key, inode)? { delete_entry(operation, key) } else { Ok(()) }
            };
            self.run_change(&[parse_directory(key)?], delete).await?;
        }
        Ok(entry_keys.to_vec())
    }

    /// Deletes from the file's size, rounded down to a multiple of `alignment_bytes`.
    async fn delete_excess_bytes(&self, inode: InodeNumber, alignment_bytes: u64) -> Result<()> {
        self.modify_inode(inode, None, |operation, inode| {
            inode.check_regular()?;
            operation.use_delete_credit();
            let chunks = operation.scan_chunks(
                inode.number,
                0..MAX_FILE_BYTES.div_ceil(CHUNK_SIZE),
                u32::MAX as usize,
            )?;
            inode.value.allocated_bytes = chunks.iter().map(|&(_, length_bytes)| length_bytes as u64).sum();
            inode.value.flags &= !InodeValue::HAS_ONLY_INLINE_DATA;
            inode.value.flags |= InodeValue::TRUNCATION_PENDING;
            inode.value.parent_or_device = inode.value.size_bytes / alignment_bytes * alignment_bytes;
            inode.truncate(operation, inode.value.size_bytes)
        })
        .await
    }
}
