//! The logged form of an operation's reads and writes.

use bytes::Bytes;
use logmerge_format::{
    DirectoryTimeValue, FixedValue, InodeNumber, InodeValue, Key, KeyKind, KeyRange, ProjectState,
};
use logmerge_rpc::messages::LockMode;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::IntoBytes;

/// `st_mode >> 12`.
const REGULAR_FILE_TYPE: u32 = 8;

/// Returns `None` unless the item is an inode.
pub(crate) fn decode_inode(key: &Key, value: &Bytes) -> Option<InodeValue> {
    (key.kind() == Some(KeyKind::Inode)).then(|| InodeValue::decode(value).ok())?
}

/// A 63-bit hash of what a read returned, without an inode's [`ProjectState`]. The remaining bit marks an inode without links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    pub(crate) const ABSENT: Self = Self(0);

    pub fn for_item(key: &Key, value: Option<&Bytes>) -> Self {
        let Some(value) = value else { return Self::ABSENT };
        let Some(inode) = decode_inode(key, value) else { return Self(xxh3_64(value) << 1) };
        let hash = xxh3_64(inode.with_project_state(ProjectState::default()).as_bytes());
        Self(hash << 1 | u64::from(inode.link_count == 0))
    }

    /// Omits what a write changes. Returns `None` unless the item is the inode of a regular file.
    pub(crate) fn for_file_permissions(key: &Key, value: Option<&Bytes>) -> Option<Self> {
        let InodeValue { mode, uid, gid, link_count, flags, .. } =
            decode_inode(key, value?)?.with_project_state(ProjectState::default());
        let fields =
            [mode, uid, gid, link_count, flags & !InodeValue::HAS_ONLY_INLINE_DATA].map(u32::to_le_bytes);
        (mode >> 12 == REGULAR_FILE_TYPE)
            .then(|| Self(xxh3_64(fields.as_flattened()) << 1 | u64::from(link_count == 0)))
    }

    /// A sum, so that [`Scan::replace_item`] can update it.
    pub(crate) fn for_items(items: &[(Key, Bytes)]) -> Self {
        let terms = items.iter().map(|(key, value)| Self::for_item(key, Some(value)).to_scan_term(key));
        Self(terms.fold(0, u64::wrapping_add))
    }

    fn to_scan_term(self, key: &Key) -> u64 {
        if self == Self::ABSENT { 0 } else { xxh3_64_with_seed(key.as_bytes(), self.0) << 1 }
    }

    pub(crate) fn is_of_orphan(self) -> bool {
        self.0 & 1 == 1
    }
}

/// What a replay does with an operation whose reads differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Role {
    /// It stops there.
    #[default]
    Call,
    /// It skips the operation.
    Internal,
    /// It writes the data at the new end of the file.
    Append,
    /// Like `Call`, for stores through a mapping, which are older than the operation.
    Writeback,
}

/// All items of `range`, which are fewer than `limit`.
#[derive(Clone, PartialEq)]
pub(crate) struct Scan {
    pub(crate) range: KeyRange,
    pub(crate) mode: LockMode,
    pub(crate) limit: usize,
    pub(crate) fingerprint: Fingerprint,
}

impl Scan {
    /// Follows a write of `key`, which is in the range.
    pub(crate) fn replace_item(&mut self, key: &Key, previous: Fingerprint, next: Fingerprint) {
        let sum = self.fingerprint.0.wrapping_sub(previous.to_scan_term(key));
        self.fingerprint = Fingerprint(sum.wrapping_add(next.to_scan_term(key)));
        self.limit += usize::from(previous == Fingerprint::ABSENT);
    }
}

/// Reads of chunks are no steps: a file's inode item changes with its contents, and every access reads that item.
///
/// A chunk's writes are logged as their arguments, since the resulting chunk can refer to blocks that a later commit frees.
#[derive(Clone, PartialEq)]
pub(crate) enum Step {
    Read {
        key: Key,
        mode: LockMode,
        fingerprint: Fingerprint,
    },
    /// With [`Fingerprint::for_file_permissions`].
    ReadPermissions {
        inode: InodeNumber,
        fingerprint: Fingerprint,
    },
    /// Precedes each read of an inode, if the operation has [declared](crate::Operation::declare_project_change) that.
    ReadProjectState(InodeNumber, ProjectState),
    Scan(Box<Scan>),
    /// No other client had the inode open.
    CheckClosed(InodeNumber),
    /// The listener has had no copy of the file.
    StartCaching(InodeNumber),
    /// The listener has answered from its copy of the item, at unknown times up to here.
    EndCaching {
        key: Key,
        /// Whether the copy has begun with a `StartCaching`. A TTL has not, and can overlap the caching of that file's pages.
        has_start_step: bool,
        fingerprint: Fingerprint,
    },
    /// A further uid whose change the operation may contain.
    AddUid(u32),
    UseDeleteCredit,
    Put(Key, Bytes),
    Delete(Key),
    TouchDirectory(InodeNumber, DirectoryTimeValue),
    SetDirectoryMtime(InodeNumber, DirectoryTimeValue),
    WriteChunk {
        key: Key,
        offset: u32,
        end_offset: u32,
        contents: Bytes,
    },
    ZeroChunk {
        key: Key,
        offset: u32,
        end_offset: u32,
        length: u32,
    },
}

impl Step {
    pub(crate) fn is_write(&self) -> bool {
        use Step::*;
        matches!(
            self,
            Put(..)
                | Delete(_)
                | TouchDirectory(..)
                | SetDirectoryMtime(..)
                | WriteChunk { .. }
                | ZeroChunk { .. }
        )
    }

    pub(crate) fn get_written_key(&self) -> Option<Key> {
        match self {
            Self::Put(key, _)
            | Self::Delete(key)
            | Self::WriteChunk { key, .. }
            | Self::ZeroChunk { key, .. } => Some(key.clone()),
            Self::TouchDirectory(directory, _) | Self::SetDirectoryMtime(directory, _) => {
                Some(Key::for_directory_time(*directory))
            }
            _ => None,
        }
    }

    /// Equal steps have equal hashes.
    pub(crate) fn get_answer_hash(&self) -> u64 {
        match self {
            Self::Read { key, fingerprint: Fingerprint::ABSENT, .. } => xxh3_64(key.as_bytes()),
            Self::Read { fingerprint, .. }
            | Self::ReadPermissions { fingerprint, .. }
            | Self::EndCaching { fingerprint, .. } => fingerprint.0 >> 1,
            Self::Scan(scan) => scan.fingerprint.0 >> 1,
            _ => 0,
        }
    }

    pub(crate) fn compute_size_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Put(_, contents) | Self::WriteChunk { contents, .. } => contents.len(),
                Self::Scan(_) => size_of::<Scan>(),
                _ => 0,
            }
    }
}
