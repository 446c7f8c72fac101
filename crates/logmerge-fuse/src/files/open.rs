//! Opens and closes files, and chooses between direct I/O and the page cache.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::sync::atomic::Ordering;

use fuser::{FileHandle, FopenFlags, OpenAccMode, OpenFlags};
use logmerge_fs::{AttributeChanges, Attributes, CreateOptions, Error, File, InodeNumber, Result};

use crate::dispatch::Context;
use crate::kernel_size::{IDLE_PERIODS_PER_LEASE, SizeHandle};
use crate::linux::process::{ThreadStatus, wait_until_exiting};
use crate::pages::page_cache::MappableHandle;
use crate::pages::page_readers::ReaderHandle;

pub struct OpenFile {
    file: File,
    pub uses_page_cache: bool,
    is_appending: bool,
    _mappable_handle: Option<MappableHandle>,
    _reader_handle: Option<ReaderHandle>,
    size_handle: SizeHandle,
    opener_thread_id: u32,
}

pub type OpenReply = (FileHandle, FopenFlags);

fn has_flag(flags: OpenFlags, flag: i32) -> bool {
    flags.0 & flag != 0
}

impl Context {
    pub fn get_file(&self, handle: FileHandle) -> Result<File> {
        self.state.files.inspect(handle, |open_file| open_file.file.with_caller(self.file_system.caller()))
    }

    /// Returns the file when it has every write that the kernel has had acknowledged.
    pub async fn get_current_file(&self, handle: FileHandle) -> Result<File> {
        let file = self.get_file(handle)?;
        self.state.page_cache.writebacks.wait_for_deferred_writes(file.inode()).await;
        Ok(file)
    }

    fn record_fill(&self, inode: InodeNumber, size_handle: &SizeHandle, fence_count: u64) {
        size_handle.mark_pages_cached(self.state.page_cache.record_fill(inode, fence_count));
    }

    pub fn record_handle_fill(&self, handle: FileHandle) -> Result<()> {
        self.state.files.inspect(handle, |OpenFile { file, size_handle, .. }| {
            self.record_fill(file.inode(), size_handle, self.file_system.fence_count())
        })
    }

