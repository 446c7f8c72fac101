//! One call of an operation's closure. It changes no item until [`Operation::apply_effects`].

mod access;
mod attempts;
pub(crate) mod background;
pub(crate) mod chunks;
mod effects;
pub(crate) mod loader;
mod name_readahead;
mod parallel_attempt;
mod quotas;
mod recording;
pub(crate) mod runner;
mod sibling_readahead;
mod splice;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{
    DirectoryTimeValue, FixedValue, HybridTime, InodeNumber, Key, KeyFields, KeyKind, KeyRange,
    MAX_KEY_BYTES, MAX_VALUE_BYTES, Timestamp, UsageDeltas,
};
use logmerge_rpc::messages::LockMode;
use smallvec::SmallVec;

use self::access::StateAccess;
use crate::contexts::{OperationContext, UnlockedTime};
use crate::data::LoadedBlocks;
use crate::inodes::get_group_tail;
use crate::items::{
    CacheGrowth, Change, Changes, ShardMode, Value, ViewSlot, choose_newer_time, decode_directory_time,
};
use crate::keys::{get_required_range, get_required_scan_range, iter_protected_ranges, parse_item_key};
use crate::operation_log::{Step, Trace};
use crate::operations::loader::Load;
use crate::operations::runner::MAX_REQUEST_LOCKS;
use crate::shared::Shared;
use crate::state::State;
use crate::{Blocked, TransactionHandle, ViewReader};

/// A miss on one of many names with a common prefix loads this many of them.
const NAME_LOAD_COUNT: usize = 1024;
/// That load reads every log tree of the directory, so it is not made from this many on.
const NAME_LOAD_TREE_LIMIT: usize = 256;
/// The fewest items that a miss in a scan loads.
const MIN_SCAN_LOAD_COUNT: usize = 256;

/// What a call of the closure lacked.
#[derive(Default)]
pub(crate) struct Misses {
    /// Whether anything was missing.
    pub is_blocked: bool,
    /// The call lacked something that only an operation with a context records.
    pub needs_context: bool,
    /// An item or a block was missing.
    pub needs_loads: bool,
    /// The call needs to change the state, which was shared.
    pub needs_exclusive_state: bool,
    /// Another operation was using a shard, or has written a later time there.
    pub has_conflict: bool,
    pub needs_locks: bool,
    /// The held ranges that the call must read through a view, and that have a mark.
    pub unpublished_ranges: Vec<KeyRange>,
    /// When the client received the oldest revocation that blocks the operation.
    pub revocation_time: Option<Duration>,
    /// The number of inodes that the operation had allocated when there were no more.
    pub exhausted_inode_count: Option<usize>,
    pub loads: Vec<Load>,
}

/// Reads see the operation's own writes. Each call takes the lock that it needs.
pub struct Operation<'a> {
    pub(crate) shared: &'a Shared,
    pub(crate) state: StateAccess<'a>,
    /// Absent in the first call, and until the operation lacks more than items and blocks.
    pub(crate) context: Option<&'a mut OperationContext>,
    pub(crate) blocks: &'a LoadedBlocks,
    /// An earlier call has lacked an item or a block.
    pub(crate) has_missed: bool,
    pub(crate) misses: Misses,
    pub(crate) writes: Changes,
    usage_deltas: UsageDeltas,
    /// The change in the usage of inodes whose deletion has started.
    deletion_deltas: UsageDeltas,
    pub(crate) trace: Trace,
    opened_inodes: SmallVec<[InodeNumber; 1]>,
    /// From `FreeInodes::take_index`.
    inode_indexes: SmallVec<[usize; 1]>,
    pub(crate) has_grown_cache: bool,
    time: Option<HybridTime>,
    uses_delete_credit: bool,
    may_overdraw_quota: bool,
}

fn assert_plain_key(key: &Key) {
    let is_plain = !matches!(key.kind(), Some(KeyKind::DirectoryTime | KeyKind::Data));
    assert!(is_plain, "directory times and chunks have their own methods (key={key})");
}

