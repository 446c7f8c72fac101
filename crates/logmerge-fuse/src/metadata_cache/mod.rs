//! Coherence of the kernel's cached names and attributes (I10).
//!
//! 1. A reply has a TTL only for items that the client offered under their locks. The client keeps those locks
//!    until the items have expired or have been invalidated.
//! 2. The kernel applies a reply, and starts its TTL, when the calling thread next runs. An invalidation before
//!    that is lost. So a reply is **unconfirmed** until its thread sends another request or `/proc` shows that it
//!    has run, and only then can its items expire or be invalidated.
//! 3. Invalidating attributes never blocks. Expiring a name waits for the unanswered requests in its directory,
//!    which may wait for another node that is doing the same. The TTL is short, and its end breaks that cycle. On a
//!    kernel that cannot expire a name it is the only mechanism.
//! 4. A name is expired, not unhashed, so `getcwd` and mounts below it keep working.
//! 5. No TTL outlasts the lease, even if the daemon is paused before it writes the reply (`deadline`).

mod deadline;
mod table;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{INodeNo, Notifier, ReplyAttr, ReplyCreate, ReplyEntry, RequestId};
use logmerge_format::{InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_fs::{Attributes, FileSystem, MetadataCache};
use logmerge_runtime::{Counter, Environment, HashMap};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_getres, clock_gettime};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

pub use self::deadline::EncodedReply;
use self::deadline::send_before_deadline;
use self::table::{CacheTable, CachedItem, UnconfirmedReply};
use crate::dispatch::replies::GENERATION;
use crate::files::OpenReply;
use crate::linux::convert::to_fuse_attributes;
use crate::linux::process::ProgressProbe;

/// 50 ms at the default lease. A busy path five deep then costs 100 requests a second.
const TTLS_PER_LEASE: u32 = 200;
/// The kernel rounds a TTL up to ticks and includes the last one, and the coarse clock may lag by one.
const TTL_MARGIN_TICKS: u32 = 3;
/// Caching a new file's name saves the LOOKUP of its rename, but slows another node that changes the name within the
/// TTL. After the revocation of any cached name, new files' names are therefore not cached for this many leases.
const UNCACHED_CREATE_LEASES: u32 = 3;
/// While one thread receives all replies, the background task runs once in this many TTLs, because each wake-up may
/// move that thread to another core (see `placement`).
const SINGLE_CALLER_SWEEP_TTLS: u32 = 16;
const PROBE_INTERVAL: Duration = Duration::from_millis(1);

/// Each occupies a thread.
const MAX_BLOCKED_NOTIFICATIONS: usize = 16;

struct Connection {
    notifier: Notifier,
    device: OwnedFd,
    /// Holds each key at most once.
    invalidations: mpsc::UnboundedSender<Key>,
}

pub struct KernelMetadataCache {
    connection: OnceLock<Connection>,
    table: Mutex<CacheTable>,
    first_item_added: Notify,
    notification_permits: Arc<Semaphore>,
    lease: Duration,
    ttl: Duration,
    tick: Duration,
    legacy_kernel: bool,
    invalidation_counter: Counter,
    expiry_wait_counter: Counter,
}

/// The clock that advances together with the kernel's tick count, in which it measures TTLs.
fn read_coarse_clock() -> Duration {
    clock_gettime(ClockId::MonotonicCoarse).try_into().expect("a monotonic clock is not negative")
}

fn parse_key(key: &Key) -> KeyFields<'_> {
    key.parse_fields().expect("only item keys are offered")
}

fn is_entry(key: &Key) -> bool {
    key.kind() == Some(KeyKind::DirectoryEntry)
}

impl KernelMetadataCache {
    pub fn new(environment: &Environment, legacy_kernel: bool) -> Self {
        let Environment { metrics, settings, .. } = environment;
        Self {
            connection: OnceLock::new(),
            table: Mutex::default(),
            first_item_added: Notify::new(),
            notification_permits: Arc::new(Semaphore::new(MAX_BLOCKED_NOTIFICATIONS)),
            lease: settings.lease,
            ttl: settings.lease / TTLS_PER_LEASE,
            tick: clock_getres(ClockId::MonotonicCoarse).try_into().expect("a resolution is not negative"),
            legacy_kernel,
            invalidation_counter: metrics
                .register_metric("fuse_metadata_invalidations", "Invalidations of a kernel name or inode"),
            expiry_wait_counter: metrics
                .register_metric("fuse_expiry_waits", "Names whose revocation waited for the end of a TTL"),
        }
    }

