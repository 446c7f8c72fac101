//! What clients send and get back.
//!
//! The workload's directory holds *groups*. A group is a directory of [`SLOT_COUNT`] *objects*, and an object is
//! a register whose initial value is [`ABSENT`].

use std::fmt;

use serde::{Deserialize, Serialize};

/// Random, so that it identifies the write that stored it. The values of [`ObjectKind::Mode`] repeat.
pub type Value = u64;
pub type GroupId = u64;
/// Identifies one life of a mount process or library client.
pub type ProcessId = u64;

pub const ABSENT: Value = 0;
pub const SLOT_COUNT: u8 = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    /// The name of an immutable file, which is written under a temporary name and renamed.
    File,
    /// The name of a directory that holds such a file.
    Directory,
    /// A file that one `write` overwrites in place.
    Overwritten,
    /// A file of 8-byte records. Its value is their wrapping sum.
    Appended,
    /// The group and other permission bits of the group's directory.
    Mode,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    pub group_id: GroupId,
    pub slot: u8,
}

impl Object {
    pub fn list_group(group_id: GroupId) -> impl Iterator<Item = Self> {
        (0..SLOT_COUNT).map(move |slot| Self { group_id, slot })
    }

    pub fn kind(self) -> ObjectKind {
        match self.slot {
            0..6 => ObjectKind::File,
            6..8 => ObjectKind::Directory,
            8 => ObjectKind::Overwritten,
            9 => ObjectKind::Appended,
            _ => ObjectKind::Mode,
        }
    }

    /// Whether a listing of the group contains the object exactly when it is not [`ABSENT`].
    pub fn is_name(self) -> bool {
        matches!(self.kind(), ObjectKind::File | ObjectKind::Directory)
    }
}

/// The path below the workload's directory.
impl fmt::Display for Object {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.group_id, self.slot)
    }
}

impl fmt::Debug for Object {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} {self}", self.kind())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Write(Value),
    /// Writes only if the object is absent.
    Create(Value),
    Append(Value),
    Remove,
}

impl Change {
    /// Whether the new contents of `object` are written in the directory that all groups share, and renamed from there.
    pub fn uses_temporary_directory(self, object: Object) -> bool {
        object.is_name()
            && matches!(self, Self::Write(value) | Self::Create(value) if value.is_multiple_of(4))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Read(Object),
    Change(Object, Change),
    ListGroup(GroupId),
    ListGroups,
    /// `fsync`.
    Commit,
    /// `logmerge resume` for the thread's uid, or by root for all.
    Resume,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    /// `Create` found the object, or `Remove` did not.
    Unchanged,
    Value(Value),
    /// Bit `slot` is set for each listed object.
    Slots(u16),
    /// Sorted.
    Groups(Vec<GroupId>),
    /// Contents that no write has stored, or a listing with a repeated name.
    Corrupt(String),
    Failed {
        errno: i32,
    },
    /// A change got `ENOENT` and had no effect. The thread's next request creates the directories and repeats it.
    NotFound,
    /// The pages of one read, which is atomic only within a page, had these different values.
    PageValues(Vec<Value>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ThreadId {
    pub process_id: ProcessId,
    pub thread_index: u32,
    pub uid: u32,
}

/// Times are in any unit that the servers' events share. A thread has one request outstanding at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// `client_name` is the `name` of the client's `register` events.
    Start {
        process_id: ProcessId,
        client_name: String,
        /// Whether the client waits at the hard backlog limit, as a mount does.
        waits_for_admission: bool,
        /// Whether the client also makes changes that the history lacks.
        has_unrecorded_changes: bool,
    },
    Invoke {
        thread_id: ThreadId,
        time: u64,
        request: Request,
    },
    Return {
        thread_id: ThreadId,
        time: u64,
        response: Response,
    },
}
