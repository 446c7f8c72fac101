//! The entry TTLs of directories.
//!
//! The notification that ends one needs the parent's kernel lock, whose holder may be waiting for another node. So the lock of a
//! name is released at once, and the parent's attributes are invalidated instead. Every walk checks those before it uses a dentry,
//! and that GETATTR waits until the TTL has ended.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{Key, KeyKind, KeyRange};
use logmerge_fs::{CachedAnswer, InodeNumber};
use smallvec::smallvec;
use tokio::time::{Instant, sleep, timeout};

use super::table::{CachedName, Grants, NamePhase, TtlTable, get_key_inode};
use super::{KernelTtls, ReadTicket, TtlGrant};
use crate::port::{MAX_TTL_COUNT, POLL_INTERVAL};

/// The kernel rounds a TTL up by at most two jiffies, of at most 10 ms.
const TTL_ROUNDING: Duration = Duration::from_millis(20);
/// A TTL is half of the time for which the name has been cached, since a blocked expiry takes one and new directories change most.
const MIN_ENTRY_TTL: Duration = Duration::from_millis(30);
/// After an expiry has stalled the walks through a directory, its children have no entry TTL for this many leases.
const BACKOFF_LEASES: u32 = 6;

impl KernelTtls {
    /// Call it last in a LOOKUP, with the ticket of the parent. `is_at_name` tells whether the dentry of `directory` can have no other
    /// name: a revalidation holds no lock, and its reply sets the TTL of the dentry wherever that is.
    pub fn grant_name(
        &self,
        ticket: ReadTicket,
        thread_id: u32,
        (directory, answer): (InodeNumber, CachedAnswer),
        is_at_name: impl FnOnce() -> bool,
    ) -> Option<(TtlGrant, Duration)> {
        let table = &mut *self.table.lock();
        let is_refused = !self.is_grantable(table, ticket, thread_id)
            || table.names.len() >= MAX_TTL_COUNT
            || table.backoffs.contains_key(&ticket.inode)
            || table.renames.get(&directory).is_some_and(|rename| rename.is_unconfirmed())
            || table.names.get(&directory).is_some_and(CachedName::is_released);
        if is_refused || !is_at_name() {
            return None;
        }
        let (key, grant) = (answer.key().clone(), self.replies.start_reply(thread_id));
        let name = table.names.entry(directory).or_insert_with(|| CachedName {
            grants: Grants::new(),
            keys: smallvec![],
            phase: NamePhase::Locked,
            first_grant_time: Instant::now(),
            ttl: Duration::ZERO,
            change_reply: None,
            is_idle: false,
            end_event: Default::default(),
        });
        name.grants.add_reply(grant.track_reply());
        let ttl = (name.first_grant_time.elapsed() / 2).max(MIN_ENTRY_TTL).min(self.duration());
        (name.ttl, name.change_reply, name.grants.is_changed) = (ttl, None, false);
        for old_key in std::mem::replace(&mut name.keys, smallvec![key.clone()]) {
            if old_key != key {
                table.remove_answer(old_key, directory);
            }
        }
        table.answers.insert((key, directory), Some(answer));
        self.activity.notify_one();
        Some((grant, ttl))
    }

    /// Call it before a RENAME that may move the dentry of `directory` to `name`. It then gets no TTL until the reply is confirmed.
    pub fn start_rename(
        self: &Arc<Self>,
        thread_id: u32,
        directory: InodeNumber,
        (parent, name): (InodeNumber, &OsStr),
    ) -> TtlGrant {
        let (table, grant) = (&mut *self.table.lock(), self.replies.start_reply(thread_id));
        table.renames.insert(directory, grant.track_reply());
        let key = Key::for_entry(parent, &name.as_bytes()[..name.len().min(logmerge_fs::MAX_NAME_BYTES)]);
        if let Some(name) = table.names.get_mut(&directory) {
            name.change_reply = Some(grant.track_reply());
            if !name.keys.contains(&key) {
                name.keys.push(key.clone());
            }
            match name.is_released() {
                true => table.release_name(directory, &*self.port),
                false => _ = table.answers.entry((key, directory)).or_default(),
            }
        }
        let (ttls, reply) = (self.clone(), grant.track_reply());
        tokio::spawn(async move {
            sleep(ttls.duration()).await;
            ttls.replies.wait_for_confirmation(&reply, &*ttls.port, ttls.duration()).await;
            if let Entry::Occupied(entry) = ttls.table.lock().renames.entry(directory)
                && !entry.get().is_unconfirmed()
            {
                entry.remove();
            }
        });
        grant
    }

