//! Runs requests and sends their replies.
//!
//! The thread that read a request polls it once. With everything cached that finishes it, and the reply costs no
//! wake-up of another thread. Otherwise that thread sends the lock or block request, and the answer resumes the FUSE
//! request as a task. So a FUSE thread never blocks.

pub mod control;
mod device_writes;
mod future_slots;
mod kernel;
mod modified_pages;
mod replies;
mod requests;
mod state;
mod umount_timeouts;
mod xattrs;

use std::ops::Deref;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Once};

use fuser::{Errno, INodeNo, Request, RequestId};
use futures::future::Either;
use logmerge_fs::{Caller, Error, FileSystem, InodeNumber, Result};
use logmerge_runtime::{Counter, HashMap, poll_woken_futures, spawn_when_woken};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use self::future_slots::poll_once;
pub use self::state::MountState;
use crate::file_cache::run_until_aborted;
use crate::linux::convert::from_node_id;
use crate::linux::process::ThreadStatus;
use crate::linux::request_buffer::populate_request_buffer;
use crate::session::commits::run_and_commit;
use crate::sharded::Sharded;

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
    ReplyAttr ReplyCreate ReplyData ReplyDirectory ReplyEmpty ReplyEntry ReplyLock ReplyLseek
    ReplyOpen ReplyStatfs ReplyWrite ReplyXattr
}

/// Who may send a request, and what a signal to that thread does to it.
#[derive(Clone)]
pub enum RequestKind {
    /// A system call waits for it. A fatal signal drops it; programs do not expect `EINTR` from a disk file system.
    Ordinary,
    /// Like `Ordinary`, but a read-only mount refuses it, even if a remount has cleared the kernel's flag.
    Mutation,
    /// Like `Mutation`, but removes a name. After `EINTR`, the kernel would unhash its dentries and detach the mounts below them.
    Removal,
    /// Like `Ordinary`, but no caller is refused.
    Unrestricted,
    /// Like `Unrestricted`, but its thread may not be waiting for it.
    Background,
    /// Like `Background`. Any other signal cancels the token, and the request decides how to end.
    Interruptible(CancellationToken),
    /// Like `Background`, and no signal drops it.
    Uninterruptible,
}

struct PendingRequest {
    thread_id: u32,
    kind: RequestKind,
    abort_token: CancellationToken,
}

/// What one request works with.
pub struct Context {
    state: Arc<MountState>,
    /// Acts for the thread that sent the request.
    caller: FileSystem,
    request_id: RequestId,
}

impl Deref for Context {
    type Target = MountState;

    fn deref(&self) -> &MountState {
        &self.state
    }
}

impl Context {
    fn thread_id(&self) -> u32 {
        self.caller.caller().id
    }

    /// Whether the caller's process has requested an `fcntl` lock on a file that it has not closed since.
    fn is_posix_lock_user(&self) -> bool {
        let process_ids = self.file_system.list_posix_lock_requesters();
        !process_ids.is_empty()
            && process_ids.contains(&self.files.process_ids.get_process_id(self.thread_id()))
    }
}

/// What the reply to one request is sent with.
pub struct ReplyContext<'a> {
    state: &'a MountState,
    thread_id: u32,
}

impl ReplyContext<'_> {
    /// Whether `error` is due to an open file or directory that a fence has lost. Calls such as `fstat` send no handle.
    fn is_open_inode_lost(&self, error: &Error) -> bool {
        let MountState { file_system, files, names, .. } = self.state;
        file_system.fence_count() > 0
            && error
                .deleted_inode()
                .is_some_and(|inode| files.is_file_open(inode) || names.is_directory_open(inode))
    }

    fn convert_error(&self, error: &Error) -> Errno {
        let (thread_id, timeout) = (self.thread_id, self.state.file_system.environment().settings.lease);
        match error.errno() {
            libc::ESTALE if self.is_open_inode_lost(error) => {
                tracing::warn!(%error, thread_id, "open inode was lost in a fence");
                return Errno::EIO;
            }
            libc::ESTALE => {
                return Errno::from_i32(
                    self.state.directories.retries.handle_stale_error(thread_id, error, timeout),
                );
            }
            libc::EIO => tracing::warn!(%error, kind = ?error.kind(), thread_id, "request failed"),
            _ => {}
        }
        Errno::from_i32(error.errno())
    }
}

