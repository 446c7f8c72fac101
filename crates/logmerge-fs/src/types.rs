//! Arguments and results of file system operations.

use std::ffi::OsString;

use logmerge_format::{InodeNumber, InodeValue, Timestamp};

/// The largest file size.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
/// The longest symlink target: `PATH_MAX` without the terminator.
pub const MAX_SYMLINK_BYTES: usize = 4095;

pub(crate) const PERMISSION_MASK: u32 = 0o7777;

/// The discriminant is `st_mode >> 12`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum FileType {
    Fifo = 1,
    CharacterDevice = 2,
    Directory = 4,
    BlockDevice = 6,
    Regular = 8,
    Symlink = 10,
    Socket = 12,
}

impl FileType {
    /// Parses `st_mode >> 12`, which is also `d_type`.
    pub fn from_code(code: u8) -> Option<Self> {
        use FileType::*;
        [Regular, Directory, Symlink, Fifo, Socket, CharacterDevice, BlockDevice]
            .into_iter()
            .find(|file_type| *file_type as u8 == code)
    }

    pub fn is_device(self) -> bool {
        matches!(self, Self::BlockDevice | Self::CharacterDevice)
    }
}

/// The result of `stat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attributes {
    pub inode: InodeNumber,
    pub file_type: FileType,
    /// The low 12 bits of `st_mode`.
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
    /// 1 for every linked directory.
    pub link_count: u32,
    pub size_bytes: u64,
    /// Bytes stored, which excludes holes.
    pub allocated_bytes: u64,
    /// The device number of a device file, otherwise 0.
    pub device: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
}

impl Attributes {
    pub(crate) fn new(inode: InodeNumber, file_type: FileType, value: &InodeValue) -> Self {
        Self {
            inode,
            file_type,
            permissions: value.mode & PERMISSION_MASK,
            uid: value.uid,
            gid: value.gid,
            link_count: value.link_count,
            size_bytes: value.size_bytes,
            allocated_bytes: value.allocated_bytes,
            device: if file_type.is_device() { value.parent_or_device } else { 0 },
            atime: value.atime,
            mtime: value.mtime,
            ctime: value.ctime,
        }
    }
}

/// A user and a group. The default is root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    pub uid: u32,
    pub gid: u32,
}

impl Owner {
    /// The effective user and group of this process.
    pub fn for_process() -> Self {
        Self { uid: rustix::process::geteuid().as_raw(), gid: rustix::process::getegid().as_raw() }
    }
}

/// The permissions and owner of a new inode. A setgid parent directory overrides the group.
///
/// Bare permission bits convert to this type: `file_system.mkdir(parent, "name", 0o755)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreateOptions {
    pub permissions: u32,
    /// `None` is [`Options::owner`](crate::Options::owner).
    pub owner: Option<Owner>,
}

impl From<u32> for CreateOptions {
    fn from(permissions: u32) -> Self {
        Self { permissions, owner: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeChange {
    Now,
    At(Timestamp),
}

/// `chmod`, `chown`, `truncate` and `utimensat` as one atomic change. `None` keeps the current value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttributeChanges {
    pub permissions: Option<u32>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size_bytes: Option<u64>,
    pub atime: Option<TimeChange>,
    pub mtime: Option<TimeChange>,
    /// Clears setuid, and setgid if the file is group-executable.
    pub clear_setid: bool,
}

/// What `rename` does with an existing destination.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RenameMode {
    #[default]
    Replace,
    /// Fails with `EEXIST`.
    NoReplace,
    /// Swaps it with the source. The destination must exist.
    Exchange,
}

/// The precondition of `set_xattr`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum XattrMode {
    #[default]
    CreateOrReplace,
    /// Fails with `EEXIST` if the attribute exists.
    Create,
    /// Fails with `ENODATA` if the attribute does not exist.
    Replace,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    pub name: OsString,
    pub inode: InodeNumber,
    pub file_type: FileType,
}
