//! Encodes the library's results as FUSE replies.

use std::io::IoSlice;
use std::time::Duration;

use fuser::{
    Errno, Generation, INodeNo, LockType, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory,
    ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLock, ReplyOpen, ReplyStatfs, ReplyXattr,
};
use logmerge_fs::{Attributes, Bytes, DirectoryEntry, FileLock, MAX_NAME_BYTES, Usage};

use crate::dispatch::ErrorReply;
use crate::files::OpenReply;
use crate::linux::convert::{PAGE_BYTES, to_fuse_attributes, to_fuse_file_type};

/// Replies that the kernel may cache are sent by `metadata_cache`.
const TTL: Duration = Duration::ZERO;
/// Inode numbers are never reused (I6).
pub const GENERATION: Generation = Generation(0);

/// About the space of an empty file in a log tree.
const NEW_INODE_BYTES: u64 = 128;

/// The encoded sizes of an entry with a name of at most 8 bytes.
pub const MIN_ENTRY_BYTES: usize = 32;
pub const MIN_PLUS_ENTRY_BYTES: usize = 160;

pub fn send_empty<T>(reply: ReplyEmpty, _: T) {
    reply.ok();
}

/// An output of `None` stands for a request that has been answered without `fuser`.
pub fn send_unless_answered<R: ErrorReply, T>(send: impl FnOnce(R, T)) -> impl FnOnce(R, Option<T>) {
    |reply, output| match output {
        Some(output) => send(reply, output),
        // `fuser` requires a reply, and would log that the kernel refuses it as a duplicate.
        None => {
            tracing::dispatcher::with_default(&tracing::Dispatch::none(), || reply.send_error(Errno::EIO))
        }
    }
}

/// Drops the second part of the output after the reply has been written.
pub fn send_guarded<R, T, G>(send: impl FnOnce(R, T)) -> impl FnOnce(R, (T, G)) {
    |reply, (output, _guard)| send(reply, output)
}

pub fn send_entry(reply: ReplyEntry, attributes: Attributes) {
    reply.entry(&TTL, &to_fuse_attributes(&attributes), GENERATION);
}

pub fn send_attributes(reply: ReplyAttr, attributes: Attributes) {
    reply.attr(&TTL, &to_fuse_attributes(&attributes));
}

pub fn send_opened(reply: ReplyOpen, (handle, flags): OpenReply) {
    reply.opened(handle, flags);
}

pub fn send_created(reply: ReplyCreate, (attributes, (handle, flags)): (Attributes, OpenReply)) {
    reply.created(&TTL, &to_fuse_attributes(&attributes), GENERATION, handle, flags);
}

pub fn send_slices(reply: ReplyData, slices: Vec<Bytes>) {
    reply.data_vectored(&slices.iter().map(|slice| IoSlice::new(slice)).collect::<Vec<_>>());
}

pub fn send_listing(mut reply: ReplyDirectory, entries: Vec<(DirectoryEntry, u64)>) {
    let _is_full = entries.into_iter().any(|(entry, next_offset)| {
        reply.add(INodeNo(entry.inode.0), next_offset, to_fuse_file_type(entry.file_type), &entry.name)
    });
    reply.ok();
}

/// Sends no attributes: with a TTL of 0 the kernel would create inodes and then look each name up regardless.
pub fn send_plus_listing(mut reply: ReplyDirectoryPlus, entries: Vec<(DirectoryEntry, u64)>) {
    let _is_full = entries.into_iter().any(|(entry, next_offset)| {
        reply.add_without_attr(
            INodeNo(entry.inode.0),
            next_offset,
            to_fuse_file_type(entry.file_type),
            &entry.name,
        )
    });
    reply.ok();
}

/// There is no inode table, so the free inodes are the empty files that fit in the available space.
pub fn send_usage(reply: ReplyStatfs, Usage { space, inode_count }: Usage) {
    let free_bytes = space.capacity_bytes.saturating_sub(space.used_bytes);
    let [total, free, available] =
        [space.capacity_bytes, free_bytes, space.available_bytes].map(|bytes| bytes / u64::from(PAGE_BYTES));
    let free_inode_count = space.available_bytes / NEW_INODE_BYTES;
    reply.statfs(
        total,
        free,
        available,
        inode_count + free_inode_count,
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
