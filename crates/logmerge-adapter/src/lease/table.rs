//! The TTLs that the kernel may have, by the keys whose locks they depend on.

use std::collections::BTreeMap;

use logmerge_format::{Key, KeyKind, KeyRange};
use logmerge_fs::{CachedAnswer, InodeNumber};
use logmerge_runtime::HashMap;
use smallvec::SmallVec;
use tokio::sync::watch;
use tokio::time::Instant;

use super::replies::TrackedReply;
use crate::port::Port;

/// The replies that have given an item a TTL.
pub(super) struct Grants {
    pub replies: SmallVec<[TrackedReply; 1]>,
    pub last_time: Instant,
    /// This node has written the item, and the kernel reflects that only when the caller next runs.
    pub is_changed: bool,
}

impl Grants {
    pub fn new() -> Self {
        Self { replies: SmallVec::new(), last_time: Instant::now(), is_changed: false }
    }

    pub fn add_reply(&mut self, reply: TrackedReply) {
        self.replies.retain(|reply| reply.is_unconfirmed());
        self.replies.push(reply);
        self.last_time = Instant::now();
    }
}

pub(super) struct CachedAttributes {
    pub grants: Grants,
    pub is_directory: bool,
    /// See [`Watchdog::publish_ttl`](crate::port::Watchdog::publish_ttl).
    pub slot_index: usize,
}

#[derive(PartialEq)]
pub(super) enum NamePhase {
    Locked,
    Released,
    /// A task is ending the TTL.
    Expiring,
}

pub(super) struct CachedName {
    pub grants: Grants,
    /// The entries at which the dentry may be. A TTL moves with it.
    pub keys: SmallVec<[Key; 1]>,
    pub phase: NamePhase,
    pub first_grant_time: Instant,
    /// Of the last grant, which has the longest.
    pub ttl: std::time::Duration,
    /// To the last RENAME or RMDIR of the directory since that grant.
    pub change_reply: Option<TrackedReply>,
    /// A task is waiting until the last TTL has run out.
    pub is_idle: bool,
    /// Dropping it ends the waits for the expiry.
    pub end_event: watch::Sender<()>,
}

impl CachedName {
    pub fn is_released(&self) -> bool {
        self.phase != NamePhase::Locked
    }
}

pub(super) fn get_key_inode(key: &Key) -> Option<InodeNumber> {
    Some(key.parse_fields()?.inode)
}

#[derive(Default)]
pub(super) struct TtlTable {
    /// Each key with the inode whose attributes or dentry depend on it.
    pub answers: BTreeMap<(Key, InodeNumber), Option<CachedAnswer>>,
    pub ended_answers: Vec<CachedAnswer>,
    pub attributes: HashMap<InodeNumber, CachedAttributes>,
    pub free_slots: Vec<usize>,
    pub names: HashMap<InodeNumber, CachedName>,
    /// The directories whose names are released.
    pub released_names: Vec<InodeNumber>,
    /// The last RENAME of each directory on this node.
    pub renames: HashMap<InodeNumber, TrackedReply>,
    /// When the children of each directory may have entry TTLs again.
    pub backoffs: HashMap<InodeNumber, Instant>,
    /// When the suspension for each thread ends.
    pub suspensions: HashMap<u32, Instant>,
    pub is_closed: bool,
}

impl TtlTable {
    pub fn list_answers(&self, range: &KeyRange) -> Vec<(Key, InodeNumber)> {
        let bounds = (range.start.clone(), InodeNumber(0))..(range.end.clone(), InodeNumber(0));
        self.answers.range(bounds).map(|(entry, _)| entry.clone()).collect()
    }

    pub fn remove_answer(&mut self, key: Key, inode: InodeNumber) {
        self.ended_answers.extend(self.answers.remove(&(key, inode)).flatten());
    }

    /// The record of `inode` that depends on `key`.
    pub fn get_grants(&mut self, key: &Key, inode: InodeNumber) -> Option<&mut Grants> {
        match key.kind() {
            Some(KeyKind::DirectoryEntry) => Some(&mut self.names.get_mut(&inode)?.grants),
            _ => Some(&mut self.attributes.get_mut(&inode)?.grants),
        }
    }

    /// Whether the kernel has applied the last local change of the dentry of `directory`.
    pub fn is_change_confirmed(&self, directory: InodeNumber) -> bool {
        let reply = self.names.get(&directory).and_then(|name| name.change_reply.as_ref());
        reply.is_some_and(|reply| !reply.is_unconfirmed())
    }

    pub fn invalidate_attributes(&mut self, inode: InodeNumber, port: &dyn Port) {
        if let Some(CachedAttributes { slot_index, .. }) = self.attributes.remove(&inode) {
            port.invalidate_attributes(inode);
            port.publish_ttl(slot_index, None);
            self.free_slots.push(slot_index);
            self.remove_answer(Key::for_inode(inode), inode);
            self.remove_answer(Key::for_directory_time(inode), inode);
        }
    }

    pub fn invalidate_attributes_if(
        &mut self,
        port: &dyn Port,
        predicate: impl Fn(&CachedAttributes) -> bool,
    ) {
        let selected = self.attributes.iter().filter(|(_, record)| predicate(record));
        for inode in Vec::from_iter(selected.map(|(inode, _)| *inode)) {
            self.invalidate_attributes(inode, port);
        }
    }

    /// Makes every later walk to the dentry of `directory` send a GETATTR of its parent.
    pub fn release_name(&mut self, directory: InodeNumber, port: &dyn Port) {
        let Some(name) = self.names.get_mut(&directory) else { return };
        if !name.is_released() {
            name.phase = NamePhase::Released;
            self.released_names.push(directory);
        }
        for key in name.keys.clone() {
            get_key_inode(&key).into_iter().for_each(|parent| self.invalidate_attributes(parent, port));
            self.remove_answer(key, directory);
        }
    }

    pub fn remove_name(&mut self, directory: InodeNumber) {
        let Some(name) = self.names.remove(&directory) else { return };
        if name.is_released() {
            self.released_names.retain(|other| *other != directory);
        }
        name.keys.into_iter().for_each(|key| self.remove_answer(key, directory));
    }

    pub fn iter_released_children(&self, parent: InodeNumber) -> impl Iterator<Item = InodeNumber> {
        let is_in_parent = move |key| get_key_inode(key) == Some(parent);
        self.released_names
            .iter()
            .copied()
            .filter(move |child| self.names[child].keys.iter().any(is_in_parent))
    }
}
