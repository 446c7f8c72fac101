//! Makes `syncfs` and `sync` wait for a commit before Linux 6.18, which sends no SYNCFS.
//!
//! Both calls write back the dirty pages of the mount's loop device, and wait for that. The device has two pages in use, and this
//! process serves its backing file. It handles the write of one page by dirtying the other, committing, and then replying. So a call
//! finds either a dirty page or a write whose commit has yet to start. See `journal/unmount.md`.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock, mpsc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::backing_file::{WriteHandler, mount_backing_file};
use super::block_mount::attach_loop_device;
use crate::own_mount::{call_without_descriptors, identify_file};

/// The first page is at 0. No folio contains both, so dirtying one never waits for the write of the other.
const SECOND_PAGE_OFFSET: u64 = 1 << 30;

/// Blocks, and returns whether all earlier changes are committed.
pub type CommitFunction = Box<dyn Fn() -> bool + Send + Sync>;

/// The channels of the thread that has the loop device open.
struct PageWriter {
    offsets: mpsc::Sender<u64>,
    results: mpsc::Receiver<io::Result<()>>,
}

impl PageWriter {
    fn receive_result(&self) -> io::Result<()> {
        self.results.recv().map_err(io::Error::other)?
    }
}

#[derive(Default)]
pub struct DeviceCommits {
    writer: Mutex<Option<PageWriter>>,
    /// Cancelled when `syncfs` no longer waits for a commit. The mount then ends.
    pub failure: CancellationToken,
    /// The device number of the backing file.
    pub backing_device: OnceLock<(u32, u32)>,
    /// Ends the waits for commits, since the end of a mount syncs its device even after `umount -f`.
    pub session_end: CancellationToken,
}

/// The loop device must be attached before the mount, whose handshake has the exact version.
pub fn is_syncfs_unsupported() -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    release
        .split(|character: char| !character.is_ascii_digit())
        .map_while(|part| part.parse::<u32>().ok())
        .lt([6, 18])
}

impl DeviceCommits {
    /// Creates the node of a loop device in `node_directory`. Call [`Self::start`] once that device is mounted.
    pub fn attach_device(
        self: &Arc<Self>,
        node_directory: &OwnedFd,
        commit: CommitFunction,
    ) -> io::Result<()> {
        let backing_mount = mount_backing_file(2 * SECOND_PAGE_OFFSET, (self.clone(), commit))?;
        let [backing_path, directory_path] = [&backing_mount, node_directory]
            .map(|descriptor| format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        let open_device = move || {
            let backing_file = File::options().read(true).write(true).open(backing_path)?;
            // The loop device takes the size from the kernel's cache.
            backing_file.metadata()?;
            attach_loop_device(&File::open(directory_path)?.into(), &backing_file.into()).map(File::from)
        };
        let ((offsets, offset_receiver), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
        let write_pages = move || {
            let device = match open_device() {
                Ok(device) => device,
                Err(error) => return drop(result_sender.send(Err(error))),
            };
            let page = vec![0; rustix::param::page_size()];
            let _ = result_sender.send(Ok(()));
            for offset in offset_receiver {
                let _ = result_sender.send(device.write_all_at(&page, offset));
            }
            let _ = device.sync_data();
        };
        // Closing the device can wait for the backing file, so that thread must not keep `/dev/fuse` open.
        std::thread::Builder::new()
            .name("loop-device".into())
            .spawn(|| call_without_descriptors(write_pages))?;
        let writer = PageWriter { offsets, results };
        writer.receive_result()?;
        let (device, _) = identify_file(&backing_mount, "").ok_or(io::ErrorKind::NotConnected)?;
        self.backing_device.get_or_init(|| device);
        *self.writer.lock() = Some(writer);
        Ok(())
    }

    /// Has no effect without [`Self::attach_device`].
    pub fn start(&self) {
        self.dirty_page(0);
    }

    fn dirty_page(&self, offset: u64) {
        let Some(writer) = &*self.writer.lock() else { return };
        let _ = writer.offsets.send(offset);
        if let Err(error) = writer.receive_result() {
            tracing::warn!(%error, offset, "write to the loop device failed");
            self.failure.cancel();
        }
    }

    /// Blocks until no page is dirty. The kernel would otherwise log an I/O error once the backing file's connection has ended.
    pub fn stop(&self) {
        self.session_end.cancel();
        let Some(PageWriter { offsets, results }) = self.writer.lock().take() else { return };
        drop(offsets);
        let _ = results.recv();
    }
}

impl WriteHandler for (Arc<DeviceCommits>, CommitFunction) {
    fn handle_write(&self, offset: u64) -> bool {
        let (device_commits, commit) = self;
        device_commits.dirty_page(if offset == 0 { SECOND_PAGE_OFFSET } else { 0 });
        commit()
    }

    fn handle_disconnect(&self) {
        self.0.failure.cancel();
    }
}
