//! Maps each FUSE request of a snapshot mount to a read and a reply. The kernel refuses every change, and checks permissions.

use std::any::TypeId;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::sync::Arc;
use std::time::Instant;

use fuser::*;
use logmerge_adapter::encode_xattr_names;
use logmerge_fs::{Bytes, Error, ErrorKind, MAX_ATOMIC_BYTES, Result};
use logmerge_runtime::{HashMap, poll_woken_futures, spawn_when_woken};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::tree::{ListedEntry, SnapshotTree, UNLIMITED_TTL};
use crate::linux::process::ThreadStatus;
use crate::mount_process::{PROCESS_XATTR_NAME, describe_own_process};
use crate::requests::ErrorReply;
use crate::requests::future_slots::poll_once;
use crate::requests::replies::{send_offset, send_slices, send_xattr};
use crate::threads::RequestThreads;

/// Readahead requests in flight.
const MAX_BACKGROUND_REQUESTS: u16 = 256;

struct PendingRequest {
    thread_id: u32,
    abort_token: CancellationToken,
}

pub struct SnapshotHandler {
    tree: Arc<SnapshotTree>,
    threads: RequestThreads,
    pending_requests: Arc<Mutex<HashMap<RequestId, PendingRequest>>>,
    runtime: Handle,
}

impl SnapshotHandler {
    pub fn new(tree: Arc<SnapshotTree>, threads: RequestThreads) -> Self {
        Self { tree, threads, pending_requests: Arc::default(), runtime: Handle::current() }
    }

    /// Runs `read` on this thread until it waits, and then as a task. Answers with `send` or with the error.
    fn respond<R: ErrorReply, T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: &Request,
        reply: R,
        send: fn(R, T),
        read: impl FnOnce(Arc<SnapshotTree>) -> F,
    ) {
        let finish = move |result: Result<T>| match result {
            Ok(output) => send(reply, output),
            Err(error) => {
                if !matches!(error.kind(), ErrorKind::Posix(_)) {
                    tracing::error!(%error, "read snapshot failed");
                }
                reply.send_error(Errno::from_i32(error.errno()))
            }
        };
        let _runtime_guard = self.runtime.enter();
        // A read runs beside its caller, as the kernel's readahead, and so should not share that thread's core.
        let is_read = TypeId::of::<R>() == TypeId::of::<ReplyData>();
        let running_request = self.threads.begin_request(if is_read { 0 } else { request.pid() });
        match poll_woken_futures(|| poll_once(|| read(self.tree.clone()))) {
            Ok(result) => finish(result),
            Err(future) => self.defer_request(request, future, finish),
        }
        self.threads.finish_request(running_request, Instant::now());
    }

    fn defer_request<T: Send>(
        &self,
        request: &Request,
        future: impl Future<Output = Result<T>> + Send + 'static,
        finish: impl FnOnce(Result<T>) + Send + 'static,
    ) {
        let (request_id, abort_token) = (request.request_id(), CancellationToken::new());
        let pending_request = PendingRequest { thread_id: request.pid(), abort_token: abort_token.clone() };
        let pending_requests = self.pending_requests.clone();
        pending_requests.lock().insert(request_id, pending_request);
        spawn_when_woken(async move {
            finish(
                abort_token.run_until_cancelled(future).await.unwrap_or(Err(Error::from_errno(libc::EINTR))),
            );
            pending_requests.lock().remove(&request_id);
        });
    }
}

fn send_entries(mut reply: ReplyDirectoryPlus, entries: Vec<ListedEntry>) {
    for ListedEntry { name, attributes, ttl, next_offset } in entries {
        if reply.add(next_offset, name, &ttl, &attributes, Generation(0)) {
            break;
        }
    }
    reply.ok();
}

