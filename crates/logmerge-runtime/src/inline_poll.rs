//! Lets a thread or a task send a small message without scheduling the connection's writer task, which may wake another
//! thread and then takes longer than the system call that sends it. See `journal/cold-reads.md` and `journal/runtime-threads.md`.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::task_pool::spawn_beside_caller;

type BoxedFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Further futures are left to their tasks, so that several threads share a broadcast.
const MAX_INLINE_POLL_COUNT: usize = 4;

thread_local! {
    static IS_POLLING_INLINE: Cell<bool> = const { Cell::new(false) };
    /// `Some` within [`poll_woken_futures`].
    static WOKEN_FUTURES: RefCell<Option<Vec<Arc<InlineWaker>>>> = const { RefCell::new(None) };
}

/// Polls `future`, and clears it when it has finished.
fn poll_optional_future(future: &mut Option<BoxedFuture>, waker: &Waker) -> Poll<()> {
    future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(waker)).is_ready());
    if future.is_some() { Poll::Pending } else { Poll::Ready(()) }
}

struct InlineWaker {
    future: Weak<Mutex<Option<BoxedFuture>>>,
    task_waker: Waker,
}

impl InlineWaker {
    fn poll_future(self: Arc<Self>) {
        let Some(future) = self.future.upgrade() else { return };
        let _flag_guard =
            scopeguard::guard(IS_POLLING_INLINE.replace(true), |flag| IS_POLLING_INLINE.set(flag));
        // The lock outlasts the nested polls, so a future that wakes itself is left to its task.
        let result = future
            .try_lock()
            .map(|mut future| poll_woken_futures(|| poll_optional_future(&mut future, &self.clone().into())));
        if result != Some(Poll::Pending) {
            self.task_waker.wake_by_ref();
        }
    }
}

impl Wake for InlineWaker {
    fn wake(self: Arc<Self>) {
        let queue_future = |woken: &RefCell<Option<Vec<_>>>| {
            let mut woken = woken.borrow_mut();
            woken
                .as_mut()
                .filter(|woken| woken.len() < MAX_INLINE_POLL_COUNT)
                .map(|woken| woken.push(self.clone()))
        };
        if WOKEN_FUTURES.try_with(queue_future) != Ok(Some(())) {
            self.task_waker.wake_by_ref();
        }
    }
}

/// Spawns a task whose future [`poll_woken_futures`] may also poll.
pub fn spawn_pollable(future: impl Future<Output = ()> + Send + 'static) {
    spawn_beside_caller(make_pollable(future));
}

/// Returns a future that runs `future`, which [`poll_woken_futures`] may also poll.
pub(crate) fn make_pollable(future: impl Future<Output = ()> + Send + 'static) -> impl Future<Output = ()> {
    let future = Arc::new(Mutex::new(Some(Box::pin(future) as BoxedFuture)));
    async move {
        let task_waker = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let waker = Waker::from(Arc::new(InlineWaker { future: Arc::downgrade(&future), task_waker }));
        std::future::poll_fn(|_| poll_optional_future(&mut future.lock(), &waker)).await;
    }
}

/// Calls `action`, and then polls on this thread the pollable futures that it woke. The thread must have
/// entered their runtime.
pub fn poll_woken_futures<T>(action: impl FnOnce() -> T) -> T {
    let outer_futures = scopeguard::guard(WOKEN_FUTURES.replace(Some(Vec::new())), |outer_futures| {
        // `action` has panicked.
        WOKEN_FUTURES
            .replace(outer_futures)
            .into_iter()
            .flatten()
            .for_each(|waker| waker.task_waker.wake_by_ref());
    });
    let output = action();
    let woken_futures = WOKEN_FUTURES.replace(scopeguard::ScopeGuard::into_inner(outer_futures));
    woken_futures.into_iter().flatten().for_each(InlineWaker::poll_future);
    output
}

