//! Dedicated threads and precise timers. A simulation has neither, and uses the current runtime instead.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle, Runtime};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Executor {
    System,
    Simulated,
}

impl Executor {
    pub fn start_thread(self, name: &str) -> io::Result<TaskThread> {
        // Unlike a current-thread runtime, this one needs no system call to wake a task while its thread is busy.
        let build_runtime =
            || Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
        let runtime = (self == Self::System).then(build_runtime).transpose()?;
        let handle = runtime.as_ref().map_or_else(Handle::current, |runtime| runtime.handle().clone());
        Ok(TaskThread { handle, runtime })
    }

    /// Like [`Self::start_thread`], for work that many other threads wait for. Without `CAP_SYS_NICE` or a sufficient
    /// `RLIMIT_NICE`, the thread keeps the priority of the process.
    pub fn start_priority_thread(self, name: &str) -> io::Result<TaskThread> {
        const NICENESS: i32 = -10;
        let thread = self.start_thread(name)?;
        if let Some(runtime) = &thread.runtime {
            runtime.spawn(async {
                rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS)
            });
        }
        Ok(thread)
    }

    /// Runs the long computation `job` without delaying the other tasks of the caller's thread.
    pub async fn run_blocking<T: Send + 'static>(self, job: impl FnOnce() -> T + Send + 'static) -> T {
        if self == Self::Simulated {
            return job();
        }
        match tokio::task::spawn_blocking(job).await.map_err(tokio::task::JoinError::try_into_panic) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // Only a runtime that is shutting down cancels a job, and it drops this task next.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    /// Runs `future`, and after each poll writes the small messages that the poll has queued.
    pub fn with_inline_writes<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        let mut future = Box::pin(future);
        std::future::poll_fn(move |context| match self {
            Self::System => crate::poll_woken_futures(|| future.as_mut().poll(context)),
            Self::Simulated => future.as_mut().poll(context),
        })
    }

    /// Runs `future`, which a blocking job that wakes it may poll on its own thread. It must call [`crate::leave_inline_poll`]
    /// before it takes on new work.
    pub async fn run_pollable(self, future: impl Future<Output = ()> + Send + 'static) {
        match self {
            Self::System => crate::inline_poll::make_pollable(future).await,
            Self::Simulated => future.await,
        }
    }

    /// The timer belongs to the current runtime.
    pub fn create_timer(self) -> io::Result<PreciseTimer> {
        let create_descriptor = || {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            // SAFETY: the `AsyncFd` owns the descriptor, which is never replaced.
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }
                .map_err(io::Error::from)
        };
        Ok(PreciseTimer((self == Self::System).then(create_descriptor).transpose()?))
    }
}

/// Makes `spawn_blocking` on the current runtime queue its job at a limit of threads, until this future is dropped.
///
/// Tokio panics instead if its pool has no thread, so one job waits here. A periodic job keeps a second thread alive, and after the
/// limit it creates the thread that takes the queued jobs.
pub async fn reserve_blocking_threads() {
    /// Less than the 10 s after which an idle thread of the pool exits.
    const JOB_INTERVAL: Duration = Duration::from_secs(2);
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    loop {
        tokio::task::spawn_blocking(|| ());
        tokio::time::sleep(JOB_INTERVAL).await;
    }
}

/// A thread with its own task queue, sockets and timers, which no other thread's tasks delay. Dropping it cancels its
/// tasks, except in a simulation.
pub struct TaskThread {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl TaskThread {
    pub fn handle(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for TaskThread {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// For delays of about a millisecond or less, to which tokio's timers add 1 to 2 ms.
pub struct PreciseTimer(Option<AsyncFd<OwnedFd>>);

impl PreciseTimer {
    /// Cancel-safe.
    pub async fn sleep(&mut self, duration: Duration) -> io::Result<()> {
        match &self.0 {
            _ if duration.is_zero() => {}
            None => tokio::time::sleep(duration).await,
            Some(descriptor) => {
                let it_value = duration.try_into().map_err(io::Error::other)?;
                let expiry = Itimerspec { it_interval: Timespec::default(), it_value };
                timerfd_settime(descriptor, TimerfdTimerFlags::empty(), &expiry)?;
                let read_count = |descriptor: &OwnedFd| Ok(rustix::io::read(descriptor, &mut [0; 8])?);
                descriptor.async_io(Interest::READABLE, read_count).await?;
            }
        }
        Ok(())
    }
}
