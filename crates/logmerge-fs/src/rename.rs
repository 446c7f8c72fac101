//! `rename`.
//!
//! Moving a directory reads the parent pointer of every ancestor of the destination under a shared lock, and
//! changes the moved directory's pointer under an exclusive one, in one atomic operation. Two renames that would
//! form a cycle therefore conflict on a lock, and the later one finds its source among the ancestors.

use std::ffi::{OsStr, OsString};

use logmerge_client::{LockMode, MoveLock, Operation};
use logmerge_format::{FormatError, InodeNumber, Key};
use logmerge_rpc::messages::MoveLockState;
use logmerge_runtime::HashSet;

use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::orphans::Cleanup;
use crate::remove::check_expected_directory;
use crate::{FileSystem, RenameMode, Result, UnlinkedInode};

/// The arguments of [`FileSystem::try_rename`].
pub struct RenameRequest<'a> {
    /// The parent and the name.
    pub source: (InodeNumber, &'a OsStr),
    /// The new parent and the new name.
    pub target: (InodeNumber, &'a OsStr),
    /// What happens to an existing `target`.
    pub mode: RenameMode,
    /// The directory that was at `target`. The rename fails with [`DirectoryMoved`](crate::ErrorKind::DirectoryMoved) if it has another name by now.
    pub expected_directory: Option<InodeNumber>,
    /// The directories that the rename probably moves. Their move lock is requested together with the rename's other locks.
    pub probable_directories: [Option<InodeNumber>; 2],
    /// The parent and name of the new parent and of its ancestors, as far as they are known. They save the other users of
    /// a moved directory the search for its path.
    pub target_ancestors: Vec<(InodeNumber, OsString)>,
}

/// The result of [`FileSystem::try_rename`].
pub enum RenameOutcome {
    /// Has the inode that was replaced.
    Renamed(Option<UnlinkedInode>),
    /// Nothing has changed. Other clients may use these directories, so call [`MoveLock::lock_directories`] and try again.
    NeedsMoveLock(Vec<InodeNumber>),
}

/// The result of a rename's operation.
enum RenameStep {
    Applied {
        replaced: Option<(UnlinkedInode, Cleanup)>,
        /// The moved directories: the source, and the target of an exchange.
        moved: [Option<(InodeNumber, MoveLockState)>; 2],
    },
    NeedsMoveLock(Vec<InodeNumber>),
    /// Has the source, which lacks stores through a mapping.
    HasFailedWriteback(InodeNumber),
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
        let request = RenameRequest {
            source: (parent, name.as_ref()),
            target: (new_parent, new_name.as_ref()),
            mode,
            expected_directory: None,
            probable_directories: [None; 2],
            target_ancestors: Vec::new(),
        };
        let mut move_lock = None;
        while let RenameOutcome::NeedsMoveLock(directories) =
            self.try_rename(&request, &mut move_lock).await?
        {
            let move_lock = move_lock.get_or_insert_with(|| self.create_move_lock());
            Box::pin(move_lock.lock_directories(&directories)).await?;
        }
        Ok(())
    }

    /// One attempt of [`rename`](Self::rename), for a caller that must control its wait for other clients. A rename that is
    /// applied consumes `move_lock`.
    pub async fn try_rename(
        &self,
        request: &RenameRequest<'_>,
        move_lock: &mut Option<MoveLock>,
    ) -> Result<RenameOutcome> {
        let &RenameRequest {
            source: (parent, name),
            target: (new_parent, new_name),
            mode,
            expected_directory,
            ..
        } = request;
        let source_key = Entry::build_key(parent, name)?;
        let target_key = Entry::build_key(new_parent, new_name)?;
        if move_lock.is_none() {
            *move_lock =
                self.shared.client.prefetch_move_lock(request.probable_directories.into_iter().flatten());
        }
        move_lock.iter_mut().filter(|_| expected_directory.is_some()).for_each(MoveLock::extend_exclusion);
        let mut renamed = None;
        let rename = |operation: &mut Operation<'_>| {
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
                return Ok(RenameStep::Applied { replaced: None, moved: [None; 2] });
            }
            if self.shared.losses.has_failed_writeback(source.inode) {
                return Ok(RenameStep::HasFailedWriteback(source.inode));
            }
            ensure(!is_ancestor(operation, source, parent, new_parent)?, libc::EINVAL)?;
            let moved = [Some(source), target.filter(|_| mode == RenameMode::Exchange)].map(|entry| {
                let directory = entry.filter(|entry| entry.is_directory())?.inode;
                Some((directory, operation.get_move_lock_state(move_lock.as_ref(), directory)))
            });
            if moved.iter().flatten().any(|(_, state)| *state == MoveLockState::Waiting) {
                // The revocations make the other users report, so that the move lock asks all of them at once.
                let lock_directory =
                    |&(directory, _)| Ok(Inode::load(operation, directory, LockMode::Exclusive)?.number);
                let directories = moved.iter().flatten().map(lock_directory).collect::<Result<_>>()?;
                return Ok(RenameStep::NeedsMoveLock(directories));
            }

            if move_lock.is_some() && moved.iter().any(Option::is_some) {
                operation.declare_announced_change();
            }

            let mut replaced = None;
            match target {
                Some(target) if mode == RenameMode::Exchange => {
                    ensure(!is_ancestor(operation, target, new_parent, parent)?, libc::EINVAL)?;
                    self.move_inode(
                        operation,
                        target,
                        (&target_directory, new_name),
                        &source_directory,
                        &source_key,
                    )?;
                }
                Some(target) => {
                    ensure(!is_ancestor(operation, target, new_parent, parent)?, libc::ENOTEMPTY)?;
                    replaced = Some(self.unlink_inode(
                        operation,
                        (&target_directory, new_name),
                        target,
                        source.is_directory(),
                    )?);
                    operation.delete(source_key.clone())?;
                }
                None => operation.delete(source_key.clone())?,
            }
            self.move_inode(operation, source, (&source_directory, name), &target_directory, &target_key)?;
            operation.touch_directory(parent)?;
            if new_parent != parent {
                operation.touch_directory(new_parent)?;
            }
            let exchanged = target.filter(|_| mode == RenameMode::Exchange).unwrap_or(source);
            renamed = Some((operation.get_transaction(), [source.inode, exchanged.inode]));
            Ok(RenameStep::Applied { replaced, moved })
        };
        let step = self.run_change(&[parent, new_parent], rename).await?;
        let (replaced, moved) = match step {
            RenameStep::Applied { replaced, moved } => (replaced, moved),
            RenameStep::NeedsMoveLock(directories) => return Ok(RenameOutcome::NeedsMoveLock(directories)),
            RenameStep::HasFailedWriteback(inode) => {
                self.shared.losses.report_failed_writeback(inode)?;
                return Box::pin(self.try_rename(request, move_lock)).await;
            }
        };
        if let Some((transaction, inodes)) = renamed {
            self.shared.record_change(transaction, self.caller, &inodes);
        }
        if let Some(move_lock) = move_lock.take() {
            let ancestor_keys = request
                .target_ancestors
                .iter()
                .filter_map(|(parent, name)| Entry::build_key(*parent, name).ok());
            let entry_keys = [[target_key].into_iter().chain(ancestor_keys).collect(), vec![source_key]];
            let moves = (moved.into_iter().zip(entry_keys))
                .filter_map(|(moved, keys)| moved.map(|(directory, state)| (directory, keys, state)));
            Box::pin(move_lock.announce_moves(moves.collect())).await;
        }
        let Some((unlinked, cleanup)) = replaced else { return Ok(RenameOutcome::Renamed(None)) };
        self.finish_cleanup(cleanup).await;
        Ok(RenameOutcome::Renamed(Some(unlinked)))
    }

    /// Writes `entry` under `new_key`, and updates its inode's ctime, project and parent pointer.
    fn move_inode(
        &self,
        operation: &mut Operation<'_>,
        entry: Entry,
        old_location: (&Inode, &OsStr),
        new_parent: &Inode,
        new_key: &Key,
    ) -> Result<()> {
        let mut inode = Inode::load(operation, entry.inode, LockMode::Exclusive)?;
        self.check_removal(operation, old_location, &inode)?;
        inode.update_project_for_move(operation, old_location.0, new_parent)?;
        if inode.is_directory() && inode.parent() != new_parent.number {
            self.check_parent_change(operation, old_location, &inode)?;
            inode.value.parent_or_device = new_parent.number.0;
        }
        inode.update_ctime(operation);
        inode.store(operation)?;
        entry.store(operation, new_key)
    }
}
