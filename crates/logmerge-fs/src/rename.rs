//! `rename`.
//!
//! Moving a directory reads the parent pointer of every ancestor of the destination under a shared lock, and
//! changes the moved directory's pointer under an exclusive one, in one atomic operation. Two renames that would
//! form a cycle therefore conflict on a lock, and the later one finds its source among the ancestors.

use std::ffi::OsStr;
use std::ops::ControlFlow::{Break, Continue};

use logmerge_client::{LockMode, MoveLock, Operation};
use logmerge_format::{FormatError, InodeNumber, Key};
use logmerge_rpc::messages::{ChangeKind, InodeChange, MoveLockMode};
use logmerge_runtime::HashSet;

use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::losses::Removal;
use crate::remove::check_expected_directory;
use crate::{FileSystem, RenameMode, Result, UnlinkedInode};

/// What a mount adds to a rename.
#[derive(Default)]
pub struct RenameOptions {
    /// The directory that was at the new name. The rename fails with `EBUSY` if it has another name by now.
    pub expected_directory: Option<InodeNumber>,
    /// From [`FileSystem::lock_directory_moves`]. It is released as soon as the rename has been applied.
    pub move_lock: Option<MoveLock>,
    /// Whether to fail with `EDEADLK` if the rename could wait for a client that waits for this one's
    /// [`Kernel::update_inodes`](crate::Kernel::update_inodes).
    pub avoids_deadlock: bool,
}

/// Whether `entry`, a child of `entry_parent`, is `directory` or one of its ancestors.
fn is_ancestor(
    operation: &mut Operation<'_>,
    entry: Entry,
    entry_parent: InodeNumber,
    mut directory: InodeNumber,
) -> Result<bool> {
    let mut visited = HashSet::default();
    while entry.is_directory() && directory != InodeNumber::ROOT && directory != entry_parent {
        if directory == entry.inode {
            return Ok(true);
        }
        if !visited.insert(directory) {
            return Err(FormatError(format!("parent pointers form a cycle (inode={directory})")).into());
        }
        directory = Inode::load_directory(operation, directory)?.parent();
    }
    Ok(false)
}

impl FileSystem {
    /// Atomically moves `name` in `parent` to `new_name` in `new_parent`.
    pub async fn rename(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        new_parent: InodeNumber,
        new_name: impl AsRef<OsStr>,
        mode: RenameMode,
    ) -> Result<()> {
        self.rename_entry(
            parent,
            name.as_ref(),
            new_parent,
            new_name.as_ref(),
            mode,
            RenameOptions::default(),
        )
        .await
        .map(drop)
    }

    /// Waits until this client has handled the other clients' renames of directories, and delays their further ones.
    pub async fn lock_directory_moves(&self) -> Result<MoveLock> {
        self.shared
            .client
            .lock_moves(MoveLockMode::Retry)
            .await?
            .ok_or(crate::Error::from_errno(libc::EDEADLK))
    }

    /// Whether a rename that has lost its move lock waits for other clients, which may be waiting for this one.
    pub fn has_unordered_move(&self) -> bool {
        self.shared.client.has_unordered_move()
    }

