//! Encodes the library's results as FUSE replies.

use std::io::IoSlice;
use std::time::Duration;

use fuser::{
    Errno, FopenFlags, INodeNo, LockType, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyLock, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
};
use logmerge_adapter::port::GENERATION;
use logmerge_adapter::{AssignmentReply, AttributeReply, CreationReply, LookupReply, OpenReply};
use logmerge_fs::{Attributes, Bytes, DirectoryEntry, FileLock, MAX_NAME_BYTES, Usage};

use super::ErrorReply;
use crate::linux::convert::{PAGE_BYTES, to_fuse_attributes, to_fuse_file_type};

/// About the space of an empty file in a log tree.
const NEW_INODE_BYTES: u64 = 128;
/// Of every name and attribute that the adapter has not granted another (I10).
const TTL: &Duration = &Duration::ZERO;

fn encode_open((handle, mode): OpenReply) -> (fuser::FileHandle, FopenFlags) {
    let mut flags = FopenFlags::empty();
    flags.set(FopenFlags::FOPEN_DIRECT_IO, mode.uses_direct_io);
    flags.set(FopenFlags::FOPEN_KEEP_CACHE, mode.keeps_pages);
    flags.set(FopenFlags::FOPEN_NOFLUSH, mode.omits_flush);
    (fuser::FileHandle(handle.0), flags)
}

pub fn send_empty<T>(reply: ReplyEmpty, _: T) {
    reply.ok();
}

/// For a request that has been answered without `fuser`, which requires a reply.
pub fn send_duplicate(reply: impl ErrorReply, (): ()) {
    // `fuser` would log that the kernel refuses it.
    tracing::dispatcher::with_default(&tracing::Dispatch::none(), || reply.send_error(Errno::EIO))
}

pub fn send_lookup(reply: ReplyEntry, lookup: LookupReply) {
    let attributes = to_fuse_attributes(&lookup.contents.attributes);
    reply.entry_with_ttls(TTL, &lookup.entry_ttl, &attributes, fuser::Generation(lookup.generation));
}

/// `contents` is `None` if the request has been answered.
pub fn send_attributes(reply: ReplyAttr, contents: Option<AttributeReply>) {
    let Some(contents) = contents else { return send_duplicate(reply, ()) };
    reply.attr(TTL, &to_fuse_attributes(&contents.attributes));
}

pub fn send_created(reply: ReplyCreate, creation: CreationReply) {
    let (handle, flags) = encode_open(creation.opened);
    reply.created(
        TTL,
        &to_fuse_attributes(&creation.contents.attributes),
        fuser::Generation(GENERATION),
        handle,
        flags,
    );
}

pub fn send_listing(mut reply: ReplyDirectory, entries: Vec<(DirectoryEntry, u64)>) {
    for (entry, offset) in entries {
        let is_full =
            reply.add(INodeNo(entry.inode.0), offset, to_fuse_file_type(entry.file_type), &entry.name);
        assert!(!is_full, "a listing exceeds its reply (offset={offset})");
    }
    reply.ok();
}

pub fn send_entry(reply: ReplyEntry, attributes: Attributes) {
    reply.entry(TTL, &to_fuse_attributes(&attributes), fuser::Generation(GENERATION));
}

pub fn send_link(reply: ReplyEntry, assignment: AssignmentReply) {
    let Some((attributes, _guard)) = assignment else { return send_duplicate(reply, ()) };
    send_entry(reply, attributes);
}

pub fn send_assignment(reply: ReplyAttr, assignment: AssignmentReply) {
    let Some((attributes, _guard)) = assignment else { return send_duplicate(reply, ()) };
    reply.attr(TTL, &to_fuse_attributes(&attributes));
}

pub fn send_opened(reply: ReplyOpen, opened: OpenReply) {
    let (handle, flags) = encode_open(opened);
    reply.opened(handle, flags);
}

pub fn send_written<G>(reply: ReplyWrite, (length, _guard): (u32, G)) {
    reply.written(length);
}

pub fn send_slices(reply: ReplyData, slices: Vec<Bytes>) {
    reply.data_vectored(&slices.iter().map(|slice| IoSlice::new(slice)).collect::<Vec<_>>());
}

pub fn send_direct_read(reply: ReplyData, slices: Option<Vec<Bytes>>) {
    match slices {
        Some(slices) => send_slices(reply, slices),
        None => send_duplicate(reply, ()),
    }
}

/// There is no inode table, so without a limit the free inodes are the empty files that fit in the available space.
pub fn send_usage(reply: ReplyStatfs, Usage { space, inode_count, inode_limit }: Usage) {
    let free_bytes = space.capacity_bytes.saturating_sub(space.used_bytes);
    let [total, free, available] =
        [space.capacity_bytes, free_bytes, space.available_bytes].map(|bytes| bytes / u64::from(PAGE_BYTES));
    let free_inode_count = inode_limit
        .map_or(space.available_bytes / NEW_INODE_BYTES, |limit| limit.saturating_sub(inode_count));
    reply.statfs(
        total,
        free,
        available,
        inode_limit.unwrap_or(inode_count + free_inode_count),
        free_inode_count,
        PAGE_BYTES,
        MAX_NAME_BYTES as u32,
        PAGE_BYTES,
    );
}

/// A `buffer_bytes` of 0 asks for the length.
pub fn send_xattr(reply: ReplyXattr, (buffer_bytes, value): (u32, Bytes)) {
    match buffer_bytes as usize {
        0 => reply.size(value.len() as u32),
        capacity if capacity < value.len() => reply.error(Errno::ERANGE),
        _ => reply.data(&value),
    }
}

pub fn send_conflict(reply: ReplyLock, conflict: Option<FileLock>) {
    let Some(lock) = conflict else { return reply.locked(0, 0, LockType::Unlock, 0) };
    let lock_type = if lock.is_exclusive { LockType::Write } else { LockType::Read };
    reply.locked(lock.first_byte, lock.last_byte, lock_type, lock.process_id);
}

pub fn send_offset(reply: fuser::ReplyLseek, offset: u64) {
    reply.offset(offset);
}
