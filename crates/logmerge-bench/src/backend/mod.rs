//! The file system operations that workloads use. Paths are relative to the root that all clients share.

mod library;
mod posix;

use std::io;
use std::time::Instant;

use futures::FutureExt;
pub(crate) use library::LibraryBackend;
pub(crate) use posix::{PosixBackend, close_descriptor};
use tokio::task::JoinSet;

pub(crate) trait IoFuture<T = ()>: Future<Output = io::Result<T>> + Send {}
impl<T, F: Future<Output = io::Result<T>> + Send> IoFuture<T> for F {}

#[derive(Clone, Copy)]
pub(crate) enum OpenMode {
    Read,
    Append,
    /// Fails if the file exists.
    CreateAndAppend,
}

/// One generator's access to its client.
pub(crate) trait Backend: Sized + Send + 'static {
    /// Whether operations block the thread. If so the generator gets its own thread, otherwise a task.
    const IS_BLOCKING: bool;
    type File: Send;

    /// For a further thread of the same client.
    fn duplicate(&self) -> io::Result<Self>;
    fn open_file(&mut self, path: &str, mode: OpenMode) -> impl IoFuture<Self::File>;
    fn append_file(&mut self, file: &mut Self::File, contents: &[u8]) -> impl IoFuture;
    /// Returns fewer than `length` bytes only at the end of the file.
    fn read_file_at(&mut self, file: &mut Self::File, offset: u64, length: usize) -> impl IoFuture<Vec<u8>>;
    /// Fails if `path` exists.
    fn create_file(&mut self, path: &str) -> impl IoFuture<Self::File>;
    /// Writes the whole contents of a new file.
    fn write_file(&mut self, file: &mut Self::File, contents: &[u8]) -> impl IoFuture;
    fn sync_file(&mut self, file: &mut Self::File) -> impl IoFuture;
    fn close_file(&mut self, file: Self::File) -> impl IoFuture;
    /// Opens, reads and closes a file. Requests one byte more than `expected_bytes`, to detect a longer file.
    fn read_file(&mut self, path: &str, expected_bytes: usize) -> impl IoFuture<Vec<u8>>;
    fn get_file_size(&mut self, path: &str) -> impl IoFuture<u64>;
    fn rename_file(&mut self, path: &str, new_path: &str) -> impl IoFuture;
    fn remove_file(&mut self, path: &str) -> impl IoFuture;
    fn create_symlink(&mut self, path: &str, target: &str) -> impl IoFuture;
    fn read_symlink(&mut self, path: &str) -> impl IoFuture<String>;
    fn create_directory(&mut self, path: &str) -> impl IoFuture;
    fn list_directory(&mut self, path: &str) -> impl IoFuture<Vec<String>>;
    fn remove_directory(&mut self, path: &str) -> impl IoFuture;
    /// On logmerge this commits every change of the client.
    fn sync_directory(&mut self, path: &str) -> impl IoFuture;

    fn create_empty_files(&mut self, directory: &str, names: &[String]) -> impl IoFuture {
        async move {
            for name in names {
                let file = self.create_file(&format!("{directory}/{name}")).await?;
                self.close_file(file).await?;
            }
            Ok(())
        }
    }
}

/// Runs `future` on its own thread if `B` blocks, and otherwise as a task.
pub(crate) fn spawn_generator<B: Backend, T: Send + 'static>(
    tasks: &mut JoinSet<T>,
    future: impl Future<Output = T> + Send + 'static,
) -> io::Result<()> {
    if B::IS_BLOCKING {
        let (future, handle) = future.remote_handle();
        std::thread::Builder::new().name("bench".into()).spawn(|| futures::executor::block_on(future))?;
        tasks.spawn(handle);
    } else {
        tasks.spawn(future);
    }
    Ok(())
}

pub(crate) async fn sleep_until<B: Backend>(deadline: Instant) {
    if B::IS_BLOCKING {
        std::thread::sleep(deadline.duration_since(Instant::now()));
    } else {
        tokio::time::sleep_until(deadline.into()).await;
    }
}

/// A library operation that hits the cache never yields, and would starve the client's background tasks.
pub(crate) async fn yield_task<B: Backend>() {
    if !B::IS_BLOCKING {
        tokio::task::yield_now().await;
    }
}
