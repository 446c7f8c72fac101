//! A node's data directory. Every method blocks, so call them inside [`run_blocking`].

use std::io;
use std::sync::Arc;

/// A flat directory. Creation, renaming, linking and removal are durable when they return.
pub trait Disk: Send + Sync {
    /// Fails with `NotFound` if `name` does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Syncs and opens a file. Reads through this handle return what the disk holds, whatever the page cache does.
    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Fails with `AlreadyExists` if `name` exists.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Gives a file a second name. Fails with `AlreadyExists` if `new_name` exists.
    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Starts `job` on a thread that may block. A simulated disk runs it on the simulation's only thread, so
    /// `job` must terminate without waiting for another task.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
}

/// After a power loss, each 512-byte sector written since the last `sync_data` holds old or new contents.
///
/// After a failed `sync_data`, those writes may stay readable in the page cache, also for the next process, although no
/// later sync makes them durable. So recovery reads through [`Disk::open_uncached_file`].
pub trait DiskFile: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fills `buffer` from the page cache, or returns false. This is the one method that does not block.
    fn try_read_cached_at(&self, _buffer: &mut [u8], _offset: u64) -> bool {
        false
    }
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length_bytes: u64) -> io::Result<()>;
}

/// The suffix of a file that is being written under a temporary name.
pub const TEMPORARY_SUFFIX: &str = ".tmp";

/// Creates or replaces the file `name` atomically and durably.
pub fn replace_file(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
    if disk.list_files()?.contains(&temporary_name) {
        disk.remove_file(&temporary_name)?;
    }
    let file = disk.create_file(&temporary_name)?;
    file.write_all_at(contents, 0)?;
    file.sync_data()?;
    disk.rename_file(&temporary_name, name)
}

/// Runs `job` through [`Disk::spawn_blocking`] and returns its result.
pub async fn run_blocking<T: Send + 'static>(disk: &dyn Disk, job: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    disk.spawn_blocking(Box::new(move || {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(job));
        crate::poll_woken_futures(|| drop(sender.send(result)));
    }));
    match receiver.await {
        Ok(result) => result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        // Only a runtime that is shutting down drops a job, and it drops this task next.
        Err(_) => std::future::pending().await,
    }
}
