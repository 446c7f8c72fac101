//! Gives every inode below a project's top the top's id for new inodes, while other clients change the tree.
//!
//! 1. A directory gets the id and a [mark](crate::project_rules) before it is listed, so the inodes that are created or moved
//!    there meanwhile get the id too.
//! 2. Its entries are listed in batches, and the marked directories among them are walked.
//! 3. Its mark is cleared, unless it was renewed since the listing began. Then step 2 is repeated.
//!
//! The marks are the only state. Any number of walks may run, and a new one skips the subtrees that earlier ones have completed.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, Key, KeyKind, KeyRange, ProjectId};

use crate::inode::{Entry, Inode};
use crate::{Error, FileSystem, Result};

/// The entries of one operation, which locks all their inodes.
const BATCH_ENTRY_COUNT: usize = 128;
const MAX_CONCURRENT_OPERATIONS: usize = 16;

pub(crate) fn build_busy_error(directory: InodeNumber) -> Error {
    Error::new(libc::EBUSY, format!("another command is changing the project (directory_inode={directory})"))
}

/// The progress in one directory.
#[derive(Clone)]
struct Listing {
    directory: InodeNumber,
    /// The directory's mark when the listing began, or 0 before that.
    mark: u64,
    /// `None` after the last entry.
    next_key: Option<Key>,
}

struct Task {
    listing: Listing,
    /// Continues when its last child has finished.
    parent: Option<Arc<Task>>,
}

impl Task {
    fn new(directory: InodeNumber, parent: Option<Arc<Task>>) -> Self {
        Self { listing: Listing { directory, mark: 0, next_key: None }, parent }
    }
}

enum Step {
    Listed { listing: Listing, marked_directories: Vec<InodeNumber> },
    Finished,
    FoundProject(InodeNumber),
}

#[derive(Clone, Copy)]
pub(crate) struct ProjectWalk {
    pub top: InodeNumber,
    pub project_id: ProjectId,
    pub is_removal: bool,
}

impl ProjectWalk {
    /// Returns the top of another project, if one below this one's has stopped an assignment. A removal skips it.
    pub async fn walk_tree(self, file_system: &FileSystem) -> Result<Option<InodeNumber>> {
        let mut ready_tasks = vec![Task::new(self.top, None)];
        let mut running_steps = FuturesUnordered::new();
        loop {
            while running_steps.len() < MAX_CONCURRENT_OPERATIONS
                && let Some(Task { listing, parent }) = ready_tasks.pop()
            {
                // After a lost step, `run_change` refuses the steps that rely on it.
                running_steps.push(async move {
                    let step = file_system.run_change(&[], |operation| self.run_step(operation, &listing));
                    (step.await, parent)
                });
            }
            let Some((step, parent)) = running_steps.next().await else { return Ok(None) };
            let continued_task = match step? {
                Step::FoundProject(top) => return Ok(Some(top)),
                Step::Finished => parent,
                Step::Listed { listing, marked_directories } => {
                    let task = Arc::new(Task { listing, parent });
                    let create_child = |directory| Task::new(directory, Some(task.clone()));
                    ready_tasks.extend(marked_directories.into_iter().map(create_child));
                    Some(task)
                }
            };
            ready_tasks.extend(continued_task.and_then(Arc::into_inner));
        }
    }

    fn get_new_id(self) -> ProjectId {
        if self.is_removal { ProjectId::NONE } else { self.project_id }
    }

    fn run_step(self, operation: &mut Operation<'_>, listing: &Listing) -> Result<Step> {
        operation.declare_project_change();
        let Some(top) = Inode::find(operation, self.top, LockMode::Shared)? else {
            return Ok(Step::Finished);
        };
        if top.get_child_project_id() != self.get_new_id() {
            return Err(build_busy_error(self.top));
        }
        let directory = Inode::find(operation, listing.directory, LockMode::Shared)?;
        let is_due = |directory: &Inode| {
            top.value.get_project_id() == self.project_id
                && directory.is_marked()
                && directory.value.link_count > 0
        };
        let Some(mut directory) = directory.filter(is_due) else { return Ok(Step::Finished) };
        let mut listing = listing.clone();
        let mut keys = KeyRange::for_kind(directory.number, KeyKind::DirectoryEntry);
        match listing.next_key.take() {
            Some(next_key) => keys.start = next_key,
            None if listing.mark != directory.get_mark() => listing.mark = directory.get_mark(),
            None => {
                directory.clear_mark();
                if directory.has_flag(InodeValue::PROJECT_REMOVAL) {
                    directory.value.flags &= !(InodeValue::PROJECT_TOP | InodeValue::PROJECT_REMOVAL);
                    directory.value.set_project_id(ProjectId::NONE);
                }
                return directory.store(operation).map(|()| Step::Finished);
            }
        }
        let items = operation.scan(&keys, LockMode::Shared, BATCH_ENTRY_COUNT)?;
        listing.next_key = items.get(BATCH_ENTRY_COUNT - 1).map(|(key, _)| key.to_successor());
        let entries: Vec<Entry> =
            items.iter().map(|(_, value)| Entry::decode(value)).collect::<Result<_>>()?;
        for entry in &entries {
            operation.declare_read(&Key::for_inode(entry.inode), LockMode::Exclusive);
        }
        let mut marked_directories = Vec::new();
        for entry in entries {
            match Inode::find(operation, entry.inode, LockMode::Exclusive)? {
                Some(inode) if inode.is_project_top() && !self.is_removal => {
                    return Ok(Step::FoundProject(inode.number));
                }
                Some(mut inode) if !inode.is_project_top() => {
                    self.update_inode(operation, &mut inode)?;
                    marked_directories
                        .extend((inode.is_directory() && inode.is_marked()).then_some(inode.number));
                }
                _ => {}
            }
        }
        Ok(Step::Listed { listing, marked_directories })
    }

    fn update_inode(self, operation: &mut Operation<'_>, inode: &mut Inode) -> Result<()> {
        let old_id = inode.value.get_project_id();
        let has_link_in_other_project = !inode.is_directory() && old_id != self.project_id;
        if old_id == self.get_new_id() || self.is_removal && has_link_in_other_project {
            return Ok(());
        }
        inode.value.set_project_id(self.get_new_id());
        if inode.is_directory() {
            inode.renew_mark(operation);
        }
        inode.store(operation)
    }
}
