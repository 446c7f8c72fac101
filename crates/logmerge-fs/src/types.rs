//! Arguments and results of file system operations.

use std::ffi::OsString;

use logmerge_format::{DirectoryTimeValue, InodeNumber, InodeValue, Timestamp};

/// The largest file size.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
/// The longest symlink target: `PATH_MAX` without the terminator.
pub const MAX_SYMLINK_BYTES: usize = 4095;

pub(crate) const PERMISSION_MASK: u32 = 0o7777;

/// The discriminant is `st_mode >> 12`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum FileType {
    /// `S_IFIFO`
    Fifo = 1,
    /// `S_IFCHR`
    CharacterDevice = 2,
    /// `S_IFDIR`
    Directory = 4,
    /// `S_IFBLK`
    BlockDevice = 6,
    /// `S_IFREG`
    Regular = 8,
    /// `S_IFLNK`
    Symlink = 10,
    /// `S_IFSOCK`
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

    /// Whether an inode of this type has a device number.
    pub fn is_device(self) -> bool {
        matches!(self, Self::BlockDevice | Self::CharacterDevice)
    }
}

/// The result of `stat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attributes {
    /// The same on every client, and never reused.
    pub inode: InodeNumber,
    /// The high bits of `st_mode`.
    pub file_type: FileType,
    /// The low 12 bits of `st_mode`.
    pub permissions: u32,
    /// The owner's user id.
    pub uid: u32,
    /// The owner's group id.
    pub gid: u32,
    /// 1 for every linked directory.
    pub link_count: u32,
    /// The length of a file or of a symlink's target. 0 for a directory.
    pub size_bytes: u64,
    /// Bytes stored, which excludes holes.
    pub allocated_bytes: u64,
    /// The device number of a device file, otherwise 0.
    pub device: u64,
    /// The access time. Reads do not update it.
    pub atime: Timestamp,
    /// The time of the last change to the contents.
    pub mtime: Timestamp,
    /// The time of the last change to the contents or the attributes.
    pub ctime: Timestamp,
}

impl Attributes {
    /// The unit of `st_blocks`.
    pub const SECTOR_BYTES: u64 = 512;

    /// The attributes in an inode item.
    pub fn new(inode: InodeNumber, file_type: FileType, value: &InodeValue) -> Self {
        Self {
            inode,
            file_type,
            permissions: value.mode & PERMISSION_MASK,
            uid: value.uid,
            gid: value.gid,
            link_count: value.link_count,
            size_bytes: if file_type == FileType::Directory { 0 } else { value.size_bytes },
            allocated_bytes: value.allocated_bytes,
            device: if file_type.is_device() { value.parent_or_device } else { 0 },
            atime: value.atime,
            mtime: value.mtime,
            ctime: value.ctime,
        }
    }

    /// Returns `st_blocks`.
    pub fn count_sectors(&self) -> u64 {
        self.allocated_bytes.div_ceil(Self::SECTOR_BYTES)
    }

    /// Applies `time`, which is the time item if this is a directory that has one.
    pub fn with_directory_time(self, time: Option<DirectoryTimeValue>) -> Self {
        time.map_or(self, |time| Self { mtime: time.mtime, ctime: self.ctime.max(time.ctime.into()), ..self })
    }
}

/// A user and a group. The default is root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    /// The user id.
    pub uid: u32,
    /// The group id.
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
    /// The low 12 bits of `st_mode`.
    pub permissions: u32,
    /// Removed from `permissions`, unless the directory has a default ACL.
    pub umask: u32,
    /// `None` is [`Options::owner`](crate::Options::owner).
    pub owner: Option<Owner>,
}

impl From<u32> for CreateOptions {
    fn from(permissions: u32) -> Self {
        Self { permissions, umask: 0, owner: None }
    }
}

/// A new atime or mtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeChange {
    /// The time of the operation.
    Now,
    /// The given time.
    At(Timestamp),
}

/// `chmod`, `chown`, `truncate` and `utimensat` as one atomic change. `None` keeps the current value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttributeChanges {
    /// The new low 12 bits of `st_mode`.
    pub permissions: Option<u32>,
    /// The new owner's user id.
    pub uid: Option<u32>,
    /// The new owner's group id.
    pub gid: Option<u32>,
    /// The new length of a regular file. Added bytes read as zeros.
    pub size_bytes: Option<u64>,
    /// The new access time.
    pub atime: Option<TimeChange>,
    /// The new modification time.
    pub mtime: Option<TimeChange>,
    /// Clears setuid, and setgid if the file is group-executable or a mount's caller is outside its group.
    pub clear_setid: bool,
}

/// What `rename` does with an existing destination.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RenameMode {
    /// Replaces it atomically.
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
    /// No precondition.
    #[default]
    CreateOrReplace,
    /// Fails with `EEXIST` if the attribute exists.
    Create,
    /// Fails with `ENODATA` if the attribute does not exist.
    Replace,
}

/// One name in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    /// The name, without its directory's path.
    pub name: OsString,
    /// The inode that the name refers to.
    pub inode: InodeNumber,
    /// The type of that inode.
    pub file_type: FileType,
}

/// An inode directly after the removal of one of its names.
#[derive(Clone, Copy, Debug)]
pub struct UnlinkedInode {
    /// With the decremented link count.
    pub attributes: Attributes,
    /// Whether it has neither a name nor an open, which makes `attributes` final.
    pub is_deleted: bool,
}