impl Operation<'_> {
    /// Declares that the lock of `key` will be needed, so that a blocked operation requests it together with
    /// the others. It is a hint: only a read or a write is certain to take the lock.
    pub fn declare_lock(&mut self, key: &Key, mode: LockMode) {
        if self.accepts_declarations() {
            self.lock_key(key, mode).ok();
        }
    }

    /// Like `declare_lock`, and the item is read in parallel with the others.
    pub fn declare_read(&mut self, key: &Key, mode: LockMode) {
        if self.accepts_declarations() {
            match key.kind() {
                Some(KeyKind::DirectoryTime) => drop(self.read_directory_time(key, mode)),
                _ => drop(self.get_value(key, mode)),
            }
        }
    }

    /// Not for directory times or chunks.
    pub fn get(&mut self, key: &Key, mode: LockMode) -> Result<Option<Bytes>, Blocked> {
        assert_plain_key(key);
        let value = self
            .get_value(key, mode)
            .inspect_err(|_| self.read_siblings_ahead(key, false))?
            .map(|value| value.bytes);
        self.state.predictor.record_read(key, mode, value.as_deref());
        self.trace.add_read(key, mode, value.as_ref());
        Ok(value)
    }

    /// The first `limit` items of `range`, which lies within one [`KeyRange::for_kind`]. Not for chunks.
    pub fn scan(
        &mut self,
        range: &KeyRange,
        mode: LockMode,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, Blocked> {
        assert_plain_key(&range.start);
        let items = Vec::from_iter(
            self.scan_values(range, mode, limit)?.into_iter().map(|(key, value)| (key, value.bytes)),
        );
        self.trace.add_scan(range, mode, limit, &items);
        Ok(items)
    }

    /// Not for directory times or chunks.
    pub fn put(&mut self, key: Key, value: Bytes) -> Result<(), Blocked> {
        assert_plain_key(&key);
        assert!(value.len() <= MAX_VALUE_BYTES, "value is too long (key={key}, length={})", value.len());
        self.lock_and_charge(&key, Some(&value))?;
        self.trace.add_step(Step::Put(key.clone(), value.clone()));
        self.buffer_write(key, Some(value), None);
        Ok(())
    }

    /// Also for a directory time, which it locks exclusively, and for a chunk.
    pub fn delete(&mut self, key: Key) -> Result<(), Blocked> {
        let mut ctime = None;
        match key.kind() {
            Some(KeyKind::DirectoryTime) => ctime = Some(self.choose_superseding_ctime(&key)?),
            Some(KeyKind::Data) => drop(self.lock_chunk(&key)?),
            _ => self.lock_and_charge(&key, None)?,
        }
        self.trace.add_step(Step::Delete(key.clone()));
        self.buffer_write(key, None, ctime);
        Ok(())
    }

    /// Sets mtime and ctime to `read_clock()`, under a `ConcurrentWrite` lock.
    pub fn touch_directory(&mut self, directory: InodeNumber) -> Result<(), Blocked> {
        let key = Key::for_directory_time(directory);
        self.lock_key(&key, LockMode::ConcurrentWrite)?;
        let ctime = self.read_clock();
        let time = DirectoryTimeValue::for_modification(ctime);
        self.trace.add_step(Step::TouchDirectory(directory, time));
        self.buffer_directory_time(key, time);
        Ok(())
    }

    /// Sets mtime, and ctime to `read_clock()`, under an exclusive lock.
    pub fn set_directory_mtime(&mut self, directory: InodeNumber, mtime: Timestamp) -> Result<(), Blocked> {
        let key = Key::for_directory_time(directory);
        let ctime = self.choose_superseding_ctime(&key)?;
        let time = DirectoryTimeValue { ctime, mtime };
        self.trace.add_step(Step::SetDirectoryMtime(directory, time));
        self.buffer_directory_time(key, time);
        Ok(())
    }

    /// Of a directory with several writers, returns the newest time that is committed or written by this client.
    pub fn get_directory_time(
        &mut self,
        directory: InodeNumber,
    ) -> Result<Option<DirectoryTimeValue>, Blocked> {
        let time = self.read_directory_time(&Key::for_directory_time(directory), LockMode::Shared)?;
        let has_several_writers = self.context.as_ref().is_some_and(|context| {
            context.has_inexact_time && context.unlocked_times.contains_key(&directory)
        });
        if !has_several_writers {
            self.trace.add_directory_time(directory, time);
        }
        Ok(time)
    }

    /// Whether [`Self::get_directory_time`] needs no request to the leader.
    pub fn is_directory_time_readable(&mut self, directory: InodeNumber) -> bool {
        let (key, tick) = (Key::for_directory_time(directory), self.state.process.tick());
        self.state.locks.held().get_mode(&key).is_some_and(|mode| mode.includes(LockMode::Shared))
            && !self.state.locks.revocations().iter().any(|pending| pending.forbids_reading(&key))
            && self.lock_shard(directory, ShardMode::Read).is_ok()
            && (self.state.get_shard(&key).get_committed(&key, tick).is_some()
                || self.state.items.views().get(&get_required_range(&key)).is_some())
    }

    /// Like `get_directory_time`, under an exclusive lock, so it includes every client's changes.
    pub fn lock_directory_time(
        &mut self,
        directory: InodeNumber,
    ) -> Result<Option<DirectoryTimeValue>, Blocked> {
        self.read_directory_time(&Key::for_directory_time(directory), LockMode::Exclusive)
    }

    /// The new inode is locked exclusively and has no items.
    pub fn allocate_inode(&mut self) -> Result<InodeNumber, Blocked> {
        let index = self.state.free_inodes.take_index();
        self.inode_indexes.push(index);
        let Some(inode) = self.state.free_inodes.get(index) else {
            self.misses.exhausted_inode_count = Some(index);
            return Err(self.mark_blocked());
        };
        if self.state.free_inodes.is_prefetch_due(index) {
            self.get_exclusive_state()?.prefetch_inode_group(index + 1);
        }
        self.lock_range(KeyRange::for_inodes(inode, inode), LockMode::Exclusive)?;
        let tick = self.state.process.tick();
        // The later inodes have no committed item either, locked or not: no transaction is frozen while an operation runs.
        let shard = self.state.get_shard_mut(inode);
        if [Key::for_inode(inode), Key::for_data(inode, 0)]
            .iter()
            .any(|key| shard.get_committed(key, tick).is_none())
        {
            for keys in iter_protected_ranges(&get_group_tail(inode)) {
                let growth = self.state.get_shard_mut(inode).insert_loaded_range(&keys, Vec::new(), tick);
                self.record_cache_growth(growth);
            }
        }
        Ok(inode)
    }

    /// Constant within one call of the closure. Later than every time in the items that the client has locked.
    pub fn read_clock(&mut self) -> HybridTime {
        *self.time.get_or_insert_with(|| self.state.read_clock())
    }

    /// Increments the inode's open count if the operation succeeds.
    pub fn open_inode(&mut self, inode: InodeNumber) -> Result<(), Blocked> {
        self.lock_key(&Key::for_inode(inode), LockMode::Shared)?;
        self.opened_inodes.push(inode);
        Ok(())
    }

    pub fn is_open_here(&self, inode: InodeNumber) -> bool {
        self.state.process.open_inodes.contains(inode) || self.opened_inodes.contains(&inode)
    }

    /// Locks the inode exclusively. A report by another client is confirmed with the leader.
    pub fn is_open_elsewhere(&mut self, inode: InodeNumber) -> Result<bool, Blocked> {
        self.lock_key(&Key::for_inode(inode), LockMode::Exclusive)?;
        let is_reported = self.state.locks.is_open_elsewhere(inode);
        if is_reported
            && !self.context.as_ref().is_some_and(|context| context.confirmed_open_inodes.contains(&inode))
        {
            return Err(self.request_load(|_| Load::OpenElsewhere(inode)));
        }
        if !is_reported {
            self.trace.add_step(Step::CheckClosed(inode));
        }
        Ok(is_reported)
    }

    /// Locks the inode exclusively, for [`Self::may_have_had_other_openers`]. It stays in effect if the operation fails.
    pub fn watch_openers(&mut self, inode: InodeNumber) -> Result<(), Blocked> {
        self.lock_key(&Key::for_inode(inode), LockMode::Exclusive)?;
        if self.state.inode_uses.may_be_shared(inode) {
            self.state.locks.watch_openers(inode);
        }
        Ok(())
    }

    /// Whether another client may have had the inode open at any time since [`Self::watch_openers`]. Takes no lock.
    pub fn may_have_had_other_openers(&self, inode: InodeNumber) -> bool {
        self.state.inode_uses.may_be_shared(inode) && !self.state.locks.is_unshared(inode)
    }

    /// Charges the operation to the credit that is granted on a full file system.
    pub fn use_delete_credit(&mut self) {
        if !std::mem::replace(&mut self.uses_delete_credit, true) {
            self.trace.add_step(Step::UseDeleteCredit);
            self.writes.values_mut().for_each(|change| change.uses_delete_credit = true);
        }
    }

    /// Whether an earlier call of the closure may have waited for a lock.
    pub fn has_waited(&self) -> bool {
        self.context.is_some()
    }

    /// The transaction that receives this operation's writes.
    pub fn get_transaction(&self) -> TransactionHandle {
        self.state.items.open().handle.clone()
    }
}

