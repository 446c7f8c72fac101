//! The parts of requests and replies for which the library has no type.

use logmerge_fs::{Attributes, Bytes, FileType, InodeNumber, Timestamp};

/// Inode numbers are never reused (I6).
pub const GENERATION: u64 = 0;
/// The kernel's flag for the open of `execve`.
pub const FMODE_EXEC: i32 = 0x20;

/// Rises with each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileHandle(pub u64);

/// The flags of `open(2)`.
#[derive(Clone, Copy)]
pub struct OpenFlags(pub i32);

impl OpenFlags {
    pub fn is_readable(self) -> bool {
        self.0 & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn is_writable(self) -> bool {
        matches!(self.0 & libc::O_ACCMODE, libc::O_WRONLY | libc::O_RDWR)
    }

    /// The union of `R_OK`, `W_OK` and `X_OK` that the open needs.
    pub fn to_access_mask(self) -> i32 {
        if self.0 & FMODE_EXEC != 0 {
            return libc::X_OK;
        }
        let writes = self.is_writable() || self.0 & libc::O_TRUNC != 0;
        i32::from(self.is_readable()) * libc::R_OK + i32::from(writes) * libc::W_OK
    }
}

/// How the kernel is to treat a new handle.
#[derive(Clone, Copy, Debug, Default)]
pub struct OpenMode {
    pub uses_direct_io: bool,
    pub keeps_pages: bool,
    pub omits_flush: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum SeekTarget {
    Data,
    Hole,
}

pub struct WriteRequest {
    pub handle: FileHandle,
    pub offset: u64,
    pub data: Bytes,
    pub open_flags: i32,
    /// Whether the kernel has copied `data` to its pages.
    pub is_buffered: bool,
    pub clears_setid: bool,
}

/// A reply that the watchdog can make the kernel refuse.
#[derive(Clone, Copy)]
pub enum CancellableReply<'a> {
    /// To a READ.
    Data(&'a [Bytes]),
    /// To a GETATTR or SETATTR.
    Attributes(&'a Attributes),
    /// To a GETATTR, with a TTL of under a second. That is 0 if the lease has expired when the reply is written.
    CachedAttributes(&'a Attributes, std::time::Duration),
    /// To a LINK.
    Entry(&'a Attributes),
}

pub fn build_placeholder_attributes(inode: InodeNumber, file_type: FileType, permissions: u32) -> Attributes {
    let time = Timestamp { seconds: 0, nanoseconds: 0 };
    Attributes {
        inode,
        file_type,
        permissions,
        uid: 0,
        gid: 0,
        link_count: 1,
        size_bytes: 0,
        allocated_bytes: 0,
        device: 0,
        atime: time,
        mtime: time,
        ctime: time,
    }
}