    /// Enables caching. Returns the background work, which must run as long as `file_system` holds locks.
    pub fn connect(
        self: Arc<Self>,
        file_system: FileSystem,
        notifier: Notifier,
        device: OwnedFd,
    ) -> impl Future<Output = ()> {
        let (invalidations, mut queue) = mpsc::unbounded_channel();
        self.connection.get_or_init(|| Connection { notifier, device, invalidations });
        file_system.set_metadata_cache(self.clone());
        async move {
            let mut tasks = JoinSet::new();
            tasks.spawn(self.clone().remove_expired_items());
            while let Some(key) = queue.recv().await {
                while tasks.try_join_next().is_some() {}
                let (cache, file_system) = (self.clone(), file_system.clone());
                tasks.spawn(async move {
                    cache.invalidate_item(key).await;
                    file_system.resume_revocations();
                });
            }
        }
    }

    fn connection(&self) -> &Connection {
        self.connection.get().expect("nothing is offered before connect")
    }

    /// Called at the start of each request that its thread waits for.
    pub fn confirm_reply(&self, thread_id: u32) {
        let (mut table, now) = (self.table.lock(), read_coarse_clock());
        table.confirm_reply(thread_id, || self.compute_expiry());
        if now > table.removal_time + self.ttl {
            table.remove_expired(now);
        }
    }

    /// Makes the thread's next path walk start with a GETATTR. No attributes are cached until `finish_forced_getattr`, or for `duration`.
    pub fn force_getattr(&self, thread_id: u32, duration: Duration) {
        let (mut table, now) = (self.table.lock(), read_coarse_clock());
        if table.suspensions.is_empty() {
            let cached = table
                .items
                .iter()
                .filter(|(key, item)| key.kind() == Some(KeyKind::Inode) && item.is_cached(now));
            cached.for_each(|(key, _)| self.invalidate_attributes(key));
        }
        table.suspensions.insert(thread_id, now + duration);
        self.first_item_added.notify_one();
    }

    pub fn is_forcing_getattr(&self, thread_id: u32) -> bool {
        self.table.lock().suspensions.contains_key(&thread_id)
    }

    pub fn finish_forced_getattr(&self, thread_id: u32) {
        self.table.lock().suspensions.remove(&thread_id);
    }

    fn compute_expiry(&self) -> Duration {
        read_coarse_clock() + self.ttl + self.tick * TTL_MARGIN_TICKS
    }

    pub fn send_entry(
        &self,
        thread_id: u32,
        request_id: RequestId,
        reply: ReplyEntry,
        attributes: &Attributes,
        generation: fuser::Generation,
    ) {
        let fallback = || EncodedReply::for_lookup(request_id, attributes, generation.0);
        self.send_with_ttls(thread_id, fallback, |attribute_ttl, entry_ttl| {
            reply.entry_with_ttls(&attribute_ttl, &entry_ttl, &to_fuse_attributes(attributes), generation)
        });
    }

    pub fn send_attributes(
        &self,
        thread_id: u32,
        request_id: RequestId,
        reply: ReplyAttr,
        attributes: &Attributes,
    ) {
        let fallback = || EncodedReply::for_getattr(request_id, attributes, Duration::ZERO);
        self.send_with_ttls(thread_id, fallback, |ttl, _| reply.attr(&ttl, &to_fuse_attributes(attributes)));
    }

    /// Answers a GETATTR, with `error` as that field of the header. Returns `false` if the kernel refuses its value.
    pub fn try_send_attributes(
        &self,
        thread_id: u32,
        request_id: RequestId,
        attributes: &Attributes,
        error: &AtomicU32,
    ) -> bool {
        let encode_reply = |ttl| EncodedReply::for_getattr(request_id, attributes, ttl).with_error(error);
        let mut is_sent = true;
        self.send_with_ttls(
            thread_id,
            || encode_reply(Duration::ZERO),
            |ttl, _| is_sent = self.try_send_reply(&encode_reply(ttl), &[]),
        );
        if !is_sent {
            self.confirm_reply(thread_id);
        }
        is_sent
    }

    /// Returns `false` if the kernel refuses the `error` field of `reply`.
    pub fn try_send_reply(&self, reply: &EncodedReply<'_>, data: &[logmerge_fs::Bytes]) -> bool {
        let result = reply.write_to(self.connection().device.as_fd(), data);
        !result.is_err_and(|error| error.raw_os_error() == Some(libc::EINVAL))
    }

    pub fn send_created(
        &self,
        thread_id: u32,
        request_id: RequestId,
        reply: ReplyCreate,
        attributes: &Attributes,
        (handle, flags): OpenReply,
    ) {
        let fallback = || EncodedReply::for_create(request_id, attributes, (handle, flags));
        self.send_with_ttls(thread_id, fallback, |attribute_ttl, entry_ttl| {
            reply.created_with_ttls(
                &attribute_ttl,
                &entry_ttl,
                &to_fuse_attributes(attributes),
                GENERATION,
                handle,
                flags,
            )
        });
    }