impl<'a> Operation<'a> {
    pub(crate) fn new(
        shared: &'a Shared,
        state: StateAccess<'a>,
        context: Option<&'a mut OperationContext>,
        blocks: &'a LoadedBlocks,
    ) -> Self {
        Self {
            shared,
            state,
            context,
            blocks,
            has_missed: false,
            misses: Misses::default(),
            writes: Changes::new(),
            usage_deltas: UsageDeltas::default(),
            deletion_deltas: UsageDeltas::default(),
            trace: Trace::default(),
            opened_inodes: SmallVec::new(),
            inode_indexes: SmallVec::new(),
            has_grown_cache: false,
            time: None,
            uses_delete_credit: false,
            may_overdraw_quota: false,
        }
    }

    /// Declarations only batch the misses of an operation that is blocked anyway, so the first call skips them.
    pub(crate) fn accepts_declarations(&self) -> bool {
        self.context.as_ref().map_or(self.has_missed && !self.misses.needs_context, |context| {
            context.locks.len() + context.new_locks.len() < MAX_REQUEST_LOCKS * 3 / 4
        })
    }

    pub(crate) fn mark_blocked(&mut self) -> Blocked {
        (self.misses.is_blocked, self.misses.needs_context) = (true, true);
        Blocked
    }

    /// Like `request_load`, for a load that needs no context.
    pub(crate) fn add_load(&mut self, load: Load) -> Blocked {
        (self.misses.is_blocked, self.misses.needs_loads) = (true, true);
        self.misses.loads.push(load);
        Blocked
    }

