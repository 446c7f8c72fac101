//! Makes the kernel's permission check use the mode and owner that another node has set (P6).
//!
//! The kernel discards the attributes of a reply if a write or an invalidation of that inode overlapped the request,
//! and then checks permissions against its old copy. So a LOOKUP or GETATTR that finds changed permissions first waits
//! for a **refresh**: a thread of this process repeats `statx` until the kernel's copy is current, while writes to the
//! inode wait. The kernel then discards every older reply.
//!
//! A refresh needs `CAP_DAC_READ_SEARCH`. See `journal/audit.md`.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use logmerge_fs::{Attributes, InodeNumber};
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags};
use rustix::thread::UnshareFlags;

use crate::dispatch::Context;
use crate::process::run_without_descriptors;

/// Inodes in each of the table's two generations (I12). An inode in neither has no request that could overlap another.
const GENERATION_INODE_COUNT: usize = 1 << 13;
/// The type of a FUSE file handle: the two halves of the node id, and the generation.
const FILEID_INO64_GEN: u32 = 0x81;

/// The mode bits, uid and gid.
type Permissions = [u32; 3];
/// Locked during a refresh. The value is whether the refresh has run.
type Refresh = Arc<tokio::sync::Mutex<bool>>;

fn get_permissions(attributes: &Attributes) -> Option<Permissions> {
    Some([attributes.permissions, attributes.uid, attributes.gid])
}

struct TrackedInode {
    /// Those of the last reply, if known.
    permissions: Option<Permissions>,
    /// Set while the kernel may have other permissions.
    refresh: Option<Refresh>,
}

/// The recently used inodes.
#[derive(Default)]
struct InodeTable {
    current: HashMap<InodeNumber, TrackedInode>,
    previous: HashMap<InodeNumber, TrackedInode>,
}

impl InodeTable {
    fn get_or_insert(&mut self, inode: InodeNumber, permissions: Option<Permissions>) -> &mut TrackedInode {
        if self.current.len() >= GENERATION_INODE_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.entry(inode).or_insert_with(|| {
            self.previous.remove(&inode).unwrap_or(TrackedInode { permissions, refresh: None })
        })
    }
}

#[derive(Default)]
pub struct KernelPermissions {
    inodes: Mutex<InodeTable>,
    refresh_thread_ids: Mutex<HashSet<u32>>,
}

impl KernelPermissions {
    /// Records the attributes of a reply. Returns the pending refresh, if the kernel may have other permissions.
    pub fn record_reply(&self, attributes: &Attributes) -> Option<Refresh> {
        let (permissions, mut inodes) = (get_permissions(attributes), self.inodes.lock());
        let tracked = inodes.get_or_insert(attributes.inode, permissions);
        if tracked.permissions != permissions {
            *tracked = TrackedInode { permissions, refresh: Some(Refresh::default()) };
        }
        tracked.refresh.clone()
    }

    /// Records the reply to a `chmod` or `chown` on this node, which the kernel never discards.
    pub fn record_local_change(&self, attributes: &Attributes) {
        self.inodes.lock().get_or_insert(attributes.inode, None).permissions = get_permissions(attributes);
    }

    /// Call it before each write to `inode`.
    pub async fn wait_for_refresh(&self, inode: InodeNumber) {
        let refresh = self.inodes.lock().get_or_insert(inode, None).refresh.clone();
        if let Some(refresh) = refresh {
            drop(refresh.lock().await);
        }
    }

    pub fn is_refresh_thread(&self, thread_id: u32) -> bool {
        self.refresh_thread_ids.lock().contains(&thread_id)
    }
}

/// Opens an inode that the kernel has cached, with `O_PATH`. Changes this thread's working directory.
fn open_cached_inode(mount_point: &Path, inode: InodeNumber) -> io::Result<OwnedFd> {
    // `struct file_handle`: the length, the type and the contents.
    let mut handle = [3 * u32::BITS / 8, FILEID_INO64_GEN, (inode.0 >> 32) as u32, inode.0 as u32, 0];
    // SAFETY: `CLONE_FS` affects no descriptor.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
    rustix::process::chdir(mount_point)?;
    // SAFETY: `handle` has the length that it states, and a nonnegative result is a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, handle.as_mut_ptr(), libc::O_PATH) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as _)),
        }
    }
}

/// Requests the attributes of `inode` until the kernel's copy has the permissions of a reply.
fn refresh_inode(mount_point: &Path, inode: InodeNumber, deadline: Instant) -> io::Result<()> {
    let descriptor = open_cached_inode(mount_point, inode)?;
    let read_permissions = |sync_flag| {
        rustix::fs::statx(&descriptor, "", AtFlags::EMPTY_PATH | sync_flag, StatxFlags::BASIC_STATS)
            .map(|status| (status.stx_mode, status.stx_uid, status.stx_gid))
    };
    while read_permissions(AtFlags::STATX_FORCE_SYNC)? != read_permissions(AtFlags::STATX_DONT_SYNC)? {
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok(())
}

impl Context {
    /// Returns when the kernel's permissions are no older than `attributes`.
    pub async fn refresh_permissions(&self, attributes: &Attributes) {
        if let Some(refresh) = self.state.permissions.record_reply(attributes)
            && !self.state.permissions.is_refresh_thread(self.thread_id())
        {
            // Withdraws this request's offered items, so its reply has no TTL and no revocation waits for it.
            self.state.metadata_cache.confirm_reply(self.thread_id());
            Box::pin(self.run_refresh(attributes.inode, refresh)).await;
        }
    }

    async fn run_refresh(&self, inode: InodeNumber, refresh: Refresh) {
        let mut has_run = refresh.lock().await;
        if *has_run {
            return;
        }
        // The kernel may wait for a page that a waiting write has locked. The timeout ends that cycle.
        let (state, timeout) = (self.state.clone(), self.file_system.environment().settings.lease / 4);
        let deadline = Instant::now() + timeout;
        let run_thread = move || {
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            state.permissions.refresh_thread_ids.lock().insert(thread_id);
            // `ESTALE` means that the kernel has no copy of the inode.
            if let Err(error) = refresh_inode(&state.mount_point, inode, deadline) {
                tracing::debug!(%inode, %error, "permission refresh failed");
            }
            state.permissions.refresh_thread_ids.lock().remove(&thread_id);
        };
        let _ = tokio::time::timeout(timeout, tokio::spawn(run_without_descriptors(run_thread))).await;
        *has_run = true;
        let mut inodes = self.state.permissions.inodes.lock();
        inodes.get_or_insert(inode, None).refresh.take_if(|pending| Arc::ptr_eq(pending, &refresh));
    }
}
