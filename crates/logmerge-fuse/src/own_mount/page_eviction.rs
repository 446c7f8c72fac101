//! Evicts the pages of open files after `umount -f` has aborted the connection, when the kernel accepts no notification or `open`.
//!
//! This uses the descriptors and mappings of the processes that this one may trace. See `journal/bugs/history-forced-umount-keeps-old-data.md`.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use procfs::process::{Process, all_processes};
use rustix::fs::{Advice, CWD};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::OwnMount;
use super::mount_paths::list_paths;

/// `MADV_PAGEOUT` skips a page in another CPU's LRU batch, which the `POSIX_FADV_DONTNEED` of the first pass drains.
const PASS_COUNT: usize = 2;

impl OwnMount {
    pub async fn evict_pages(self: &Arc<Self>) {
        let (own_mount, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        // A read of another process's mappings can block, and the runtime's shutdown would wait for a thread of its pool.
        let _ = std::thread::Builder::new().spawn(move || {
            own_mount.evict_pages_blocking();
            sender.send(())
        });
        let _ = receiver.await;
    }

    fn evict_pages_blocking(&self) {
        for _ in 0..PASS_COUNT {
            for process in all_processes().into_iter().flatten().flatten() {
                if let Some(Ok(pidfd)) =
                    Pid::from_raw(process.pid).map(|id| pidfd_open(id, PidfdFlags::empty()))
                {
                    self.evict_mapped_pages(&process, &pidfd);
                    self.evict_unmapped_pages(&process, &pidfd);
                }
            }
        }
    }

    fn evict_mapped_pages(&self, process: &Process, pidfd: &OwnedFd) {
        for mapping in process.maps().into_iter().flatten() {
            let (mut address, end_address) = mapping.address;
            while self.device.get() == Some(&(mapping.dev.0 as u32, mapping.dev.1 as u32))
                && address < end_address
            {
                let range = libc::iovec { iov_base: address as _, iov_len: (end_address - address) as usize };
                // SAFETY: the kernel only reads `range`, and `MADV_PAGEOUT` discards no modified page.
                let result = unsafe {
                    libc::syscall(
                        libc::SYS_process_madvise,
                        pidfd.as_raw_fd(),
                        &range,
                        1usize,
                        libc::MADV_PAGEOUT,
                        0,
                    )
                };
                // One call handles at most 2 GiB.
                address = if result > 0 { address + result as u64 } else { end_address };
            }
        }
    }

    fn evict_unmapped_pages(&self, process: &Process, pidfd: &OwnedFd) {
        let duplicate_descriptor = |path: std::path::PathBuf| {
            self.identify_own_inode(CWD, &path)?;
            pidfd_getfd(pidfd, path.file_name()?.to_str()?.parse().ok()?, PidfdGetfdFlags::empty()).ok()
        };
        for descriptor in
            list_paths(Path::new(&format!("/proc/{}/fd", process.pid))).filter_map(duplicate_descriptor)
        {
            let _ = rustix::fs::fadvise(descriptor, 0, None, Advice::DontNeed);
        }
    }
}
