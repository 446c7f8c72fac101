//! What an inode is charged, to whom, and the differences that changes make.

use std::fmt;
use std::ops::{Add, AddAssign, Neg, Sub};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::InodeValue;

/// Names a directory tree whose usage is counted. 0 is no project. An id is reused only when no inode has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ProjectId(pub u32);

impl ProjectId {
    pub const NONE: Self = Self(0);
    /// The highest id that fits in an inode's flags.
    pub const MAX: Self = Self(u32::MAX >> InodeValue::PROJECT_ID_SHIFT);
}

/// An account that inodes are charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum QuotaId {
    User(u32),
    Group(u32),
    /// Never [`ProjectId::NONE`].
    Project(ProjectId),
}

impl fmt::Display for QuotaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::User(uid) => write!(formatter, "user {uid}"),
            Self::Group(gid) => write!(formatter, "group {gid}"),
            Self::Project(project_id) => write!(formatter, "project {}", project_id.0),
        }
    }
}

/// A total, or a difference of totals. Its arithmetic wraps, so that sums do not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The sum of [`InodeValue::allocated_bytes`].
    pub bytes: i64,
    pub inodes: i64,
}

impl Usage {
    pub const ZERO: Self = Self { bytes: 0, inodes: 0 };
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes.wrapping_add(other.bytes), inodes: self.inodes.wrapping_add(other.inodes) }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for Usage {
    type Output = Self;

    fn neg(self) -> Self {
        Self { bytes: self.bytes.wrapping_neg(), inodes: self.inodes.wrapping_neg() }
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

/// Differences of usage, ascending by id and without zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UsageDeltas(SmallVec<[(QuotaId, Usage); 3]>);

impl UsageDeltas {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (QuotaId, Usage)> + '_ {
        self.0.iter().copied()
    }

    pub fn get(&self, id: QuotaId) -> Usage {
        self.find_index(id).map_or(Usage::ZERO, |index| self.0[index].1)
    }

    pub fn add_delta(&mut self, id: QuotaId, delta: Usage) {
        match self.find_index(id) {
            Ok(index) if self.0[index].1 == -delta => drop(self.0.remove(index)),
            Ok(index) => self.0[index].1 += delta,
            Err(index) if delta != Usage::ZERO => self.0.insert(index, (id, delta)),
            Err(_) => {}
        }
    }

    pub fn add_deltas(&mut self, other: &Self) {
        other.iter().for_each(|(id, delta)| self.add_delta(id, delta));
    }

    pub fn subtract_deltas(&mut self, other: &Self) {
        other.iter().for_each(|(id, delta)| self.add_delta(id, -delta));
    }

    /// Adds the effect of replacing the inode item `old` by `new`. `None` is an absent item.
    pub fn add_inode_change(&mut self, old: Option<&InodeValue>, new: Option<&InodeValue>) {
        old.iter().flat_map(|inode| inode.iter_charges()).for_each(|(id, usage)| self.add_delta(id, -usage));
        new.iter().flat_map(|inode| inode.iter_charges()).for_each(|(id, usage)| self.add_delta(id, usage));
    }

    fn find_index(&self, id: QuotaId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&id, |(id, _)| *id)
    }
}

/// The fields of an inode that the creation or removal of a project changes, none of which `stat` shows. The default is that of an
/// inode outside all projects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProjectState {
    flags: u32,
    /// A directory's `size_bytes`.
    mark: u64,
}

impl InodeValue {
    /// The flags from this bit on are the project id.
    const PROJECT_ID_SHIFT: u32 = 13;
    const PROJECT_FLAGS: u32 = u32::MAX << Self::PROJECT_ID_SHIFT | Self::PROJECT_TOP | Self::PROJECT_REMOVAL;

    pub fn get_project_state(&self) -> ProjectState {
        let mark = if self.is_directory() { self.size_bytes } else { 0 };
        ProjectState { flags: self.flags & Self::PROJECT_FLAGS, mark }
    }

    pub fn with_project_state(self, state: ProjectState) -> Self {
        let size_bytes = if self.is_directory() { state.mark } else { self.size_bytes };
        Self { flags: self.flags & !Self::PROJECT_FLAGS | state.flags, size_bytes, ..self }
    }

    /// The project id of this directory's new inodes.
    pub fn get_child_project_id(&self) -> ProjectId {
        if self.flags & Self::PROJECT_REMOVAL != 0 { ProjectId::NONE } else { self.get_project_id() }
    }

    pub fn get_project_id(&self) -> ProjectId {
        ProjectId(self.flags >> Self::PROJECT_ID_SHIFT)
    }

    pub fn set_project_id(&mut self, project_id: ProjectId) {
        assert!(project_id <= ProjectId::MAX, "project_id is out of range (project_id={})", project_id.0);
        self.flags =
            self.flags & ((1 << Self::PROJECT_ID_SHIFT) - 1) | project_id.0 << Self::PROJECT_ID_SHIFT;
    }

    /// Yields the ids that the inode is charged to, in ascending order, each with the same usage.
    pub fn iter_charges(&self) -> impl Iterator<Item = (QuotaId, Usage)> + use<> {
        let usage = Usage { bytes: self.allocated_bytes as i64, inodes: 1 };
        let project_id = Some(self.get_project_id()).filter(|id| *id != ProjectId::NONE);
        let ids = [QuotaId::User(self.uid), QuotaId::Group(self.gid)].into_iter();
        ids.chain(project_id.map(QuotaId::Project)).map(move |id| (id, usage))
    }
}
