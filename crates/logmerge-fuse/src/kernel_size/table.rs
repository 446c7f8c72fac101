//! What is known of the kernel's copy of each file's size. No I/O.

use std::time::Instant;

use fuser::RequestId;
use logmerge_fs::{InodeNumber, Timestamp};
use logmerge_runtime::HashMap;
use tokio_util::task::AbortOnDropHandle;

use super::append_offsets::AppendOffsets;

/// Closed files in each of two generations (I12). A file in neither has no request that could overlap another, so the
/// kernel applies its next reply.
const GENERATION_INODE_COUNT: usize = 1 << 12;
/// Expired entries are removed from `SizeTable::unapplied_replies` at this size (I12).
const REPLY_SWEEP_COUNT: usize = 1 << 10;

/// Contains the kernel's size, now and after any reply or raise that is in progress.
#[derive(Clone, Copy)]
pub struct SizeBounds {
    pub min_bytes: u64,
    pub max_bytes: u64,
    /// The largest size that was added since the last refresh started.
    pub recent_max_bytes: u64,
    pub append_offsets: AppendOffsets,
    /// That of the last attribute reply.
    pub mtime: Option<Timestamp>,
    /// Whether the kernel may have an earlier one.
    pub has_new_mtime: bool,
}

impl Default for SizeBounds {
    fn default() -> Self {
        Self {
            min_bytes: u64::MAX,
            max_bytes: 0,
            recent_max_bytes: 0,
            append_offsets: AppendOffsets::default(),
            mtime: None,
            has_new_mtime: false,
        }
    }
}

impl SizeBounds {
    /// The kernel may set this size.
    pub fn add_size(&mut self, size_bytes: u64) {
        self.min_bytes = self.min_bytes.min(size_bytes);
        self.append_offsets.insert(size_bytes);
        self.max_bytes = self.max_bytes.max(size_bytes);
        self.recent_max_bytes = self.recent_max_bytes.max(size_bytes);
    }

    /// The kernel sets this size unless its own is larger.
    pub fn raise_size(&mut self, size_bytes: u64) {
        let min_bytes = self.get_min_bytes().max(size_bytes);
        self.add_size(size_bytes);
        self.min_bytes = min_bytes;
    }

    pub fn get_min_bytes(&self) -> u64 {
        self.min_bytes.min(self.max_bytes)
    }
}

#[derive(Default)]
pub struct OpenInode {
    pub bounds: SizeBounds,
    pub handle_count: u32,
    pub writable_handle_count: u32,
    pub has_had_appender: bool,
    /// The watchdog's slot, from the first readable handle on.
    pub slot_index: Option<usize>,
    pub running_raise_count: u32,
    pub announcement_count: u64,
    /// The last size that the client has read, written or been sent, while the file is open for reading.
    pub true_bytes: Option<u64>,
    /// Whether `true_bytes` fell when it was last set.
    pub has_shrunk: bool,
    /// Requests of writes, counted while the file has had a reader.
    pub started_write_count: u64,
    pub finished_write_count: u64,
    /// Whether the kernel's size may have been too large ever since an announcement.
    pub needs_lowering: bool,
    /// When `needs_lowering` was first set. Later attribute replies have no TTL.
    pub first_lowering_time: Option<Instant>,
    /// Whether a request holds the kernel's lock of the inode until `needs_lowering` is cleared.
    pub is_locked_until_lowered: bool,
    pub is_refreshing: bool,
    /// Whether the refresh has the lock and its threads may be lowering the size.
    pub has_running_attempt: bool,
    /// These threads can outlive their refresh.
    pub refresh_thread_count: u32,
    pub has_queued_setattr: bool,
    pub running_resize: Option<Resize>,
    pub started_resize_count: u64,
    /// Retains the lock from the rejection of an ambiguous request until the next write, or a timeout.
    pub retry_retention: Option<AbortOnDropHandle<()>>,
    /// The end of the last page that a READ or WRITE has filled.
    pub fill_end_offset: u64,
}

impl OpenInode {
    /// Whether the kernel's size may exceed `true_bytes`.
    pub fn may_be_too_large(&self) -> bool {
        self.true_bytes.is_some_and(|true_bytes| true_bytes < self.bounds.max_bytes)
    }
}