    /// Requests the held lock range `required` again if views may lack another client's changes of it.
    pub(crate) fn require_view(&mut self, required: &KeyRange) -> Result<(), Blocked> {
        if !self.state.locks.unpublished().has_mark(required) {
            return Ok(());
        }
        if self.misses.unpublished_ranges.last() != Some(required) {
            self.misses.unpublished_ranges.push(required.clone());
        }
        Err(self.mark_blocked())
    }

    /// Adds a load through the view of the lock range `required`.
    fn add_view_load(
        &mut self,
        required: &KeyRange,
        create_load: impl FnOnce(Arc<ViewSlot>) -> Load,
    ) -> Blocked {
        if self.require_view(required).is_err() {
            return Blocked;
        }
        self.misses.needs_loads = true;
        let slot = match self.state.items.views().get(required) {
            _ if self.misses.needs_locks => return Blocked,
            Some(slot) => Ok(slot.clone()),
            None => self.get_exclusive_state().map(|state| state.get_view_slot(required)),
        };
        slot.map_or(Blocked, |slot| self.add_load(create_load(slot)))
    }

    pub(crate) fn request_load(&mut self, create_load: impl FnOnce(&mut State) -> Load) -> Blocked {
        if let StateAccess::Exclusive(state) = &mut self.state
            && self.context.is_some()
            && !self.misses.needs_locks
        {
            self.misses.loads.push(create_load(state));
        }
        self.mark_blocked()
    }

    /// Restarts an operation that shares the state. All others then wait for it.
    pub(crate) fn get_exclusive_state(&mut self) -> Result<&mut State, Blocked> {
        match &mut self.state {
            StateAccess::Exclusive(state) => Ok(state),
            StateAccess::Shared(..) => {
                (self.misses.is_blocked, self.misses.needs_exclusive_state) = (true, true);
                Err(Blocked)
            }
        }
    }

    /// Excludes the other operations on `inode` until this one has finished.
    pub(crate) fn lock_shard(&mut self, inode: InodeNumber, mode: ShardMode) -> Result<(), Blocked> {
        match self.state.lock_shard(inode, mode) {
            Some(shard) if self.time.is_none_or(|time| time > shard.get_write_time()) => Ok(()),
            _ => {
                (self.misses.is_blocked, self.misses.has_conflict) = (true, true);
                Err(Blocked)
            }
        }
    }

