//! Threads for system calls that can wait for this process's own replies.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use futures::channel::oneshot;
use tokio::sync::Semaphore;

/// A quarter of the threads of Tokio's blocking pool.
static POOL_PERMITS: Semaphore = Semaphore::const_new(128);
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns `function` if no thread can be created.
pub fn try_spawn_thread<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    builder: std::thread::Builder,
    function: F,
) -> Result<JoinHandle<T>, F> {
    let slot = Arc::new(parking_lot::Mutex::new(Some(function)));
    let take_function =
        move || slot.lock().take().expect("only a started thread or its failed creator takes it");
    let take_in_thread = take_function.clone();
    builder.spawn(move || take_in_thread()()).map_err(|_| take_function())
}

/// Waits while the process is at a limit of threads.
pub async fn spawn_thread<T: Send + 'static>(
    mut function: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    loop {
        function = match try_spawn_thread(std::thread::Builder::new(), function) {
            Ok(thread) => return thread,
            Err(function) => function,
        };
        tokio::time::sleep(SPAWN_RETRY_INTERVAL).await;
    }
}

/// Runs `spawn_process` in the blocking pool, and repeats it while the process is at a limit of threads.
pub async fn spawn_child<T: Send + 'static>(spawn_process: fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match tokio::task::spawn_blocking(spawn_process).await? {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                tokio::time::sleep(SPAWN_RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Like `spawn_blocking`, but queues `function` behind other such calls, which may be waiting for it, only while no thread can be
/// created.
pub fn spawn_unqueued<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    let run_call = move || drop(sender.send(function()));
    let permit = POOL_PERMITS.try_acquire();
    let pool_call = match permit {
        Ok(_) => Some(run_call),
        Err(_) => try_spawn_thread(std::thread::Builder::new(), run_call).err(),
    };
    if let Some(run_call) = pool_call {
        tokio::task::spawn_blocking(move || {
            run_call();
            drop(permit);
        });
    }
    receiver
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn more_calls_than_pool_threads_can_wait_for_each_other() {
        const CALL_COUNT: usize = 600;
        let barriers = std::iter::repeat_n(Arc::new(Barrier::new(CALL_COUNT)), CALL_COUNT);
        let calls = barriers.map(|barrier| spawn_unqueued(move || barrier.wait().is_leader()));
        let results = futures::future::join_all(calls).await;
        assert_eq!(results.iter().filter(|result| **result == Ok(true)).count(), 1);
    }
}
