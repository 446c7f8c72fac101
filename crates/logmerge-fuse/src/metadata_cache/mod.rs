//! Coherence of the kernel's cached names and attributes (I10).
//!
//! 1. Only a [`CachePermit`] gives a reply a TTL. The operation that has read the items returns it, and the client keeps their
//!    locks until they have expired or have been invalidated.
//! 2. The kernel applies a reply, and starts its TTL, when the calling thread next runs. An invalidation before
//!    that is lost. So a reply is **unconfirmed** until its thread sends another request or `/proc` shows that it
//!    has run, and only then can its items expire or be invalidated.
//! 3. Invalidating attributes never blocks. Expiring a name waits for the unanswered requests in its directory,
//!    which may wait for another node that is doing the same. The end of the TTL breaks that cycle. On a
//!    kernel that cannot expire a name it is the only mechanism.
//! 4. A name is expired, not unhashed, so `getcwd` and mounts below it keep working. It is also expired with its inode's lock:
//!    only a lookup updates the owner that the kernel checks for `chmod`, `chown`, `utimensat` and sticky directories.
//! 5. No TTL outlasts the lease, even if the daemon is paused before it writes the reply (`deadline`).

mod deadline;
mod table;
#[cfg(test)]
mod tests;
mod ttl_policy;
mod unconfirmed_replies;

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{INodeNo, Notifier, RequestId};
use logmerge_format::{InodeNumber, Key, KeyFields, KeyRange};
use logmerge_fs::{CachePermit, CacheTtls, FileSystem, MetadataCache, PermitRequest};
use logmerge_runtime::{Counter, Environment, HashMap};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use self::deadline::send_before_deadline;
use self::table::{CacheTable, is_name, parse_key};
use self::ttl_policy::TtlPolicy;
use self::unconfirmed_replies::{UnconfirmedReplies, read_coarse_clock};
use crate::linux::convert::to_node_id;
use crate::linux::encoded_reply::EncodedReply;

/// How often idle threads are probed and expired items removed, while there are any: every 250 ms by default.
const SWEEPS_PER_LEASE: u32 = 40;
const PROBE_INTERVAL: Duration = Duration::from_millis(1);
/// Each occupies a thread.
const MAX_BLOCKED_NOTIFICATIONS: usize = 16;

type NameNotification = fn(&Notifier, INodeNo, &OsStr) -> io::Result<()>;

struct Connection {
    notifier: Notifier,
    device: OwnedFd,
    policy: TtlPolicy,
    /// Holds each key at most once.
    invalidations: mpsc::UnboundedSender<Vec<Key>>,
}

pub struct KernelMetadataCache {
    connection: OnceLock<Connection>,
    table: CacheTable,
    replies: Arc<UnconfirmedReplies>,
    /// The end of each thread's `force_getattr`.
    suspensions: Mutex<HashMap<u32, Duration>>,
    has_suspensions: AtomicBool,
    is_closed: AtomicBool,
    is_sweeping: AtomicBool,
    sweep_needed: Notify,
    notification_permits: Arc<Semaphore>,
    lease: Duration,
    root: InodeNumber,
    invalidation_counter: Counter,
    expiry_wait_counter: Counter,
}

impl KernelMetadataCache {
    pub fn new(Environment { metrics, settings, .. }: &Environment, root: InodeNumber) -> Self {
        Self {
            connection: OnceLock::new(),
            table: CacheTable::default(),
            replies: Arc::new(UnconfirmedReplies::new()),
            suspensions: Mutex::default(),
            has_suspensions: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            is_sweeping: AtomicBool::new(false),
            sweep_needed: Notify::new(),
            notification_permits: Arc::new(Semaphore::new(MAX_BLOCKED_NOTIFICATIONS)),
            lease: settings.lease,
            root,
            invalidation_counter: metrics
                .register_metric("fuse_metadata_invalidations", "Invalidations of a kernel name or inode"),
            expiry_wait_counter: metrics
                .register_metric("fuse_expiry_waits", "Revocations that waited for the end of a name's TTL"),
        }
    }

    /// Enables caching. Returns the background work, which must run as long as `file_system` holds locks.
    pub fn connect(
        self: Arc<Self>,
        file_system: FileSystem,
        notifier: Notifier,
        device: OwnedFd,
        can_expire_names: bool,
    ) -> impl Future<Output = ()> {
        let (invalidations, mut queue) = mpsc::unbounded_channel();
        let policy = TtlPolicy::new(self.lease, can_expire_names);
        self.connection.get_or_init(|| Connection { notifier, device, policy, invalidations });
        file_system.set_metadata_cache(self.clone());
        async move {
            let mut tasks = JoinSet::new();
            tasks.spawn(self.clone().run_sweeps());
            while let Some(keys) = queue.recv().await {
                while tasks.try_join_next().is_some() {}
                let (cache, file_system) = (self.clone(), file_system.clone());
                tasks.spawn(async move {
                    cache.invalidate_keys(&keys).await;
                    keys.iter().for_each(|key| cache.table.finish_invalidation(key));
                    file_system.resume_revocations();
                });
            }
        }
    }

