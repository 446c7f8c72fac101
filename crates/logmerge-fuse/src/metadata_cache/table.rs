//! The items that the kernel may have cached, and the replies that it may not have applied yet. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{InodeNumber, Key, KeyKind, KeyRange};
use logmerge_runtime::HashMap;
use smallvec::SmallVec;

/// Beyond this many items (I12), replies get a TTL of 0.
const MAX_ITEM_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CachedItem {
    /// The unconfirmed replies that contain the item.
    pub reply_count: u32,
    /// When the TTLs of all confirmed replies have ended.
    pub expiry: Duration,
    pub is_invalidating: bool,
    /// Changes whenever a reply or a rename adds the item.
    last_reply_id: u64,
}

impl CachedItem {
    pub fn is_cached(&self, now: Duration) -> bool {
        self.reply_count > 0 || self.expiry > now
    }
}

#[derive(Default)]
pub struct UnconfirmedReply {
    pub id: u64,
    pub keys: SmallVec<[Key; 3]>,
    pub lease_expiry: Duration,
    pub is_sent: bool,
}

#[derive(Default)]
pub struct CacheTable {
    pub items: BTreeMap<Key, CachedItem>,
    /// By thread id. A thread has one synchronous request at a time.
    pub replies: HashMap<u32, UnconfirmedReply>,
    /// Attributes get no TTL while this has an entry. Each has a thread id and an expiry.
    pub suspensions: HashMap<u32, Duration>,
    /// The names of new files get no TTL until this time.
    pub uncached_creates_end: Duration,
    /// When `remove_expired` last ran.
    pub removal_time: Duration,
    /// Set by a reply to another thread than `last_thread_id`.
    pub has_caller_changed: bool,
    last_thread_id: u32,
    /// The inodes that each entry in `items` may name, and the inverse.
    inodes_by_name: HashMap<Key, [InodeNumber; 2]>,
    names_by_inode: BTreeSet<(InodeNumber, Key)>,
    last_reply_id: u64,
}

fn iter_distinct([first, second]: [InodeNumber; 2]) -> impl Iterator<Item = InodeNumber> {
    [first].into_iter().chain((second != first).then_some(second))
}

impl CacheTable {
    pub fn accepts_items(&self, keys: &[Key]) -> bool {
        self.items.len() + self.replies.len() + self.suspensions.len() < MAX_ITEM_COUNT
            && (self.suspensions.is_empty() || keys.iter().all(|key| key.kind() != Some(KeyKind::Inode)))
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.replies.is_empty() && self.suspensions.is_empty()
    }

    /// Adds `key` to the reply to the thread's current request.
    pub fn add_item(&mut self, thread_id: u32, key: &Key) -> &mut UnconfirmedReply {
        self.has_caller_changed |= std::mem::replace(&mut self.last_thread_id, thread_id) != thread_id;
        let reply = self.replies.entry(thread_id).or_insert_with(|| {
            self.last_reply_id += 1;
            UnconfirmedReply { id: self.last_reply_id, ..UnconfirmedReply::default() }
        });
        if !reply.keys.contains(key) {
            reply.keys.push(key.clone());
            let item = self.items.entry(key.clone()).or_default();
            item.reply_count += 1;
            item.last_reply_id = reply.id;
        }
        reply
    }

    pub fn record_name(&mut self, key: &Key, inodes: [InodeNumber; 2]) {
        if self.items.contains_key(key) && self.inodes_by_name.get(key) != Some(&inodes) {
            for old_inode in
                self.inodes_by_name.insert(key.clone(), inodes).into_iter().flat_map(iter_distinct)
            {
                self.names_by_inode.remove(&(old_inode, key.clone()));
            }
            self.names_by_inode.extend(iter_distinct(inodes).map(|inode| (inode, key.clone())));
        }
    }

    /// Returns `range`, and the range of each name of an inode that it locks.
    pub fn list_dependent_ranges(&self, range: &KeyRange) -> SmallVec<[KeyRange; 1]> {
        let names = range.get_locked_inodes().into_iter().flat_map(|(first, last)| {
            self.names_by_inode.range((first, Key::minimum())..).take_while(move |(inode, _)| *inode <= last)
        });
        names.map(|(_, key)| KeyRange::for_key(key.clone())).chain([range.clone()]).collect()
    }

    /// A dentry keeps its TTL when it is renamed, and an unconfirmed reply applies to it under its new name.
    /// The expiry must not advance, or repeated renames would postpone a revocation forever.
    pub fn record_rename(&mut self, old_key: &Key, new_key: &Key) {
        let Some(old_item) = self.items.get(old_key).copied() else { return };
        let replies = self.replies.iter().filter(|(_, reply)| reply.keys.contains(old_key));
        for thread_id in replies.map(|(thread_id, _)| *thread_id).collect::<Vec<_>>() {
            self.add_item(thread_id, new_key);
        }
        self.last_reply_id += 1;
        let item = self.items.entry(new_key.clone()).or_default();
        (item.expiry, item.last_reply_id) = (item.expiry.max(old_item.expiry), self.last_reply_id);
    }

    /// Records that the kernel has applied the thread's last reply, whose TTLs therefore end by `expiry`.
    pub fn confirm_reply(&mut self, thread_id: u32, get_expiry: impl FnOnce() -> Duration) {
        let Some(reply) = self.replies.remove(&thread_id) else { return };
        let expiry = get_expiry();
        for key in &reply.keys {
            let item = self.items.get_mut(key).expect("an item stays while a reply contains it");
            item.reply_count -= 1;
            item.expiry = expiry;
        }
    }

    pub fn iter_cached(
        &mut self,
        range: &KeyRange,
        now: Duration,
    ) -> impl Iterator<Item = (&Key, &mut CachedItem)> {
        self.items.range_mut::<Key, _>(&range.start..&range.end).filter(move |(_, item)| item.is_cached(now))
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.removal_time = now;
        self.items.retain(|_, item| item.is_cached(now) || item.is_invalidating);
        for (key, inodes) in self.inodes_by_name.extract_if(|key, _| !self.items.contains_key(key)) {
            iter_distinct(inodes).for_each(|inode| _ = self.names_by_inode.remove(&(inode, key.clone())));
        }
        self.suspensions.retain(|_, expiry| *expiry > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_cached(table: &mut CacheTable, key: &Key, seconds: u64) -> bool {
        table.remove_expired(Duration::from_secs(seconds));
        table.iter_cached(&KeyRange::for_key(key.clone()), Duration::from_secs(seconds)).next().is_some()
    }

    #[test]
    fn unconfirmed_reply_follows_a_rename_and_does_not_expire() {
        let [old_key, new_key] = [b"old", b"new"].map(|name| Key::for_entry(InodeNumber::ROOT, name));
        let mut table = CacheTable::default();
        table.add_item(1, &old_key);
        table.record_rename(&old_key, &new_key);
        assert!(is_cached(&mut table, &new_key, 100));
        table.confirm_reply(1, || Duration::from_secs(102));
        table.record_rename(&new_key, &old_key);
        assert!(is_cached(&mut table, &new_key, 101));
        assert!(!is_cached(&mut table, &new_key, 102));
        assert!(table.items.is_empty());
    }
}
