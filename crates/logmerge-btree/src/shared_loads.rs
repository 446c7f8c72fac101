//! Lets concurrent callers share one load, without depending on each other.
//!
//! A program may stop polling a future without dropping it, as `StreamExt::buffered` does while its consumer is busy. So a
//! load belongs to no caller: each waiter polls it, and it is cancelled when the last one is dropped.

use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::Hash;
use std::sync::Arc;

use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

type Load<Value, Error> = BoxFuture<'static, Result<Value, Error>>;
/// Held during each poll of a load. `Shared` skips a poll that overlaps another, whose caller may be suspended next.
type PollLock = Arc<Mutex<()>>;
type RunningLoads<Key, Value, Error> =
    Mutex<HashMap<Key, (WeakShared<Load<Value, Error>>, PollLock), FixedState>>;

pub struct SharedLoads<Key, Value, Error>(Arc<RunningLoads<Key, Value, Error>>);

impl<Key, Value, Error> Default for SharedLoads<Key, Value, Error> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Key, Value, Error> SharedLoads<Key, Value, Error>
where
    Key: Copy + Eq + Hash + Send + 'static,
    Value: Clone + Send + Sync + 'static,
    Error: Clone + Send + Sync + 'static,
{
    /// Waits for the running load of `key`, or else for a new one from `create_load`, which must not call this table.
    /// Only the error of a new load is returned, since another caller's may be older than this call.
    pub async fn run_load<NewLoad>(
        &self,
        key: Key,
        create_load: impl FnOnce() -> NewLoad,
    ) -> Result<Value, Error>
    where
        NewLoad: Future<Output = Result<Value, Error>> + Send + 'static,
    {
        let mut create_load = Some(create_load);
        loop {
            let (mut load, poll_lock) = self.join_or_start_load(key, &mut create_load);
            let result = poll_fn(|context| {
                let _guard = poll_lock.lock();
                load.poll_unpin(context)
            })
            .await;
            if result.is_ok() || create_load.is_none() {
                return result;
            }
        }
    }

    /// Takes `create_load` if it starts a load.
    fn join_or_start_load<NewLoad>(
        &self,
        key: Key,
        create_load: &mut Option<impl FnOnce() -> NewLoad>,
    ) -> (Shared<Load<Value, Error>>, PollLock)
    where
        NewLoad: Future<Output = Result<Value, Error>> + Send + 'static,
    {
        let mut loads = self.0.lock();
        if let Some((load, poll_lock)) = loads.get(&key)
            && let Some(load) = load.upgrade()
        {
            return (load, poll_lock.clone());
        }
        // A cancelled load may remove the entry of its successor. That costs only a duplicate load.
        let removal = scopeguard::guard(self.0.clone(), move |loads| drop(loads.lock().remove(&key)));
        let load = create_load.take().expect("a caller starts at most one load")();
        let load = load.inspect(|_| drop(removal)).boxed().shared();
        let poll_lock = PollLock::default();
        loads.insert(key, (load.downgrade().expect("the load has not been polled"), poll_lock.clone()));
        (load, poll_lock)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::channel::oneshot;

    use super::*;

    type Loads = SharedLoads<u8, u8, &'static str>;

    #[test]
    fn waiter_finishes_the_load_of_a_suspended_caller() {
        for (first_result, expected) in [(Ok(1), Ok(1)), (Err("first"), Err("second"))] {
            let (loads, (sender, receiver)) = (Loads::default(), oneshot::channel());
            let mut first = loads.run_load(0, || receiver.map(Result::unwrap)).boxed();
            let mut second = loads.run_load(0, || ready(Err("second"))).boxed();
            assert_eq!(((&mut first).now_or_never(), (&mut second).now_or_never()), (None, None));
            sender.send(first_result).unwrap();
            assert_eq!(second.now_or_never(), Some(expected));
            assert!(loads.0.lock().is_empty());
            assert_eq!(first.now_or_never(), Some(first_result));
        }
    }

    #[test]
    fn load_is_cancelled_with_its_last_waiter() {
        let loads = Loads::default();
        let mut waiters = vec![loads.run_load(0, pending).boxed(), loads.run_load(0, pending).boxed()];
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        while let Some(_waiter) = waiters.pop() {
            assert_eq!(loads.0.lock().len(), 1);
        }
        assert!(loads.0.lock().is_empty());
    }
}