    /// `resets_size` is set if the kernel may make the size 0 after the reply.
    pub async fn register_file(&self, file: File, flags: OpenFlags, resets_size: bool) -> Result<OpenReply> {
        let (state, inode, is_appending) = (&self.state, file.inode(), has_flag(flags, libc::O_APPEND));
        // The page cache would place an append at the size that the kernel last saw. A write-only file
        // cannot be mapped, so it needs no pages.
        let uses_page_cache = !state.has_direct_io_mmap.load(Ordering::Relaxed)
            && !is_appending
            && flags.acc_mode() != OpenAccMode::O_WRONLY;
        let fence_count = self.file_system.fence_count();
        let mut mappable_handle = None;
        if flags.acc_mode() == OpenAccMode::O_RDWR {
            file.allow_page_writes().await?;
            mappable_handle = Some(state.page_cache.register_mappable_handle(file.inode()));
        }
        let size_handle = state.sizes.register_handle(file.inode(), flags)?;
        // The watchdog cannot cancel this reply, and a write through the page cache fills pages before its request.
        if uses_page_cache && mappable_handle.is_some()
            || flags.acc_mode() != OpenAccMode::O_WRONLY && file.has_cached_pages()
        {
            size_handle.mark_pages_cached(false);
        }
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            // An invalidation in progress may have missed this handle.
            state.watchdog.wait_until_idle().await;
        }
        let mut watched_bytes = 0;
        if flags.acc_mode() != OpenAccMode::O_WRONLY {
            watched_bytes = file.watch_size().await?;
            self.raise_size(file.inode(), watched_bytes).await;
        }
        if resets_size {
            self.prepare_empty_size(file.inode(), 0, watched_bytes).await;
        } else if flags.acc_mode() != OpenAccMode::O_RDONLY
            && (is_appending || state.sizes.may_be_unbounded(file.inode()))
        {
            Box::pin(self.restore_size(&file)).await?;
        }
        if !resets_size && flags.acc_mode() != OpenAccMode::O_RDONLY {
            self.prepare_first_write(&file).await;
        }
        let mut reply_flags = FopenFlags::empty();
        reply_flags.set(FopenFlags::FOPEN_DIRECT_IO, !uses_page_cache);
        // Two threads that drop a page at once can leave it in a TLB after one of them has returned.
        if file.has_cached_pages() && !has_flag(flags, libc::O_TRUNC) {
            reply_flags.insert(FopenFlags::FOPEN_KEEP_CACHE);
            self.record_fill(file.inode(), &size_handle, fence_count);
        }
        // FLUSH is the only notice that a `close` must release the process's `fcntl` locks.
        reply_flags
            .set(FopenFlags::FOPEN_NOFLUSH, state.options.local_posix_locks && !state.options.legacy_kernel);
        state.retries.finish_retry(self.thread_id());
        state.move_retries.finish_retry(self.thread_id());
        let handle = state.files.insert(OpenFile {
            file,
            uses_page_cache,
            is_appending,
            _mappable_handle: mappable_handle,
            _reader_handle: (flags.acc_mode() != OpenAccMode::O_WRONLY)
                .then(|| state.sizes.page_readers.register_handle(inode, self.thread_id())),
            size_handle,
            opener_thread_id: self.thread_id(),
        });
        if uses_page_cache && flags.acc_mode() == OpenAccMode::O_RDWR {
            state.buffered_writers.lock().insert((inode, handle.0));
        }
        Ok((handle, reply_flags))
    }

    pub fn find_usable_file(&self, inode: InodeNumber) -> Option<File> {
        self.state.files.find_map(|OpenFile { file, .. }| {
            (file.inode() == inode && file.check_usable().is_ok()).then(|| file.clone())
        })
    }

    /// Returns a usable handle of `inode` whose writes go through the page cache.
    pub fn find_buffered_writer(&self, inode: InodeNumber) -> Option<File> {
        let writers = self.state.buffered_writers.lock();
        writers.range((inode, 0)..=(inode, u64::MAX)).find_map(|(_, handle)| {
            let get_usable =
                |OpenFile { file, .. }: &OpenFile| file.check_usable().is_ok().then(|| file.clone());
            self.state.files.inspect(FileHandle(*handle), get_usable).ok()?
        })
    }

    /// The kernel takes the file position after an append from its size, which no announcement updates for a write-only
    /// file. Called when a file lock has been acquired, after which cooperating nodes leave the size alone.
    pub async fn prepare_appends(&self, handle: FileHandle) -> Result<()> {
        match self.state.files.inspect(handle, |open_file| open_file.is_appending)? {
            true => Box::pin(self.restore_size(&self.get_file(handle)?)).await,
            false => Ok(()),
        }
    }

    /// Returns each handle of the files that have been open for reading.
    pub fn list_files_with_readers(&self) -> Vec<File> {
        let mut files = self.state.files.filter_map(|open_file| Some(open_file.file.clone()));
        files.retain(|file| self.state.sizes.has_had_reader(file.inode()));
        files
    }

    /// Called before the client closes. Makes every later access to a file that is still open fail.
    pub async fn invalidate_open_files(self) {
        self.state.is_closing.store(true, Ordering::SeqCst);
        let inodes = self.state.files.filter_map(|open_file| Some(open_file.file.inode()));
        if !inodes.is_empty() {
            // Lets the caller of an answered `lseek` read the size.
            tokio::time::sleep(self.file_system.environment().settings.lease / IDLE_PERIODS_PER_LEASE).await;
        }
        for inode in logmerge_runtime::HashSet::from_iter(inodes) {
            self.state.page_cache.clone().invalidate_inode(inode).await;
            self.state.sizes.make_size_unbounded(inode).await;
        }
    }

    pub async fn open_file(&self, inode: InodeNumber, flags: OpenFlags) -> Result<OpenReply> {
        // `tlb_barrier` needs no valid handle, and its `open` and `mmap` must drop no page.
        if self.state.own_threads.contains(self.thread_id()) {
            return Ok((FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH));
        }
        self.state.sizes.record_existing_file(inode);
        let file = self.file_system.open(inode).await?;
        // A `chown` since the lookup has not notified this node.
        self.refresh_permissions(&self.file_system.get_attributes(inode).await?, true).await;
        let reply = self.register_file(file, flags, false).await?;
        self.state.last_opened_handles.lock().insert(self.thread_id(), reply.0);
        Ok(reply)
    }

    /// The kernel completes `O_TRUNC` with a SETATTR that has no handle. Returns the handle that must fail if a fence
    /// discards that truncation: the one that the caller opened last, if it is of `inode`.
    pub fn take_truncating_file(&self, inode: InodeNumber) -> Option<File> {
        let handle = self.state.last_opened_handles.lock().remove(&self.thread_id())?;
        let file = self.get_file(handle).ok()?;
        (file.inode() == inode && file.check_usable().is_ok()).then_some(file)
    }

    /// The kernel sends CREATE after a lookup that found nothing, and checks no permission on the result. If the
    /// name exists by now, `ESTALE` makes it look again. A retry cannot be repeated, so it opens the existing file
    /// after a permission check here.
    pub async fn create_file(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        options: CreateOptions,
        flags: OpenFlags,
        clear_setid: bool,
    ) -> Result<(Attributes, OpenReply)> {
        let is_exclusive = has_flag(flags, libc::O_EXCL);
        let convert_conflict = |error: Error| {
            if error.errno() == libc::EEXIST && !is_exclusive {
                Error::from_errno(libc::ESTALE)
            } else {
                error
            }
        };
        if is_exclusive || !self.state.retries.is_retrying(self.thread_id()) {
            let (file, attributes) =
                self.file_system.create(parent, name, options).await.map_err(convert_conflict)?;
            // The size of a new file matters only if it is readable.
            let is_readable = flags.acc_mode() != OpenAccMode::O_WRONLY;
            return Ok((attributes, self.register_file(file, flags, is_readable).await?));
        }
        // If the name is now a symlink or a special file, only the kernel can open it, so `ESTALE` must reach it.
        self.state.retries.finish_retry(self.thread_id());
        let (file, mut attributes, is_created) =
            self.file_system.open_or_create(parent, name, options).await.map_err(convert_conflict)?;
        if !is_created {
            let reads = flags.acc_mode() != OpenAccMode::O_WRONLY;
            let writes = flags.acc_mode() != OpenAccMode::O_RDONLY || has_flag(flags, libc::O_TRUNC);
            let access = (i32::from(reads) * libc::R_OK + i32::from(writes) * libc::W_OK) as u32;
            if !ThreadStatus::read(self.thread_id()).has_access(
                self.file_system.caller().uid,
                &attributes,
                access,
            ) {
                return Err(Error::from_errno(libc::EACCES));
            }
            let clear_setid = clear_setid || Box::pin(self.must_clear_setid(file.inode())).await?;
            attributes = truncate_on_open(&file, flags, clear_setid).await?.unwrap_or(attributes);
            self.drop_outdated_padding(file.inode(), attributes.size_bytes).await;
        }
        Ok((attributes, self.register_file(file, flags, true).await?))
    }

    /// Releases the `fcntl` locks of `owner`. If that is slow and the caller has been killed, it finishes in the background.
    pub async fn flush_file(&self, handle: FileHandle, owner: logmerge_fs::LockOwner) -> Result<()> {
        let file = self.get_file(handle)?;
        let writebacks = self.state.page_cache.writebacks.clone();
        let mut release = Box::pin(async move {
            writebacks.wait_for_deferred_writes(file.inode()).await;
            file.close_descriptor(owner).await.and(file.check_usable())
        });
        let probe_interval = self.file_system.environment().settings.lease / 20;
        tokio::select! {
            biased;
            result = &mut release => result,
            () = wait_until_exiting(self.thread_id(), probe_interval) => {
                tokio::spawn(release);
                Err(Error::from_errno(libc::EINTR))
            }
        }
    }

    pub async fn close_file(&self, handle: FileHandle) -> Result<()> {
        let open_file = self.state.files.remove(handle).ok_or(Error::from_errno(libc::EBADF))?;
        if open_file.uses_page_cache {
            self.state.buffered_writers.lock().remove(&(open_file.file.inode(), handle.0));
        }
        if let Entry::Occupied(entry) =
            self.state.last_opened_handles.lock().entry(open_file.opener_thread_id)
            && *entry.get() == handle
        {
            entry.remove();
        }
        open_file.file.unlock_all().await
    }
}

async fn truncate_on_open(file: &File, flags: OpenFlags, clear_setid: bool) -> Result<Option<Attributes>> {
    if !has_flag(flags, libc::O_TRUNC) {
        return Ok(None);
    }
    let changes = AttributeChanges { size_bytes: Some(0), clear_setid, ..AttributeChanges::default() };
    Box::pin(file.set_attributes(changes)).await.map(Some)
}
