//! The async runtime that openraft runs on: tokio, with owned tasks and the environment's randomness.
//!
//! openraft detaches its tasks. A [`TaskScope`] owns them instead, so that none outlives its incarnation.

use std::future::Ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use logmerge_runtime::Random;
use openraft::{AsyncRuntime, Instant, TokioInstant, TokioRuntime};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

tokio::task_local! {
    static CURRENT_SCOPE: Arc<TaskScope>;
}

pub(crate) struct TaskScope {
    random: Arc<dyn Random>,
    /// `None` once the scope is closed.
    tasks: Mutex<Option<JoinSet<()>>>,
}

impl TaskScope {
    pub fn new(random: Arc<dyn Random>) -> Arc<Self> {
        Arc::new(Self { random, tasks: Mutex::new(Some(JoinSet::new())) })
    }

    /// Runs `future` so that the tasks that openraft spawns from it, and their descendants, belong to this scope.
    pub fn enter<F: Future>(self: &Arc<Self>, future: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT_SCOPE.scope(self.clone(), future)
    }

    /// Refuses new tasks and returns the running ones, which are aborted when the result is dropped.
    pub fn close(&self) -> JoinSet<()> {
        self.tasks.lock().take().unwrap_or_default()
    }
}

/// Spawns a task of the current scope on `runtime`.
pub(crate) fn spawn_in_scope<T>(future: T, runtime: &Handle) -> oneshot::Receiver<T::Output>
where
    T: Future<Output: Send> + Send + 'static,
{
    let scope = CURRENT_SCOPE.get();
    let (sender, receiver) = oneshot::channel();
    let future = Box::pin(future);
    if let Some(tasks) = &mut *scope.tasks.lock() {
        while tasks.try_join_next().is_some() {}
        tasks.spawn_on(scope.enter(async move { drop(sender.send(future.await)) }), runtime);
    }
    receiver
}

#[derive(Debug)]
pub(crate) struct ScopedRuntime(TokioRuntime);

impl AsyncRuntime for ScopedRuntime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = Either<Ready<()>, tokio::time::Sleep>;
    type Instant = TokioInstant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        spawn_in_scope(future, &Handle::current())
    }

    /// In an open scope, only a panic ends a task without an output.
    fn is_panic(_error: &Self::JoinError) -> bool {
        true
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        Either::Right(tokio::time::sleep(duration))
    }

    /// openraft delays flush notifications by up to 1 µs, which tokio's timer would round up to 1 ms.
    fn sleep_until(deadline: TokioInstant) -> Self::Sleep {
        if deadline <= TokioInstant::now() + Duration::from_micros(1) {
            Either::Left(std::future::ready(()))
        } else {
            Either::Right(TokioRuntime::sleep_until(deadline))
        }
    }

    fn timeout<R, F: Future<Output = R> + Send>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: TokioInstant, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn thread_rng() -> SmallRng {
        SmallRng::seed_from_u64(CURRENT_SCOPE.with(|scope| scope.random.generate_u64()))
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
