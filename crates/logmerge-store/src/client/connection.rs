//! The connection to one store, and what the client has observed of that store.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_rpc::{RpcClient, Service, Transport};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::protocol::{RequestError, StoreRequest, StoreResult};

/// The bytes of already durable writes that a client keeps sending to one slow store.
const MAX_BACKGROUND_WRITE_BYTES: usize = 8 << 20;
/// An upper bound on the memory of a background write, other than its blocks.
const BACKGROUND_WRITE_OVERHEAD_BYTES: usize = 4 << 10;
/// A store is slow if it does not answer within `lease / SLOW_RESPONSE_DIVISOR`: 50 ms by default.
pub const SLOW_RESPONSE_DIVISOR: u32 = 200;

pub struct StoreConnection {
    pub store_id: StoreId,
    rpc_client: RpcClient<StoreRequest, StoreResult>,
    lease: Duration,
    /// While this task runs, readers try other replicas first.
    recovery_probe: Mutex<Option<AbortOnDropHandle<()>>>,
    connection_probe: Mutex<Option<AbortOnDropHandle<()>>>,
    background_write_bytes: Arc<Semaphore>,
    /// When the store last answered that it cannot write.
    write_refusal_time: Mutex<Option<Instant>>,
}

impl StoreConnection {
    pub fn new(transport: &Transport, store_id: StoreId, address: &str) -> Self {
        Self {
            store_id,
            rpc_client: RpcClient::new(transport.clone(), address, Service::Store(store_id)),
            lease: transport.environment().settings.lease,
            recovery_probe: Mutex::new(None),
            connection_probe: Mutex::new(None),
            write_refusal_time: Mutex::new(None),
            background_write_bytes: Arc::new(Semaphore::new(MAX_BACKGROUND_WRITE_BYTES)),
        }
    }

    pub fn address(&self) -> &str {
        self.rpc_client.address()
    }

    /// Has no timeout. A silent store loses its connection within half a lease, and one with a hung disk fails the request.
    pub async fn call(&self, request: &StoreRequest) -> StoreResult {
        if matches!(request, StoreRequest::Write { .. } | StoreRequest::Intent(_)) {
            self.rpc_client.require_large_requests();
        }
        let result = match request {
            // A program may suspend a read, which would then hold up every later request.
            StoreRequest::Read(_) | StoreRequest::ReadRange { .. } | StoreRequest::ReadMaskedLeaves(_) => {
                self.rpc_client.call_without_backpressure(request).await
            }
            _ => self.rpc_client.call(request, Duration::MAX).await,
        };
        let result = result.map_err(|error| RequestError::Unavailable(error.to_string()))?;
        if let (StoreRequest::Write { .. }, Err(error)) = (request, &result)
            && !matches!(error, RequestError::StaleEpoch { .. } | RequestError::Overloaded { .. })
        {
            *self.write_refusal_time.lock() = Some(Instant::now());
        }
        result
    }

    /// The store stays slow until it answers an empty read promptly, so no reader pays for finding out that it still is.
    pub fn mark_slow(&self) {
        let mut recovery_probe = self.recovery_probe.lock();
        if recovery_probe.as_ref().is_some_and(|probe| !probe.is_finished()) {
            return;
        }
        let (rpc_client, lease) = (self.rpc_client.clone(), self.lease);
        *recovery_probe = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let request = StoreRequest::Read(Vec::new());
            loop {
                sleep(lease / 2).await;
                let start_time = Instant::now();
                if rpc_client.call(&request, lease).await.is_ok()
                    && start_time.elapsed() < lease / SLOW_RESPONSE_DIVISOR
                {
                    return;
                }
            }
        })));
    }

    pub fn is_slow(&self) -> bool {
        self.recovery_probe.lock().as_ref().is_some_and(|probe| !probe.is_finished())
    }

    /// Whether the last attempt to reach the store failed.
    pub fn is_down(&self) -> bool {
        self.rpc_client.is_down()
    }

    /// Whether the store is down or has stopped answering pings.
    pub fn is_unresponsive(&self) -> bool {
        self.is_down() || self.rpc_client.is_silent()
    }

    /// Whether the store is down, or has refused a write within a lease. A success does not count against that, since a full
    /// disk accepts some writes. A lasting fault is renewed by the writes to the store's other groups.
    pub fn has_failed_writes(&self) -> bool {
        self.is_down() || self.write_refusal_time.lock().is_some_and(|time| time.elapsed() < self.lease)
    }

    pub fn is_unwritable(&self) -> bool {
        self.is_unresponsive() || self.has_failed_writes()
    }

    /// Sends an empty read, unless one is pending, so that [`Self::is_down`] becomes current.
    pub fn probe_connection(&self) {
        let mut connection_probe = self.connection_probe.lock();
        if connection_probe.as_ref().is_none_or(|probe| probe.is_finished()) {
            let (rpc_client, lease) = (self.rpc_client.clone(), self.lease);
            *connection_probe = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                _ = rpc_client.call(&StoreRequest::Read(Vec::new()), lease).await;
            })));
        }
    }

    pub fn reserve_background_write(&self, size_bytes: usize) -> Option<OwnedSemaphorePermit> {
        let permit_count = (size_bytes + BACKGROUND_WRITE_OVERHEAD_BYTES) as u32;
        self.background_write_bytes.clone().try_acquire_many_owned(permit_count).ok()
    }
}
