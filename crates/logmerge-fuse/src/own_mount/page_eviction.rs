//! Evicts the pages of open files after `umount -f` has aborted the connection, when the kernel accepts no notification or `open`.
//!
//! This uses the descriptors and mappings of all processes. See `journal/bugs/history-forced-umount-keeps-old-data.md`.

use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use logmerge_adapter::port::UNBOUNDED_BYTES;
use logmerge_runtime::HashSet;
use procfs::process::{MemoryMap, Process, all_processes};
use rustix::fs::{Advice, AtFlags, CWD, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::OwnMount;
use super::mount_paths::list_paths;
use crate::linux::blocking::spawn_thread;

/// `MADV_PAGEOUT` skips a page in another CPU's LRU batch, which the `POSIX_FADV_DONTNEED` of the first pass drains.
const PASS_COUNT: usize = 2;

impl OwnMount {
    pub async fn evict_pages(self: &Arc<Self>) {
        let (own_mount, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        // A read of another process's mappings can block, and the runtime's shutdown would wait for a thread of its pool.
        spawn_thread(move || {
            own_mount.evict_pages_blocking();
            sender.send(())
        })
        .await;
        let _ = receiver.await;
    }

    fn evict_pages_blocking(&self) {
        let mut inodes_with_descriptors = HashSet::default();
        for _ in 0..PASS_COUNT {
            for (process, pidfd) in list_processes() {
                self.list_mappings(&process).for_each(|mapping| evict_mapped_pages(&mapping, &pidfd));
                inodes_with_descriptors.extend(self.evict_through_descriptors(&process, &pidfd));
            }
        }
        drain_lru_batches();
        // Only a page table entry leads to a page of the other files. Each mapping is emptied before the next is filled.
        let mut mappings = Vec::new();
        for (process, _) in list_processes() {
            let unreached = self
                .list_mappings(&process)
                .filter(|mapping| !inodes_with_descriptors.contains(&mapping.inode));
            mappings.extend(
                unreached.filter_map(|mapping| Some((process.pid, clip_to_file(&process, mapping)?))),
            );
        }
        mappings.sort_by_key(|(_, mapping)| mapping.address.1 - mapping.address.0);
        for (process_id, mapping) in mappings {
            if let Some((process, pidfd)) = Process::new(process_id).ok().and_then(open_pidfd) {
                fault_in_cached_pages(&process, &mapping);
                (0..PASS_COUNT).for_each(|_| evict_mapped_pages(&mapping, &pidfd));
            }
        }
    }

    fn list_mappings(&self, process: &Process) -> impl Iterator<Item = MemoryMap> {
        let mappings = process.maps().into_iter().flatten();
        mappings.filter(|mapping| self.device.get() == Some(&(mapping.dev.0 as u32, mapping.dev.1 as u32)))
    }

    /// Returns the inode numbers of the descriptors of `process`.
    fn evict_through_descriptors(&self, process: &Process, pidfd: &OwnedFd) -> Vec<u64> {
        let evict_file = |path: std::path::PathBuf| {
            self.identify_own_inode(CWD, &path)?;
            let number = path.file_name()?.to_str()?.parse().ok()?;
            let descriptor = pidfd_getfd(pidfd, number, PidfdGetfdFlags::empty()).ok()?;
            let inode = self.identify_own_inode(&descriptor, "")?;
            // A new mapping of a descriptor with direct I/O drops every page, even a locked one or one that is mapped twice.
            // SAFETY: the mapping is not accessed.
            drop(unsafe { memmap2::MmapOptions::new().len(1).map_copy_read_only(&descriptor) });
            rustix::fs::fadvise(descriptor, 0, None, Advice::DontNeed).ok().map(|()| inode.0)
        };
        list_paths(Path::new(&format!("/proc/{}/fd", process.pid))).filter_map(evict_file).collect()
    }
}

/// Drains the LRU batches of every CPU, and pins the calling thread, so that `madvise` also drains the batches that it fills later.
fn drain_lru_batches() {
    let Ok(page) = memmap2::MmapMut::map_anon(1) else { return };
    for cpu_index in (0..CpuSet::MAX_CPU).chain([sched_getcpu().min(CpuSet::MAX_CPU - 1)]) {
        let mut cpus = CpuSet::new();
        cpus.set(cpu_index);
        if sched_setaffinity(None, &cpus).is_ok() {
            // SAFETY: `MADV_COLD` changes no contents.
            unsafe { libc::madvise(page.as_ptr().cast_mut().cast(), page.len(), libc::MADV_COLD) };
        }
    }
}

/// Returns each process with its pidfd.
fn list_processes() -> impl Iterator<Item = (Process, OwnedFd)> {
    all_processes().into_iter().flatten().flatten().filter_map(open_pidfd)
}

fn open_pidfd(process: Process) -> Option<(Process, OwnedFd)> {
    let pidfd = pidfd_open(Pid::from_raw(process.pid)?, PidfdFlags::empty()).ok()?;
    Some((process, pidfd))
}

/// Returns the part of `mapping` within the kernel's size of its file. A file with an unbounded size has no pages.
fn clip_to_file(process: &Process, mut mapping: MemoryMap) -> Option<MemoryMap> {
    let (start, end) = mapping.address;
    let path = format!("/proc/{}/map_files/{start:x}-{end:x}", process.pid);
    let size_bytes = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).ok()?.stx_size;
    let length =
        size_bytes.saturating_sub(mapping.offset).next_multiple_of(rustix::param::page_size() as u64);
    mapping.address.1 = start + length.min(end - start);
    (size_bytes < UNBOUNDED_BYTES).then_some(mapping)
}

/// The fault of a page that is not cached fails, and raises no signal in `process`.
fn fault_in_cached_pages(process: &Process, mapping: &MemoryMap) {
    let Ok(memory) = process.mem() else { return };
    for address in (mapping.address.0..mapping.address.1).step_by(rustix::param::page_size()) {
        let _ = memory.read_at(&mut [0], address);
    }
}

fn evict_mapped_pages(mapping: &MemoryMap, pidfd: &OwnedFd) {
    let (mut address, end_address) = mapping.address;
    while address < end_address {
        let range = libc::iovec { iov_base: address as _, iov_len: (end_address - address) as usize };
        // SAFETY: the kernel only reads `range`, and `MADV_PAGEOUT` discards no modified page.
        let result = unsafe {
            libc::syscall(libc::SYS_process_madvise, pidfd.as_raw_fd(), &range, 1usize, libc::MADV_PAGEOUT, 0)
        };
        // One call handles at most 2 GiB.
        address = if result > 0 { address + result as u64 } else { end_address };
    }
}
