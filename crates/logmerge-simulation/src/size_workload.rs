//! Extends one file whose size every client caches, as a mount's kernel does. When a call returns, no other client whose
//! lease has been valid throughout may have a smaller size.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use logmerge_fs::{Caller, Credentials, FileSystem, InodeEvent, InodeNumber, Kernel, LockMode, Result};
use logmerge_runtime::Environment;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{History, LEASE};

pub(crate) const WATCHED_PATH: &str = "/watched";
const CALLS_PER_OPEN: usize = 8;

#[derive(Default)]
struct CacheState {
    lease_expiry: Duration,
    /// Reset when the lease is interrupted.
    size_bytes: Option<u64>,
}

struct SimulatedKernel {
    client_name: String,
    environment: Environment,
    state: Mutex<CacheState>,
}

impl SimulatedKernel {
    fn get_cached_size(&self) -> Option<u64> {
        let state = self.state.lock();
        state.size_bytes.filter(|_| self.environment.clock.get_monotonic_time() < state.lease_expiry)
    }

    fn set_lease_expiry(&self, lease_expiry: Duration) {
        *self.state.lock() = CacheState { lease_expiry, size_bytes: self.get_cached_size() };
    }

    async fn sleep_randomly(&self, step: Duration) {
        sleep(step * (self.environment.random.generate_u64() % 8) as u32).await;
    }
}

pub(crate) fn create_unrestricted_credentials() -> Credentials {
    let all_ids = Vec::from_iter(std::iter::once(0..u64::MAX));
    Credentials {
        capabilities: u64::MAX,
        mapped_uids: all_ids.clone(),
        mapped_gids: all_ids,
        ..Credentials::default()
    }
}

#[async_trait]
impl Kernel for SimulatedKernel {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, retained: Option<LockMode>) {
        self.sleep_randomly(LEASE / 200).await;
        self.state.lock().size_bytes.take_if(|_| retained.is_none());
    }

    /// The workloads' uids share their files.
    fn read_credentials(&self, _: Caller) -> Credentials {
        create_unrestricted_credentials()
    }

    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn handle_inode_event(self: Arc<Self>, _: InodeEvent) {}
}

/// Shared by all clients.
#[derive(Default)]
pub(crate) struct SizeWorkload {
    kernels: Mutex<Vec<Arc<SimulatedKernel>>>,
    last_size_bytes: AtomicU64,
}

impl SizeWorkload {
    /// Does what a watchdog does before it reports the exit of that client.
    pub fn drop_cached_size(&self, client_name: &str) {
        for kernel in self.kernels.lock().iter().filter(|kernel| kernel.client_name == client_name) {
            kernel.state.lock().size_bytes = None;
        }
    }

    async fn open_and_extend(
        &self,
        client: &FileSystem,
        kernel: &Arc<SimulatedKernel>,
        is_stopped: &AtomicBool,
    ) -> Result<()> {
        let file = client.open_path(WATCHED_PATH).await?;
        let extend_file = async {
            for mode in [LockMode::Shared, LockMode::Exclusive].into_iter().cycle().take(CALLS_PER_OPEN) {
                if is_stopped.load(Ordering::Relaxed) {
                    break;
                }
                let cache_size = |version: logmerge_fs::ContentsVersion| {
                    kernel.state.lock().size_bytes = Some(version.size_bytes)
                };
                client.lock_for_kernel(file.inode(), mode, cache_size).await?;
                kernel.sleep_randomly(LEASE / 40).await;
                let (size_bytes, fence_count) =
                    (self.last_size_bytes.fetch_add(1, Ordering::Relaxed) + 1, client.fence_count());
                file.extend_to(size_bytes).await?;
                for other in self.kernels.lock().iter().filter(|other| !Arc::ptr_eq(other, kernel)) {
                    let cached_bytes =
                        other.get_cached_size().filter(|_| client.fence_count() == fence_count);
                    assert!(
                        cached_bytes.is_none_or(|cached_bytes| cached_bytes >= size_bytes),
                        "a client has an outdated size (size_bytes={size_bytes}, cached_bytes={cached_bytes:?})"
                    );
                }
            }
            Ok(())
        };
        let result = extend_file.await;
        kernel.state.lock().size_bytes = None;
        result
    }

    pub async fn run_resizes(
        &self,
        client: &FileSystem,
        client_name: String,
        history: &History,
        is_stopped: &AtomicBool,
    ) {
        let kernel = Arc::new(SimulatedKernel {
            client_name,
            environment: client.environment().clone(),
            state: Mutex::default(),
        });
        self.kernels.lock().push(kernel.clone());
        client.set_kernel(Arc::<SimulatedKernel>::downgrade(&kernel));
        let lease_kernel = kernel.clone();
        client.set_lease_observer(Duration::ZERO, move |expiry| lease_kernel.set_lease_expiry(expiry));
        crate::clients::repeat_until_stopped(client, history, is_stopped, || {
            self.open_and_extend(client, &kernel, is_stopped)
        })
        .await
    }
}
