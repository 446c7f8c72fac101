//! The TTLs during which the kernel answers by itself, and their end with the locks that they depend on (I10).
//!
//! The kernel applies a reply, and starts its TTL, only when the calling thread next runs. So no TTL is trusted to end in time:
//!
//! 1. Only a GETATTR reply has an attribute TTL. An invalidation, which never blocks, ends it and makes the kernel discard every
//!    reply to an earlier request. One precedes each release of the inode's lock, and the end of the lease.
//! 2. One also precedes each local change. The kernel invalidates a directory's time by itself, but would then still apply a late
//!    reply. So that change needs one only while a reply is [unconfirmed](replies).
//! 3. A directory's dentry has a TTL under the lock of its name, behind the attributes of its parent. See [`names`].
//!
//! See `journal/name-cache.md`.

mod names;
mod replies;
mod table;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use logmerge_format::{Key, KeyKind, KeyRange};
use logmerge_fs::{AttributeAnswers, Bytes, CachedAnswer, ExternalCache, FileSystem, InodeNumber};
use logmerge_runtime::{Counter, Environment};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::replies::UnconfirmedReplies;
pub use self::replies::{TrackedReply, TtlGrant};
use self::table::{CachedAttributes, Grants, TtlTable, get_key_inode};
use crate::port::{MAX_TTL_COUNT, Port};

/// Also bounds the wait for an expiry that a kernel lock blocks.
const MAX_TTL: Duration = Duration::from_millis(500);
/// Without that notification, every expiry takes one TTL.
const MAX_TTL_WITHOUT_EXPIRY: Duration = Duration::from_millis(100);
/// A TTL is at most half of the quarter of a lease in which the mount no longer answers.
const MIN_TTLS_PER_LEASE: u32 = 8;
/// A prime, since consecutive inode numbers and groups are common.
const VERSION_COUNT: usize = 1021;

/// Precedes the read of an inode or of one of its entries.
#[derive(Clone, Copy)]
pub struct ReadTicket {
    inode: InodeNumber,
    version: u64,
}

pub struct KernelTtls {
    /// Invalidations are sent under it, so an inode without a record has no TTL.
    table: Mutex<TtlTable>,
    replies: UnconfirmedReplies,
    /// By inode number. One rises before each write, release or invalidation. The last stands for all inodes.
    versions: Box<[AtomicU64]>,
    /// Notified at each grant.
    activity: tokio::sync::Notify,
    lease: Duration,
    stall_counter: Counter,
    port: Arc<dyn Port>,
}

impl KernelTtls {
    pub fn new(environment: &Environment, port: Arc<dyn Port>) -> Self {
        let (lease, help) =
            (environment.settings.lease, "Released names whose TTL the kernel's walks had to wait for");
        Self {
            table: Mutex::default(),
            replies: UnconfirmedReplies::default(),
            versions: (0..=VERSION_COUNT).map(|_| AtomicU64::new(0)).collect(),
            activity: Default::default(),
            stall_counter: environment.metrics.register_metric("fuse_name_expiry_stalls", help),
            lease,
            port,
        }
    }

    /// Constant from the first request on.
    pub fn duration(&self) -> Duration {
        let max_ttl = if self.port.supports_expiry() { MAX_TTL } else { MAX_TTL_WITHOUT_EXPIRY };
        max_ttl.min(self.lease / MIN_TTLS_PER_LEASE)
    }

    /// `None` stands for all inodes.
    fn get_version(&self, inode: Option<InodeNumber>) -> &AtomicU64 {
        &self.versions[inode.map_or(VERSION_COUNT, |inode| inode.0 as usize % VERSION_COUNT)]
    }

    pub fn start_read(&self, inode: InodeNumber) -> ReadTicket {
        let version = self.get_version(Some(inode)).load(SeqCst) + self.get_version(None).load(SeqCst);
        ReadTicket { inode, version }
    }

    /// No reply to a thread outside the PID namespace, whose id is 0, could be confirmed.
    fn is_grantable(&self, table: &TtlTable, ticket: ReadTicket, thread_id: u32) -> bool {
        thread_id != 0 && !table.is_closed && self.start_read(ticket.inode).version == ticket.version
    }

    /// Call it last in a GETATTR whose attributes are exact under this mount's locks.
    pub fn grant_attributes(
        &self,
        ticket @ ReadTicket { inode, .. }: ReadTicket,
        thread_id: u32,
        (inode_answer, time_answer): AttributeAnswers,
    ) -> Option<TtlGrant> {
        let (table, is_directory) = (&mut *self.table.lock(), time_answer.is_some());
        if !self.is_grantable(table, ticket, thread_id)
            || is_directory && !table.suspensions.is_empty()
            || table.iter_released_children(inode).next().is_some()
        {
            return None;
        }
        if !table.attributes.contains_key(&inode) {
            let slot_index = table.free_slots.pop().unwrap_or(table.attributes.len());
            (slot_index < MAX_TTL_COUNT).then_some(())?;
            self.port.publish_ttl(slot_index, Some(inode));
            table
                .attributes
                .insert(inode, CachedAttributes { grants: Grants::new(), is_directory, slot_index });
            self.activity.notify_one();
        }
        let answers = [inode_answer].into_iter().chain(time_answer);
        table.answers.extend(answers.map(|answer| ((answer.key().clone(), inode), Some(answer))));
        let grant = self.replies.start_reply(thread_id);
        table.attributes.get_mut(&inode)?.grants.add_reply(grant.track_reply());
        Some(grant)
    }

    /// Whether the kernel may keep an ACL of `inode` that is read from now on. It has no TTL, but ends with that of the attributes.
    pub fn may_cache_acl(&self, inode: InodeNumber) -> bool {
        self.table.lock().attributes.contains_key(&inode) && !self.port.has_expired()
    }

