//! The memory that a mount process shares with its watchdog.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use logmerge_adapter::port::MAX_TTL_COUNT;
use logmerge_format::ClientId;
use logmerge_fs::{ClientRegistration, InodeNumber, RaftPosition};
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};

/// The files that can be open for reading at once (I12). Only used slots occupy memory.
pub const SLOT_COUNT: usize = 1 << 22;
const REPLY_ERROR_COUNT: usize = 256;

pub fn read_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("a monotonic clock is not negative")
}

#[repr(C)]
pub struct Slot {
    /// 0 if the slot is free.
    pub inode: AtomicU64,
    /// Whether the kernel may have cached pages.
    pub has_pages: AtomicBool,
    /// Whether pages have been cached while a handle allowed a writable mapping.
    pub has_modifiable_pages: AtomicBool,
}

#[repr(C)]
pub struct SharedState {
    pub lease_nanos: AtomicU64,
    pub mount_process_id: AtomicI32,
    /// Of the watchdog that was started last.
    pub watchdog_process_id: AtomicI32,
    /// The major and minor device numbers of the mount.
    pub device: [AtomicU32; 2],
    /// The `abort` file of the connection that serves the loop device's backing file, or -1.
    pub backing_abort_descriptor: AtomicI32,
    /// When the client stops using its caches, on `CLOCK_BOOTTIME`.
    pub expiry_nanos: AtomicU64,
    /// 0 unless `registration_position` belongs to it.
    client_id: AtomicU64,
    /// The term, the index and the generation nonce.
    registration_position: [AtomicU64; 3],
    /// Rises before and after each invalidation, so it is odd during one.
    pub phase: AtomicU64,
    /// The last phase that the mount process has seen.
    pub acknowledged_phase: AtomicU64,
    reply_errors: [AtomicU32; REPLY_ERROR_COUNT],
    /// The inodes that may have a TTL or a cached ACL, or 0.
    pub ttl_node_ids: [AtomicU64; MAX_TTL_COUNT],
    /// The mount process is exiting, and no further reply may have a TTL.
    pub are_ttls_ended: AtomicBool,
    /// No later slot has ever been used.
    pub used_slot_count: AtomicUsize,
    pub slots: [Slot; SLOT_COUNT],
}

impl SharedState {
    /// The `error` field for a reply that was prepared in `phase`. It is 0 until the next invalidation starts, and then
    /// positive, so that the kernel refuses the reply with `EINVAL` and keeps the request.
    pub fn get_reply_error(&self, phase: u64) -> &AtomicU32 {
        &self.reply_errors[phase.div_ceil(2) as usize % REPLY_ERROR_COUNT]
    }

    pub fn start_invalidation(&self) {
        let phase = self.phase.load(Ordering::SeqCst) | 1;
        self.get_reply_error(phase).store(0, Ordering::SeqCst);
        self.phase.store(phase, Ordering::SeqCst);
        self.get_reply_error(phase - 1).store(1, Ordering::SeqCst);
    }

    /// The mount process can be killed at any instruction.
    pub fn set_registration(&self, registration: ClientRegistration) {
        let ClientRegistration { client_id, position, generation_nonce } = registration;
        if self.client_id.load(Ordering::SeqCst) != client_id.0 {
            self.client_id.store(0, Ordering::SeqCst);
            let values = [position.term, position.index, generation_nonce];
            for (field, value) in self.registration_position.iter().zip(values) {
                field.store(value, Ordering::SeqCst);
            }
            self.client_id.store(client_id.0, Ordering::SeqCst);
        }
    }

    /// Call it after the mount process has exited.
    pub fn get_registration(&self) -> Option<ClientRegistration> {
        let [term, index, generation_nonce] =
            self.registration_position.each_ref().map(|field| field.load(Ordering::SeqCst));
        let client_id = ClientId(Some(self.client_id.load(Ordering::SeqCst)).filter(|id| *id != 0)?);
        Some(ClientRegistration { client_id, position: RaftPosition { term, index }, generation_nonce })
    }

    pub fn is_phase_acknowledged(&self) -> bool {
        self.acknowledged_phase.load(Ordering::SeqCst) == self.phase.load(Ordering::SeqCst)
    }

    pub fn get_expiry(&self) -> Duration {
        Duration::from_nanos(self.expiry_nanos.load(Ordering::SeqCst))
    }

    pub fn has_expired(&self) -> bool {
        self.get_expiry() <= read_clock()
    }

    pub fn get_device(&self) -> (u32, u32) {
        self.device.each_ref().map(|number| number.load(Ordering::SeqCst)).into()
    }

    pub fn list_used_slots(&self) -> impl Iterator<Item = (InodeNumber, &Slot)> {
        let slots = self.slots[..self.used_slot_count.load(Ordering::SeqCst)].iter();
        slots
            .map(|slot| (InodeNumber(slot.inode.load(Ordering::SeqCst)), slot))
            .filter(|(inode, _)| inode.0 != 0)
    }

    pub fn get_lease(&self) -> Duration {
        Duration::from_nanos(self.lease_nanos.load(Ordering::SeqCst))
    }
}

pub struct SharedMemory(MmapRaw);

impl SharedMemory {
    pub fn create_file() -> io::Result<File> {
        let file = File::from(memfd_create("logmerge-watchdog", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<SharedState>() as u64)?;
        Ok(file)
    }

    pub fn map_file(file: &impl AsRawFd) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(file)?;
        if mapping.len() != size_of::<SharedState>() {
            return Err(io::Error::other(format!("not the memory of a mount (length={})", mapping.len())));
        }
        Ok(Self(mapping))
    }
}

impl std::ops::Deref for SharedMemory {
    type Target = SharedState;

    fn deref(&self) -> &SharedState {
        // SAFETY: the mapping has the size of `SharedState`, is page-aligned, starts as zeros and holds only atomics.
        unsafe { &*self.0.as_ptr().cast() }
    }
}
