//! Observes what operations do for a period or two after each lock miss, and predicts the footprints of new misses.
//!
//! A miss **watches** its directory, and the inode that its name refers to. Besides what the [`FootprintTable`] predicts, a
//! client that has already listed a directory, or used another name in it, expects to use all its names. Nothing here
//! affects correctness.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_format::{EntryValue, FixedValue, InodeNumber, Key, KeyFields, KeyKind};
use logmerge_rpc::messages::{Footprint, Likelihood, LockMode, Prefetch};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::footprints::{Event, FootprintTable, MissContext, compute_name_shape};
use crate::keys::parse_item_key;

const MAX_MISSES: usize = 1024;
const MAX_WATCHES: usize = 4096;
/// The newest misses that watch one inode.
const MAX_OBSERVERS: usize = 4;
/// The inodes that concurrent lookups may have found and not yet locked.
const MAX_FOUND_INODES: usize = 16;
/// A listing counts as followed by the use of all its names after half of them, or after this many.
const LISTED_NAME_THRESHOLD: u32 = 8;
/// Consecutive misses on present names after which the next name is expected to be present.
const PRESENT_NAME_THRESHOLD: u32 = 8;
/// A client traverses a directory if it uses more names than this for each miss.
const NAMES_PER_MISS: u32 = 4;
/// From this many names on, a traversal of a tree counts like one of a single directory. The tree of one task has fewer.
const TREE_NAME_THRESHOLD: u32 = 128;
const FILTER_WORD_COUNT: usize = 256;

/// Counts distinct names approximately. A rename alternates between two.
#[derive(Default)]
struct NameCounter {
    count: u32,
    last_names: [Key; 2],
}

impl NameCounter {
    fn add_name(&mut self, name: &Key) {
        if !self.last_names.contains(name) {
            self.last_names[self.count as usize % 2] = name.clone();
            self.count = self.count.saturating_add(1);
        }
    }
}

struct Miss {
    /// `None` for a listing.
    name: Option<Key>,
    /// Until the lookup or listing has its result.
    pending_context: Option<MissContext>,
    contexts: [Option<MissContext>; 2],
    prefetch: Prefetch,
    /// A bit for each `Event` that has been counted.
    event_bits: u8,
}

impl Miss {
    fn has_event(&self, event: Event) -> bool {
        self.event_bits & 1 << event as u8 != 0
    }
}

/// A miss, with the counts of a watch from which it sees an event.
#[derive(Clone, Copy)]
struct Observer {
    miss_number: u64,
    is_child: bool,
    min_use_count: u32,
    min_change_count: u32,
}

#[derive(Default)]
struct Watch {
    observers: SmallVec<[Observer; 2]>,
    used_names: NameCounter,
    changed_names: NameCounter,
    /// Those that were present. A creation says nothing about what follows the lookup of an inode.
    changed_entries: NameCounter,
    /// The used names that do not count as traversed.
    discounted_name_count: u32,
    /// Consecutive misses on names that were present.
    present_name_count: u32,
    /// The last child that needed a load of its inode item, and of its data.
    loaded_inodes: [Option<InodeNumber>; 2],
    /// The entries in the last batch of a listing, and `used_names.count` at that time.
    last_batch: (usize, u32),
    /// Set if fewer than half of the previous batch's names were used. Up to this `used_names.count`, the same is expected of the last.
    sparse_use_limit: Option<u32>,
    is_listed: bool,
    is_idle: bool,
}

impl Watch {
    fn record_batch(&mut self, entry_count: usize) {
        let total_count = self.used_names.count;
        let (previous_entry_count, previous_total_count) =
            std::mem::replace(&mut self.last_batch, (entry_count, total_count));
        if let use_count @ 1.. = total_count - previous_total_count {
            let is_sparse = previous_entry_count > 2 * use_count as usize;
            self.sparse_use_limit = is_sparse.then_some(total_count.saturating_add(use_count + 1));
        }
    }

