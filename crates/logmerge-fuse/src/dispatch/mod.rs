//! Runs requests and sends their replies.
//!
//! The thread that read a request polls it once. With everything cached that finishes it, and the reply costs no
//! wake-up of another thread. Otherwise that thread sends the lock or block request, and the answer resumes the FUSE
//! request as a task. So a FUSE thread never blocks.

pub mod future_slots;
pub mod handles;
pub mod kernel;
pub mod replies;
pub mod request_barrier;
pub mod requests;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};

use fuser::{Errno, INodeNo, Request, RequestId};
use logmerge_fs::{Caller, Directory, Error, FileSystem, InodeNumber, Result};
use logmerge_runtime::{Counter, HashMap, poll_woken_futures, spawn_when_woken};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::MountOptions;
use crate::attributes::directory_times::DirectoryTimePolicy;
use crate::attributes::permission_refresh::KernelPermissions;
use crate::directories::lookup_barrier::LookupBarrier;
use crate::directories::move_retries::MoveRetries;
use crate::directories::moved_directories::DirectoryLocations;
use crate::directories::pruning::DirectoryPruner;
use crate::directories::stale::Retries;
use crate::dispatch::future_slots::poll_once;
use crate::dispatch::handles::HandleTable;
use crate::dispatch::request_barrier::RequestBarrier;
use crate::files::OpenFiles;
use crate::linux::process::{ProcessIds, ThreadStatus};
use crate::metadata_cache::KernelMetadataCache;
use crate::names::link_counts::PendingRemovals;
use crate::names::resolved_names::ResolvedNames;
use crate::names::retained_inodes::RetainedInodes;
use crate::own_mount::OwnThreads;
use crate::session::placement::ThreadPlacement;
use crate::session::request_buffer::populate_request_buffer;
use crate::watchdog::Watchdog;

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

/// What a signal to the calling thread does to a request that is waiting.
#[derive(Clone)]
pub enum SignalPolicy {
    /// A fatal signal drops the request. Programs do not expect `EINTR` from a disk file system.
    AbortIfFatal,
    /// Like `AbortIfFatal`. Any other signal cancels the token, and the request decides how to end.
    Notify(CancellationToken),
    Ignore,
}

struct PendingRequest {
    thread_id: u32,
    policy: SignalPolicy,
    abort_token: CancellationToken,
}

pub struct MountState {
    pub file_system: FileSystem,
    pub options: MountOptions,
    pub is_closing: AtomicBool,
    pub files: OpenFiles,
    pub directories: HandleTable<Arc<Directory>>,
    pub watchdog: Arc<Watchdog>,
    pub metadata_cache: Arc<KernelMetadataCache>,
    pub directory_time_policy: DirectoryTimePolicy,
    pub permissions: KernelPermissions,
    pub pending_removals: PendingRemovals,
    pub mount_point: PathBuf,
    pub own_threads: OwnThreads,
    pub directory_locations: DirectoryLocations,
    pub pruner: DirectoryPruner,
    /// The kernel has the root without a lookup.
    _root_use: logmerge_fs::InodeUse,
    pub lookup_barrier: LookupBarrier,
    pub move_retries: MoveRetries,
    pub resolved_names: ResolvedNames,
    pub request_barrier: RequestBarrier,
    pub retries: Arc<Retries>,
    pub retained_inodes: RetainedInodes,
    pub process_ids: ProcessIds,
    pending_requests: Mutex<HashMap<RequestId, PendingRequest>>,
    placement: Option<Arc<ThreadPlacement>>,
    pub runtime: Handle,
    request_counter: Counter,
    deferred_counter: Counter,
}

impl MountState {
    pub fn new(
        file_system: FileSystem,
        mount_point: PathBuf,
        options: MountOptions,
    ) -> std::io::Result<Self> {
        let metrics = &file_system.environment().metrics;
        let lease = file_system.environment().settings.lease;
        let watchdog = Arc::new(Watchdog::new(lease)?);
        let directory_locations = DirectoryLocations::default();
        let metadata_cache =
            Arc::new(KernelMetadataCache::new(file_system.environment(), options.legacy_kernel));
        Ok(Self {
            placement: if options.no_thread_placement {
                None
            } else {
                ThreadPlacement::start(file_system.environment())?
            },
            files: OpenFiles::new(file_system.clone(), watchdog.clone(), metadata_cache.clone()),
            metadata_cache,
            directory_time_policy: DirectoryTimePolicy::default(),
            permissions: KernelPermissions::default(),
            pending_removals: PendingRemovals::default(),
            options,
            is_closing: AtomicBool::new(false),
            directories: HandleTable::new(),
            watchdog,
            mount_point,
            own_threads: OwnThreads::default(),
            pruner: DirectoryPruner::new(file_system.clone(), directory_locations.clone()),
            _root_use: file_system.use_inode(InodeNumber::ROOT),
            directory_locations,
            lookup_barrier: LookupBarrier::default(),
            move_retries: MoveRetries::default(),
            resolved_names: ResolvedNames::default(),
            request_barrier: RequestBarrier::default(),
            retries: Arc::default(),
            retained_inodes: RetainedInodes::default(),
            process_ids: ProcessIds::default(),
            pending_requests: Mutex::default(),
            runtime: Handle::current(),
            request_counter: metrics.register_metric("fuse_requests", "FUSE requests that have a reply"),
            deferred_counter: metrics
                .register_metric("fuse_deferred_requests", "FUSE requests that had to wait"),
            file_system,
        })
    }

    /// A context for work that no request has started.
    pub fn create_context(self: &Arc<Self>) -> Context {
        Context { state: self.clone(), file_system: self.file_system.clone(), request_id: RequestId(0) }
    }

