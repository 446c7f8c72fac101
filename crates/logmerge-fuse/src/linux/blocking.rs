//! Threads for system calls that can wait for this process's own replies.

use futures::channel::oneshot;
use tokio::sync::Semaphore;

/// A quarter of the threads of Tokio's blocking pool.
static POOL_PERMITS: Semaphore = Semaphore::const_new(128);

/// Like `spawn_blocking`, but never queues `function` behind other such calls, which may be waiting for it.
pub fn spawn_unqueued<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    let call = std::sync::Arc::new(parking_lot::Mutex::new(Some(move || drop(sender.send(function())))));
    let run_call = move || call.lock().take().into_iter().for_each(|call| call());
    let permit = POOL_PERMITS.try_acquire();
    if permit.is_ok() || std::thread::Builder::new().spawn(run_call.clone()).is_err() {
        tokio::task::spawn_blocking(move || {
            run_call();
            drop(permit);
        });
    }
    receiver
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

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
