//! Replies that are written without `fuser`, so that their `error` field and their TTL can change until the kernel reads them.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU32;

use logmerge_adapter::port::{CancellableReply, GENERATION, RequestId};
use logmerge_fs::{Attributes, Bytes};
use smallvec::SmallVec;

use super::convert::to_fuse_attributes;

/// The inline size exceeds a request id and `fuse_entry_out`.
type Fields = SmallVec<[u8; 256]>;

/// After the request id and the seconds of the TTL.
const TTL_NANOS_OFFSET: usize = 16;

/// `error` is the field of `fuse_out_header`, and `ttl_nanos` that of a `CachedAttributes` reply.
pub fn write_reply(
    device: BorrowedFd<'_>,
    request_id: RequestId,
    reply: CancellableReply<'_>,
    error: &AtomicU32,
    ttl_nanos: &AtomicU32,
) -> io::Result<()> {
    let mut fields = Fields::from_slice(&request_id.0.to_ne_bytes());
    let mut data: &[Bytes] = &[];
    match reply {
        CancellableReply::Data(slices) => data = slices,
        // `fuse_attr_out`
        CancellableReply::Attributes(attributes) | CancellableReply::CachedAttributes(attributes, _) => {
            append_attributes(&mut fields, &[0, 0], attributes)
        }
        // `fuse_entry_out`
        CancellableReply::Entry(attributes) => {
            append_attributes(&mut fields, &[attributes.inode.0, GENERATION, 0, 0, 0], attributes)
        }
    }
    let length = size_of::<[u32; 2]>() + fields.len() + data.iter().map(Bytes::len).sum::<usize>();
    let length = (length as u32).to_ne_bytes();
    let to_part = |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr() as _, iov_len: bytes.len() };
    let to_word =
        |word: &AtomicU32| libc::iovec { iov_base: word.as_ptr().cast(), iov_len: size_of::<u32>() };
    let mut parts = SmallVec::<[_; 16]>::from_slice(&[to_part(&length), to_word(error)]);
    match reply {
        CancellableReply::CachedAttributes(..) => {
            let (head, tail) = fields.split_at(TTL_NANOS_OFFSET);
            parts.extend([to_part(head), to_word(ttl_nanos), to_part(&tail[size_of::<u32>()..])])
        }
        _ => parts.push(to_part(&fields)),
    }
    parts.extend(data.iter().map(|bytes| to_part(bytes)));
    // SAFETY: the kernel only reads `parts`, which are valid.
    let is_written = unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) } >= 0;
    if is_written { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Appends `prefix` and `fuse_attr`.
fn append_attributes(fields: &mut Fields, prefix: &[u64], attributes: &Attributes) {
    let fuser::FileAttr { ino, size, blocks, nlink, uid, gid, rdev, blksize, .. } =
        to_fuse_attributes(attributes);
    let mode = (attributes.file_type as u32) << 12 | attributes.permissions;
    let times = [attributes.atime, attributes.mtime, attributes.ctime];
    prefix.iter().for_each(|word| fields.extend_from_slice(&word.to_ne_bytes()));
    fields.extend_from_slice([ino.0, size, blocks].map(u64::to_ne_bytes).as_flattened());
    fields.extend_from_slice(times.map(|time| time.seconds.to_ne_bytes()).as_flattened());
    fields.extend_from_slice(times.map(|time| time.nanoseconds.to_ne_bytes()).as_flattened());
    fields.extend_from_slice([mode, nlink, uid, gid, rdev, blksize, 0].map(u32::to_ne_bytes).as_flattened());
}
