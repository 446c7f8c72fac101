//! A panic aborts the process, unless it is in a future whose state is discarded with it.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

use crate::Executor;

/// A message may print a whole tree node. The log has all of it.
const MAX_MESSAGE_CHARACTERS: usize = 300;

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// A panic means that an invariant is broken. The cluster tolerates a crash, but not a node that continues.
pub fn abort_on_uncaught_panics() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !IS_PANIC_CAUGHT.get() {
            std::process::abort();
        }
    }));
}

impl Executor {
    /// Returns the message of a panic in `future`, which must change no state that outlives it. Tasks that it spawns are not
    /// covered. A simulation catches nothing, so that its test fails.
    pub async fn catch_panic<T>(self, future: impl Future<Output = T>) -> Result<T, String> {
        let mut future = pin!(future);
        let poll = poll_fn(|context| {
            if self == Self::Simulated {
                return future.as_mut().poll(context).map(Ok);
            }
            let was_caught = IS_PANIC_CAUGHT.replace(true);
            let result = catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(context)));
            IS_PANIC_CAUGHT.set(was_caught);
            result.map_or_else(|payload| Poll::Ready(Err(payload)), |poll| poll.map(Ok))
        });
        poll.await.map_err(|payload| {
            let formatted = payload.downcast_ref::<String>().map(String::as_str);
            let message = formatted.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
            message.chars().take(MAX_MESSAGE_CHARACTERS).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "LOGMERGE_TEST_IS_CHILD";

    #[tokio::test]
    async fn only_a_panic_outside_catch_panic_aborts_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let no_core_dump = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
            rustix::process::setrlimit(rustix::process::Resource::Core, no_core_dump).unwrap();
            abort_on_uncaught_panics();
            let future = async {
                tokio::task::yield_now().await;
                panic!("first");
            };
            println!("result={:?}", Executor::System.catch_panic::<()>(future).await);
            panic!("second");
        }
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--nocapture", "only_a_panic_outside_catch_panic_aborts_the_process"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(r#"result=Err("first")"#), "{output:?}");
        assert_eq!(output.status.signal(), Some(libc::SIGABRT));
    }
}
