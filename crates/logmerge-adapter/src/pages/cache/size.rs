//! What is known of the kernel's copy of one file's size and attributes. No I/O.

use std::time::{Duration, Instant};

use smallvec::SmallVec;

use crate::port::UNBOUNDED_BYTES;

/// Appends raise an unbounded size by less than this.
const UNBOUNDED_RANGE_BYTES: u64 = 1 << 47;
/// With more earlier sizes, every offset counts as one of them (I12).
const MAX_EARLIER_SIZE_COUNT: usize = 64;

/// Whether an append that read an unbounded size can have `offset`.
pub fn is_unbounded_offset(offset: u64) -> bool {
    (UNBOUNDED_BYTES..UNBOUNDED_BYTES + UNBOUNDED_RANGE_BYTES).contains(&offset)
}

/// Whether `offset` may be relative to an unbounded size.
pub fn is_near_unbounded_size(offset: u64) -> bool {
    offset.abs_diff(UNBOUNDED_BYTES) < UNBOUNDED_RANGE_BYTES
}

/// The kernel's size once it has applied the last reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KernelSize {
    Known(u64),
    AtMost(u64),
    Unbounded,
}

impl KernelSize {
    pub const UNKNOWN: Self = Self::AtMost(u64::MAX);

    pub fn get_max_bytes(self) -> u64 {
        match self {
            Self::Known(size_bytes) | Self::AtMost(size_bytes) => size_bytes,
            Self::Unbounded => u64::MAX,
        }
    }
}

/// What a reply makes its caller do to the kernel's size, whenever that thread next runs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReplyEffect {
    /// Sets it, under the kernel's lock of the inode.
    Assignment,
    /// Sets it without that lock, before any other thread can use the inode.
    Creation,
    /// Sets it without that lock, while other threads may use the inode.
    ExistingOpen,
    /// Raises it.
    Extension,
    /// Raises it to the end of an append at an outdated size, which was unbounded or not.
    DisplacedExtension { was_unbounded: bool },
}

