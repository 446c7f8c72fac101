//! Runs requests and sends their replies.
//!
//! The thread that read a request polls it once. With everything cached that finishes it, and the reply costs no
//! wake-up of another thread. Otherwise that thread sends the lock or block request, and the answer resumes the FUSE
//! request as a task. So a FUSE thread never blocks.

pub mod future_slots;
mod handlers;
pub mod replies;

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Config, Errno, INodeNo, Request, RequestId, Session, SessionACL};
use futures::future::Either;
use logmerge_adapter::sharded::Sharded;
use logmerge_adapter::{
    Context, FinishedRequest, MountState, RequestKind, port, run_and_commit, run_until_aborted,
};
use logmerge_fs::{Caller, Error, InodeNumber, Result};
use logmerge_runtime::{Counter, HashMap, poll_woken_futures, spawn_when_woken};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use self::future_slots::poll_once;
use crate::linux::convert::from_node_id;
use crate::linux::process::ThreadStatus;
use crate::linux::request_buffer::populate_request_buffer;
use crate::port::LinuxPort;
use crate::session::block_mount::mount_on_loop_device;
use crate::session::device_commits::DeviceCommits;

pub trait ErrorReply: Send + 'static {
    fn send_error(self, errno: Errno);
}

macro_rules! implement_error_reply {
    ($($name:ident)*) => {$(
        impl ErrorReply for fuser::$name {
            fn send_error(self, errno: Errno) {
                self.error(errno);
            }
        }
    )*};
}

implement_error_reply! {
    ReplyAttr ReplyCreate ReplyData ReplyDirectory ReplyDirectoryPlus ReplyEmpty ReplyEntry ReplyLock ReplyLseek
    ReplyOpen ReplyStatfs ReplyWrite ReplyXattr
}

struct PendingRequest {
    thread_id: u32,
    kind: RequestKind,
    abort_token: CancellationToken,
    /// `None` if it may wait for a file lock.
    start_time: Option<Instant>,
}

pub struct RequestHandler {
    state: Arc<MountState>,
    port: Arc<LinuxPort>,
    device_commits: Arc<DeviceCommits>,
    pending_requests: Arc<Sharded<HashMap<RequestId, PendingRequest>>>,
    runtime: Handle,
    deferred_counter: Counter,
}

impl RequestHandler {
    pub fn new(state: Arc<MountState>, port: Arc<LinuxPort>, device_commits: Arc<DeviceCommits>) -> Self {
        let metrics = &state.file_system.environment().metrics;
        let deferred_counter =
            metrics.register_metric("fuse_deferred_requests", "FUSE requests that had to wait");
        Self {
            state,
            port,
            device_commits,
            pending_requests: Arc::default(),
            runtime: Handle::current(),
            deferred_counter,
        }
    }

    /// Blocks until the handshake has finished. Also returns the mount, which is not attached yet.
    pub fn start_session(self) -> io::Result<(Session<Self>, ManuallyDrop<OwnedFd>)> {
        let mut config = Config::default();
        config.n_threads = Some(self.port.options.get_thread_count()?);
        let (device, detached_mount) = mount_on_loop_device(&self.port.options, |directory| {
            self.device_commits.attach_mount_device(&self.state, directory)
        })?;
        Ok((Session::from_fd(self, device, SessionACL::All, config)?, detached_mount))
    }

    /// Returns the task that updates the mount's metrics and reports its load.
    pub fn monitor_load(&self) -> impl Future<Output = ()> + use<> {
        let (state, pending_requests) = (self.state.clone(), self.pending_requests.clone());
        let measure_longest_wait = move || {
            let shards = pending_requests.iter_shards();
            let start_times = shards
                .filter_map(|requests| requests.values().filter_map(|request| request.start_time).min());
            start_times.min().map_or(Duration::ZERO, |start_time| start_time.elapsed())
        };
        async move { match state.load.run(measure_longest_wait).await {} }
    }

    fn to_inode(&self, node_id: INodeNo) -> InodeNumber {
        from_node_id(node_id, self.port.own_mount.root())
    }

