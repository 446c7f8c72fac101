//! Which requests are refused, and the errno for each error of the library.

use std::sync::Once;
use std::sync::atomic::Ordering;

use logmerge_fs::Error;
use tokio_util::sync::CancellationToken;

use super::state::MountState;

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

impl RequestKind {
    pub fn is_mutation(&self) -> bool {
        matches!(self, Self::Mutation | Self::Removal)
    }

    /// Whether the sender is known to wait for the reply.
    pub fn is_synchronous(&self) -> bool {
        self.is_mutation() || matches!(self, Self::Ordinary | Self::Unrestricted)
    }
}

impl MountState {
    /// Call it first for each request. Fails with an errno if that must not run.
    pub fn start_request(&self, kind: &RequestKind, thread_id: u32) -> Result<(), i32> {
        if kind.is_synchronous() {
            self.ttls.confirm_reply(thread_id);
        }
        if kind.is_mutation() {
            self.names.thread_replies.finish_lookups(thread_id);
        }
        if kind.is_mutation() || matches!(kind, RequestKind::Ordinary) {
            self.check_caller(thread_id)?;
        }
        // The mount's own threads send SETATTR to correct the kernel's cached size.
        if kind.is_mutation() && self.options.is_read_only && !self.port.is_own_thread(thread_id) {
            return Err(libc::EROFS);
        }
        Ok(())
    }

    fn check_caller(&self, thread_id: u32) -> Result<(), i32> {
        // All callers outside this process's PID namespace have the id 0, and lost changes, retries and unapplied replies are tracked by thread.
        if thread_id == 0 {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("refusing callers outside this PID namespace; run the mount in the host's")
            });
            return Err(libc::EACCES);
        }
        // No call may succeed after another has reported the end of the mount.
        let is_closed = self.is_closing.load(Ordering::SeqCst) && !self.port.is_own_thread(thread_id);
        if is_closed { Err(libc::ENOTCONN) } else { Ok(()) }
    }

    /// Whether `error` is due to an open file or directory that a fence has lost. Calls such as `fstat` send no handle.
    fn is_open_inode_lost(&self, error: &Error) -> bool {
        self.file_system.fence_count() > 0
            && error
                .deleted_inode()
                .is_some_and(|inode| self.files.is_file_open(inode) || self.is_directory_open(inode))
    }

    /// Returns the errno of the reply. Call it once for each failed request, since it records the retries.
    pub fn convert_error(&self, thread_id: u32, error: &Error) -> i32 {
        match error.errno() {
            libc::ESTALE if self.is_open_inode_lost(error) => {
                tracing::warn!(%error, thread_id, "open inode was lost in a fence");
                return libc::EIO;
            }
            libc::ESTALE => {
                let timeout = self.file_system.environment().settings.lease;
                return self.directories.retries.handle_stale_error(thread_id, error, timeout);
            }
            libc::EIO => tracing::warn!(%error, kind = ?error.kind(), thread_id, "request failed"),
            _ => {}
        }
        error.errno()
    }
}
