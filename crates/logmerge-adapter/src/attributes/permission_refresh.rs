//! Makes the kernel's permission check use the mode and owner that another node has set (P6).
//!
//! The kernel discards the attributes of a reply if a write or an invalidation of that inode overlapped the request,
//! and then checks permissions against its old copy. So a LOOKUP or GETATTR that finds changed permissions first waits
//! for a **refresh**: a thread of this process repeats `statx` until the kernel's copy is current, while writes to the
//! inode wait. The kernel then discards every older reply. If that fails, this process repeats
//! the check in the requests that follow it.
//!
//! See `journal/permission-refresh.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use logmerge_fs::{Attributes, FileSystem, InodeNumber, Owner, Result};

use super::KernelAttributes;
use super::evicted_owners::EvictedOwners;
use crate::lease::TrackedReply;
use crate::port::RefreshedFields;
use crate::sharded::{RecentMap, Sharded};

/// An inode that has left the table has no request that could overlap another.
const SHARD_INODE_COUNT: usize = 1792;
/// The kernel sends one write of a file at a time, and a refresh needs one GETATTR between two of them.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(10);

/// One stall of this process can use up an attempt's time.
const REFRESH_ATTEMPT_COUNT: usize = 2;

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
    /// Unique, and replaced at each change of `permissions`.
    version: u64,
    /// Set while the kernel may have other permissions.
    refresh: Option<Refresh>,
    /// The last refresh has left the kernel's permissions unknown.
    has_failed_refresh: bool,
    /// Set while the caller of a `chmod` or `chown` on this node may have yet to apply its reply.
    local_refresh: Option<(Refresh, TrackedReply)>,
    /// A lower bound of the kernel's link count (see `link_counts`).
    min_link_count: u32,
}

impl TrackedInode {
    fn get_owner(&self) -> Option<Owner> {
        self.permissions.map(|[_, uid, gid]| Owner { uid, gid })
    }
}

#[derive(Default)]
pub struct KernelPermissions {
    evicted_owners: EvictedOwners,
    inodes: Sharded<RecentMap<InodeNumber, TrackedInode, SHARD_INODE_COUNT>>,
    started_refresh_count: AtomicU64,
    last_version: AtomicU64,
}

impl KernelPermissions {
    fn update_inode<T>(
        &self,
        inode: InodeNumber,
        attributes: Option<&Attributes>,
        update: impl FnOnce(&mut TrackedInode) -> T,
    ) -> T {
        let mut shard = self.inodes.lock_shard(inode);
        if let Some(entries) = shard.get_expiring_entries() {
            let owners = entries.iter().filter_map(|(inode, tracked)| Some((*inode, tracked.get_owner()?)));
            self.evicted_owners.insert_owners(owners);
        }
        update(shard.get_or_insert_with(inode, || TrackedInode {
            permissions: attributes.and_then(get_permissions),
            version: self.create_version(),
            refresh: None,
            has_failed_refresh: false,
            local_refresh: None,
            min_link_count: attributes.map_or(0, |attributes| attributes.link_count),
        }))
    }

