//! The memory that a mount process shares with its watchdog.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

/// The files that can be open for reading at once (I12). Only used slots occupy memory.
pub const SLOT_COUNT: usize = 1 << 22;

#[repr(C)]
pub struct Slot {
    /// 0 if the slot is free.
    pub inode: AtomicU64,
    /// Whether a handle is open for writing.
    pub has_writer: AtomicBool,
    /// The handles that are open for reading.
    pub reader_count: AtomicU32,
}

#[repr(C)]
pub struct SharedState {
    pub lease_nanos: AtomicU64,
    /// The end of the lease, on `CLOCK_BOOTTIME`.
    pub expiry_nanos: AtomicU64,
    /// Rises before and after each invalidation, so it is odd during one.
    pub phase: AtomicU64,
    /// No later slot has ever been used.
    pub used_slot_count: AtomicUsize,
    pub slots: [Slot; SLOT_COUNT],
}

impl SharedState {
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
