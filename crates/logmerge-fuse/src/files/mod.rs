//! The requests for regular files' handles, data and sizes.

mod mapped_buffers;
mod open;
mod read;
mod resize;
mod senders;
mod shared_mappings;
mod size_checks;
mod write;
mod writebacks;

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use fuser::FileHandle;
use logmerge_fs::{Bytes, File, FileSystem, InodeNumber, LockMode, MapperId, Result};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use rustix::thread::CapabilitySet;

pub use self::open::{CreateReply, OpenReply};
pub use self::resize::Assignment;
pub use self::write::WriteRequest;
use self::writebacks::Writebacks;
use crate::file_cache::{CacheHandle, FileCaches};
use crate::handles::HandleTable;
use crate::linux::encoded_reply::EncodedReply;
use crate::linux::process::{ProcessIds, ThreadStatistics, ThreadStatus, has_own_user_ids};
use crate::own_mount::OwnMount;
use crate::watchdog::Watchdog;

const OPENER_SHARD_COUNT: usize = 32;

struct OpenFile {
    /// Dropped before `file`.
    cache: CacheHandle,
    file: File,
    uses_page_cache: bool,
    is_appending: bool,
    is_executing: bool,
    opener_id: u32,
}

pub struct OpenFiles {
    pub caches: FileCaches,
    pub writebacks: Arc<Writebacks>,
    handles: HandleTable<Arc<OpenFile>>,
    /// The handle from each thread's last OPEN for writing, while it is in `handles`.
    last_opened_handles: [Mutex<HashMap<u32, FileHandle>>; OPENER_SHARD_COUNT],
    pub process_ids: ProcessIds,
    /// Whether the kernel can map a file that is open for direct I/O.
    has_direct_io_mmap: AtomicBool,
    shared_mappings: shared_mappings::SharedMappings,
    reply_device: OnceLock<OwnedFd>,
    watchdog: Arc<Watchdog>,
}

impl OpenFiles {
    pub fn new(file_system: FileSystem, own_mount: Arc<OwnMount>, watchdog: Arc<Watchdog>) -> Self {
        Self {
            caches: FileCaches::new(file_system, own_mount, watchdog.clone()),
            writebacks: Arc::new(Writebacks::new(watchdog.clone())),
            handles: HandleTable::new(),
            last_opened_handles: Default::default(),
            process_ids: ProcessIds::default(),
            has_direct_io_mmap: AtomicBool::new(false),
            shared_mappings: Default::default(),
            reply_device: OnceLock::new(),
            watchdog,
        }
    }

    /// `device` must duplicate the descriptor from which requests are read.
    pub fn set_reply_device(&self, device: OwnedFd) {
        self.reply_device.get_or_init(|| device);
    }

    pub fn set_direct_io_mmap(&self, is_enabled: bool) {
        self.has_direct_io_mmap.store(is_enabled, Ordering::Relaxed);
    }

    fn has_direct_io_mmap(&self) -> bool {
        self.has_direct_io_mmap.load(Ordering::Relaxed)
    }

    /// Returns the file of `handle`, acting for the caller of `file_system`.
    pub fn get_file(&self, file_system: &FileSystem, handle: FileHandle) -> Result<File> {
        self.handles.inspect(handle, |open_file| open_file.file.with_caller(file_system.caller()))
    }

    /// Returns when the file has every write that the kernel has had acknowledged.
    async fn get_current_file(
        &self,
        file_system: &FileSystem,
        handle: FileHandle,
    ) -> Result<(Arc<OpenFile>, File)> {
        let open_file = self.handles.inspect(handle, Arc::clone)?;
        self.writebacks.wait_for_deferred_writes(open_file.file.inode()).await;
        let file = open_file.file.with_caller(file_system.caller());
        Ok((open_file, file))
    }

    /// Returns when the client may restrict the locks of `inodes` to `retained`.
    pub async fn release_locks(&self, inodes: Vec<InodeNumber>, retained: Option<LockMode>) {
        self.caches.release_locks(&inodes, retained).await;
        for inode in inodes {
            self.writebacks.wait_for_deferred_writes(inode).await;
        }
    }

    /// Sends `reply` and `data`. Returns `false` instead if the watchdog has started since `phase`, wherever this process
    /// was stopped.
    pub fn try_send_reply(&self, phase: u64, reply: EncodedReply<'_>, data: &[Bytes]) -> bool {
        let reply = reply.with_error(self.watchdog.get_reply_error(phase));
        let device = self.reply_device.get().expect("set_reply_device precedes the first request");
        let result = reply.write_to(device.as_fd(), data);
        !result.is_err_and(|error| error.raw_os_error() == Some(libc::EINVAL))
    }

    /// Whether a write or truncation of `inode` must clear its set-id bits although the request does not say so. Only
    /// a direct WRITE can.
    async fn must_clear_setid(&self, file_system: &FileSystem, inode: InodeNumber) -> Result<bool> {
        let thread_id = file_system.caller().id;
        // A capability held in another user namespace does not count.
        let lacks_capability = |status: ThreadStatus| {
            !status.has_capability(CapabilitySet::FSETID) || !has_own_user_ids(thread_id)
        };
        if self.has_direct_io_mmap() {
            let status = ThreadStatus::read(thread_id);
            return Ok(status.get_process_id().is_some() && lacks_capability(status));
        }
        Ok(file_system.get_attributes(inode).await?.permissions & (libc::S_ISUID | libc::S_ISGID) == 0
            || lacks_capability(ThreadStatus::read(thread_id)))
    }

    pub async fn sync_file(&self, file_system: &FileSystem, handle: FileHandle) -> Result<()> {
        let (open_file, file) = self.get_current_file(file_system, handle).await?;
        let thread_id = file_system.caller().id;
        // A kernel thread runs an AIO `fsync`. The opener is its probable submitter, whose lost changes it must report.
        let is_kernel_thread = thread_id == 0 || ThreadStatistics::read(thread_id).has_flag(libc::PF_KTHREAD);
        if is_kernel_thread { &open_file.file } else { &file }.sync().await.map(drop)
    }

    /// The threads of a process share its mappings.
    pub fn get_mapper_id(&self, file_system: &FileSystem) -> MapperId {
        MapperId(self.process_ids.get_process_id(file_system.caller().id))
    }
}
