//! Encodes the library's results as FUSE replies.

use std::io::IoSlice;
use std::time::Duration;

use fuser::{
    Errno, INodeNo, LockType, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry,
    ReplyLock, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
};
use logmerge_fs::{Attributes, Bytes, CachePermit, CacheTtls, FileLock, MAX_NAME_BYTES, Usage};

use super::{ErrorReply, ReplyContext};
use crate::attributes::{AssignmentReply, AttributeReply};
use crate::files::OpenReply;
use crate::linux::convert::{GENERATION, PAGE_BYTES, to_fuse_attributes, to_fuse_file_type};
use crate::linux::encoded_reply::EncodedReply;
use crate::names::{CreationReply, LookupReply, PlusListing};

/// About the space of an empty file in a log tree.
const NEW_INODE_BYTES: u64 = 128;

impl ReplyContext<'_> {
    fn send_with_ttls(
        &self,
        permits: &mut [CachePermit],
        create_fallback: impl FnOnce() -> EncodedReply<'static>,
        send: impl FnOnce(&[CacheTtls]),
    ) {
        self.state.metadata_cache.send_reply(
            (self.thread_id, self.request_id),
            permits,
            create_fallback,
            send,
        );
    }
}

pub fn send_empty<T>(_: ReplyContext<'_>, reply: ReplyEmpty, _: T) {
    reply.ok();
}

/// For a request that has been answered without `fuser`, which requires a reply.
pub fn send_duplicate(_: ReplyContext<'_>, reply: impl ErrorReply, (): ()) {
    // `fuser` would log that the kernel refuses it.
    tracing::dispatcher::with_default(&tracing::Dispatch::none(), || reply.send_error(Errno::EIO))
}

pub fn send_lookup(context: ReplyContext<'_>, reply: ReplyEntry, lookup: LookupReply) {
    let (AttributeReply { attributes, permit, .. }, generation) = (lookup.contents, lookup.generation);
    let create_fallback = || EncodedReply::for_lookup(context.request_id, &attributes, generation.0);
    context.send_with_ttls(&mut [permit], create_fallback, |ttls| {
        reply.entry_with_ttls(
            &ttls[0].attributes,
            &ttls[0].name,
            &to_fuse_attributes(&attributes),
            generation,
        )
    });
}

/// `contents` is `None` if the request has been answered.
pub fn send_attributes(context: ReplyContext<'_>, reply: ReplyAttr, contents: Option<AttributeReply>) {
    let Some(AttributeReply { attributes, permit, .. }) = contents else {
        return send_duplicate(context, reply, ());
    };
    let create_fallback = || EncodedReply::for_getattr(context.request_id, &attributes, Duration::ZERO);
    context.send_with_ttls(&mut [permit], create_fallback, |ttls| {
        reply.attr(&ttls[0].attributes, &to_fuse_attributes(&attributes))
    });
}

pub fn send_created(context: ReplyContext<'_>, reply: ReplyCreate, creation: CreationReply) {
    let (AttributeReply { attributes, permit, .. }, (handle, flags)) = (creation.contents, creation.opened);
    let create_fallback = || EncodedReply::for_create(context.request_id, &attributes, (handle, flags));
    context.send_with_ttls(&mut [permit], create_fallback, |ttls| {
        let attributes = to_fuse_attributes(&attributes);
        reply.created_with_ttls(&ttls[0].attributes, &ttls[0].name, &attributes, GENERATION, handle, flags)
    });
}

pub fn send_listing(context: ReplyContext<'_>, mut reply: ReplyDirectoryPlus, listing: PlusListing) {
    let PlusListing { entries, attributes, mut permits } = listing;
    let create_fallback = || EncodedReply::for_listing(context.request_id, &entries[0]);
    context.send_with_ttls(&mut permits, create_fallback, |ttls| {
        let (mut attributes, mut ttls) = (attributes.into_iter(), ttls.iter());
        for &(ref entry, offset) in &entries {
            let is_full = match attributes
                .next()
                .flatten()
                .and_then(|attributes| Some((to_fuse_attributes(&attributes), ttls.next()?)))
            {
                Some((attributes, ttls)) => reply.add_with_ttls(
                    offset,
                    &entry.name,
                    &ttls.attributes,
                    &ttls.name,
                    &attributes,
                    GENERATION,
                ),
                None => reply.add_without_attr(
                    INodeNo(entry.inode.0),
                    offset,
                    to_fuse_file_type(entry.file_type),
                    &entry.name,
                ),
            };
            assert!(!is_full, "a listing exceeds its reply (offset={offset})");
        }
        reply.ok();
    });
}

/// Without a permit, and so without a TTL.
pub fn send_entry(_: ReplyContext<'_>, reply: ReplyEntry, attributes: Attributes) {
    reply.entry(&Duration::ZERO, &to_fuse_attributes(&attributes), GENERATION);
}

pub fn send_link(context: ReplyContext<'_>, reply: ReplyEntry, assignment: AssignmentReply) {
    let Some((attributes, _guard)) = assignment else { return send_duplicate(context, reply, ()) };
    send_entry(context, reply, attributes);
}

pub fn send_assignment(context: ReplyContext<'_>, reply: ReplyAttr, assignment: AssignmentReply) {
    let Some((attributes, _guard)) = assignment else { return send_duplicate(context, reply, ()) };
    reply.attr(&Duration::ZERO, &to_fuse_attributes(&attributes));
}

pub fn send_opened(_: ReplyContext<'_>, reply: ReplyOpen, (handle, flags): OpenReply) {
    reply.opened(handle, flags);
}

pub fn send_written<G>(_: ReplyContext<'_>, reply: ReplyWrite, (length, _guard): (u32, G)) {
    reply.written(length);
}

pub fn send_slices(_: ReplyContext<'_>, reply: ReplyData, slices: Vec<Bytes>) {
    reply.data_vectored(&slices.iter().map(|slice| IoSlice::new(slice)).collect::<Vec<_>>());
}

/// There is no inode table, so the free inodes are the empty files that fit in the available space.
pub fn send_usage(_: ReplyContext<'_>, reply: ReplyStatfs, Usage { space, inode_count }: Usage) {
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
pub fn send_xattr(_: ReplyContext<'_>, reply: ReplyXattr, (buffer_bytes, value): (u32, Bytes)) {
    match buffer_bytes as usize {
        0 => reply.size(value.len() as u32),
        capacity if capacity < value.len() => reply.error(Errno::ERANGE),
        _ => reply.data(&value),
    }
}

pub fn send_conflict(_: ReplyContext<'_>, reply: ReplyLock, conflict: Option<FileLock>) {
    let Some(lock) = conflict else { return reply.locked(0, 0, LockType::Unlock, 0) };
    let lock_type = if lock.is_exclusive { LockType::Write } else { LockType::Read };
    reply.locked(lock.first_byte, lock.last_byte, lock_type, lock.process_id);
}

pub fn send_offset(_: ReplyContext<'_>, reply: fuser::ReplyLseek, offset: u64) {
    reply.offset(offset);
}