impl ReplyEffect {
    pub fn is_assignment(self) -> bool {
        matches!(self, Self::Assignment | Self::Creation | Self::ExistingOpen)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UnappliedReply {
    pub effect: ReplyEffect,
    pub thread_id: u32,
    pub time: Instant,
}

#[derive(Clone, Debug)]
pub struct SizeState {
    value: KernelSize,
    /// Changes with each update of `value`.
    version: u64,
    unapplied_reply: Option<UnappliedReply>,
    /// The size that the kernel may have instead of `value`, until it applies that reply.
    previous_bytes: Option<u64>,
    /// The other sizes that an append which holds the inode's kernel lock may have read.
    earlier_sizes: SmallVec<[u64; 2]>,
    /// When the size last had to become unbounded.
    contention_time: Option<Instant>,
    /// Whether a thread may have found the attributes valid without a request, since the last grace period.
    pub has_had_ttl: bool,
}

impl Default for SizeState {
    fn default() -> Self {
        Self::new(KernelSize::UNKNOWN)
    }
}

impl SizeState {
    pub fn new(value: KernelSize) -> Self {
        let (version, unapplied_reply, previous_bytes, earlier_sizes, contention_time) = Default::default();
        Self {
            value,
            version,
            unapplied_reply,
            previous_bytes,
            earlier_sizes,
            contention_time,
            has_had_ttl: false,
        }
    }

    pub fn value(&self) -> KernelSize {
        self.value
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn get_known_bytes(&self) -> Option<u64> {
        if let KernelSize::Known(size_bytes) = self.value { Some(size_bytes) } else { None }
    }

    pub fn unapplied_reply(&self) -> Option<UnappliedReply> {
        self.unapplied_reply
    }

    pub fn previous_bytes(&self) -> Option<u64> {
        self.previous_bytes
    }

    /// Whether the caller of the last reply may have yet to assign a new size.
    pub fn has_unapplied_resize(&self) -> bool {
        self.previous_bytes.is_some()
            && self.unapplied_reply.is_some_and(|reply| reply.effect == ReplyEffect::Assignment)
    }

    /// Whether the size still has `version`, which an extension has given it, and the kernel may not have it.
    pub fn is_extension_unapplied(&self, version: u64) -> bool {
        self.version == version && self.previous_bytes.is_some()
    }

    /// The largest size that the kernel may have now.
    pub fn get_max_bytes(&self) -> u64 {
        self.value.get_max_bytes().max(self.previous_bytes.unwrap_or(0))
    }

    pub fn set_value(&mut self, value: KernelSize) {
        self.version += 1;
        if let KernelSize::Known(old_bytes) = std::mem::replace(&mut self.value, value) {
            self.add_earlier_size(old_bytes);
        }
    }

    /// The size may have become unbounded, or the file may have changed.
    pub fn forget_value(&mut self) {
        if self.value != KernelSize::Unbounded {
            self.set_value(KernelSize::UNKNOWN);
        }
    }

    /// Records attributes that the kernel discards if another change of the inode overlaps their request.
    pub fn record_discardable_reply(&mut self, size_bytes: u64) {
        if self.value != KernelSize::Known(size_bytes) {
            self.set_value(KernelSize::AtMost(self.value.get_max_bytes().max(size_bytes)));
        }
    }

    /// `size_bytes` is the size that the reply assigns, or the end of its extension.
    pub fn record_reply(&mut self, reply: UnappliedReply, size_bytes: u64) {
        let old_value = self.value;
        self.set_value(match (reply.effect, old_value) {
            (effect, _) if effect.is_assignment() => KernelSize::Known(size_bytes),
            (_, KernelSize::Known(old_bytes)) => KernelSize::Known(old_bytes.max(size_bytes)),
            (_, KernelSize::AtMost(max_bytes)) => KernelSize::AtMost(max_bytes.max(size_bytes)),
            (_, KernelSize::Unbounded) => KernelSize::Unbounded,
        });
        let is_changed = self.value != old_value && reply.effect != ReplyEffect::Creation;
        self.previous_bytes = is_changed.then_some(old_value.get_max_bytes());
        self.unapplied_reply = Some(reply);
        self.clear_earlier_sizes();
        // The next request of a long append continues at the kernel's offset.
        if matches!(self.value, KernelSize::AtMost(_))
            || matches!(reply.effect, ReplyEffect::DisplacedExtension { .. })
        {
            self.add_earlier_size(size_bytes);
        }
    }

    /// The caller of the last reply has applied it and left its system call.
    pub fn confirm_reply(&mut self) {
        (self.unapplied_reply, self.previous_bytes) = (None, None);
    }

    /// The kernel has refused the last reply.
    pub fn cancel_reply(&mut self) {
        if self.previous_bytes.is_some() {
            self.forget_value();
        }
        self.confirm_reply();
    }

    pub fn confirm_reply_if(&mut self, predicate: impl FnOnce(UnappliedReply) -> bool) {
        if self.unapplied_reply.is_some_and(predicate) {
            self.confirm_reply();
        }
    }

    /// Starts the time in which the caller of the last reply must apply it.
    pub fn record_reply_time(&mut self, now: Instant) {
        self.unapplied_reply.iter_mut().for_each(|reply| reply.time = now);
    }

    /// `kernel_bytes` was read from the kernel after `version`.
    pub fn record_observation(&mut self, version: u64, kernel_bytes: u64) {
        if (self.version, self.value) == (version, KernelSize::Known(kernel_bytes)) {
            self.previous_bytes = None;
        }
    }

    pub fn add_earlier_size(&mut self, size_bytes: u64) {
        if self.earlier_sizes.len() <= MAX_EARLIER_SIZE_COUNT && !self.earlier_sizes.contains(&size_bytes) {
            self.earlier_sizes.push(size_bytes);
        }
    }

    pub fn has_earlier_sizes(&self) -> bool {
        !self.earlier_sizes.is_empty()
    }

    /// Called while a request holds the inode's kernel lock, after which the next append reads `value`.
    pub fn clear_earlier_sizes(&mut self) {
        if !matches!(self.value, KernelSize::AtMost(_)) {
            self.earlier_sizes.clear();
        }
    }

    /// Whether the holder of the inode's kernel lock may have taken `offset` from the kernel's size.
    pub fn may_be_append_offset(&self, offset: u64) -> bool {
        self.value == KernelSize::Known(offset)
            || is_unbounded_offset(offset)
            || self.earlier_sizes.contains(&offset)
            || self.earlier_sizes.len() > MAX_EARLIER_SIZE_COUNT
    }

    /// Whether the size has had to become unbounded within the last `lease`.
    pub fn is_contended(&self, now: Instant, lease: Duration) -> bool {
        self.contention_time.is_some_and(|time| now < time + lease)
    }

    pub fn record_contention(&mut self, now: Instant) {
        self.contention_time = Some(now);
    }
}
