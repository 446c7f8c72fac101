//! Replies that are written without `fuser`.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU32;

use fuser::RequestId;
use logmerge_fs::{Attributes, Bytes};
use smallvec::SmallVec;

use super::convert::to_fuse_attributes;

/// Exceeds `fuse_out_header` and `fuse_entry_out`.
const INLINE_BYTES: usize = 256;

/// A reply whose `error` field the watchdog can change. Its TTLs are 0.
pub struct EncodedReply<'a> {
    bytes: SmallVec<[u8; INLINE_BYTES]>,
    /// The header's `error` field, which the kernel reads during the write.
    error: &'a AtomicU32,
}

static NO_ERROR: AtomicU32 = AtomicU32::new(0);

impl<'a> EncodedReply<'a> {
    pub fn with_error(self, error: &'a AtomicU32) -> Self {
        Self { error, ..self }
    }

    /// Appends `data`.
    pub fn write_to(&self, device: BorrowedFd<'_>, data: &[Bytes]) -> io::Result<()> {
        let to_part = |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr() as _, iov_len: bytes.len() };
        let (length, rest) = self.bytes.split_first_chunk().expect("a reply starts with its length");
        let length =
            (u32::from_ne_bytes(*length) + data.iter().map(Bytes::len).sum::<usize>() as u32).to_ne_bytes();
        let (error, rest) = rest.split_at(size_of::<u32>());
        let error = libc::iovec { iov_base: self.error.as_ptr().cast(), iov_len: error.len() };
        let mut parts = SmallVec::<[_; 16]>::from_slice(&[to_part(&length), error, to_part(rest)]);
        parts.extend(data.iter().map(|bytes| to_part(bytes)));
        // SAFETY: the kernel only reads `parts`, which are valid.
        let is_written = unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) } >= 0;
        if is_written { Ok(()) } else { Err(io::Error::last_os_error()) }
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
        Self::encode(request_id, &[attributes.inode.0, generation, 0, 0, 0], attributes)
    }

    /// `fuse_attr_out`
    pub fn for_getattr(request_id: RequestId, attributes: &Attributes) -> Self {
        Self::encode(request_id, &[0, 0], attributes)
    }

    /// Encodes `fuse_out_header`, `prefix` and `fuse_attr`.
    fn encode(request_id: RequestId, prefix: &[u64], attributes: &Attributes) -> Self {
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
        let length = (bytes.len() as u32).to_ne_bytes();
        bytes[..length.len()].copy_from_slice(&length);
        Self { bytes, error: &NO_ERROR }
    }
}