    /// `EAGAIN` makes `fuser` ask again later, by when a fatal signal may have followed this one.
    fn interrupt_request(&self, request_id: RequestId) -> Result<(), Errno> {
        let pending_requests = self.pending_requests.lock_shard(request_id);
        let Some(request) = pending_requests.get(&request_id) else { return Ok(()) };
        match &request.kind {
            RequestKind::Interruptible(token) => token.cancel(),
            RequestKind::Uninterruptible => return Ok(()),
            _ => {}
        }
        if !ThreadStatus::read(request.thread_id).has_fatal_signal() {
            return Err(Errno::EAGAIN);
        }
        request.abort_token.cancel();
        Ok(())
    }

    /// Runs `operation`, and answers with `send` or with the error.
    fn respond<R: ErrorReply, T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        kind: RequestKind,
        request: &Request,
        reply: R,
        send: fn(R, T),
        operation: impl FnOnce(Context) -> F,
    ) {
        // The first walk to the alias directory precedes the watchdog, and caches no page.
        if !self.port.watchdog.has_started() && !self.port.own_mount.is_own_thread(request.pid()) {
            self.port.watchdog.wait_until_started();
        }
        if let Err(errno) = self.state.start_request(&kind, request.pid()) {
            return reply.send_error(Errno::from_i32(errno));
        }
        let (state, request_id, thread_id) = (&self.state, request.request_id(), request.pid());
        let running_request =
            self.port.threads.begin_request(if kind.is_synchronous() { thread_id } else { 0 });
        // The `fork` of the watchdog makes the pages fault again.
        if self.port.watchdog.has_started() {
            populate_request_buffer(request);
        }
        let (is_mutation, is_removal) = (kind.is_mutation(), matches!(kind, RequestKind::Removal));
        let caller = Caller { id: thread_id, uid: request.uid().unwrap_or(u32::MAX) };
        let start_time =
            (!matches!(kind, RequestKind::Interruptible(_))).then_some(running_request.start_time);
        // Returns the time of the reply.
        let finish = move |state: &MountState, result: Result<T>| {
            if is_mutation && result.is_err() {
                state.ttls.invalidate_changed_items();
            }
            let result = result.map_err(|error| match error.errno() {
                libc::EINTR if is_removal => libc::ECANCELED,
                _ => state.convert_error(thread_id, &error),
            });
            let errno = result.as_ref().err().copied();
            match result {
                Ok(output) => send(reply, output),
                Err(errno) => reply.send_error(Errno::from_i32(errno)),
            }
            let end_time = Instant::now();
            let latency = start_time.map(|start_time| end_time - start_time);
            state
                .load
                .recorder
                .record_request(caller, FinishedRequest { is_change: is_mutation, latency, errno });
            end_time
        };
        let (context, _runtime_guard) =
            (Context::new(state, caller, port::RequestId(request_id.0)), self.runtime.enter());
        // SQLite commits a transaction by removing its journal under an `fcntl` lock, and by default does not sync that.
        let abort_token = (is_removal && context.is_posix_lock_user()).then(CancellationToken::new);
        let start_operation = || match abort_token.clone() {
            Some(token) => Either::Left(Box::pin(run_and_commit(
                context.caller.clone(),
                token,
                Box::pin(operation(context)),
            ))),
            None => Either::Right(operation(context)),
        };
        let end_time = match poll_woken_futures(|| poll_once(start_operation)) {
            Ok(result) => finish(state, result),
            Err(future) => {
                let abort_token = abort_token.unwrap_or_default();
                self.defer_request(
                    request_id,
                    PendingRequest { thread_id, kind, abort_token, start_time },
                    future,
                    finish,
                );
                Instant::now()
            }
        };
        self.port.threads.finish_request(running_request, end_time);
    }

    fn defer_request<T: Send>(
        &self,
        request_id: RequestId,
        pending_request: PendingRequest,
        future: impl Future<Output = Result<T>> + Send + 'static,
        finish: impl FnOnce(&MountState, Result<T>) -> Instant + Send + 'static,
    ) {
        self.deferred_counter.inc();
        let (state, pending_requests) = (self.state.clone(), self.pending_requests.clone());
        let abort_token = pending_request.abort_token.clone();
        pending_requests.lock_shard(request_id).insert(request_id, pending_request);
        spawn_when_woken(async move {
            let max_delay = state.file_system.environment().settings.lease / 4;
            let result = run_until_aborted(future, abort_token.cancelled(), max_delay).await;
            let result = result.unwrap_or_else(|| Err(Error::from_errno(libc::EINTR)));
            finish(&state, result);
            pending_requests.lock_shard(request_id).remove(&request_id);
        });
    }
}