    /// The miss sees a use after `name_count` further names.
    fn add_observer(&mut self, miss_number: u64, is_child: bool, name_count: u32) {
        if self.observers.len() == MAX_OBSERVERS {
            self.observers.remove(0);
        }
        let (min_use_count, min_change_count) =
            (self.used_names.count.saturating_add(name_count), self.changed_names.count.saturating_add(1));
        self.observers.push(Observer { miss_number, is_child, min_use_count, min_change_count });
    }
}

/// What is known of an inode from the lookup that found it.
#[derive(Clone, Default)]
pub(super) struct FoundInode {
    inode: InodeNumber,
    pub name: Key,
    pub footprint: Footprint,
    /// The names of its directory that were used, less `NAMES_PER_MISS` for each that was a miss. Or those of a large tree.
    pub traversed_name_count: u32,
}

#[derive(Default)]
struct History {
    footprints: FootprintTable,
    misses: VecDeque<Miss>,
    first_miss_number: u64,
    /// The number of the first miss of this period.
    period_miss_number: u64,
    watches: HashMap<InodeNumber, Watch>,
    found_inodes: VecDeque<FoundInode>,
    /// The inodes that this period has missed for a read, and has not changed since.
    missed_inodes: HashMap<InodeNumber, MissContext>,
    /// The names used in listed directories, since the last listing of a directory whose parent was not listed.
    tree_name_count: u32,
}

impl History {
    fn add_miss(&mut self, name: Option<Key>, context: MissContext, prefetch: Prefetch) -> u64 {
        if self.misses.len() == MAX_MISSES {
            self.misses.pop_front();
            self.first_miss_number += 1;
        }
        self.misses.push_back(Miss {
            name,
            pending_context: Some(context),
            contexts: [None; 2],
            prefetch,
            event_bits: 0,
        });
        self.first_miss_number + self.misses.len() as u64 - 1
    }

    /// Counts the events that `list_events` returns for each miss that watches `inode`.
    fn count_events(
        &mut self,
        inode: InodeNumber,
        mut list_events: impl FnMut(&mut FootprintTable, &mut Observer, &mut Miss) -> SmallVec<[Event; 4]>,
    ) {
        for observer in self.watches.get_mut(&inode).into_iter().flat_map(|watch| &mut watch.observers) {
            let index = observer.miss_number.checked_sub(self.first_miss_number);
            let Some(miss) = index.and_then(|index| self.misses.get_mut(index as usize)) else { continue };
            for event in list_events(&mut self.footprints, observer, miss) {
                if miss.pending_context.is_none() && !miss.has_event(event) {
                    miss.event_bits |= 1 << event as u8;
                    miss.contexts
                        .into_iter()
                        .flatten()
                        .for_each(|context| self.footprints.count_event(context, event));
                }
            }
        }
    }
}

fn select_events(events: impl IntoIterator<Item = (Event, bool)>) -> SmallVec<[Event; 4]> {
    events.into_iter().filter_map(|(event, has_happened)| has_happened.then_some(event)).collect()
}

pub(super) struct MissHistory {
    /// A bit for each watched inode, so that other operations lock no mutex.
    filter: Box<[AtomicU64]>,
    history: Mutex<History>,
}

impl Default for MissHistory {
    fn default() -> Self {
        Self { filter: (0..FILTER_WORD_COUNT).map(|_| 0.into()).collect(), history: Mutex::default() }
    }
}

impl MissHistory {
    fn locate_filter_bit(&self, inode: InodeNumber) -> (&AtomicU64, u64) {
        let hash = inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
        (&self.filter[(hash / 64) as usize % FILTER_WORD_COUNT], 1 << (hash % 64))
    }

    fn set_filter_bit(&self, inode: InodeNumber) {
        let (word, mask) = self.locate_filter_bit(inode);
        word.fetch_or(mask, Ordering::Relaxed);
    }

    fn may_be_watched(&self, inode: InodeNumber) -> bool {
        let (word, mask) = self.locate_filter_bit(inode);
        word.load(Ordering::Relaxed) & mask != 0
    }

