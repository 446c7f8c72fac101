//! Runs the tasks of many connections on one thread for as long as that keeps up, and on more threads beyond that.
//!
//! A multi-threaded runtime wakes a further thread whenever two tasks are runnable. For a small message that costs more
//! than the work, and the thread starts with cold caches. A pool instead decides at each wake-up of a task:
//!
//! - The task runs on the **home thread**, which also polls the pool's sockets, if it and the tasks that are queued there
//!   are expected to finish within [`MAX_HOME_BACKLOG`]. A task is expected to take as long as it did recently.
//! - Otherwise it **overflows** to the runtime that started the pool, as do the tasks that it wakes there.
//!
//! So a burst or a bulk transfer uses every thread of that runtime. See `journal/task-pools.md`.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use async_task::{Builder, Runnable, Task};
use tokio::runtime::{EnterGuard, Handle};

use crate::{Executor, TaskThread, poll_woken_futures};

/// Several times what it takes to wake another thread, and far below a round trip between machines.
const MAX_HOME_BACKLOG: Duration = Duration::from_micros(500);

thread_local! {
    /// Set while a pool's task is being polled.
    static CURRENT_POOL: RefCell<Option<Arc<Threads>>> = const { RefCell::new(None) };
}

struct Threads {
    home: TaskThread,
    overflow: Handle,
    /// The expected duration of the tasks that are queued or running on `home`.
    home_backlog_nanos: AtomicU64,
}

/// The duration of a task's last poll, or half of the previous value if that is more: a bulk transfer also has short polls.
type PollNanos = Arc<AtomicU64>;

impl Threads {
    fn spawn_task<T: Send + 'static>(
        self: Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T, PollNanos> {
        let builder = Builder::new().metadata(PollNanos::default()).propagate_panic(true);
        let (runnable, task) =
            builder.spawn(|_| future, move |runnable| self.clone().schedule_task(runnable));
        runnable.schedule();
        task
    }

    fn is_current_thread_overflowing(&self) -> bool {
        Handle::try_current().is_ok_and(|current| current.id() == self.overflow.id())
            && CURRENT_POOL.try_with(|pool| pool.borrow().is_some()) == Ok(true)
    }

    fn schedule_task(self: Arc<Self>, runnable: Runnable<PollNanos>) {
        let expected_nanos = runnable.metadata().load(Relaxed);
        let add_task = |backlog_nanos| {
            Some(backlog_nanos + expected_nanos).filter(|nanos| *nanos <= MAX_HOME_BACKLOG.as_nanos() as u64)
        };
        let threads = self.clone();
        if !self.is_current_thread_overflowing()
            && self.home_backlog_nanos.try_update(Relaxed, Relaxed, add_task).is_ok()
        {
            self.home.handle().spawn(async move {
                threads.poll_task(runnable).home_backlog_nanos.fetch_sub(expected_nanos, Relaxed);
            });
        } else {
            self.overflow.spawn(async move { drop(threads.poll_task(runnable)) });
        }
    }

    fn poll_task(self: Arc<Self>, runnable: Runnable<PollNanos>) -> Arc<Self> {
        let (poll_nanos, start_time) = (runnable.metadata().clone(), Instant::now());
        CURRENT_POOL.set(Some(self));
        poll_woken_futures(|| runnable.run());
        poll_nanos.store((start_time.elapsed().as_nanos() as u64).max(poll_nanos.load(Relaxed) / 2), Relaxed);
        CURRENT_POOL.take().expect("polls are not nested")
    }
}

/// Cheap to clone. The home thread ends when the last clone and the last task have. A simulation has no threads, and polls
/// each future in the task of its caller.
#[derive(Clone)]
pub struct TaskPool(Option<Arc<Threads>>);

impl TaskPool {
    /// Tasks overflow to the current runtime.
    pub fn start(executor: Executor, name: &str) -> io::Result<Self> {
        if executor == Executor::Simulated {
            return Ok(Self(None));
        }
        let (home, overflow) = (executor.start_thread(name)?, Handle::current());
        Ok(Self(Some(Arc::new(Threads { home, overflow, home_backlog_nanos: AtomicU64::new(0) }))))
    }

    /// Makes the home thread's runtime the current one, so that it polls the sockets that are registered meanwhile.
    pub fn enter_home_runtime(&self) -> Option<EnterGuard<'_>> {
        self.0.as_ref().map(|threads| threads.home.handle().enter())
    }

    /// Runs `future` as a task of the pool, and repeats its panic. Dropping the result cancels it.
    pub async fn run_task<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> T {
        let Some(threads) = &self.0 else { return future.await };
        match threads.clone().spawn_task(future).fallible().await {
            Some(output) => output,
            // Only a runtime that is shutting down cancels a task, and it drops the caller next.
            None => std::future::pending().await,
        }
    }
}

/// Spawns `future` in the pool of the calling task, if it has one, and otherwise on the current runtime.
pub(crate) fn spawn_beside_caller(future: impl Future<Output = ()> + Send + 'static) {
    match CURRENT_POOL.with_borrow(Clone::clone) {
        Some(threads) => threads.spawn_task(future).detach(),
        None => drop(tokio::spawn(future)),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread::{current, sleep};

    use tokio::sync::{mpsc, oneshot};
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    fn is_at_home() -> bool {
        current().name() == Some("home")
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn task_leaves_the_home_thread_after_a_long_poll_and_returns_after_short_ones() {
        let pool = TaskPool::start(Executor::System, "home").unwrap();
        pool.run_task(async {
            assert!(is_at_home());
            let nap = || tokio::time::sleep(Duration::from_millis(10));
            sleep(2 * MAX_HOME_BACKLOG);
            nap().await;
            assert!(!is_at_home());
            while !is_at_home() {
                nap().await;
            }
        })
        .await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn long_polls_run_in_parallel() {
        let (pool, barrier) = (TaskPool::start(Executor::System, "home").unwrap(), Arc::new(Barrier::new(4)));
        let mut tasks = JoinSet::new();
        for _ in 0..4 {
            let (pool, barrier) = (pool.clone(), barrier.clone());
            let meet_others = async move {
                sleep(2 * MAX_HOME_BACKLOG);
                yield_now().await;
                barrier.wait();
            };
            tasks.spawn(async move { pool.run_task(meet_others).await });
        }
        tasks.join_all().await;
    }

    #[tokio::test]
    async fn dropped_task_is_cancelled_and_a_detached_one_outlives_its_pool() {
        let pool = TaskPool::start(Executor::System, "home").unwrap();
        let ((sender, mut receiver), (parent_guard, parent_end)) =
            (mpsc::unbounded_channel(), oneshot::channel::<()>());
        let parent = async move {
            sender.send("parent").unwrap();
            spawn_beside_caller(
                async move { sender.send(parent_end.await.map_or("child", |()| "")).unwrap() },
            );
            std::future::pending::<()>().await;
            drop(parent_guard);
        };
        tokio::select! {
            () = pool.run_task(parent) => unreachable!(),
            name = receiver.recv() => assert_eq!(name, Some("parent")),
        }
        drop(pool);
        assert_eq!(receiver.recv().await, Some("child"));
    }

    #[tokio::test]
    #[should_panic(expected = "task failed")]
    async fn panic_reaches_the_caller() {
        TaskPool::start(Executor::System, "home").unwrap().run_task(async { panic!("task failed") }).await
    }
}
