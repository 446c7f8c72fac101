//! Regular files: their handles, the requests for their data and sizes, and in `cache` the kernel's copy of both.

pub mod cache;
mod open;
mod process_ids;
mod read;
mod resize;
mod size_checks;
mod write;
mod writebacks;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_fs::{File, FileSystem, InodeNumber, LockMode, MapperId, Result};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

pub use self::open::{CreateReply, OpenReply};
use self::process_ids::ProcessIds;
pub use self::resize::Assignment;
use self::writebacks::Writebacks;
use crate::handles::HandleTable;
use crate::lease::KernelTtls;
use crate::load::LoadRecorder;
use crate::pages::cache::{CacheHandle, FileCaches};
use crate::port::{FileHandle, Port, ThreadStatus};

const OPENER_SHARD_COUNT: usize = 32;

struct OpenFile {
    /// Dropped before `file`.
    cache: CacheHandle,
    file: File,
    uses_page_cache: bool,
    is_appending: bool,
    is_executing: bool,
    /// Whether an append may have moved the file position to an unbounded size.
    has_unbounded_position: AtomicBool,
    opener_id: u32,
}

pub struct OpenFiles {
    pub caches: FileCaches,
    pub writebacks: Arc<Writebacks>,
    handles: HandleTable<Arc<OpenFile>>,
    /// The handle from each thread's last OPEN for writing, while it is in `handles`.
    last_opened_handles: [Mutex<HashMap<u32, FileHandle>>; OPENER_SHARD_COUNT],
    process_ids: ProcessIds,
    /// Whether the kernel can map a file that is open for direct I/O.
    has_direct_io_mmap: AtomicBool,
    port: Arc<dyn Port>,
    load: Arc<LoadRecorder>,
}

impl OpenFiles {
    pub fn new(
        file_system: FileSystem,
        port: Arc<dyn Port>,
        ttls: Arc<KernelTtls>,
        load: Arc<LoadRecorder>,
    ) -> Self {
        Self {
            caches: FileCaches::new(file_system, port.clone(), ttls),
            writebacks: Arc::new(Writebacks::new(port.clone())),
            handles: HandleTable::new(),
            last_opened_handles: Default::default(),
            process_ids: ProcessIds::default(),
            has_direct_io_mmap: AtomicBool::new(false),
            port,
            load,
        }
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

    /// Whether a write or truncation of `inode` must clear its set-id bits although the request does not say so. Only
    /// a direct WRITE can.
    async fn must_clear_setid(&self, file_system: &FileSystem, inode: InodeNumber) -> Result<bool> {
        let thread_id = file_system.caller().id;
        // A capability held in another user namespace does not count.
        let lacks_capability =
            |status: ThreadStatus| !status.has_cap_fsetid || !self.port.has_own_user_ids(thread_id);
        if self.has_direct_io_mmap() {
            let status = self.port.read_status(thread_id);
            return Ok(status.process_id.is_some() && lacks_capability(status));
        }
        Ok(file_system.get_attributes(inode).await?.permissions & (libc::S_ISUID | libc::S_ISGID) == 0
            || lacks_capability(self.port.read_status(thread_id)))
    }

    pub async fn sync_file(&self, file_system: &FileSystem, handle: FileHandle) -> Result<()> {
        let (open_file, file) = self.get_current_file(file_system, handle).await?;
        let thread_id = file_system.caller().id;
        // A kernel thread runs an AIO `fsync`. The opener is its probable submitter, whose lost changes it must report.
        let is_kernel_thread = thread_id == 0 || self.port.is_kernel_thread(thread_id);
        if is_kernel_thread { &open_file.file } else { &file }.sync().await.map(drop)
    }

    /// The threads of a process share its mappings.
    pub fn get_mapper_id(&self, file_system: &FileSystem) -> MapperId {
        MapperId(self.process_ids.get_process_id(&*self.port, file_system.caller().id))
    }
}