    fn create_version(&self) -> u64 {
        self.last_version.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns `None` unless the kernel is known to have had no other permissions of `inode` since the result last changed.
    pub fn get_version(&self, inode: InodeNumber) -> Option<u64> {
        let shard = self.inodes.lock_shard(inode);
        let tracked = shard.get(&inode)?;
        (tracked.refresh.is_none() && !tracked.has_failed_refresh).then_some(tracked.version)
    }

    /// Records the attributes of a reply. Returns the pending refresh, if the kernel may have other permissions.
    pub fn record_reply(&self, attributes: &Attributes) -> Option<Refresh> {
        let permissions = get_permissions(attributes);
        self.update_inode(attributes.inode, Some(attributes), |tracked| {
            tracked.min_link_count = tracked.min_link_count.min(attributes.link_count);
            if tracked.permissions != permissions {
                (tracked.permissions, tracked.refresh) = (permissions, Some(Refresh::default()));
                tracked.version = self.create_version();
            }
            tracked.refresh.clone()
        })
    }

    /// After a timeout the kernel may still have the old permissions, so the next reply starts another refresh.
    fn finish_refresh(&self, inode: InodeNumber, refresh: &Refresh, result: io::Result<()>) {
        let has_timed_out = result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
        self.update_inode(inode, None, |tracked| {
            if tracked.refresh.as_ref().is_some_and(|pending| Arc::ptr_eq(pending, refresh)) {
                tracked.refresh = has_timed_out.then(Refresh::default);
                tracked.has_failed_refresh = false;
            }
            tracked.has_failed_refresh |= result.is_err();
        });
    }

    pub fn count_started_refreshes(&self) -> u64 {
        self.started_refresh_count.load(Ordering::SeqCst)
    }

    fn get_local_refresh(&self, inode: InodeNumber) -> Option<Refresh> {
        let (refresh, reply) = self.inodes.lock_shard(inode).get(&inode)?.local_refresh.clone()?;
        reply.is_unconfirmed().then_some(refresh)
    }

    /// Records the attributes of a reply, and returns whether that must wait for a refresh.
    pub fn needs_refresh(&self, attributes: &Attributes) -> bool {
        self.record_reply(attributes).is_some() || self.get_local_refresh(attributes.inode).is_some()
    }

    /// If `inode` has left the table, makes its next reply start a refresh.
    pub fn track_inode(&self, inode: InodeNumber) {
        self.update_inode(inode, None, |_| ());
    }

    /// Records the reply to a `chmod` or `chown` on this node, which the kernel never discards, but applies only when the caller
    /// next runs.
    pub fn record_local_change(&self, attributes: &Attributes, reply: TrackedReply) {
        self.update_inode(attributes.inode, None, |tracked| {
            let permissions = get_permissions(attributes);
            if tracked.permissions != permissions {
                (tracked.permissions, tracked.local_refresh) =
                    (permissions, Some((Refresh::default(), reply)));
                tracked.version = self.create_version();
            }
        });
        self.update_min_link_count(attributes.inode, |count| count.min(attributes.link_count));
    }

    /// Returns the new bound.
    pub fn update_min_link_count(&self, inode: InodeNumber, update: impl FnOnce(u32) -> u32) -> u32 {
        self.update_inode(inode, None, |tracked| {
            tracked.min_link_count = update(tracked.min_link_count);
            tracked.min_link_count
        })
    }
}

async fn read_walk_attributes(file_system: &FileSystem, inode: InodeNumber) -> Result<Attributes> {
    Ok(file_system.get_attributes_for_walk(inode, false).await?.0)
}

impl KernelAttributes {
    /// Returns when the kernel's permissions are no older than those of `attributes`. `has_attribute_reply` is whether the
    /// thread is waiting for a reply with them.
    pub async fn refresh_permissions(
        &self,
        thread_id: u32,
        attributes: &Attributes,
        has_attribute_reply: bool,
    ) {
        let (inode, refresh) = (attributes.inode, self.permissions.record_reply(attributes));
        let local_refresh = self.permissions.get_local_refresh(inode).filter(|_| has_attribute_reply);
        if refresh.is_none() && local_refresh.is_none() || self.port.is_own_thread(thread_id) {
            return;
        }
        if let Some(refresh) = refresh {
            Box::pin(self.run_refresh(thread_id, inode, refresh)).await;
        }
        if let Some(refresh) = local_refresh {
            Box::pin(self.run_local_refresh(thread_id, inode, refresh)).await;
        }
    }

    /// The owner in the last reply for `inode`, which is open or in use.
    pub fn get_replied_owner(&self, inode: InodeNumber) -> Option<Owner> {
        let owner = self.permissions.inodes.lock_shard(inode).get(&inode).and_then(TrackedInode::get_owner);
        owner.or_else(|| self.permissions.evicted_owners.get_owner(inode))
    }

    /// Call it for each reply with attributes, with no mutex held.
    pub fn prune_evicted_owners(&self) {
        self.permissions
            .evicted_owners
            .prune_if_needed(|inodes| self.file_system.retain_unused_inodes(inodes));
    }

