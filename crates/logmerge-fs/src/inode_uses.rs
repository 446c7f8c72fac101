//! For callers that keep the paths of directories: uses, move locks, and the search for a directory's current path.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;

use logmerge_client::{InodeUse, MoveLock};
use logmerge_format::{FixedValue, InodeNumber, InodeValue, Key, KeyKind, KeyRange};
use logmerge_runtime::Counter;

use crate::directory::LIST_BATCH_COUNT;
use crate::error::ensure;
use crate::inode::Entry;
use crate::xattr::extract_name;
use crate::{Error, FileSystem, Owner, Result};

impl FileSystem {
    /// Starts a use. Unlike that of [`Self::lookup_for_walk`], it can miss a change that has already started.
    pub fn use_inode(&self, inode: InodeNumber) -> InodeUse {
        self.shared.client.use_inode(inode)
    }

    /// Removes the inodes whose lock this client holds.
    pub fn retain_unlocked_inodes(&self, inodes: &mut Vec<InodeNumber>) {
        self.shared.client.retain_unlocked_inodes(inodes)
    }

    /// Removes the inodes that this client uses or has open.
    pub fn retain_unused_inodes(&self, inodes: &mut Vec<InodeNumber>) {
        self.shared.client.retain_unused_inodes(inodes)
    }

    /// From [`MAX_REPORTED_USES`](crate::MAX_REPORTED_USES) on, other clients also wait for this one when they move
    /// directories that it does not use.
    pub fn count_reported_uses(&self) -> usize {
        self.shared.client.count_reported_uses()
    }

    /// See [`RenameOutcome::NeedsMoveLock`](crate::RenameOutcome::NeedsMoveLock).
    pub fn create_move_lock(&self) -> MoveLock {
        self.shared.client.create_move_lock()
    }

    /// Waits until this client has handled the other clients' moves of the directories that it uses, and delays their
    /// further ones. The lock also permits this client to move `directories`.
    pub async fn lock_moves_for_retry(&self, directories: &[InodeNumber]) -> Result<MoveLock> {
        Ok(self.shared.client.lock_moves_for_retry(directories).await?)
    }

    /// Whether a rename by this client may be waiting for a client that waits for an
    /// [`InodeEvent::Moved`](crate::InodeEvent::Moved) here.
    pub fn has_unordered_move(&self) -> bool {
        self.shared.client.has_unordered_move()
    }

    /// Whether `inode` has another owner than `owner`, or is a directory that has moved from `location`. Revokes no lock, and so
    /// can miss other clients' uncommitted changes.
    pub async fn has_committed_change(
        &self,
        inode: InodeNumber,
        owner: Option<Owner>,
        location: Option<(InodeNumber, &OsStr)>,
    ) -> Result<bool> {
        let client = &self.shared.client;
        if owner.is_none() && location.is_none() {
            return Ok(false);
        }
        let Some(bytes) = client.read_without_revoking(&Key::for_inode(inode)).await? else {
            return Ok(false);
        };
        let InodeValue { uid, gid, link_count, .. } = InodeValue::decode(&bytes)?;
        if owner.is_some_and(|owner| owner != Owner { uid, gid }) {
            return Ok(true);
        }
        let Some((parent, name)) = location.filter(|_| link_count > 0) else { return Ok(false) };
        let bytes = client.read_without_revoking(&Entry::build_key(parent, name)?).await?;
        Ok(bytes.as_deref().map(Entry::decode).transpose()?.is_none_or(|entry| entry.inode != inode))
    }

    /// Returns the path of `directory`, relative to `root`, or `EXDEV` if it is not below that. Lists the parent of an ancestor only if neither an announced
    /// move nor `guess_name` has its name. Not atomic: during a rename it may fail with `ENOENT`.
    pub async fn find_directory_path(
        &self,
        root: InodeNumber,
        mut directory: InodeNumber,
        guess_name: impl Fn(InodeNumber) -> Option<OsString>,
    ) -> Result<PathBuf> {
        let (mut names, mut entry_keys) = (Vec::new(), Vec::new());
        while directory != root {
            ensure(directory != InodeNumber::ROOT, libc::EXDEV)?;
            ensure(names.len() < libc::PATH_MAX as usize, libc::ENAMETOOLONG)?;
            let parent = self.get_parent(directory).await?;
            let moved_keys = self.shared.client.list_moved_entry_keys(directory);
            entry_keys.splice(..0, moved_keys.iter().cloned());
            let name = self.confirm_name(parent, directory, &entry_keys, guess_name(directory)).await;
            let has_moved_again = name.is_none()
                && (self.get_parent(directory).await? != parent
                    || self.shared.client.list_moved_entry_keys(directory) != moved_keys);
            ensure(!has_moved_again, libc::ENOENT)?;
            names.push(match name {
                Some(name) => name,
                None => self.scan_for_name(parent, directory).await?,
            });
            directory = parent;
        }
        Ok(names.into_iter().rev().collect())
    }

    /// Returns the name of `inode` in `parent`, if it is among `entry_keys` or is `guessed_name`.
    async fn confirm_name(
        &self,
        parent: InodeNumber,
        inode: InodeNumber,
        entry_keys: &[Key],
        guessed_name: Option<OsString>,
    ) -> Option<OsString> {
        let entries = KeyRange::for_kind(parent, KeyKind::DirectoryEntry);
        let names = Vec::from_iter(entry_keys.iter().filter(|key| entries.contains(key)).map(extract_name));
        for name in names.into_iter().chain(guessed_name) {
            if self.lookup_inode(parent, &name).await == Ok(inode) {
                return Some(name);
            }
        }
        None
    }

    async fn scan_for_name(&self, parent: InodeNumber, inode: InodeNumber) -> Result<OsString> {
        let help = "Directories listed in order to find the name of a moved subdirectory";
        self.environment().metrics.register_metric::<Counter>("directory_name_scans", help).inc();
        let mut after_name = None;
        loop {
            let mut entries = self.list_entries(parent, after_name.as_deref(), LIST_BATCH_COUNT).await?;
            if let Some(index) = entries.iter().position(|entry| entry.inode == inode) {
                return Ok(entries.swap_remove(index).name);
            }
            after_name = Some(entries.pop().ok_or(Error::from_errno(libc::ENOENT))?.name);
        }
    }
}