    /// Calls `send` with the TTLs of the attributes and of the name.
    fn send_with_ttls<'a>(
        &self,
        thread_id: u32,
        create_fallback: impl FnOnce() -> EncodedReply<'a>,
        send: impl FnOnce(Duration, Duration),
    ) {
        let read_offer = |reply: &UnconfirmedReply| {
            let get_ttl = |kind| self.ttl * u32::from(reply.keys.iter().any(|key| key.kind() == Some(kind)));
            // The margin covers the TTL, and the time until the caller runs.
            let deadline = reply.lease_expiry.saturating_sub(self.lease / 4);
            (deadline, get_ttl(KeyKind::Inode), get_ttl(KeyKind::DirectoryEntry))
        };
        self.send_reply(thread_id, read_offer, |offer| match offer {
            Some((deadline, attribute_ttl, entry_ttl)) => send_before_deadline(
                deadline,
                self.connection().device.as_fd(),
                &create_fallback(),
                |is_timely| send(attribute_ttl * is_timely.into(), entry_ttl * is_timely.into()),
            ),
            None => send(Duration::ZERO, Duration::ZERO),
        });
    }

    /// Sends the reply to a request that may have added items.
    fn send_reply<T>(
        &self,
        thread_id: u32,
        inspect: impl FnOnce(&UnconfirmedReply) -> T,
        send: impl FnOnce(Option<T>),
    ) {
        let (id, output) =
            self.table.lock().replies.get(&thread_id).map(|reply| (reply.id, inspect(reply))).unzip();
        send(output);
        // Another FUSE thread may already be answering the caller's next request.
        if let Some(id) = id {
            self.table.lock().replies.entry(thread_id).and_modify(|reply| reply.is_sent |= reply.id == id);
        }
    }

    /// Confirms the sent replies that match `predicate` and whose threads have run since. `probes`, by reply id,
    /// keeps the state between calls.
    async fn probe_threads(
        &self,
        probes: &mut HashMap<u64, ProgressProbe>,
        predicate: impl Fn(&UnconfirmedReply) -> bool,
    ) {
        let mut pending = HashMap::default();
        for (thread_id, reply) in
            self.table.lock().replies.iter().filter(|(_, reply)| reply.is_sent && predicate(reply))
        {
            pending.insert(reply.id, probes.remove(&reply.id).unwrap_or(ProgressProbe::new(*thread_id)));
        }
        if pending.is_empty() {
            return probes.clear();
        }
        let probe = move || (Vec::from_iter(pending.extract_if(|_, probe| probe.has_progressed())), pending);
        let Ok((confirmed, pending)) = spawn_blocking(probe).await else { return };
        *probes = pending;
        let mut table = self.table.lock();
        for (reply_id, ProgressProbe { thread_id, .. }) in confirmed {
            if table.replies.get(&thread_id).is_some_and(|reply| reply.id == reply_id) {
                table.confirm_reply(thread_id, || self.compute_expiry());
            }
        }
    }

    async fn remove_expired_items(self: Arc<Self>) {
        loop {
            self.first_item_added.notified().await;
            let (mut probes, mut period) = (HashMap::default(), self.ttl);
            while !self.table.lock().is_empty() {
                // A busy thread confirms its own replies.
                let last_reply_id = self.table.lock().replies.values().map(|reply| reply.id).max();
                sleep(period).await;
                self.probe_threads(&mut probes, |reply| Some(reply.id) <= last_reply_id).await;
                let mut table = self.table.lock();
                table.remove_expired(read_coarse_clock());
                let has_single_caller = !std::mem::take(&mut table.has_caller_changed) && probes.is_empty();
                period = self.ttl * if has_single_caller { SINGLE_CALLER_SWEEP_TTLS } else { 1 };
            }
        }
    }

    /// The kernel then also discards the attributes in the replies to earlier LOOKUP and GETATTR requests.
    pub fn invalidate_attributes(&self, key: &Key) {
        self.invalidation_counter.inc();
        // It fails only if the connection has ended.
        if let Err(error) = self.connection().notifier.inval_inode(INodeNo(parse_key(key).inode.0), -1, 0) {
            tracing::debug!(%key, %error, "attribute invalidation failed");
        }
    }

    async fn notify_entry(
        &self,
        key: &Key,
        notify: fn(&Notifier, INodeNo, &std::ffi::OsStr) -> io::Result<()>,
    ) -> io::Result<()> {
        self.invalidation_counter.inc();
        let (notifier, key) = (self.connection().notifier.clone(), key.clone());
        let permit = self.notification_permits.clone().acquire_owned().await;
        spawn_blocking(move || {
            let _permit = permit;
            let KeyFields { inode, suffix, .. } = parse_key(&key);
            notify(&notifier, INodeNo(inode.0), OsStrExt::from_bytes(suffix))
        })
        .await?
    }

    async fn invalidate_item(&self, key: Key) {
        let get_item = || self.table.lock().items[&key];
        let confirmation = timeout(self.lease / 8, async {
            let mut probes = HashMap::default();
            loop {
                self.probe_threads(&mut probes, |reply| reply.keys.contains(&key)).await;
                match get_item() {
                    item @ CachedItem { reply_count: 0, .. } => return item,
                    _ => sleep(PROBE_INTERVAL).await,
                }
            }
        });
        let Ok(item) = confirmation.await else { return self.discard_item(&key).await };
        if is_entry(&key) {
            let expiry = async {
                while let Some(remaining) = item.expiry.checked_sub(read_coarse_clock()) {
                    sleep(remaining.max(PROBE_INTERVAL)).await;
                }
            };
            tokio::select! {
                Ok(()) = self.notify_entry(&key, Notifier::expire_entry), if !self.legacy_kernel => {}
                () = expiry => drop(self.expiry_wait_counter.inc()),
            }
        } else {
            self.invalidate_attributes(&key);
        }
        // An item that a rename has added again is invalidated again.
        self.table.lock().items.entry(key).and_modify(|current| match *current == item {
            true => *current = CachedItem::default(),
            false => current.is_invalidating = false,
        });
    }

    /// The last resort, when a thread with an unconfirmed reply gets no CPU time. The TTL that it sets later has no
    /// effect on an unhashed dentry, nor on an inode that was invalidated after the request.
    async fn discard_item(&self, key: &Key) {
        tracing::warn!(%key, "a thread has not run since its reply; discarding the kernel's copy");
        if is_entry(key) {
            let _ = timeout(self.lease / 8, self.notify_entry(key, Notifier::inval_entry)).await;
        } else {
            self.invalidate_attributes(key);
        }
        let mut table = self.table.lock();
        table.items.remove(key);
        table.replies.values_mut().for_each(|reply| reply.keys.retain(|other| other != key));
    }
}