    /// Whether the kernel's checks of `inode` may use an old mode or owner.
    pub fn has_failed_refresh(&self, inode: InodeNumber) -> bool {
        self.permissions
            .inodes
            .lock_shard(inode)
            .get(&inode)
            .is_some_and(|tracked| tracked.has_failed_refresh)
    }

    /// Call it in a request for which the kernel has checked `access`, a union of `R_OK`, `W_OK` and `X_OK`.
    pub async fn recheck_access(&self, caller: &FileSystem, inode: InodeNumber, access: i32) -> Result<()> {
        if caller.caller().uid != 0 && self.has_failed_refresh(inode) {
            Box::pin(caller.check_caller_access(inode, access as u32)).await?;
        }
        Ok(())
    }

    /// Call it before each write to `inode`. The wait is limited, because after it has applied new attributes the kernel
    /// may wait for a page that this write has locked.
    pub async fn wait_for_refresh(&self, inode: InodeNumber) {
        if let Some(refresh) = self.permissions.update_inode(inode, None, |tracked| tracked.refresh.clone()) {
            drop(tokio::time::timeout(MAX_WRITE_DELAY, refresh.lock()).await);
        }
    }

    /// The kernel checks `chmod`, `chown` and `utimensat` against its copy of the owner without a request, so another node's `chown`
    /// waits for this update.
    pub async fn update_owner(&self, file_system: &FileSystem, inode: InodeNumber) {
        // Needed even if the kernel's copy is current, since a pending reply may change it.
        self.wait_for_assignments(inode).await;
        if let Ok(attributes) = read_walk_attributes(file_system, inode).await {
            self.permissions.track_inode(inode);
            self.refresh_permissions(0, &attributes, false).await;
        }
    }

    /// Returns when no SETATTR or LINK reply can give `inode` permissions that are older than this call.
    async fn wait_for_assignments(&self, inode: InodeNumber) {
        self.permissions.started_refresh_count.fetch_add(1, Ordering::SeqCst);
        self.assignments.wait_for_assignments(inode).await;
    }

    async fn run_refresh(&self, thread_id: u32, inode: InodeNumber, refresh: Refresh) {
        let mut has_run = refresh.lock().await;
        if *has_run {
            return;
        }
        self.wait_for_assignments(inode).await;
        let mut result = Ok(());
        for _ in 0..REFRESH_ATTEMPT_COUNT {
            result = self.port.refresh_inode(inode, thread_id, RefreshedFields::Permissions).await;
            if !result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
                break;
            }
        }
        if let Err(error) = &result {
            tracing::warn!(%inode, %error, "permission refresh failed");
        }
        *has_run = true;
        self.permissions.finish_refresh(inode, &refresh, result);
    }

    /// Gives the kernel the permissions of a local change whose caller is late. It need not wait for that caller, whose reply has
    /// the same permissions, and whose kernel lock shows that every earlier assignment has been applied.
    async fn run_local_refresh(&self, thread_id: u32, inode: InodeNumber, refresh: Refresh) {
        let mut has_run = refresh.lock().await;
        if !*has_run
            && !self.assignments.probe_assignment(inode, thread_id).await
            && let Err(error) = self.port.refresh_inode(inode, thread_id, RefreshedFields::Permissions).await
        {
            tracing::debug!(%inode, %error, "permission refresh after a local change failed");
        }
        *has_run = true;
        self.permissions.update_inode(inode, None, |tracked| {
            tracked.local_refresh.take_if(|(pending, _)| Arc::ptr_eq(pending, &refresh));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::port::build_placeholder_attributes;

    #[test]
    fn refresh_is_repeated_after_a_timeout() {
        let (permissions, inode) = (KernelPermissions::default(), InodeNumber(3));
        let record_mode = |mode| {
            permissions.record_reply(&build_placeholder_attributes(
                inode,
                logmerge_fs::FileType::Regular,
                mode,
            ))
        };
        assert!(record_mode(0o644).is_none());
        permissions.finish_refresh(inode, &record_mode(0o600).unwrap(), Err(io::ErrorKind::TimedOut.into()));
        permissions.finish_refresh(inode, &record_mode(0o600).unwrap(), Ok(()));
        assert!(record_mode(0o600).is_none());
    }
}
