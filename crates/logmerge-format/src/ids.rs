//! Identifiers. None is ever reused (I6).

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// One registration of a client. A fenced client rejoins under a new id.
    ClientId(u64)
}
define_id! {
    /// A store's index in the cluster.
    StoreId(u32)
}
define_id! {
    /// A sequence of blocks with one writer.
    SegmentId(u64)
}
define_id! {
    /// A log tree. The server assigns the id at the tree's first commit.
    TreeId(u64)
}
define_id! {
    /// A snapshot of the file system. A later one has a higher id.
    SnapshotId(u64)
}
define_id! {
    /// One execution of a merge task or of a splice.
    AttemptId(u64)
}
define_id! {
    /// 65,536 consecutive inode numbers, allocated to one client. Group 0 is reserved.
    InodeGroup(u64)
}
define_id! {
    /// The inode group in the high 48 bits and the index within the group in the low 16.
    InodeNumber(u64)
}

impl InodeNumber {
    /// Not a file: the orphan items are stored under this number.
    pub const ORPHAN_LIST: Self = Self(0);
    pub const ROOT: Self = Self(1);

    pub const fn new(group: InodeGroup, index: u16) -> Self {
        Self(group.0 << 16 | index as u64)
    }

    pub const fn group(self) -> InodeGroup {
        InodeGroup(self.0 >> 16)
    }

    pub const fn index(self) -> u16 {
        self.0 as u16
    }
}