    fn watch_inode<'a>(
        &self,
        watches: &'a mut HashMap<InodeNumber, Watch>,
        inode: InodeNumber,
    ) -> &'a mut Watch {
        if watches.len() >= MAX_WATCHES {
            watches.clear();
        }
        self.set_filter_bit(inode);
        let watch = watches.entry(inode).or_default();
        watch.is_idle = false;
        watch
    }

    pub(super) fn start_period(&mut self) {
        let history = self.history.get_mut();
        let expired_count = history.period_miss_number.saturating_sub(history.first_miss_number);
        history.misses.drain(..expired_count as usize);
        history.first_miss_number += expired_count;
        history.period_miss_number = history.first_miss_number + history.misses.len() as u64;
        history.watches.retain(|_, watch| !std::mem::replace(&mut watch.is_idle, true));
        history.found_inodes.clear();
        history.missed_inodes.clear();
        self.filter.iter_mut().for_each(|word| *word.get_mut() = 0);
        self.history.lock().watches.keys().for_each(|inode| self.set_filter_bit(*inode));
    }

    pub(super) fn record_name_miss(&self, name: &Key, mode: LockMode) -> Prefetch {
        let (history, KeyFields { inode: directory, suffix, .. }) =
            (&mut *self.history.lock(), parse_item_key(name));
        let watch = self.watch_inode(&mut history.watches, directory);
        watch.used_names.add_name(name);
        watch.discounted_name_count =
            watch.used_names.count.min(watch.discounted_name_count.saturating_add(NAMES_PER_MISS));
        if mode == LockMode::Shared {
            // Another client has changed the name, so what follows is no result of an earlier lookup.
            watch.observers.retain(|observer| {
                let index = observer.miss_number.checked_sub(history.first_miss_number);
                index.is_some_and(|index| history.misses[index as usize].name.as_ref() != Some(name))
            });
        }
        let shape = Some(compute_name_shape(suffix));
        // A loop treats the files of one directory alike, whatever the client does with such names elsewhere.
        let misses = watch.observers.iter().filter(|observer| !observer.is_child).filter_map(|observer| {
            history.misses.get(observer.miss_number.checked_sub(history.first_miss_number)? as usize)
        });
        let similar_context = Some(MissContext::Name { shape, mode, is_present: true });
        let changed_miss = (misses.rev().find(|miss| miss.contexts[0] == similar_context))
            .filter(|miss| miss.has_event(Event::Change));
        let [absent, present] = [false, true].map(|is_present| {
            let mut footprint =
                history.footprints.predict_footprint(MissContext::Name { shape, mode, is_present });
            if let Some((footprint, miss)) = footprint.as_mut().zip(changed_miss).filter(|_| is_present) {
                (footprint.change, footprint.changes_name) =
                    (Likelihood::High, miss.has_event(Event::NameChange));
            }
            if watch.sparse_use_limit.is_some_and(|limit| watch.used_names.count <= limit) {
                // The other names of a queue are for other consumers.
                footprint =
                    footprint.map(|footprint| Footprint { siblings: None, is_recursive: false, ..footprint });
            } else if watch.is_listed || watch.used_names.count > 1 {
                let change = if is_present { Likelihood::Low } else { Likelihood::Medium };
                let footprint = footprint.get_or_insert(Footprint { change, ..Footprint::default() });
                let mode = if footprint.change == Likelihood::High { LockMode::Exclusive } else { mode };
                footprint.siblings = Some(footprint.siblings.map_or(mode, |predicted| predicted.union(mode)));
                footprint.is_recursive |= watch.is_listed;
            }
            footprint
        });
        let prefetch = Prefetch {
            absent: absent.filter(|_| watch.present_name_count < PRESENT_NAME_THRESHOLD),
            present,
        };
        let number = history.add_miss(
            Some(name.clone()),
            MissContext::Name { shape, mode, is_present: false },
            prefetch,
        );
        self.watch_inode(&mut history.watches, directory).add_observer(number, false, 1);
        prefetch
    }

    fn find_name_shape(&self, inode: InodeNumber) -> u64 {
        compute_name_shape(self.find_inode(inode).name.parse_fields().map_or(&[], |fields| fields.suffix))
    }

    /// Returns the likelihood that a change follows the read of `inode`.
    pub(super) fn record_inode_miss(&self, inode: InodeNumber) -> Likelihood {
        let context = MissContext::Inode { shape: self.find_name_shape(inode) };
        let history = &mut *self.history.lock();
        let footprint = history.footprints.predict_footprint(context).unwrap_or_default();
        if history.missed_inodes.len() < MAX_MISSES {
            history.footprints.count_miss(context);
            history.missed_inodes.insert(inode, context);
            self.set_filter_bit(inode);
        }
        footprint.change
    }

    pub(super) fn record_time_miss(&self, directory: InodeNumber) -> Prefetch {
        let context = MissContext::Time { shape: self.find_name_shape(directory) };
        let history = &mut *self.history.lock();
        let prefetch = Prefetch { absent: None, present: history.footprints.predict_footprint(context) };
        let number = history.add_miss(Some(Key::for_directory_time(directory)), context, prefetch);
        if let Some(miss) = history.misses.back_mut() {
            (miss.pending_context, miss.contexts) = (None, history.footprints.count_miss(context));
        }
        self.watch_inode(&mut history.watches, directory).add_observer(number, true, u32::MAX);
        prefetch
    }

    pub(super) fn record_listing_miss(&self, directory: InodeNumber) -> Prefetch {
        let shape = self.find_name_shape(directory);
        let history = &mut *self.history.lock();
        let context = MissContext::Listing {
            shape,
            is_repeated: self.watch_inode(&mut history.watches, directory).is_listed,
        };
        let default = Footprint { siblings: Some(LockMode::Shared), ..Footprint::default() };
        let footprint = history.footprints.predict_footprint(context).unwrap_or(default);
        let prefetch =
            Prefetch { absent: None, present: Some(Footprint { is_recursive: true, ..footprint }) };
        let number = history.add_miss(None, context, prefetch);
        self.watch_inode(&mut history.watches, directory).add_observer(number, false, 1);
        prefetch
    }

    pub(super) fn find_inode(&self, inode: InodeNumber) -> FoundInode {
        self.history
            .lock()
            .found_inodes
            .iter()
            .rfind(|found| found.inode == inode)
            .cloned()
            .unwrap_or_default()
    }

    /// Returns the name of `inode`, if another inode of its directory has needed the same kind of load.
    pub fn record_load(&self, inode: InodeNumber, is_data: bool) -> Option<Key> {
        let FoundInode { name, .. } = self.find_inode(inode);
        let directory =
            Some(name.parse_fields()?.inode).filter(|directory| self.may_be_watched(*directory))?;
        let mut history = self.history.lock();
        let previous =
            history.watches.get_mut(&directory)?.loaded_inodes[usize::from(is_data)].get_or_insert(inode);
        (*previous != inode).then_some(name)
    }

    /// Call it for each batch of `entry_count` entries that an operation lists.
    pub fn record_listing(&self, directory: InodeNumber, entry_count: usize) {
        let parent = self.find_inode(directory).name.parse_fields().map(|fields| fields.inode);
        let history = &mut *self.history.lock();
        let is_listed = |inode| history.watches.get(&inode).is_some_and(|watch| watch.is_listed);
        if entry_count > 0 && !parent.is_some_and(is_listed) {
            history.tree_name_count = 0;
        }
        let watch = self.watch_inode(&mut history.watches, directory);
        watch.is_listed = true;
        if entry_count > 0 {
            watch.record_batch(entry_count);
        }
        history.count_events(directory, |footprints, observer, miss| {
            if miss.name.is_some() {
                return SmallVec::from_slice(&match observer.is_child {
                    true => [Event::ChildUse, Event::ChildListing],
                    false => [Event::SiblingUse, Event::Listing],
                });
            }
            if let Some(context) = miss.pending_context.take_if(|_| entry_count > 0) {
                miss.contexts = footprints.count_miss(context);
                let further_count = (entry_count as u32).div_ceil(2).min(LISTED_NAME_THRESHOLD) - 1;
                observer.min_use_count = observer.min_use_count.saturating_add(further_count);
                observer.min_change_count = observer.min_change_count.saturating_add(further_count);
            }
            SmallVec::new()
        });
    }

    /// Call it for each item that an operation reads. The exclusive `mode` counts as a change.
    pub fn record_read(&self, key: &Key, mode: LockMode, value: Option<&[u8]>) {
        let KeyFields { inode, kind, .. } = parse_item_key(key);
        let is_change = mode == LockMode::Exclusive;
        if kind == KeyKind::DirectoryEntry && self.may_be_watched(inode) {
            self.record_name_use(
                inode,
                key,
                is_change,
                value.and_then(|value| EntryValue::decode(value).ok()),
            );
        } else if kind == KeyKind::Inode && is_change && self.may_be_watched(inode) {
            let history = &mut *self.history.lock();
            if let Some(context) = history.missed_inodes.remove(&inode) {
                history.footprints.count_event(context, Event::Change);
            }
            history.count_events(inode, |_, observer, _| select_events([(Event::Change, observer.is_child)]));
        }
    }

    fn record_name_use(
        &self,
        directory: InodeNumber,
        name: &Key,
        is_change: bool,
        entry: Option<EntryValue>,
    ) {
        let history = &mut *self.history.lock();
        let Some(watch) = history.watches.get_mut(&directory) else { return };
        let previous_use_count = watch.used_names.count;
        watch.used_names.add_name(name);
        let is_traversed = watch.is_listed && watch.sparse_use_limit.is_none();
        if is_traversed && watch.used_names.count > previous_use_count {
            history.tree_name_count = history.tree_name_count.saturating_add(1);
        }
        if is_change {
            watch.changed_names.add_name(name);
            entry.inspect(|_| watch.changed_entries.add_name(name));
        }
        let changes_most_entries = watch.changed_entries.count > watch.used_names.count / 2;
        // A traversal may outlast the periods of its miss.
        watch.is_idle &= !watch.is_listed;
        let (use_count, change_count, is_listed) =
            (watch.used_names.count, watch.changed_names.count, watch.is_listed);
        let is_walk = !is_listed && entry.is_some_and(|entry| entry.is_directory());
        let traversed_name_count = match history.tree_name_count {
            _ if is_walk => 0,
            count @ TREE_NAME_THRESHOLD.. if is_traversed => count,
            _ => use_count.saturating_sub(watch.discounted_name_count),
        };
        let (mut footprint, mut resolved_miss_number) = (Footprint::default(), None);
        history.count_events(directory, |footprints, observer, miss| {
            let is_missed_name = miss.name.as_ref() == Some(name);
            if is_missed_name {
                footprint = miss.prefetch.select_footprint(true);
                if let Some(MissContext::Name { shape, mode, .. }) = miss.pending_context.take() {
                    miss.contexts =
                        footprints.count_miss(MissContext::Name { shape, mode, is_present: entry.is_some() });
                    resolved_miss_number = Some(observer.miss_number);
                }
            }
            let is_used = use_count >= observer.min_use_count || is_listed && observer.is_child;
            let [use_event, change_event] = match observer.is_child {
                true => [Event::ChildUse, Event::ChildChange],
                false => [Event::SiblingUse, Event::SiblingChange],
            };
            // A `stat` of a directory often precedes a change in it.
            let follows_stat =
                is_change && miss.name.as_ref().is_some_and(|key| key.kind() == Some(KeyKind::DirectoryTime));
            select_events([
                (Event::Change, is_missed_name && is_change),
                (Event::NameChange, is_missed_name && is_change),
                (use_event, is_used || follows_stat),
                (change_event, is_used && change_count >= observer.min_change_count || follows_stat),
            ])
        });
        if let Some(watch) = resolved_miss_number.and(history.watches.get_mut(&directory)) {
            watch.present_name_count = entry.map_or(0, |_| watch.present_name_count.saturating_add(1));
        }
        let Some(entry) = entry else { return };
        let inode = InodeNumber(entry.inode);
        if let Some(miss_number) = resolved_miss_number {
            self.watch_inode(&mut history.watches, inode).add_observer(miss_number, true, 2);
        }
        if changes_most_entries {
            footprint.change = Likelihood::High;
        }
        if history.found_inodes.len() == MAX_FOUND_INODES {
            history.found_inodes.pop_front();
        }
        history.found_inodes.push_back(FoundInode {
            inode,
            name: name.clone(),
            footprint,
            traversed_name_count,
        });
    }
}
