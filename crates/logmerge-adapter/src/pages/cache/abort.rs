//! Delays the abort of a request whose change has taken effect. After an error reply, the kernel would keep the old size.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};
use std::time::Duration;

use futures::future::maybe_done;
use tokio::time::sleep;

thread_local! {
    /// Whether the current poll of a request has stopped within [`delay_abort`].
    static IS_ABORT_DELAYED: Cell<bool> = const { Cell::new(false) };
}

/// Runs a `step` of a request, during which [`run_until_aborted`] does not drop that request.
pub async fn delay_abort<F: Future>(step: F) -> F::Output {
    let mut step = pin!(step);
    poll_fn(|context| {
        let poll = step.as_mut().poll(context);
        IS_ABORT_DELAYED.set(poll.is_pending());
        poll
    })
    .await
}

/// Drops `request` and returns `None` once `signal` has completed. [`delay_abort`] delays that by at most `max_delay`.
pub async fn run_until_aborted<F: Future>(
    request: F,
    signal: impl Future<Output = ()>,
    max_delay: Duration,
) -> Option<F::Output> {
    let (mut request, mut signal) = (pin!(request), pin!(maybe_done(signal)));
    let mut deadline = pin!(async { sleep(max_delay).await });
    poll_fn(|context| {
        IS_ABORT_DELAYED.set(false);
        if let Poll::Ready(output) = request.as_mut().poll(context) {
            return Poll::Ready(Some(output));
        }
        ready!(signal.as_mut().poll(context));
        if IS_ABORT_DELAYED.get() {
            ready!(deadline.as_mut().poll(context));
        }
        Poll::Ready(None)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn abort_waits_only_for_a_delaying_step_and_at_most_for_max_delay() {
        let (long_delay, mut has_finished_step) = (Duration::from_secs(3600), false);
        let request = async {
            delay_abort(yield_now()).await;
            has_finished_step = true;
            yield_now().await;
        };
        assert_eq!(run_until_aborted(request, ready(()), long_delay).await, None);
        assert!(has_finished_step);
        assert_eq!(run_until_aborted(delay_abort(pending::<()>()), ready(()), Duration::ZERO).await, None);
    }
}