    /// Only the steps of path walks share a shard.
    fn lock_key_shard(
        &mut self,
        KeyFields { inode, kind, .. }: KeyFields<'_>,
        mode: LockMode,
    ) -> Result<(), Blocked> {
        let is_walk = kind == KeyKind::DirectoryEntry && mode == LockMode::Shared;
        self.lock_shard(inode, if is_walk { ShardMode::Read } else { ShardMode::Write })
    }

    fn record_cache_growth(&mut self, growth: CacheGrowth) {
        self.state.items.record_cache_growth(growth);
        self.has_grown_cache = true;
    }

    pub(crate) fn lock_key(&mut self, key: &Key, mode: LockMode) -> Result<(), Blocked> {
        if self.context.is_some() || self.state.locks.has_restrictions() {
            return self.lock_range(get_required_range(key), mode);
        }
        let fields = parse_item_key(key);
        self.state.locks.recent_uses().record_use(fields.inode, mode);
        let lock_key = if fields.kind == KeyKind::Data { &Key::for_inode(fields.inode) } else { key };
        match self.state.locks.held().get_mode(lock_key) {
            Some(held) if held.includes(mode) => self.lock_key_shard(fields, mode),
            _ => Err(self.mark_blocked()),
        }
    }

    pub(crate) fn lock_range(&mut self, range: KeyRange, mode: LockMode) -> Result<(), Blocked> {
        let fields = parse_item_key(&range.start);
        self.state.locks.recent_uses().record_use(fields.inode, mode);
        self.lock_key_shard(fields, mode)?;
        let is_held = self.state.locks.held().is_held(&range, mode);
        let mut revocation_time = self
            .state
            .get_lock_view()
            .iter_blocking_revocations(&range, mode)
            .find(|pending| !pending.try_use_slice(self.state.get_monotonic_time()))
            .map(|pending| pending.received_time);
        let early_release_time = self.state.locks.early_releases().find_blocking_time(&range, mode);
        if let Some(context) = &mut self.context {
            let lock = (range, mode);
            if !context.locks.contains(&lock) {
                context.new_locks.insert(lock);
            } else if context.pinned_tick.is_some() {
                revocation_time = None;
            }
        }
        let revocation_time = revocation_time.or(early_release_time);
        if is_held && revocation_time.is_none() {
            return Ok(());
        }
        self.misses.needs_locks = true;
        self.misses.revocation_time = self.misses.revocation_time.into_iter().chain(revocation_time).min();
        Err(self.mark_blocked())
    }

    /// Returns `None` if the key must be loaded, and `Some(None)` if it is absent.
    pub(crate) fn get_cached_value(
        &mut self,
        key: &Key,
        mode: LockMode,
    ) -> Result<Option<Option<Value>>, Blocked> {
        self.lock_key(key, mode.union(LockMode::Shared))?;
        let tick = self.state.process.tick();
        Ok(self.state.get_shard(key).get(&self.writes, key, tick))
    }

    pub(crate) fn get_value(&mut self, key: &Key, mode: LockMode) -> Result<Option<Value>, Blocked> {
        if let Some(value) = self.get_cached_value(key, mode)? {
            return Ok(value);
        }
        if let Some(names) = self.find_names_to_load(key)? {
            return Err(self.request_range_load(names, NAME_LOAD_COUNT, Load::Range));
        }
        Ok(self.load_item(key)?.map(Value::from_committed))
    }

    /// Returns the committed value of `key`, which the item cache lacks.
    fn load_item(&mut self, key: &Key) -> Result<Option<Bytes>, Blocked> {
        let (inode, tick) = (parse_item_key(key).inode, self.state.process.tick());
        self.lock_shard(inode, ShardMode::Write)?;
        let value = self.shared.load_from_cached_nodes(&self.state, key).ok_or_else(|| {
            self.add_view_load(&get_required_range(key), |slot| Load::Item(key.clone(), slot))
        })?;
        let growth = self.state.get_shard_mut(inode).insert_loaded_item(key.clone(), value.clone(), tick);
        self.record_cache_growth(growth);
        Ok(value)
    }