    fn finish_dispatch(&self) {
        if let Some(placement) = &self.placement {
            placement.finish_request();
        }
    }

    fn convert_error(&self, error: &Error, thread_id: u32) -> Errno {
        let timeout = self.file_system.environment().settings.lease;
        match error.errno() {
            libc::ESTALE => {
                return Errno::from_i32(self.retries.handle_stale_error(thread_id, error, timeout));
            }
            libc::EIO => tracing::warn!(%error, thread_id, "request failed"),
            _ => {}
        }
        Errno::from_i32(error.errno())
    }

    /// `EAGAIN` makes `fuser` ask again later, by when a fatal signal may have followed this one.
    pub fn interrupt_request(&self, request_id: RequestId) -> Result<(), Errno> {
        let pending_requests = self.pending_requests.lock();
        let Some(request) = pending_requests.get(&request_id) else { return Ok(()) };
        match &request.policy {
            SignalPolicy::AbortIfFatal => {}
            SignalPolicy::Notify(token) => token.cancel(),
            SignalPolicy::Ignore => return Ok(()),
        }
        if !ThreadStatus::read(request.thread_id).has_fatal_signal() {
            return Err(Errno::EAGAIN);
        }
        request.abort_token.cancel();
        Ok(())
    }
}

/// What one request works with.
#[derive(Clone)]
pub struct Context {
    pub state: Arc<MountState>,
    /// Acts for the thread that sent the request.
    pub file_system: FileSystem,
    pub request_id: RequestId,
}

impl Context {
    pub fn thread_id(&self) -> u32 {
        self.file_system.caller().id
    }
}

pub struct Adapter(pub Arc<MountState>);

impl Adapter {
    /// Only for a request that its thread waits for, which shows that the thread has applied its previous reply.
    /// Not for FLUSH, whose sender may be in `execve`, where `/proc` cannot be read.
    pub fn begin_synchronous_request(&self, request: &Request) {
        self.0.metadata_cache.confirm_reply(request.pid());
        if let Some(placement) = &self.0.placement {
            placement.begin_request(request.pid());
        }
    }

    /// Runs `operation` for a synchronous request, and answers with `send` or with the error.
    pub fn respond<R: ErrorReply, T: Send, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: &Request,
        reply: R,
        send: impl FnOnce(R, T) + Send + 'static,
        operation: impl FnOnce(Context) -> F,
    ) {
        self.respond_to_visible_caller(SignalPolicy::AbortIfFatal, request, reply, send, operation);
    }

    /// Like [`Self::respond`], for a request whose caller holds the kernel's lock of `inode`.
    pub fn respond_under_inode_lock<
        R: ErrorReply,
        T: Send,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        request: &Request,
        inode: INodeNo,
        reply: R,
        send: impl FnOnce(R, T) + Send + 'static,
        operation: impl FnOnce(Context) -> F,
    ) {
        self.0.files.caches.confirm_earlier_requests(InodeNumber(inode.0));
        self.respond(request, reply, send, operation);
    }

    /// Refuses a caller outside this process's PID namespace. All of those have the thread id 0, and lost changes, retries and
    /// unapplied replies are tracked by thread.
    fn respond_to_visible_caller<R: ErrorReply, T: Send, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        policy: SignalPolicy,
        request: &Request,
        reply: R,
        send: impl FnOnce(R, T) + Send + 'static,
        operation: impl FnOnce(Context) -> F,
    ) {
        if request.pid() == 0 {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("refusing callers outside this PID namespace; run the mount in the host's")
            });
            return reply.send_error(Errno::EACCES);
        }
        // No call may succeed after another has reported the end of the mount.
        if self.0.is_closing.load(Ordering::SeqCst) && !self.0.own_threads.contains(request.pid()) {
            return reply.send_error(Errno::ENOTCONN);
        }
        self.begin_synchronous_request(request);
        self.respond_with_policy(policy, request, reply, send, operation);
    }

    pub fn respond_with_policy<R: ErrorReply, T: Send, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        policy: SignalPolicy,
        request: &Request,
        reply: R,
        send: impl FnOnce(R, T) + Send + 'static,
        operation: impl FnOnce(Context) -> F,
    ) {
        populate_request_buffer(request);
        let (state, request_id, thread_id) = (&self.0, request.request_id(), request.pid());
        let finish = move |state: &MountState, result| match result {
            Ok(output) => send(reply, output),
            Err(error) => reply.send_error(state.convert_error(&error, thread_id)),
        };
        state.request_counter.inc();
        let caller = Caller { id: thread_id, uid: request.uid().unwrap_or(u32::MAX) };
        let context =
            Context { state: state.clone(), file_system: state.file_system.with_caller(caller), request_id };
        let _runtime_guard = state.runtime.enter();
        let future = match poll_woken_futures(|| poll_once(|| operation(context))) {
            Ok(result) => {
                finish(state, result);
                return state.finish_dispatch();
            }
            Err(future) => future,
        };

        state.deferred_counter.inc();
        let abort_token = CancellationToken::new();
        let pending_request = PendingRequest { thread_id, policy, abort_token: abort_token.clone() };
        state.pending_requests.lock().insert(request_id, pending_request);
        let state = state.clone();
        spawn_when_woken(async move {
            let result = tokio::select! {
                biased;
                result = future => result,
                () = abort_token.cancelled() => Err(Error::from_errno(libc::EINTR)),
            };
            finish(&state, result);
            state.pending_requests.lock().remove(&request_id);
        });
        self.0.finish_dispatch();
    }
}
