//! Concurrent requests to one peer over one connection.
//!
//! The connection is made by the first request that needs it. After a failure, requests fail at once until a
//! backoff has passed. While requests are unanswered the client pings a quiet peer, so a slow handler keeps its
//! connection and a paused or unreachable peer loses it. An idle client has no timer.

use std::marker::PhantomData;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::routes::Route;
use crate::rpc_server::Envelope;
use crate::{Backoff, Receiver, RpcError, Sender, Service, Transport};

/// The peer's activity is checked this many times in one lease.
const PROBE_INTERVALS_PER_LEASE: u32 = 20;
/// Half a lease.
const DEFAULT_MAX_SILENT_INTERVALS: u32 = PROBE_INTERVALS_PER_LEASE / 2;

type ConnectionTask = Arc<OnceLock<AbortOnDropHandle<()>>>;

/// Clones share one connection.
pub struct RpcClient<Request, Response> {
    peer: Arc<Peer<Response>>,
    task: ConnectionTask,
    request_type: PhantomData<fn(Request)>,
}

impl<Request, Response> Clone for RpcClient<Request, Response> {
    fn clone(&self) -> Self {
        Self { peer: self.peer.clone(), task: self.task.clone(), request_type: PhantomData }
    }
}

impl<Request: Serialize + 'static, Response: DeserializeOwned + Send + 'static> RpcClient<Request, Response> {
    pub fn new(transport: Transport, address: impl Into<String>, service: Service) -> Self {
        Self::with_silence_limit(transport, address.into(), service, DEFAULT_MAX_SILENT_INTERVALS)
    }

    pub(crate) fn with_silence_limit(
        transport: Transport,
        address: String,
        service: Service,
        max_silent_intervals: u32,
    ) -> Self {
        let peer = Peer {
            probe_interval: transport.environment().settings.lease / PROBE_INTERVALS_PER_LEASE,
            max_silent_intervals,
            transport,
            address,
            service,
            state: watch::Sender::new(PeerState::Idle),
            is_down: AtomicBool::new(false),
            is_silent: AtomicBool::new(false),
            has_large_requests: AtomicBool::new(false),
        };
        Self { peer: Arc::new(peer), task: Arc::default(), request_type: PhantomData }
    }

    pub fn address(&self) -> &str {
        &self.peer.address
    }

    /// Whether the last attempt to reach the peer failed. Only a request makes another attempt.
    pub fn is_down(&self) -> bool {
        self.peer.is_down.load(Ordering::Relaxed)
    }

    /// Whether the peer has left a handshake or a ping unanswered for a probe interval. That precedes [`Self::is_down`].
    pub fn is_silent(&self) -> bool {
        self.peer.is_silent.load(Ordering::Relaxed)
    }

    /// From now on, a peer that has timed out stays down until a large message reaches it.
    pub fn require_large_requests(&self) {
        self.peer.has_large_requests.store(true, Ordering::Relaxed);
    }

    /// Sends `request` once.
    pub async fn call(&self, request: &Request, timeout: Duration) -> Result<Response, RpcError> {
        self.send_request(request, timeout).await?.receive().await
    }

