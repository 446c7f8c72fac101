//! The lock on the applied state.
//!
//! A busy server applies commands for a fifth of the time, so readers that blocked on this lock would stall every other task
//! of their threads. Frequent readers instead queue a closure, which the writer runs between two commands.

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use tokio::sync::oneshot;

type QueuedRead<T> = Box<dyn FnOnce(&T) + Send>;

pub(crate) struct StateLock<T> {
    value: RwLock<T>,
    /// `Some` while the writer holds `value` or waits for it. Each task has at most one read here.
    queued_reads: Mutex<Option<Vec<QueuedRead<T>>>>,
    /// Admits one writer at a time.
    writer: Mutex<()>,
}

impl<T: Default> Default for StateLock<T> {
    fn default() -> Self {
        Self { value: RwLock::default(), queued_reads: Mutex::new(None), writer: Mutex::new(()) }
    }
}

impl<T> StateLock<T> {
    /// Blocks during a write.
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.value.read()
    }

    pub async fn read_async<R: Send + 'static>(&self, reader: impl FnOnce(&T) -> R + Send + 'static) -> R {
        let result = loop {
            if let Some(value) = self.value.try_read() {
                return reader(&value);
            }
            if let Some(queued_reads) = &mut *self.queued_reads.lock() {
                let (sender, result) = oneshot::channel();
                queued_reads.push(Box::new(move |value| drop(sender.send(reader(value)))));
                break result;
            }
        };
        result.await.expect("the writer runs every queued read")
    }

    /// `update` may call [`Self::run_queued_reads`] wherever readers may see the value.
    pub fn write<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        self.write_as_writer(self.writer.lock(), update)
    }

    /// Calls `plan` without blocking any reader, and then `update` with its result, with no write in between. Returns false
    /// if there is no result.
    pub fn plan_and_write<P>(
        &self,
        plan: impl FnOnce(&T) -> Option<P>,
        update: impl FnOnce(&mut T, P),
    ) -> bool {
        let writer = self.writer.lock();
        let plan = plan(&self.read());
        plan.map(|plan| self.write_as_writer(writer, |value| update(value, plan))).is_some()
    }

    fn write_as_writer<R>(&self, _writer: MutexGuard<()>, update: impl FnOnce(&mut T) -> R) -> R {
        *self.queued_reads.lock() = Some(Vec::new());
        let result = update(&mut self.value.write());
        let queued_reads = self.queued_reads.lock().take();
        queued_reads.into_iter().flatten().for_each(|read| read(&self.read()));
        result
    }

    pub fn run_queued_reads(&self, value: &T) {
        let queued_reads = self.queued_reads.lock().as_mut().map(std::mem::take);
        queued_reads.into_iter().flatten().for_each(|read| read(value));
    }
}

#[test]
fn reads_during_a_write_do_not_block_and_see_only_published_values() {
    use futures::FutureExt;
    let lock = StateLock::<u32>::default();
    let [mut first, mut second] = [(); 2].map(|()| Box::pin(lock.read_async(|value| *value)));
    lock.write(|value| {
        assert_eq!((&mut first).now_or_never(), None);
        *value = 1;
        lock.run_queued_reads(value);
        assert_eq!([(&mut first).now_or_never(), (&mut second).now_or_never()], [Some(1), None]);
        *value = 2;
    });
    assert_eq!(second.now_or_never(), Some(2));
}
