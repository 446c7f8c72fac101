//! Extends and truncates one file that every client watches. When a call returns, each other watcher whose lease has been
//! valid throughout must have applied its size, or that of an overlapping call.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logmerge_fs::{File, FileSystem, InodeNumber, Result, SizeCache, SizeUpdate, SizeUpdateMode};
use logmerge_runtime::Environment;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::LEASE;

pub(crate) const WATCHED_PATH: &str = "/watched";
/// A size is the number of its call, plus a random multiple of this.
const SIZE_STEP_BYTES: u64 = 1 << 20;
const CALLS_PER_OPEN: usize = 8;

#[derive(Default)]
struct WatcherState {
    file: Weak<File>,
    lease_expiry: Duration,
    /// The number of the first call that must wait for this watcher. Reset when the lease is interrupted.
    first_call_number: Option<u64>,
    applied_call_numbers: Vec<u64>,
}

struct Watcher {
    environment: Environment,
    state: Mutex<WatcherState>,
}

impl Watcher {
    fn must_have_applied(&self, call_number: u64) -> bool {
        let state = self.state.lock();
        state.file.strong_count() > 0
            && state.first_call_number.is_some_and(|first_number| first_number <= call_number)
            && self.environment.clock.get_monotonic_time() < state.lease_expiry
    }

    fn set_lease_expiry(&self, expiry: Duration) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.lease_expiry, expiry).min(expiry)
            <= self.environment.clock.get_monotonic_time()
        {
            state.first_call_number = None;
        }
    }
}

struct SimulatedSizeCache {
    watcher: Arc<Watcher>,
    size_bytes: Mutex<Option<u64>>,
}

impl SizeCache for SimulatedSizeCache {
    fn record_size(&self, _: InodeNumber, size_bytes: Option<u64>) {
        *self.size_bytes.lock() = size_bytes;
    }

    fn update_size(&self, _: InodeNumber, mode: SizeUpdateMode) -> SizeUpdate {
        let (watcher, size_bytes) = (self.watcher.clone(), *self.size_bytes.lock());
        Box::pin(async move {
            let random_value = watcher.environment.random.generate_u64() as u32;
            sleep(LEASE / 200 * (random_value % 7)).await;
            // A mount takes the lock to lower its size.
            let file = watcher.state.lock().file.upgrade();
            if let Some(file) =
                file.filter(|_| mode == SizeUpdateMode::WithLock && random_value.is_multiple_of(2))
            {
                let _ = file.get_size().await;
            }
            watcher.state.lock().applied_call_numbers.extend(size_bytes.map(|bytes| bytes % SIZE_STEP_BYTES));
        })
    }
}

/// Shared by all clients.
#[derive(Default)]
pub(crate) struct SizeWorkload {
    watchers: Mutex<Vec<Arc<Watcher>>>,
    /// For each call number, the number of the first call that started after its return.
    successor_numbers: Mutex<BTreeMap<u64, u64>>,
}

impl SizeWorkload {
    fn get_next_call_number(&self) -> u64 {
        self.successor_numbers.lock().len() as u64 + 1
    }

    async fn resize_and_check(
        &self,
        client: &FileSystem,
        file: &File,
        own_watcher: &Arc<Watcher>,
    ) -> Result<()> {
        let (call_number, fence_count) = (self.get_next_call_number(), client.fence_count());
        self.successor_numbers.lock().insert(call_number, u64::MAX);
        let mut watchers = self.watchers.lock().clone();
        watchers.retain(|watcher| !Arc::ptr_eq(watcher, own_watcher));
        let applied_counts =
            Vec::from_iter(watchers.iter().map(|watcher| watcher.state.lock().applied_call_numbers.len()));
        file.set_size(call_number + client.environment().random.generate_u64() % 4 * SIZE_STEP_BYTES).await?;
        let successor_number = self.get_next_call_number();
        let mut successor_numbers = self.successor_numbers.lock();
        successor_numbers.insert(call_number, successor_number);
        for (watcher, applied_count) in watchers.iter().zip(applied_counts) {
            if client.fence_count() == fence_count && watcher.must_have_applied(call_number) {
                let applied = &watcher.state.lock().applied_call_numbers[applied_count..];
                assert!(
                    applied.iter().any(|number| successor_numbers.get(number) > Some(&call_number)),
                    "a watcher missed a size (call_number={call_number}, applied_call_numbers={applied:?})"
                );
            }
        }
        Ok(())
    }

    async fn open_and_resize(
        &self,
        client: &FileSystem,
        watcher: &Arc<Watcher>,
        is_stopped: &AtomicBool,
    ) -> Result<()> {
        let file = Arc::new(client.open_path(WATCHED_PATH).await?);
        watcher.state.lock().first_call_number = None;
        watcher.state.lock().file = Arc::downgrade(&file);
        for _ in (0..CALLS_PER_OPEN).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            file.watch_size().await?;
            watcher.state.lock().first_call_number.get_or_insert(self.get_next_call_number());
            sleep(LEASE / 40 * (client.environment().random.generate_u64() % 8) as u32).await;
            self.resize_and_check(client, &file, watcher).await?;
        }
        Ok(())
    }

    pub async fn run_resizes(&self, client: &FileSystem, can_fill_stores: bool, is_stopped: &AtomicBool) {
        let watcher =
            Arc::new(Watcher { environment: client.environment().clone(), state: Mutex::default() });
        self.watchers.lock().push(watcher.clone());
        client.set_size_cache(Box::new(SimulatedSizeCache {
            watcher: watcher.clone(),
            size_bytes: Mutex::default(),
        }));
        let lease_watcher = watcher.clone();
        client.set_lease_observer(Duration::ZERO, move |expiry| lease_watcher.set_lease_expiry(expiry));
        crate::clients::repeat_until_stopped(client, can_fill_stores, is_stopped, || {
            self.open_and_resize(client, &watcher, is_stopped)
        })
        .await
    }
}