    /// Returns when `request` is queued, so successive requests that share a connection arrive in order.
    /// `timeout` includes the response.
    pub async fn send_request(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<PendingResponse<Response>, RpcError> {
        let started_at = Instant::now();
        let send = async {
            let connection = self.get_connection().await?;
            let _order_guard = connection.sender.wait_for_capacity().await;
            self.queue_request(&connection, request, started_at, timeout)
        };
        tokio::time::timeout(timeout, send).await.map_err(|_| self.peer.create_timeout_error(timeout))?
    }

    /// Sends the small `request` once, without a timeout. It passes the requests that wait for space in the send queue, so no
    /// other call depends on this one being polled.
    pub async fn call_without_backpressure(&self, request: &Request) -> Result<Response, RpcError> {
        let connection = self.get_connection().await?;
        self.queue_request(&connection, request, Instant::now(), Duration::MAX)?.receive().await
    }

    fn queue_request(
        &self,
        connection: &Arc<Connection<Response>>,
        request: &Request,
        started_at: Instant,
        timeout: Duration,
    ) -> Result<PendingResponse<Response>, RpcError> {
        let request_id = connection.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (response_sender, response_receiver) = oneshot::channel();
        connection.waiters.lock().insert(request_id, response_sender);
        let pending = PendingResponse {
            peer: self.peer.clone(),
            _task: self.task.clone(),
            connection: connection.clone(),
            request_id,
            response_receiver,
            started_at,
            timeout,
        };
        connection.sender.queue_message(&Envelope::Call { request_id, body: request })?;
        connection.request_sent.notify_one();
        Ok(pending)
    }

    async fn get_connection(&self) -> Result<Arc<Connection<Response>>, RpcError> {
        if let PeerState::Connected(connection) = &*self.peer.state.borrow() {
            return Ok(connection.clone());
        }
        self.task
            .get_or_init(|| AbortOnDropHandle::new(tokio::spawn(self.peer.clone().maintain_connection())));
        let mut state_changes = self.peer.state.subscribe();
        loop {
            match &*state_changes.borrow_and_update() {
                PeerState::Connected(connection) => return Ok(connection.clone()),
                PeerState::Down(error) => return Err(error.clone()),
                PeerState::Idle | PeerState::Connecting => {}
            }
            self.peer.state.send_if_modified(|state| {
                let is_idle = matches!(state, PeerState::Idle);
                if is_idle {
                    *state = PeerState::Connecting;
                }
                is_idle
            });
            state_changes.changed().await.expect("the peer owns the sender");
        }
    }
}

/// Fails if the peer is silent for `timeout`. It sends small pings while a slow link delivers the padded one.
async fn exchange_padded_ping<Response: DeserializeOwned>(
    sender: &Sender<Envelope<()>>,
    receiver: &mut Receiver<Envelope<Response>>,
    needs_padded_answer: bool,
    timeout: Duration,
) -> Result<(), RpcError> {
    sender.send(&Envelope::create_padded_ping(true, needs_padded_answer))?;
    let create_error =
        |_| RpcError::TimedOut(format!("no answer to a large ping; check the MTU (timeout={timeout:?})"));
    while !matches!(
        tokio::time::timeout(timeout, receiver.receive()).await.map_err(create_error)??,
        Envelope::PaddedPing { .. }
    ) {}
    Ok(())
}

impl Transport {
    /// Succeeds if a handshake and a large message in each direction pass. `timeout` applies to each of the two steps.
    pub async fn probe_peer(
        &self,
        address: &str,
        service: Service,
        timeout: Duration,
    ) -> Result<(), RpcError> {
        let (sender, mut receiver) = self.connect_with_timeout(address, service, timeout).await?;
        exchange_padded_ping::<()>(&sender, &mut receiver, true, timeout).await
    }

    /// Like [`probe_peer`](Self::probe_peer), on `route` instead of the current one.
    pub(crate) async fn probe_server(
        &self,
        address: &str,
        route: &Route,
        timeout: Duration,
    ) -> Result<(), RpcError> {
        let handshake = self.connect_on_route(address, route, Service::Server);
        let (sender, mut receiver) = self.open_channel(address, handshake, timeout).await?;
        exchange_padded_ping::<()>(&sender, &mut receiver, true, timeout).await
    }
}

/// A request that has been sent. Dropping it discards the response.
pub struct PendingResponse<Response> {
    peer: Arc<Peer<Response>>,
    _task: ConnectionTask,
    connection: Arc<Connection<Response>>,
    request_id: u64,
    response_receiver: oneshot::Receiver<Result<Response, RpcError>>,
    started_at: Instant,
    timeout: Duration,
}

impl<Response> PendingResponse<Response> {
    pub async fn receive(mut self) -> Result<Response, RpcError> {
        let remaining_time = self.timeout.saturating_sub(self.started_at.elapsed());
        match tokio::time::timeout(remaining_time, &mut self.response_receiver).await {
            Ok(result) => result.expect("a waiter is answered when it is removed"),
            Err(_) => Err(self.peer.create_timeout_error(self.timeout)),
        }
    }
}

impl<Response> Drop for PendingResponse<Response> {
    fn drop(&mut self) {
        self.connection.waiters.lock().remove(&self.request_id);
    }
}

enum PeerState<Response> {
    /// The next request connects.
    Idle,
    /// Requests wait.
    Connecting,
    Connected(Arc<Connection<Response>>),
    /// Requests fail with this error.
    Down(RpcError),
}

struct Connection<Response> {
    sender: Sender<Envelope<()>>,
    next_request_id: AtomicU64,
    /// One entry for each unanswered `PendingResponse`.
    waiters: Mutex<HashMap<u64, oneshot::Sender<Result<Response, RpcError>>>>,
    request_sent: Notify,
}

struct Peer<Response> {
    transport: Transport,
    address: String,
    service: Service,
    probe_interval: Duration,
    /// Probe intervals without activity after which a connection or a handshake is abandoned.
    max_silent_intervals: u32,
    state: watch::Sender<PeerState<Response>>,
    is_down: AtomicBool,
    is_silent: AtomicBool,
    has_large_requests: AtomicBool,
}

impl<Response> Peer<Response> {
    fn create_timeout_error(&self, timeout: Duration) -> RpcError {
        RpcError::TimedOut(format!("request timed out (address={}, timeout={timeout:?})", self.address))
    }