    /// Call it when that RENAME has succeeded. An expiry must not wait for it earlier, since it may be waiting for a walk.
    pub fn finish_rename(&self, directory: InodeNumber) {
        let TtlTable { names, renames, .. } = &mut *self.table.lock();
        if let Some((name, reply)) = names.get_mut(&directory).zip(renames.get(&directory)) {
            name.grants.add_reply(reply.clone());
        }
    }

    /// Call it before a RMDIR or RENAME that may remove the dentry of `directory`.
    pub fn start_removal(&self, thread_id: u32, directory: InodeNumber) {
        if let Some(name) = self.table.lock().names.get_mut(&directory) {
            name.change_reply = Some(self.track_reply(thread_id));
        }
    }

    /// Makes the next walk through `parent` send a LOOKUP.
    pub fn release_children(&self, parent: InodeNumber) {
        self.release_range(&KeyRange::for_kind(parent, KeyKind::DirectoryEntry), false);
    }

    /// Call it in a GETATTR of `parent`, after the attributes have been read, which may have taken a fence.
    pub async fn wait_for_released_children(self: &Arc<Self>, parent: InodeNumber) {
        let children = Vec::from_iter(self.table.lock().iter_released_children(parent));
        if !children.is_empty() {
            Box::pin(futures::future::join_all(children.into_iter().map(|child| self.expire_name(child))))
                .await;
        }
    }

    /// Returns when the dentry of `directory` has no TTL from an earlier reply, and can get none.
    pub async fn expire_name(self: &Arc<Self>, directory: InodeNumber) {
        let mut end_event = {
            let table = &mut *self.table.lock();
            table.release_name(directory, &*self.port);
            let Some(name) = table.names.get_mut(&directory) else { return };
            if std::mem::replace(&mut name.phase, NamePhase::Expiring) != NamePhase::Expiring {
                tokio::spawn(self.clone().run_expiry(directory));
            }
            name.end_event.subscribe()
        };
        let _ = end_event.changed().await;
    }

    /// Waits for the replies so far. Returns the time of the last, and the entries at which they can have left the dentry.
    async fn confirm_replies(
        &self,
        directory: InodeNumber,
        interval: Duration,
    ) -> Option<(Instant, Vec<Key>)> {
        let (replies, state) = (self.table.lock().names.get(&directory))
            .map(|name| (name.grants.replies.clone(), (name.grants.last_time, name.keys.to_vec())))?;
        for reply in &replies {
            self.replies.wait_for_confirmation(reply, &*self.port, interval).await;
        }
        Some(state)
    }

    /// Returns `false` if there has been a reply since `last_time`.
    fn try_remove_name(&self, directory: InodeNumber, last_time: Instant) -> bool {
        let mut table = self.table.lock();
        let has_ended = table.names.get(&directory).is_none_or(|name| {
            name.grants.last_time == last_time
                && !name.grants.replies.iter().any(|reply| reply.is_unconfirmed())
        });
        if has_ended {
            table.remove_name(directory);
        }
        has_ended
    }

    async fn run_expiry(self: Arc<Self>, directory: InodeNumber) {
        while let Some((last_time, keys)) = self.confirm_replies(directory, POLL_INTERVAL).await {
            let send_notifications = async {
                for fields in keys.iter().filter_map(Key::parse_fields) {
                    if !self.port.expire_entry((fields.inode, OsStr::from_bytes(fields.suffix).into())).await
                    {
                        std::future::pending().await
                    }
                }
            };
            let ttl = self.table.lock().names.get(&directory).map_or(Duration::ZERO, |name| name.ttl);
            if timeout(ttl + TTL_ROUNDING, send_notifications).await.is_err() {
                self.stall_counter.inc();
                let end_time = Instant::now() + self.lease * BACKOFF_LEASES;
                let parents = keys.iter().filter_map(get_key_inode);
                self.table.lock().backoffs.extend(parents.map(|parent| (parent, end_time)));
            }
            if self.try_remove_name(directory, last_time) {
                return;
            }
        }
    }

    /// Removes the names whose TTLs run out without another reply.
    pub(super) fn start_name_removals(self: &Arc<Self>, table: &mut TtlTable) {
        for (&directory, name) in &mut table.names {
            if name.grants.last_time.elapsed() > 2 * self.duration()
                && !std::mem::replace(&mut name.is_idle, true)
            {
                let ttls = self.clone();
                tokio::spawn(async move {
                    let Some((last_time, _)) = ttls.confirm_replies(directory, ttls.duration()).await else {
                        return;
                    };
                    sleep(ttls.duration() + TTL_ROUNDING).await;
                    if !ttls.try_remove_name(directory, last_time) {
                        ttls.table.lock().names.entry(directory).and_modify(|name| name.is_idle = false);
                    }
                });
            }
        }
    }
}