pub struct Adapter {
    state: Arc<MountState>,
    pending_requests: Arc<Sharded<HashMap<RequestId, PendingRequest>>>,
    runtime: Handle,
    deferred_counter: Counter,
}

impl Adapter {
    pub fn new(state: Arc<MountState>) -> Self {
        let metrics = &state.file_system.environment().metrics;
        let deferred_counter =
            metrics.register_metric("fuse_deferred_requests", "FUSE requests that had to wait");
        Self { state, pending_requests: Arc::default(), runtime: Handle::current(), deferred_counter }
    }

    fn to_inode(&self, node_id: INodeNo) -> InodeNumber {
        from_node_id(node_id, self.state.own_mount.root())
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

    fn check_caller(&self, thread_id: u32) -> Result<(), Errno> {
        // All callers outside this process's PID namespace have the id 0, and lost changes, retries and unapplied replies are tracked by thread.
        if thread_id == 0 {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("refusing callers outside this PID namespace; run the mount in the host's")
            });
            return Err(Errno::EACCES);
        }
        // No call may succeed after another has reported the end of the mount.
        let is_closed =
            self.state.is_closing.load(Ordering::SeqCst) && !self.state.own_mount.is_own_thread(thread_id);
        if is_closed { Err(Errno::ENOTCONN) } else { Ok(()) }
    }

    /// Runs `operation`, and answers with `send` or with the error.
    fn respond<R: ErrorReply, T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        kind: RequestKind,
        request: &Request,
        reply: R,
        send: fn(ReplyContext<'_>, R, T),
        operation: impl FnOnce(Context) -> F,
    ) {
        // The first walk to the alias directory precedes the watchdog, and caches no page.
        if !self.state.watchdog.has_started() && !self.state.own_mount.is_own_thread(request.pid()) {
            self.state.watchdog.wait_until_started();
        }
        let is_mutation = matches!(kind, RequestKind::Mutation | RequestKind::Removal);
        if (is_mutation || matches!(kind, RequestKind::Ordinary))
            && let Err(errno) = self.check_caller(request.pid())
        {
            return reply.send_error(errno);
        }
        // The mount's own threads send SETATTR to correct the kernel's cached size.
        if is_mutation && self.state.options.read_only && !self.state.own_mount.is_own_thread(request.pid()) {
            return reply.send_error(Errno::EROFS);
        }
        let is_synchronous = is_mutation || matches!(kind, RequestKind::Ordinary | RequestKind::Unrestricted);
        let (state, request_id, thread_id) = (&self.state, request.request_id(), request.pid());
        let running_request = state.threads.begin_request(if is_synchronous { thread_id } else { 0 });
        // The `fork` of the watchdog makes the pages fault again.
        if state.watchdog.has_started() {
            populate_request_buffer(request);
        }
        let is_removal = matches!(kind, RequestKind::Removal);
        let finish = move |state: &MountState, result: Result<T>| {
            let context = ReplyContext { state, thread_id };
            match result {
                Ok(output) => send(context, reply, output),
                Err(error) if is_removal && error.errno() == libc::EINTR => {
                    reply.send_error(Errno::ECANCELED)
                }
                Err(error) => reply.send_error(context.convert_error(&error)),
            }
        };
        let caller =
            state.file_system.with_caller(Caller { id: thread_id, uid: request.uid().unwrap_or(u32::MAX) });
        let (context, _runtime_guard) =
            (Context { state: state.clone(), caller, request_id }, self.runtime.enter());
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
        match poll_woken_futures(|| poll_once(start_operation)) {
            Ok(result) => finish(state, result),
            Err(future) => self.defer_request(kind, request, abort_token.unwrap_or_default(), future, finish),
        }
        state.threads.finish_request(running_request);
    }

    fn defer_request<T: Send>(
        &self,
        kind: RequestKind,
        request: &Request,
        abort_token: CancellationToken,
        future: impl Future<Output = Result<T>> + Send + 'static,
        finish: impl FnOnce(&MountState, Result<T>) + Send + 'static,
    ) {
        self.deferred_counter.inc();
        let request_id = request.request_id();
        let (state, pending_requests) = (self.state.clone(), self.pending_requests.clone());
        let pending_request =
            PendingRequest { thread_id: request.pid(), kind, abort_token: abort_token.clone() };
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