    /// Ends all caching. Call it before the client closes, which releases its locks without a revocation.
    pub async fn close(&self) {
        self.is_closed.store(true, SeqCst);
        while !self.invalidate_items(&KeyRange::for_all_keys()) {
            sleep(PROBE_INTERVAL).await;
        }
    }

    fn connection(&self) -> &Connection {
        self.connection.get().expect("connect precedes the first request")
    }

    /// Called at the start of each request that its thread waits for.
    pub fn record_request(&self, thread_id: u32) {
        self.replies.confirm_reply(thread_id);
    }

    /// Answers a request of `thread_id`. `send` gets the TTLs for each of `permits`. If it is delayed until they could outlast the
    /// lease, the result of `create_fallback` is sent first.
    pub fn send_reply<'a>(
        &self,
        (thread_id, request_id): (u32, RequestId),
        permits: &mut [CachePermit],
        create_fallback: impl FnOnce() -> EncodedReply<'a>,
        send: impl FnOnce(&[CacheTtls]),
    ) {
        let mut ttls = SmallVec::<[_; 1]>::from_iter(permits.iter().map(CachePermit::ttls));
        let send = |is_permitted: bool| {
            if !is_permitted {
                ttls.fill(CacheTtls::default());
            }
            send(&ttls)
        };
        let lease_expiry = permits.iter().filter_map(CachePermit::lease_expiry).min();
        // Callers outside the mount's PID namespace all have the id 0, so their replies cannot be confirmed.
        let Some(lease_expiry) = lease_expiry.filter(|_| thread_id != 0) else { return send(false) };
        let Connection { device, policy, .. } = self.connection();
        // The quarter of the lease is for the time until the caller runs.
        let deadline = lease_expiry.saturating_sub(policy.max_ttl + self.lease / 4);
        self.replies.track_reply(thread_id, request_id, permits.iter_mut().map(std::mem::take), || {
            send_before_deadline(deadline, device.as_fd(), &create_fallback(), send)
        });
    }

    /// Returns `false` if the kernel refuses the `error` field of `reply`.
    pub fn try_send_reply(&self, reply: &EncodedReply<'_>, data: &[logmerge_fs::Bytes]) -> bool {
        let result = reply.write_to(self.connection().device.as_fd(), data);
        !result.is_err_and(|error| error.raw_os_error() == Some(libc::EINVAL))
    }

    /// The kernel then also discards the attributes in the replies to earlier requests.
    pub fn invalidate_attributes(&self, inode: InodeNumber) {
        self.invalidation_counter.inc();
        // It fails only if the connection has ended.
        if let Err(error) = self.connection().notifier.inval_inode(to_node_id(inode, self.root), -1, 0) {
            tracing::debug!(%inode, %error, "attribute invalidation failed");
        }
    }

    /// Makes the thread's next path walk start with a GETATTR. No attributes are cached until `finish_forced_getattr`, or for `duration`.
    pub fn force_getattr(&self, thread_id: u32, duration: Duration) {
        let (mut suspensions, now) = (self.suspensions.lock(), read_coarse_clock());
        suspensions.insert(thread_id, now + duration);
        if !self.has_suspensions.swap(true, SeqCst) {
            self.table
                .list_cached_directories(now)
                .into_iter()
                .for_each(|inode| self.invalidate_attributes(inode));
        }
    }

    pub fn is_forcing_getattr(&self, thread_id: u32) -> bool {
        self.is_suspended() && self.suspensions.lock().contains_key(&thread_id)
    }

    pub fn finish_forced_getattr(&self, thread_id: u32) {
        self.suspensions.lock().remove(&thread_id);
    }

    fn is_suspended(&self) -> bool {
        self.has_suspensions.load(SeqCst) && {
            let (mut suspensions, now) = (self.suspensions.lock(), read_coarse_clock());
            suspensions.retain(|_, end_time| *end_time > now);
            self.has_suspensions.store(!suspensions.is_empty(), SeqCst);
            !suspensions.is_empty()
        }
    }

    async fn run_sweeps(self: Arc<Self>) {
        loop {
            self.is_sweeping.store(false, SeqCst);
            if self.table.remove_expired(read_coarse_clock()) == 0 {
                self.sweep_needed.notified().await;
            }
            // A busy thread confirms its own replies.
            let start_time = read_coarse_clock();
            sleep(self.lease / SWEEPS_PER_LEASE).await;
            self.replies.probe_threads(|send_time, _| send_time <= start_time).await;
        }
    }

    async fn notify_names(&self, keys: &[Key], notify: NameNotification) -> io::Result<()> {
        self.invalidation_counter.inc_by(keys.len() as u64);
        let (root, notifier, keys) = (self.root, self.connection().notifier.clone(), keys.to_vec());
        let permit = self.notification_permits.clone().acquire_owned().await;
        spawn_blocking(move || {
            let _permit = permit;
            keys.iter().map(parse_key).try_for_each(|KeyFields { inode, suffix, .. }| {
                notify(&notifier, to_node_id(inode, root), OsStr::from_bytes(suffix))
            })
        })
        .await?
    }

    async fn wait_for_confirmation(&self, keys: &[Key]) {
        for key in keys {
            while let Err(permits) = self.table.get_expiry(key) {
                self.replies.probe_threads(|_, permit| permits.contains(permit)).await;
                if self.table.get_expiry(key).is_err() {
                    sleep(PROBE_INTERVAL).await;
                }
            }
        }
    }

    async fn invalidate_keys(&self, keys: &[Key]) {
        let confirmation = timeout(self.lease / 8, self.wait_for_confirmation(keys)).await;
        let (name_keys, other_keys): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(is_name);
        other_keys.iter().for_each(|key| self.invalidate_attributes(parse_key(key).inode));
        if confirmation.is_err() {
            // The TTL that the thread sets later has no effect on an unhashed dentry.
            tracing::warn!(key = %keys[0], "a thread has not run since its reply; discarding the kernel's copy");
            let _ = timeout(self.lease / 8, self.notify_names(&name_keys, Notifier::inval_entry)).await;
        } else if !name_keys.is_empty() {
            self.expire_names(&name_keys).await;
        }
    }

    async fn expire_names(&self, keys: &[Key]) {
        let policy = &self.connection().policy;
        // A name that a rename has since given an unconfirmed reply is invalidated again.
        let expiry = keys.iter().filter_map(|key| self.table.get_expiry(key).ok()).max().unwrap_or_default();
        let wait_for_expiry = async {
            let start_time = read_coarse_clock();
            while let Some(remaining) = expiry.checked_sub(read_coarse_clock()) {
                if read_coarse_clock() - start_time > 2 * policy.min_ttl {
                    policy.record_long_wait(read_coarse_clock());
                }
                sleep(remaining.min(policy.min_ttl).max(PROBE_INTERVAL)).await;
            }
        };
        tokio::select! {
            Ok(()) = self.notify_names(keys, Notifier::expire_entry), if policy.can_expire_names => {}
            () = wait_for_expiry => {
                self.expiry_wait_counter.inc();
                policy.record_expiry_wait();
            }
        }
    }
}