/// Makes a pollable future continue in its own task, before work that should not delay its waker.
pub async fn leave_inline_poll() {
    std::future::poll_fn(|context| {
        if !IS_POLLING_INLINE.get() {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

enum LazyState {
    FirstPoll,
    Waiting(BoxedFuture),
    Woken,
}

struct LazyTask {
    state: Mutex<LazyState>,
    runtime: Handle,
}

impl Wake for LazyTask {
    fn wake(self: Arc<Self>) {
        let state = std::mem::replace(&mut *self.state.lock(), LazyState::Woken);
        if let LazyState::Waiting(future) = state {
            self.runtime.spawn(future);
        }
    }
}

/// Polls `future` on this thread, and spawns it on the current runtime when it is woken.
pub fn spawn_when_woken(future: impl Future<Output = ()> + Send + 'static) {
    let task = Arc::new(LazyTask { state: Mutex::new(LazyState::FirstPoll), runtime: Handle::current() });
    let mut future: BoxedFuture = Box::pin(future);
    if future.as_mut().poll(&mut Context::from_waker(&task.clone().into())).is_pending() {
        match &mut *task.state.lock() {
            state @ LazyState::FirstPoll => return *state = LazyState::Waiting(future),
            LazyState::Waiting(_) | LazyState::Woken => {}
        }
        task.runtime.spawn(future);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test]
    async fn pollable_future_runs_on_the_waking_thread_only_within_poll_woken_futures() {
        let (input, mut input_receiver) = mpsc::unbounded_channel();
        let (output_sender, mut output) = mpsc::unbounded_channel();
        spawn_pollable(async move {
            while let Some(number) = input_receiver.recv().await {
                output_sender.send(number).unwrap();
            }
        });
        for _ in 0..2 {
            input.send(1).unwrap();
            assert!(output.is_empty());
            assert_eq!(output.recv().await, Some(1));
            poll_woken_futures(|| input.send(2).unwrap());
            assert_eq!(output.try_recv(), Ok(2));
        }
        poll_woken_futures(|| drop(input));
        tokio::task::yield_now().await;
        assert_eq!(Handle::current().metrics().num_alive_tasks(), 0);
    }

    /// Spawns a pollable future that forwards each number to `output`. It leaves an inline poll before a zero.
    async fn spawn_forwarder(output: mpsc::UnboundedSender<u32>) -> mpsc::UnboundedSender<u32> {
        let ((input, mut input_receiver), (start_sender, start)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        spawn_pollable(async move {
            start_sender.send(()).unwrap();
            while let Some(number) = input_receiver.recv().await {
                if number == 0 {
                    leave_inline_poll().await;
                }
                output.send(number).unwrap();
            }
        });
        start.await.unwrap();
        input
    }

    #[tokio::test]
    async fn chain_of_futures_runs_inline_until_one_leaves() {
        let (output_sender, mut output) = mpsc::unbounded_channel();
        let input = spawn_forwarder(spawn_forwarder(output_sender).await).await;
        poll_woken_futures(|| input.send(1).unwrap());
        assert_eq!(output.try_recv(), Ok(1));
        poll_woken_futures(|| poll_woken_futures(|| input.send(0).unwrap()));
        assert!(output.is_empty());
        assert_eq!(output.recv().await, Some(0));
    }

    #[tokio::test]
    async fn futures_beyond_the_limit_or_woken_before_a_panic_run_in_their_tasks() {
        let (output_sender, mut output) = mpsc::unbounded_channel();
        let mut inputs = Vec::new();
        for _ in 0..=MAX_INLINE_POLL_COUNT {
            inputs.push(spawn_forwarder(output_sender.clone()).await);
        }
        poll_woken_futures(|| inputs.iter().for_each(|input| input.send(1).unwrap()));
        assert_eq!(output.len(), MAX_INLINE_POLL_COUNT);
        for _ in &inputs {
            assert_eq!(output.recv().await, Some(1));
        }
        let send_and_panic = || inputs[0].send(2).map(|()| panic!("action failed"));
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| poll_woken_futures(send_and_panic)))
            .unwrap_err();
        assert_eq!(output.recv().await, Some(2));
        inputs[0].send(3).unwrap();
        assert_eq!(output.recv().await, Some(3));
    }

    #[tokio::test]
    async fn future_is_spawned_by_a_wake_during_or_after_its_first_poll() {
        for is_woken_in_first_poll in [false, true] {
            let ((input, input_receiver), (output_sender, output)) = (oneshot::channel(), oneshot::channel());
            spawn_when_woken(async move {
                if is_woken_in_first_poll {
                    std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await.wake();
                }
                output_sender.send(input_receiver.await).unwrap();
            });
            assert_eq!(Handle::current().metrics().num_alive_tasks(), usize::from(is_woken_in_first_poll));
            input.send(7).unwrap();
            assert_eq!(output.await, Ok(Ok(7)));
        }
    }
}