impl MetadataCache for KernelMetadataCache {
    fn offer_items(&self, thread_id: u32, keys: &[Key], lease_expiry: Duration) {
        let mut table = self.table.lock();
        // Callers outside the mount's PID namespace all have the id 0, so their replies cannot be confirmed.
        if thread_id != 0 && table.accepts_items(keys) {
            if table.is_empty() {
                self.first_item_added.notify_one();
            }
            keys.iter().for_each(|key| table.add_item(thread_id, key).lease_expiry = lease_expiry);
        }
    }

    fn record_name(&self, key: &Key, inodes: [InodeNumber; 2]) {
        self.table.lock().record_name(key, inodes);
    }

    fn accepts_created_names(&self) -> bool {
        read_coarse_clock() >= self.table.lock().uncached_creates_end
    }

    fn record_rename(&self, [source_key, target_key]: [&Key; 2]) {
        let mut table = self.table.lock();
        table.record_rename(target_key, source_key);
        table.record_rename(source_key, target_key);
    }

    fn record_writes(&self, keys: &mut dyn Iterator<Item = &Key>) {
        let mut table = self.table.lock();
        let has_unconfirmed_replies = !table.replies.is_empty();
        let may_be_outdated =
            |kind| kind == KeyKind::Inode || kind == KeyKind::DirectoryTime && has_unconfirmed_replies;
        // The kernel updates the names that its own requests change.
        for key in keys.filter(|key| key.kind().is_some_and(may_be_outdated)) {
            let Some(item) = table.items.get(key).copied() else { continue };
            // It also invalidates the times of their directories, but an unconfirmed reply could restore those.
            if item.reply_count > 0 || key.kind() == Some(KeyKind::Inode) {
                self.invalidate_attributes(key);
                if item.reply_count == 0 && !item.is_invalidating {
                    table.items.remove(key);
                }
            }
        }
    }

    fn contains_items(&self, range: &KeyRange) -> bool {
        let (mut table, now) = (self.table.lock(), read_coarse_clock());
        table.list_dependent_ranges(range).iter().any(|range| table.iter_cached(range, now).next().is_some())
    }

    fn invalidate_items(&self, range: &KeyRange) -> bool {
        let mut is_finished = true;
        let (mut table, now) = (self.table.lock(), read_coarse_clock());
        for range in &table.list_dependent_ranges(range) {
            if table.iter_cached(range, now).any(|(key, _)| is_entry(key)) {
                table.uncached_creates_end = now + self.lease * UNCACHED_CREATE_LEASES;
            }
            for (key, item) in table.iter_cached(range, now) {
                if item.reply_count == 0 && !is_entry(key) {
                    self.invalidate_attributes(key);
                    item.expiry = Duration::ZERO;
                    continue;
                }
                is_finished = false;
                if !std::mem::replace(&mut item.is_invalidating, true) {
                    self.connection().invalidations.send(key.clone()).ok();
                }
            }
        }
        is_finished
    }
}