/// A request during which the kernel locks the inode and accepts no smaller size.
#[derive(Clone, Copy, PartialEq)]
pub enum Resize {
    /// Its reply sets the size.
    Truncation,
    Allocation,
}

/// The size of `inode` must not change until the caller has processed this reply.
#[derive(Clone, Copy)]
pub struct UnappliedReply {
    pub inode: InodeNumber,
    /// The end of any wait for the caller. For an assignment, it applies only once the reply is sent.
    pub deadline: Instant,
    pub request_id: RequestId,
    pub is_sent: bool,
    pub effect: ReplyEffect,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ReplyEffect {
    /// Sets the size, under the kernel's lock of the inode.
    Assignment,
    /// Sets it without that lock.
    Creation,
    /// Pads the last page.
    Padding,
    /// Only raises the size, so only a refresh waits for it.
    Extension,
    /// Is followed by a read of the size, so only an unbounded raise waits for it.
    SizeRead,
}

impl UnappliedReply {
    pub fn is_unsent_assignment(&self) -> bool {
        !self.is_sent && matches!(self.effect, ReplyEffect::Assignment | ReplyEffect::Creation)
    }
}

#[derive(Default)]
pub struct SizeTable {
    pub open_inodes: HashMap<InodeNumber, OpenInode>,
    current: HashMap<InodeNumber, SizeBounds>,
    previous: HashMap<InodeNumber, SizeBounds>,
    /// By thread id.
    pub unapplied_replies: HashMap<u32, UnappliedReply>,
    /// The watchdog's phase that the bounds account for.
    pub expiry_phase: u64,
}

impl SizeTable {
    pub fn get_bounds(&mut self, inode: InodeNumber) -> &mut SizeBounds {
        if let Some(open_inode) = self.open_inodes.get_mut(&inode) {
            return &mut open_inode.bounds;
        }
        if self.current.len() >= GENERATION_INODE_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.entry(inode).or_insert_with(|| self.previous.remove(&inode).unwrap_or_default())
    }

    pub fn add_handle(&mut self, inode: InodeNumber) -> &mut OpenInode {
        let open_inode = self.open_inodes.entry(inode).or_insert_with(|| {
            let bounds = self.current.remove(&inode).or_else(|| self.previous.remove(&inode));
            OpenInode { bounds: bounds.unwrap_or_default(), ..OpenInode::default() }
        });
        open_inode.handle_count += 1;
        open_inode
    }

    /// Returns the slot that becomes free.
    pub fn remove_handle(&mut self, inode: InodeNumber) -> Option<usize> {
        let open_inode = self.get_open_inode(inode);
        open_inode.handle_count -= 1;
        if open_inode.handle_count > 0 {
            return None;
        }
        let OpenInode { bounds, slot_index, .. } = self.open_inodes.remove(&inode)?;
        *self.get_bounds(inode) = bounds;
        slot_index
    }

    pub fn get_open_inode(&mut self, inode: InodeNumber) -> &mut OpenInode {
        self.open_inodes.get_mut(&inode).expect("the caller has a handle of the inode")
    }

    pub fn count_announcements(&self, inode: InodeNumber) -> u64 {
        self.open_inodes.get(&inode).map_or(0, |open_inode| open_inode.announcement_count)
    }

    pub fn has_refresh_thread(&self, inode: InodeNumber) -> bool {
        self.open_inodes.get(&inode).is_some_and(|open_inode| open_inode.refresh_thread_count > 0)
    }

    pub fn add_unapplied_reply(&mut self, thread_id: u32, reply: UnappliedReply) {
        if self.unapplied_replies.len() >= REPLY_SWEEP_COUNT {
            let now = Instant::now();
            self.unapplied_replies.retain(|_, reply| reply.deadline > now || reply.is_unsent_assignment());
        }
        self.unapplied_replies.insert(thread_id, reply);
    }

    pub fn get_true_size(&self, inode: InodeNumber) -> Option<u64> {
        self.open_inodes.get(&inode)?.true_bytes
    }

    /// A thread that sends a request has applied its previous reply.
    pub fn record_request(&mut self, thread_id: u32) {
        self.unapplied_replies.remove(&thread_id);
    }
}