    /// Like [`rename`](Self::rename). Returns the inode that it replaced.
    pub async fn rename_entry(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        new_parent: InodeNumber,
        new_name: &OsStr,
        mode: RenameMode,
        options: RenameOptions,
    ) -> Result<Option<UnlinkedInode>> {
        let RenameOptions { expected_directory, mut move_lock, avoids_deadlock } = options;
        let source_key = Entry::build_key(parent, name)?;
        let target_key = Entry::build_key(new_parent, new_name)?;
        // `Continue` has the directories for which `move_lock` must be acquired first.
        let rename = |operation: &mut Operation<'_>, move_lock: Option<&MoveLock>| {
            Entry::declare_change(operation, parent, &source_key);
            Entry::declare_change(operation, new_parent, &target_key);
            let source_directory = Inode::load_directory(operation, parent)?;
            let target_directory = Inode::load_directory(operation, new_parent)?;
            let source = Entry::load(operation, &source_key, LockMode::Exclusive)?;
            operation.declare_read(&Key::for_inode(source.inode), LockMode::Exclusive);
            let target = Entry::find(operation, &target_key, LockMode::Exclusive)?;
            ensure(mode != RenameMode::NoReplace || target.is_none(), libc::EEXIST)?;
            ensure(mode != RenameMode::Exchange || target.is_some(), libc::ENOENT)?;
            check_expected_directory(operation, expected_directory, target)?;
            if target == Some(source) {
                return Ok(Removal::Done(Break((None, [None; 2]))));
            }
            if self.shared.losses.is_removal_guarded(self.caller.id, Some(source.inode)) {
                return Ok(Removal::Guarded { source: Some(source.inode) });
            }
            ensure(!is_ancestor(operation, source, parent, new_parent)?, libc::EINVAL)?;
            let moved = [Some(source), target.filter(|_| mode == RenameMode::Exchange)].map(|entry| {
                Some(
                    entry.filter(|entry| entry.is_directory() && operation.may_be_shared(entry.inode))?.inode,
                )
            });
            let is_locked = |directory| move_lock.is_some_and(|lock| lock.permits_move(directory));
            if let Some(unlocked) = moved.into_iter().flatten().find(|directory| !is_locked(*directory)) {
                return Ok(Removal::Done(Continue(moved.map(|directory| directory.unwrap_or(unlocked)))));
            }

            operation
                .record_rename([&source_key, &target_key], [source.inode, target.unwrap_or(source).inode]);
            let mut replaced = None;
            match target {
                Some(target) if mode == RenameMode::Exchange => {
                    ensure(!is_ancestor(operation, target, new_parent, parent)?, libc::EINVAL)?;
                    self.move_inode(operation, target, &target_directory, parent, &source_key)?;
                }
                Some(target) => {
                    ensure(!is_ancestor(operation, target, new_parent, parent)?, libc::ENOTEMPTY)?;
                    replaced = Some(self.unlink_inode(
                        operation,
                        &target_directory,
                        target,
                        source.is_directory(),
                    )?);
                    operation.delete(source_key.clone())?;
                }
                None => operation.delete(source_key.clone())?,
            }
            self.move_inode(operation, source, &source_directory, new_parent, &target_key)?;
            operation.touch_directory(parent)?;
            if new_parent != parent {
                operation.touch_directory(new_parent)?;
            }
            Ok(Removal::Done(Break((replaced, moved))))
        };
        let (replaced, moved) = loop {
            let parents = [parent, new_parent];
            let removal =
                self.run_change(&parents, |operation| rename(operation, move_lock.as_ref())).await?;
            let directories = match self.finish_removal(removal)? {
                Break(output) => break output,
                Continue(directories) => directories,
            };
            drop(move_lock.take());
            let lock_mode = MoveLockMode::Move { directories, waits: !avoids_deadlock };
            move_lock = Box::pin(self.shared.client.lock_moves(lock_mode)).await?;
            ensure(move_lock.is_some(), libc::EDEADLK)?;
        };
        if let (move_lock, true) = (move_lock, moved != [None; 2]) {
            let changes = moved.map(|inode| {
                Some(InodeChange { kind: ChangeKind::Path, inode: inode?, is_regular_file: false })
            });
            Box::pin(self.shared.client.announce_changes(changes.into_iter().flatten(), move_lock)).await;
        }
        let Some((unlinked, cleanup)) = replaced else { return Ok(None) };
        self.finish_cleanup(cleanup).await;
        Ok(Some(unlinked))
    }

    /// Writes `entry` under `new_key`, and updates its inode's ctime and parent pointer.
    fn move_inode(
        &self,
        operation: &mut Operation<'_>,
        entry: Entry,
        old_directory: &Inode,
        new_parent: InodeNumber,
        new_key: &Key,
    ) -> Result<()> {
        let mut inode = Inode::load(operation, entry.inode, LockMode::Exclusive)?;
        self.check_sticky_bit(old_directory, &inode)?;
        if inode.is_directory() {
            inode.value.parent_or_device = new_parent.0;
        }
        inode.update_ctime(operation);
        inode.store(operation)?;
        entry.store(operation, new_key)
    }
}