    /// The names from `key` to the end of a prefix in use, if each of them would otherwise need a request for its view.
    fn find_names_to_load(&mut self, key: &Key) -> Result<Option<KeyRange>, Blocked> {
        if key.kind() != Some(KeyKind::DirectoryEntry) {
            return Ok(None);
        }
        let required = get_required_range(key);
        let needs_name_view =
            self.state.items.views().get(&required).and_then(|slot| slot.view.get()).is_some_and(|view| {
                let reader = ViewReader::new(&self.shared.nodes, view);
                reader.needs_name_view(key)
                    && !reader.has_name_trees(parse_item_key(key).inode, NAME_LOAD_TREE_LIMIT)
            });
        if !needs_name_view {
            return Ok(None);
        }
        let State { locks, predictor, .. } = self.get_exclusive_state()?;
        let prefix = predictor.predict_name_loads(key);
        let names = prefix.map(|prefix| {
            locks.held().extend_readable_range(&required, &KeyRange::new(key.clone(), prefix.end))
        });
        Ok(names.filter(|names| !locks.unpublished().has_mark(names)))
    }

    pub(crate) fn scan_values(
        &mut self,
        range: &KeyRange,
        mode: LockMode,
        limit: usize,
    ) -> Result<Vec<(Key, Value)>, Blocked> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        self.lock_range(get_required_scan_range(range), mode.union(LockMode::Shared))?;
        let tick = self.state.process.tick();
        self.state.get_shard(&range.start).scan(&self.writes, range, limit, tick).map_err(|start| {
            self.request_range_load(
                KeyRange::new(start, range.end.clone()),
                limit.max(MIN_SCAN_LOAD_COUNT),
                Load::Range,
            )
        })
    }

    /// `create_load` is `Load::Range` or `Load::Chunks`.
    pub(crate) fn request_range_load(
        &mut self,
        keys: KeyRange,
        limit: usize,
        create_load: fn(KeyRange, usize, Arc<ViewSlot>) -> Load,
    ) -> Blocked {
        // The load for one chunk of a read also finds the following chunks.
        if self
            .misses
            .loads
            .iter()
            .any(|load| matches!(load, Load::Range(loaded, ..) | Load::Chunks(loaded, ..) if loaded.contains_range(&keys)))
        {
            return Blocked;
        }
        self.add_view_load(&get_required_scan_range(&keys), |slot| create_load(keys, limit, slot))
    }

    fn read_directory_time(
        &mut self,
        key: &Key,
        mode: LockMode,
    ) -> Result<Option<DirectoryTimeValue>, Blocked> {
        let directory = parse_item_key(key).inode;
        let unlocked = self.context.as_ref().and_then(|context| context.unlocked_times.get(&directory));
        let mut value = match unlocked.filter(|_| mode == LockMode::Shared).cloned() {
            Some(UnlockedTime::Read(value)) => value,
            Some(UnlockedTime::Unread { view, written }) => {
                return Err(self.request_load(|_| Load::UnlockedTime { directory, view, written }));
            }
            None => {
                self.lock_key(key, mode.union(LockMode::Shared))?;
                let tick = self.state.process.tick();
                self.state.get_shard(key).get_committed(key, tick).map_or_else(|| self.load_item(key), Ok)?
            }
        };
        let shard = self.state.get_shard(key);
        if let Some(written) = self.writes.get(key).or_else(|| shard.get_uncommitted(key)) {
            value = choose_newer_time(value, written.value.clone());
        }
        Ok(value.as_ref().map(decode_directory_time).inspect(|time| self.state.observe_time(time.ctime)))
    }

    /// Locks a directory time exclusively, and returns a sequence above that of every version of it.
    fn choose_superseding_ctime(&mut self, key: &Key) -> Result<HybridTime, Blocked> {
        let previous = self.read_directory_time(key, LockMode::Exclusive)?;
        let ctime = self.read_clock().max(previous.map_or(0, |time| time.ctime + 1));
        self.state.observe_time(ctime);
        Ok(ctime)
    }

    pub(crate) fn buffer_directory_time(&mut self, key: Key, time: DirectoryTimeValue) {
        self.buffer_write(key, Some(time.encode()), Some(time.ctime));
    }

    fn buffer_write(&mut self, key: Key, value: Option<Bytes>, ctime: Option<HybridTime>) {
        self.buffer_change(key, Change { value, ctime, ..Change::default() });
    }

    pub(crate) fn buffer_change(&mut self, key: Key, change: Change) {
        assert!(key.as_bytes().len() < MAX_KEY_BYTES, "key is too long (key={key})");
        self.writes.insert(key, Change { uses_delete_credit: self.uses_delete_credit, ..change });
    }
}