    /// Ends the attribute TTL of `inode`, and refuses one for every earlier ticket.
    pub fn invalidate_attributes(&self, inode: InodeNumber) {
        self.get_version(Some(inode)).fetch_add(1, SeqCst);
        self.table.lock().invalidate_attributes(inode, &*self.port);
    }

    /// The reply to the thread's current request.
    pub fn track_reply(&self, thread_id: u32) -> TrackedReply {
        self.replies.start_reply(thread_id).track_reply()
    }

    /// Call it at the start of each request for which `thread_id` waits.
    pub fn confirm_reply(&self, thread_id: u32) {
        self.replies.confirm_reply(thread_id);
    }

    /// Makes every walk send a GETATTR for each directory, until [`Self::resume_grants`] or for `timeout`.
    pub fn suspend_grants(&self, thread_id: u32, timeout: Duration) {
        let mut table = self.table.lock();
        table.suspensions.insert(thread_id, Instant::now() + timeout);
        table.invalidate_attributes_if(&*self.port, |record| record.is_directory);
        self.activity.notify_one();
    }

    pub fn resume_grants(&self, thread_id: u32) {
        self.table.lock().suspensions.remove(&thread_id);
    }

    pub fn is_suspended_for(&self, thread_id: u32) -> bool {
        self.table.lock().suspensions.contains_key(&thread_id)
    }

    /// Call it before an error reply to a request that may have made a change, which the kernel then does not reflect.
    pub fn invalidate_changed_items(&self) {
        self.release_range(&KeyRange::for_all_keys(), true);
    }

    /// Ends every TTL for good. Call it before the client is closed, which releases its locks.
    pub async fn close(&self) {
        let replies = {
            let mut table = self.table.lock();
            table.is_closed = true;
            let replies =
                Vec::from_iter(table.attributes.values().flat_map(|record| record.grants.replies.clone()));
            table.invalidate_attributes_if(&*self.port, |_| true);
            replies
        };
        // No invalidation has reached the kernel.
        if !replies.is_empty() && self.port.is_connection_aborted() {
            for reply in &replies {
                self.replies.wait_for_confirmation(reply, &*self.port, self.duration()).await;
            }
            sleep(2 * self.duration()).await;
        }
    }

    /// Removes the records whose TTLs have run out.
    pub async fn remove_expired_records(self: Arc<Self>, file_system: FileSystem) {
        loop {
            sleep(self.duration()).await;
            let is_idle = {
                let (table, now) = (&mut *self.table.lock(), Instant::now());
                table.invalidate_attributes_if(&*self.port, |record| {
                    record.grants.last_time + 2 * self.duration() < now
                });
                table.suspensions.retain(|_, end_time| *end_time > now);
                table.backoffs.retain(|_, end_time| *end_time > now);
                self.start_name_removals(table);
                table.attributes.is_empty() && table.names.is_empty() && table.suspensions.is_empty()
            };
            self.replies.remove_untracked_replies();
            file_system.log_ended_answers();
            if is_idle {
                self.activity.notified().await;
            }
        }
    }

    fn release_range(&self, range: &KeyRange, remains_readable: bool) {
        let inode = get_key_inode(&range.start)
            .filter(|inode| KeyRange::for_inodes(*inode, *inode).contains_range(range));
        self.get_version(inode).fetch_add(1, SeqCst);
        let table = &mut *self.table.lock();
        for (key, inode) in table.list_answers(range) {
            // The dentry is then at the name that has an entry, and is current under a shared lock.
            if key.kind() == Some(KeyKind::DirectoryEntry)
                && table.is_change_confirmed(inode)
                && (remains_readable || matches!(table.answers.get(&(key.clone(), inode)), Some(None)))
            {
                continue;
            }
            // Another node can then read a local change before the kernel reflects it.
            if table.get_grants(&key, inode).is_some_and(|grants| grants.is_changed || !remains_readable) {
                match key.kind() {
                    Some(KeyKind::DirectoryEntry) => table.release_name(inode, &*self.port),
                    _ => table.invalidate_attributes(inode, &*self.port),
                }
            }
        }
    }
}

impl ExternalCache for KernelTtls {
    fn record_release(&self, range: &KeyRange, remains_readable: bool) {
        self.release_range(range, remains_readable)
    }

    fn record_write(&self, key: &Key, value: Option<&Bytes>) {
        // A change of an xattr or a chunk also writes the inode.
        let (Some(kind @ (KeyKind::Inode | KeyKind::DirectoryTime | KeyKind::DirectoryEntry)), inode) =
            (key.kind(), get_key_inode(key))
        else {
            return;
        };
        self.get_version(inode).fetch_add(1, SeqCst);
        let table = &mut *self.table.lock();
        for (key, inode) in table.list_answers(&KeyRange::for_key(key.clone())) {
            let Some(grants) = table.get_grants(&key, inode) else { continue };
            grants.is_changed = true;
            let is_unconfirmed = grants.replies.iter().any(|reply| reply.is_unconfirmed());
            if kind == KeyKind::Inode || kind == KeyKind::DirectoryTime && is_unconfirmed {
                table.invalidate_attributes(inode, &*self.port);
            } else {
                // A dentry keeps its TTL under its new name.
                let answer = value
                    .filter(|_| kind == KeyKind::DirectoryEntry)
                    .map(|value| CachedAnswer::new(key.clone(), Some(value)));
                table.ended_answers.extend(table.answers.insert((key, inode), answer).flatten());
            }
        }
    }

    fn take_ended_answers(&self) -> Vec<CachedAnswer> {
        std::mem::take(&mut self.table.lock().ended_answers)
    }
}
