//! Replies that are written without `fuser`.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use fuser::{FileHandle, FopenFlags, RequestId};
use logmerge_fs::{Attributes, Bytes, DirectoryEntry};
use smallvec::SmallVec;

use super::convert::to_fuse_attributes;

/// `fuse_entry_out`
const ENTRY_BYTES: usize = 128;
/// `fuse_dirent` without its name
const DIRENT_BYTES: usize = 24;
const CREATE_REPLY_BYTES: usize = 160;

/// A reply that is sent without `fuser`, which a signal handler cannot call. Its TTLs are 0 unless one is given.
pub struct EncodedReply<'a> {
    bytes: SmallVec<[u8; CREATE_REPLY_BYTES.next_power_of_two()]>,
    /// The header's `error` field, which the kernel reads during the write.
    error: &'a AtomicU32,
}

static NO_ERROR: AtomicU32 = AtomicU32::new(0);

impl<'a> EncodedReply<'a> {
    pub fn with_error(self, error: &'a AtomicU32) -> Self {
        Self { error, ..self }
    }

    /// Appends `data`. Async-signal-safe if that is empty, and leaves `errno` alone.
    pub fn write_to(&self, device: BorrowedFd<'_>, data: &[Bytes]) -> io::Result<()> {
        let to_part = |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr() as _, iov_len: bytes.len() };
        let (length, rest) = self.bytes.split_first_chunk().expect("a reply starts with its length");
        let length =
            (u32::from_ne_bytes(*length) + data.iter().map(Bytes::len).sum::<usize>() as u32).to_ne_bytes();
        let (error, rest) = rest.split_at(size_of::<u32>());
        let error = libc::iovec { iov_base: self.error.as_ptr().cast(), iov_len: error.len() };
        let mut parts = SmallVec::<[_; 16]>::from_slice(&[to_part(&length), error, to_part(rest)]);
        parts.extend(data.iter().map(|bytes| to_part(bytes)));
        // SAFETY: the kernel only reads `parts`, which are valid, and `errno` belongs to this thread.
        unsafe {
            let saved_errno = *libc::__errno_location();
            let is_written = libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) >= 0;
            let errno = libc::__errno_location().replace(saved_errno);
            if is_written { Ok(()) } else { Err(io::Error::from_raw_os_error(errno)) }
        }
    }

    /// `fuse_out_header` and `fields`
    pub fn for_fields(request_id: RequestId, fields: &[u32]) -> Self {
        let length = (size_of::<[u64; 2]>() + size_of_val(fields)) as u32;
        let mut bytes = SmallVec::from_slice([length, 0].map(u32::to_ne_bytes).as_flattened());
        bytes.extend_from_slice(&request_id.0.to_ne_bytes());
        fields.iter().for_each(|field| bytes.extend_from_slice(&field.to_ne_bytes()));
        Self { bytes, error: &NO_ERROR }
    }

    /// `fuse_entry_out`
    pub fn for_lookup(request_id: RequestId, attributes: &Attributes, generation: u64) -> Self {
        Self::encode(request_id, &[attributes.inode.0, generation, 0, 0, 0], attributes, &[])
    }

    /// `fuse_entry_out` and `fuse_open_out`
    pub fn for_create(
        request_id: RequestId,
        attributes: &Attributes,
        (handle, flags): (FileHandle, FopenFlags),
    ) -> Self {
        let suffix: [&[u8]; 3] = [&handle.0.to_ne_bytes(), &flags.bits().to_ne_bytes(), &[0; 4]];
        Self::encode(request_id, &[attributes.inode.0, 0, 0, 0, 0], attributes, &suffix)
    }

    /// One `fuse_direntplus`, without attributes.
    pub fn for_listing(request_id: RequestId, (entry, next_offset): &(DirectoryEntry, u64)) -> Self {
        let (name, mut bytes) = (entry.name.as_bytes(), vec![0; ENTRY_BYTES]);
        bytes.extend([entry.inode.0, *next_offset].map(u64::to_ne_bytes).as_flattened());
        bytes.extend([name.len() as u32, entry.file_type as u32].map(u32::to_ne_bytes).as_flattened());
        bytes.extend(name);
        bytes.resize(compute_plus_entry_bytes(name.len()), 0);
        Self::for_fields(
            request_id,
            &Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u32::from_ne_bytes)),
        )
    }

    /// `fuse_attr_out`
    pub fn for_getattr(request_id: RequestId, attributes: &Attributes, ttl: Duration) -> Self {
        // 32 bits, followed by padding.
        let nanoseconds = u64::from(ttl.subsec_nanos().to_le()).to_le();
        Self::encode(request_id, &[ttl.as_secs(), nanoseconds], attributes, &[])
    }

    /// Encodes `fuse_out_header`, `prefix`, `fuse_attr` and `suffix`.
    fn encode(request_id: RequestId, prefix: &[u64], attributes: &Attributes, suffix: &[&[u8]]) -> Self {
        let fuser::FileAttr { ino, size, blocks, nlink, uid, gid, rdev, blksize, .. } =
            to_fuse_attributes(attributes);
        let mode = (attributes.file_type as u32) << 12 | attributes.permissions;
        let times = [attributes.atime, attributes.mtime, attributes.ctime];

        let mut bytes = SmallVec::from_slice(&[0; 2 * size_of::<u32>()]);
        [request_id.0].iter().chain(prefix).for_each(|word| bytes.extend_from_slice(&word.to_ne_bytes()));
        bytes.extend_from_slice([ino.0, size, blocks].map(u64::to_ne_bytes).as_flattened());
        bytes.extend_from_slice(times.map(|time| time.seconds.to_ne_bytes()).as_flattened());
        bytes.extend_from_slice(times.map(|time| time.nanoseconds.to_ne_bytes()).as_flattened());
        bytes.extend_from_slice(
            [mode, nlink, uid, gid, rdev, blksize, 0].map(u32::to_ne_bytes).as_flattened(),
        );
        suffix.iter().for_each(|field| bytes.extend_from_slice(field));
        let length = (bytes.len() as u32).to_ne_bytes();
        bytes[..length.len()].copy_from_slice(&length);
        Self { bytes, error: &NO_ERROR }
    }
}

/// The size of a `fuse_direntplus`.
pub fn compute_plus_entry_bytes(name_bytes: usize) -> usize {
    ENTRY_BYTES + DIRENT_BYTES + name_bytes.next_multiple_of(size_of::<u64>())
}
