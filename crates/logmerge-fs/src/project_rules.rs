//! Which project an inode belongs to when it gets a name, within one operation.
//!
//! An inode has the project id of its directory. While a [walk](crate::project_walk) gives a tree another id, the inodes that
//! still have the old one are **stale**, and a directory that has the new id and may have stale descendants is **marked**.
//!
//! Invariants: a directory without a mark has only descendants with its id, and the ancestors of a marked directory are marked up
//! to the project's top. So the walk is complete when the top has no mark. An operation that would break either invariant renews the
//! marks of the target directory and its ancestors, and the walk then lists those again.
//!
//! A file that already had a link outside the tree is the exception: it has one id for all its directories.

use logmerge_client::{LockMode, Operation};
use logmerge_format::{FormatError, InodeNumber, InodeValue, Key, ProjectId};
use logmerge_runtime::HashSet;

use crate::error::ensure;
use crate::inode::Inode;
use crate::{Error, Result};

/// A directory and its ancestors, up to the nearest top of a project or else the root.
pub(crate) struct Ancestry(Vec<Inode>);

impl Ancestry {
    pub fn load(operation: &mut Operation<'_>, mut directory: InodeNumber) -> Result<Self> {
        let (mut ancestors, mut visited) = (Vec::new(), HashSet::default());
        while visited.insert(directory) {
            let inode = Inode::load_directory(operation, directory)?;
            let is_last = inode.is_project_top() || directory == InodeNumber::ROOT;
            directory = inode.parent();
            ancestors.push(inode);
            if is_last {
                return Ok(Self(ancestors));
            }
        }
        Err(FormatError(format!("parent pointers form a cycle (inode={directory})")).into())
    }

    pub fn get_project_top(&self) -> Option<&Inode> {
        self.0.last().filter(|inode| inode.is_project_top())
    }

    pub fn contains(&self, directory: InodeNumber) -> bool {
        self.0.iter().any(|inode| inode.number == directory)
    }

    /// The id that a running or interrupted walk gives to these directories.
    fn get_walk_project_id(&self) -> Option<ProjectId> {
        self.get_project_top().filter(|top| top.is_marked()).map(Inode::get_child_project_id)
    }

    fn renew_marks(self, operation: &mut Operation<'_>, project_id: ProjectId) -> Result<()> {
        for inode in &self.0 {
            operation.declare_lock(&Key::for_inode(inode.number), LockMode::Exclusive);
        }
        for mut inode in self.0 {
            if !inode.is_project_top() {
                inode.value.set_project_id(project_id);
            }
            inode.renew_mark(operation);
            inode.store(operation)?;
        }
        Ok(())
    }

    /// Gives the new id of a walk to `file`, which has several links and gets one in this directory.
    fn adopt_file(
        self,
        operation: &mut Operation<'_>,
        file: &mut Inode,
        project_id: ProjectId,
    ) -> Result<()> {
        file.value.set_project_id(project_id);
        if self.0[0].get_child_project_id() == project_id {
            return Ok(());
        }
        self.renew_marks(operation, project_id)
    }
}

impl Inode {
    pub fn is_project_top(&self) -> bool {
        self.has_flag(InodeValue::PROJECT_TOP)
    }

    pub fn get_child_project_id(&self) -> ProjectId {
        self.value.get_child_project_id()
    }

    /// When this directory was last marked, or 0. A directory has no other use for its size. The replay of a walk treats a smaller
    /// size as a removal of data, and so clears no mark after a listing that differs.
    pub fn get_mark(&self) -> u64 {
        self.value.size_bytes
    }

    pub fn is_marked(&self) -> bool {
        self.get_mark() != 0
    }

    pub fn renew_mark(&mut self, operation: &mut Operation<'_>) {
        self.value.size_bytes = operation.read_clock().max(self.get_mark() + 1);
    }

    pub fn clear_mark(&mut self) {
        self.value.size_bytes = 0;
    }

    /// Prepares a rename from the directory `source` to the directory `target`. Fails with `EXDEV` if the inode would change its
    /// project, and is a directory or has other links.
    pub fn update_project_for_move(
        &mut self,
        operation: &mut Operation<'_>,
        source: &Inode,
        target: &Inode,
    ) -> Result<()> {
        if !self.is_directory() && self.value.link_count == 1 {
            self.value.set_project_id(target.get_child_project_id());
            return Ok(());
        }
        if self.is_project_top() {
            return ensure(
                Ancestry::load(operation, target.number)?.get_project_top().is_none(),
                libc::EXDEV,
            );
        }
        let origin = if self.is_directory() { &*self } else { source };
        if origin.get_child_project_id() == target.get_child_project_id() && !origin.is_marked() {
            return Ok(());
        }
        let (source, target) =
            (Ancestry::load(operation, source.number)?, Ancestry::load(operation, target.number)?);
        let [source_top, target_top] = [&source, &target].map(|side| Some(side.get_project_top()?.number));
        ensure(source_top == target_top, libc::EXDEV)?;
        match target.get_walk_project_id() {
            None => Ok(()),
            Some(project_id) if self.is_directory() => target.renew_marks(operation, project_id),
            Some(project_id) => target.adopt_file(operation, self, project_id),
        }
    }

    /// Prepares a further link in the directory `target`. Fails with `EXDEV` if the inode has a name in another project.
    pub fn update_project_for_link(&mut self, operation: &mut Operation<'_>, target: &Inode) -> Result<()> {
        let project_id = self.value.get_project_id();
        if self.value.link_count == 0 || project_id == target.get_child_project_id() {
            self.value.set_project_id(target.get_child_project_id());
            return Ok(());
        }
        // A file has no parent pointer. During a walk, one with the old id or the new one may be in the tree.
        let target = Ancestry::load(operation, target.number)?;
        let may_be_in_tree = project_id == ProjectId::NONE
            || target.get_project_top().is_some_and(|top| top.value.get_project_id() == project_id);
        match target.get_walk_project_id() {
            Some(new_id) if may_be_in_tree => target.adopt_file(operation, self, new_id),
            _ => Err(Error::from_errno(libc::EXDEV)),
        }
    }
}

/// Applies the rules above in a replay, to an inode that a rename or a link has given a name in `target`. `old_value` is the
/// inode before that. Fails with `EXDEV` if a directory now crosses the boundary of a project.
pub(crate) fn repeat_project_update(
    operation: &mut Operation<'_>,
    number: InodeNumber,
    old_value: &InodeValue,
    target: InodeNumber,
) -> Result<()> {
    let mut inode = Inode::load(operation, number, LockMode::Exclusive)?;
    let (old_id, target) = (inode.value.get_project_id(), Inode::load_directory(operation, target)?);
    if inode.is_directory() {
        let source = Inode::load_directory(operation, InodeNumber(old_value.parent_or_device))?;
        return inode.update_project_for_move(operation, &source, &target);
    }
    let takes_target_id = inode.value.link_count == 1
        || match inode.update_project_for_link(operation, &target) {
            // As if the link had preceded the project, which then adopts the file.
            Err(error) if error.errno() == libc::EXDEV => old_id == ProjectId::NONE,
            result => result.map(|()| false)?,
        };
    if takes_target_id {
        inode.value.set_project_id(target.get_child_project_id());
    }
    if inode.value.get_project_id() == old_id { Ok(()) } else { inode.store(operation) }
}
