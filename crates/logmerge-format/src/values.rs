//! Item values. A symlink or xattr value is its raw bytes, and an orphan value is empty.

use bytes::Bytes;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{ClientId, FormatError, HybridTime, InodeNumber, Key, KeyRange};

const _: () = assert!(cfg!(target_endian = "little"), "values are stored in native, little-endian layout");

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// A value whose encoding is its packed in-memory layout.
pub trait FixedValue: FromBytes + IntoBytes + Immutable + Copy + Send + 'static {
    fn encode(&self) -> Bytes {
        /// Shares one allocation with the reference count, which a `Vec` would get at its first clone.
        struct Owner<T>(T);

        impl<T: FixedValue> AsRef<[u8]> for Owner<T> {
            fn as_ref(&self) -> &[u8] {
                self.0.as_bytes()
            }
        }

        Bytes::from_owner(Owner(*self))
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        Self::read_from_bytes(bytes).map_err(|_| {
            FormatError(format!(
                "wrong value length (expected={}, actual={})",
                size_of::<Self>(),
                bytes.len()
            ))
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl Timestamp {
    /// The inverse of `Timestamp::from`. `None` before 1970, after 2554, or if `nanoseconds` is a second or more.
    #[inline]
    pub fn to_hybrid_time(self) -> Option<HybridTime> {
        let nanoseconds =
            Some(u64::from(self.nanoseconds)).filter(|&count| count < NANOSECONDS_PER_SECOND)?;
        u64::try_from(self.seconds).ok()?.checked_mul(NANOSECONDS_PER_SECOND)?.checked_add(nanoseconds)
    }
}

impl From<HybridTime> for Timestamp {
    fn from(time: HybridTime) -> Self {
        Self {
            seconds: (time / NANOSECONDS_PER_SECOND) as i64,
            nanoseconds: (time % NANOSECONDS_PER_SECOND) as u32,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct InodeValue {
    /// File type and permission bits, as in `st_mode`.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    /// 1 for a linked directory; 0 for an orphan.
    pub link_count: u32,
    /// `InodeValue::HAS_*` bits, and above them the project id.
    pub flags: u32,
    /// Of a directory, 0 unless its descendants are getting another project id.
    pub size_bytes: u64,
    /// Sum of the lengths of the stored chunks.
    pub allocated_bytes: u64,
    /// The parent's inode number for a directory, the device number for a device, the offset of the first chunk
    /// still to be deleted under `TRUNCATION_PENDING`. Any other regular file has an earlier ctime since which only its
    /// attributes have changed, in nanoseconds, or 0.
    pub parent_or_device: u64,
    pub atime: Timestamp,
    /// A directory's time item, where one exists, overrides this field.
    pub mtime: Timestamp,
    /// A directory's ctime is the later of this field and that of its time item.
    pub ctime: Timestamp,
}

impl InodeValue {
    /// The inode may have xattr items. Without this bit it has none, which saves a read.
    pub const HAS_XATTRS: u32 = 1;
    /// Chunks that start at or past `size_bytes` remain to be deleted, and an orphan item lists the inode.
    pub const TRUNCATION_PENDING: u32 = 2;
    /// The pending truncation is part of the inode's deletion, so the inode can no longer be opened.
    pub const DELETION_PENDING: u32 = 4;
    /// An `O_TMPFILE` inode that has never had a name. No other orphan can be linked.
    pub const LINKABLE: u32 = 8;
    /// The file has only its first chunk, which references no block. Deleting it therefore needs no read.
    pub const HAS_ONLY_INLINE_DATA: u32 = 16;
    /// The inode may have [`AppendReceipt`] items.
    pub const HAS_APPEND_RECEIPTS: u32 = 1 << 8;
    /// The inode has, or once had, an access ACL.
    pub const HAS_ACCESS_ACL: u32 = 64;
    /// The directory has, or once had, a default ACL.
    pub const HAS_DEFAULT_ACL: u32 = 128;
    /// The directory is the top of its project.
    pub const PROJECT_TOP: u32 = 1 << 9;
    /// With `PROJECT_TOP`: the project is being removed, so new inodes get no project id.
    pub const PROJECT_REMOVAL: u32 = 1 << 10;

    pub fn is_directory(&self) -> bool {
        self.mode >> 12 == u32::from(EntryValue::DIRECTORY_FILE_TYPE)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct EntryValue {
    pub inode: u64,
    /// `st_mode >> 12`, as in `d_type`.
    pub file_type: u8,
}

impl EntryValue {
    pub const DIRECTORY_FILE_TYPE: u8 = 4;

    pub fn is_directory(&self) -> bool {
        self.file_type == Self::DIRECTORY_FILE_TYPE
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct DirectoryTimeValue {
    /// Equal to the item's sequence.
    pub ctime: HybridTime,
    pub mtime: Timestamp,
}

impl DirectoryTimeValue {
    /// The value after a change of the directory's names at `time`.
    pub fn for_modification(time: HybridTime) -> Self {
        Self { ctime: time, mtime: time.into() }
    }
}

/// The last forwarded append of a client to a file, which only format version 2 wrote. Its key is that of an xattr whose
/// name no user can set.
///
/// Clients whose ids are equal modulo `SLOT_COUNT` share a key, which the first of them keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct AppendReceipt {
    pub client_id: u64,
    pub number: u64,
    pub offset: u64,
}

impl AppendReceipt {
    pub const SLOT_COUNT: u16 = 1 << 14;
    /// Sorts after every real name.
    const NAME_PREFIX: u8 = 0xff;

    pub fn build_key(inode: InodeNumber, client_id: ClientId) -> Key {
        let [high, low] = (client_id.0 as u16 % Self::SLOT_COUNT).to_be_bytes();
        Key::for_xattr(inode, &[Self::NAME_PREFIX, high, low])
    }

    /// The keys of all receipts of `inode`.
    pub fn build_key_range(inode: InodeNumber) -> KeyRange {
        KeyRange::new(Key::for_xattr(inode, &[Self::NAME_PREFIX]), KeyRange::for_attributes(inode).end)
    }
}

impl FixedValue for AppendReceipt {}
impl FixedValue for InodeValue {}
impl FixedValue for EntryValue {}
impl FixedValue for DirectoryTimeValue {}