impl Filesystem for SnapshotHandler {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let required_features = InitFlags::FUSE_POSIX_ACL
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_CACHE_SYMLINKS;
        // No signal would end the wait of an `O_DIRECT` read.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        let is_accepted = config.add_capabilities(required_features).is_ok()
            && config.set_max_write(MAX_ATOMIC_BYTES as u32).is_ok()
            && config.set_max_background(MAX_BACKGROUND_REQUESTS).is_ok();
        is_accepted
            .then_some(())
            .ok_or_else(|| io::Error::other(format!("FUSE negotiation failed ({config:?})")))
    }

    /// Only a fatal signal ends a wait. `EAGAIN` makes `fuser` ask again later.
    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        let pending_requests = self.pending_requests.lock();
        let Some(request) = pending_requests.get(&request_id) else { return Ok(()) };
        let is_killed = ThreadStatus::read(request.thread_id).has_fatal_signal();
        is_killed.then(|| request.abort_token.cancel()).ok_or(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name.to_owned();
        let send = |reply: ReplyEntry, (attributes, name_ttl)| {
            reply.entry_with_ttls(&UNLIMITED_TTL, &name_ttl, &attributes, Generation(0))
        };
        self.respond(request, reply, send, |tree| async move { tree.lookup_entry(parent, &name).await });
    }

    fn getattr(&self, request: &Request, node_id: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let send = |reply: ReplyAttr, attributes| reply.attr(&UNLIMITED_TTL, &attributes);
        self.respond(request, reply, send, |tree| async move { tree.get_attributes(node_id).await });
    }

    fn readlink(&self, request: &Request, node_id: INodeNo, reply: ReplyData) {
        self.respond(request, reply, send_slices, |tree| async move {
            let target = tree
                .read_node(node_id, |snapshot, inode| async move { snapshot.reader.read_link(inode).await });
            Ok(vec![target.await?.into_os_string().into_vec().into()])
        });
    }

    /// After `ENOSYS` the kernel opens and releases files without requests, and keeps their pages.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        request: &Request,
        node_id: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.respond(request, reply, send_slices, |tree| async move {
            tree.read_node(node_id, |snapshot, inode| async move {
                snapshot.reader.read_slices(inode, offset, length as usize).await
            })
            .await
        });
    }

    fn lseek(
        &self,
        request: &Request,
        node_id: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        self.respond(request, reply, send_offset, |tree| async move {
            tree.read_node(node_id, |snapshot, inode| async move {
                match whence {
                    Whence::Data => snapshot.reader.seek_data(inode, offset).await,
                    _ => snapshot.reader.seek_hole(inode, offset).await,
                }
            })
            .await
        });
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::empty());
    }

    fn readdirplus(
        &self,
        request: &Request,
        node_id: INodeNo,
        _: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let capacity_bytes = reply.remaining_capacity();
        self.respond(request, reply, send_entries, |tree| async move {
            match node_id {
                INodeNo::ROOT => Ok(tree.list_root(offset).await),
                _ => tree.list_directory(node_id, offset, capacity_bytes).await,
            }
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, _: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        reply.ok();
    }

    fn getxattr(&self, request: &Request, node_id: INodeNo, name: &OsStr, capacity: u32, reply: ReplyXattr) {
        let name = name.to_owned();
        self.respond(request, reply, send_xattr, |tree| async move {
            let value = if node_id == INodeNo::ROOT {
                let process = describe_own_process().filter(|_| name == PROCESS_XATTR_NAME);
                process.map(Bytes::from).ok_or(Error::from_errno(libc::ENODATA))
            } else {
                tree.read_node(node_id, |snapshot, inode| async move {
                    snapshot.reader.get_xattr(inode, name).await
                })
                .await
            };
            Ok((capacity, value?))
        });
    }

    fn listxattr(&self, request: &Request, node_id: INodeNo, capacity: u32, reply: ReplyXattr) {
        let uid = request.uid().unwrap_or(u32::MAX);
        self.respond(request, reply, send_xattr, |tree| async move {
            let names = match node_id {
                INodeNo::ROOT => Vec::new(),
                _ => {
                    tree.read_node(node_id, |snapshot, inode| async move {
                        snapshot.reader.list_xattrs(inode).await
                    })
                    .await?
                }
            };
            Ok((capacity, encode_xattr_names(&names, uid)))
        });
    }
}