    fn get_silence_timeout(&self) -> Duration {
        self.probe_interval * self.max_silent_intervals
    }
}

impl<Response: DeserializeOwned> Peer<Response> {
    async fn maintain_connection(self: Arc<Self>) {
        let mut state_changes = self.state.subscribe();
        let mut backoff = Backoff::new(self.transport.environment());
        let mut previous_error = None;
        while state_changes.wait_for(|state| matches!(state, PeerState::Connecting)).await.is_ok() {
            let mut has_answered = false;
            let error = self.run_connection(previous_error.clone(), &mut has_answered).await;
            if previous_error.take().as_ref() != Some(&error) {
                error.log_connection_end();
            }
            if has_answered {
                backoff.reset();
            }
            // A working connection that is closed or reset does not show that the peer is down.
            if !(has_answered && matches!(error, RpcError::Disconnected(_))) {
                self.is_down.store(true, Ordering::Relaxed);
                self.state.send_replace(PeerState::Down(error.clone()));
                previous_error = Some(error);
                backoff.wait().await;
            }
            self.state.send_replace(PeerState::Idle);
        }
    }

    /// Connects, delivers responses until the connection ends, and fails the remaining requests.
    async fn run_connection(&self, previous_error: Option<RpcError>, has_answered: &mut bool) -> RpcError {
        // A path that drops only large packets passes the handshake, and must not make the peer seem reachable again.
        let needs_padded_ping = self.has_large_requests.load(Ordering::Relaxed)
            && matches!(previous_error, Some(RpcError::TimedOut(_)));
        // Requests to a peer that was down wait for one probe interval, not for the handshake timeout.
        let fail_waiting_requests = async {
            sleep(self.probe_interval).await;
            self.is_silent.store(true, Ordering::Relaxed);
            if let Some(error) = previous_error {
                self.state.send_replace(PeerState::Down(error));
            }
            std::future::pending().await
        };
        let connect = async {
            let timeout = self.get_silence_timeout();
            let (sender, mut receiver) =
                self.transport.connect_with_timeout(&self.address, self.service, timeout).await?;
            if needs_padded_ping {
                exchange_padded_ping(&sender, &mut receiver, false, timeout)
                    .await
                    .map_err(|error| error.add_peer_address(&self.address))?;
            }
            Ok((sender, receiver))
        };
        let result = tokio::select! {
            biased;
            result = connect => result,
            result = fail_waiting_requests => result,
        };
        let (sender, receiver) = match result {
            Ok(channel) => channel,
            Err(error) => return error,
        };

        let connection = Arc::new(Connection {
            sender,
            next_request_id: AtomicU64::new(0),
            waiters: Mutex::default(),
            request_sent: Notify::new(),
        });
        self.is_down.store(false, Ordering::Relaxed);
        self.is_silent.store(false, Ordering::Relaxed);
        self.state.send_replace(PeerState::Connected(connection.clone()));
        let error = self.deliver_responses(&connection, receiver, has_answered).await;
        // A request that registers its waiter after this point fails to queue its message.
        let error = connection.sender.close_with_error(error);
        for (_, waiter) in connection.waiters.lock().drain() {
            let _ = waiter.send(Err(error.clone()));
        }
        error
    }

    /// Silence is counted in probe intervals and not in elapsed time, so a pause of this process is not
    /// attributed to the peer.
    async fn deliver_responses(
        &self,
        connection: &Connection<Response>,
        mut receiver: Receiver<Envelope<Response>>,
        has_answered: &mut bool,
    ) -> RpcError {
        let mut probe_timer = pin!(sleep(Duration::ZERO));
        let mut is_probing = false;
        let mut activity_count = 0;
        let mut silent_intervals = 0;
        loop {
            tokio::select! {
                biased;
                received = receiver.receive() => {
                    match received {
                        Ok(Envelope::Ping | Envelope::PaddedPing { .. }) => {}
                        Ok(Envelope::Call { request_id, body }) => {
                            *has_answered = true;
                            let waiter = connection.waiters.lock().remove(&request_id);
                            if let Some(waiter) = waiter {
                                let _ = waiter.send(Ok(body));
                            }
                        }
                        Err(error) => return error,
                    }
                    continue;
                }
                () = connection.request_sent.notified(), if !is_probing => is_probing = true,
                () = &mut probe_timer, if is_probing => {
                    if receiver.get_activity_count() == activity_count {
                        silent_intervals += 1;
                    } else {
                        silent_intervals = 0;
                        is_probing = !connection.waiters.lock().is_empty();
                    }
                }
            }
            self.is_silent.store(silent_intervals > 1, Ordering::Relaxed);
            if silent_intervals == self.max_silent_intervals {
                return RpcError::TimedOut(format!(
                    "no answer to a ping (timeout={:?})",
                    self.get_silence_timeout()
                ));
            }
            if silent_intervals == 1
                && let Err(error) = connection.sender.send(&Envelope::Ping)
            {
                return error;
            }
            activity_count = receiver.get_activity_count();
            probe_timer.as_mut().reset(Instant::now() + self.probe_interval);
        }
    }
}