impl MetadataCache for KernelMetadataCache {
    fn issue_permit(&self, request: &PermitRequest<'_>, lease_expiry: Duration) -> Option<CachePermit> {
        let now = read_coarse_clock();
        let is_repeated = || self.table.has_attributes(request.inode, now);
        let mut ttls = self.connection().policy.choose_ttls(request, now, is_repeated);
        if self.is_suspended() {
            ttls.attributes = Duration::ZERO;
        }
        let permit = self.table.issue_permit(request, ttls, lease_expiry, now);
        if !self.is_sweeping.load(SeqCst) && !self.is_sweeping.swap(true, SeqCst) {
            self.sweep_needed.notify_one();
        }
        // `close` or `force_getattr` may have searched the table before it had these items.
        let has_missed_suspension = !ttls.attributes.is_zero() && self.has_suspensions.load(SeqCst);
        permit.filter(|_| !self.is_closed.load(SeqCst) && !has_missed_suspension)
    }

    fn record_rename(&self, [source_key, target_key]: [&Key; 2], inodes: [InodeNumber; 2]) {
        self.table.record_rename(target_key, source_key, inodes);
        self.table.record_rename(source_key, target_key, inodes);
    }

    fn record_writes(&self, keys: &mut dyn Iterator<Item = &Key>) {
        let now = read_coarse_clock();
        for key in keys.filter(|key| self.table.record_write(key, now)) {
            self.invalidate_attributes(parse_key(key).inode);
        }
    }

    fn contains_items(&self, range: &KeyRange) -> bool {
        self.table.contains_items(range, read_coarse_clock())
    }

    fn invalidate_items(&self, range: &KeyRange) -> bool {
        let (Connection { policy, invalidations, .. }, now) = (self.connection(), read_coarse_clock());
        let invalidation = self.table.start_invalidation(range, now);
        invalidation.inodes.into_iter().for_each(|inode| self.invalidate_attributes(inode));
        if invalidation.keys.iter().any(is_name) {
            policy.record_name_revocation();
        }
        if !invalidation.keys.is_empty() {
            invalidations.send(invalidation.keys).ok();
        }
        !invalidation.is_pending
    }
}
