//! Repeats the steps of one record, within one operation.
//!
//! A project can have been created or removed since the fence. So unless the record has read project states, it writes no logged one:
//! an existing inode keeps its own, a new one inherits its directory's, and the listener applies the rules for a new name.

use std::collections::BTreeSet;

use bytes::Bytes;
use logmerge_format::{
    CHUNK_BYTES, DirectoryTimeValue, EntryValue, Extent, FixedValue, InodeNumber, InodeValue, Key, KeyKind,
    KeyRange, ProjectId, Timestamp,
};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::{HashMap, HashSet};

use super::advanced_times::AdvancedTimes;
use crate::keys::parse_item_key;
use crate::operation_log::{Fingerprint, Step, decode_inode};
use crate::{Blocked, Operation};

/// Why a record was not repeated.
#[derive(Debug, PartialEq)]
pub(super) enum Conflict {
    Blocked,
    /// A read returns something else.
    ChangedRead(Key),
    /// This open file without a name has been deleted. That is no change by a program.
    SweptFile(InodeNumber),
    /// The record moves this directory across the boundary of a new project.
    ProjectBoundary(InodeNumber),
    /// The record removes or overwrites committed data.
    Destructive,
}

impl From<Blocked> for Conflict {
    fn from(_: Blocked) -> Self {
        Self::Blocked
    }
}

/// What the repetition of a record has done, apart from its writes.
#[derive(Default)]
pub(super) struct Effects {
    pub is_destructive: bool,
    /// No other client can have missed these writes or earlier ones.
    pub is_unseen: bool,
    pub created_keys: Vec<Key>,
    pub keeps_logged_time: Vec<(InodeNumber, bool)>,
    pub times: AdvancedTimes,
    pub orphaned_inode: Option<InodeNumber>,
    /// Each with its new entry.
    pub moved_directories: Vec<(InodeNumber, Key)>,
    pub inodes_with_new_owner: Vec<InodeNumber>,
}

/// What the repetition of a record depends on, apart from the items.
#[derive(Default)]
pub(super) struct ReplayContext {
    /// The items that the replay has created, and that cannot be the only copy of committed data. An item can be that once the replay
    /// has made a destructive change, or another client has seen it.
    created_keys: BTreeSet<Key>,
    pub times: AdvancedTimes,
    /// Whether the logged times of a directory are later than the one that the replay has found.
    keeps_logged_time: HashMap<InodeNumber, bool>,
    /// The inodes that a record has deleted, and that another client has opened since.
    orphaned_inodes: HashSet<InodeNumber>,
}

impl ReplayContext {
    pub fn apply_effects(&mut self, effects: &mut Effects) {
        self.created_keys.extend(effects.created_keys.drain(..));
        if effects.is_destructive {
            self.created_keys.clear();
        }
        self.times.append(std::mem::take(&mut effects.times));
        self.keeps_logged_time.extend(effects.keeps_logged_time.drain(..));
        self.orphaned_inodes.extend(effects.orphaned_inode);
    }

    /// Call it after another fence, during which other clients can have seen the created items and later times.
    pub fn record_fence(&mut self) {
        self.created_keys.clear();
        self.keeps_logged_time.clear();
    }

    pub fn record_release(&mut self, range: &KeyRange) {
        self.created_keys.extract_if(range.to_std_range(), |_| true).for_each(drop);
    }

    /// Whether no other client has given `directory` a time after the `logged` one.
    pub fn is_latest_time(
        &self,
        operation: &mut Operation<'_>,
        directory: InodeNumber,
        logged: DirectoryTimeValue,
    ) -> Result<bool, Blocked> {
        let Some(stored) = operation.get_directory_time(directory)? else { return Ok(true) };
        let key = Key::for_directory_time(directory);
        let fingerprint = Fingerprint::for_item(&key, Some(&stored.encode()));
        Ok(stored.ctime < logged.ctime || self.times.find_logged_fingerprint(&key, fingerprint).is_some())
    }
}

pub(super) struct Repetition<'a, 'b> {
    operation: &'a mut Operation<'b>,
    context: &'a ReplayContext,
    /// Of the record.
    index: usize,
    effects: Effects,
    /// Whether the record's project states have been compared, so that the logged ones are written.
    has_read_project_state: bool,
    /// Of the directory that was read last, which is the parent if the record creates an inode.
    inherited_project_id: ProjectId,
    /// The existing inode that was written last, with its previous value. Its new entry follows, if it gets one.
    replaced_inode: Option<(InodeNumber, InodeValue)>,
}

impl<'a, 'b> Repetition<'a, 'b> {
    pub fn repeat_steps(
        operation: &'a mut Operation<'b>,
        steps: &[Step],
        context: &'a ReplayContext,
        index: usize,
    ) -> Result<Effects, Conflict> {
        let mut repetition = Self {
            operation,
            context,
            index,
            effects: Effects::default(),
            has_read_project_state: false,
            inherited_project_id: ProjectId::NONE,
            replaced_inode: None,
        };
        steps.iter().try_for_each(|step| repetition.repeat_step(step))?;
        Ok(repetition.effects)
    }

    fn repeat_step(&mut self, step: &Step) -> Result<(), Conflict> {
        if let Some((inode, key)) = self.effects.orphaned_inode.zip(step.get_written_key())
            && (parse_item_key(&key).inode == inode || key == Key::for_orphan(inode))
        {
            return Ok(());
        }
        match *step {
            Step::Read { ref key, mode, fingerprint } => self.check_item(key, mode, fingerprint)?,
            Step::ReadPermissions { inode, fingerprint } => {
                let key = Key::for_inode(inode);
                let value = self.operation.get(&key, LockMode::Shared)?;
                if Fingerprint::for_file_permissions(&key, value.as_ref()) != Some(fingerprint) {
                    return Err(build_conflict(&key, value.as_ref(), fingerprint));
                }
            }
            Step::ReadProjectState(inode, state) => {
                let key = Key::for_inode(inode);
                let value =
                    self.operation.get(&key, LockMode::Shared)?.and_then(|value| decode_inode(&key, &value));
                if value.is_some_and(|value| value.get_project_state() != state) {
                    return Err(Conflict::ChangedRead(key));
                }
                self.has_read_project_state = true;
            }
            Step::EndCaching { ref key, fingerprint, .. } => {
                self.check_item(key, LockMode::Shared, fingerprint)?
            }
            Step::Scan(ref scan) => {
                if Fingerprint::for_items(&self.operation.scan(&scan.range, scan.mode, scan.limit)?)
                    != scan.fingerprint
                {
                    return Err(Conflict::ChangedRead(scan.range.start.clone()));
                }
            }
            Step::CheckClosed(inode) => {
                if self.operation.is_open_elsewhere(inode)? {
                    self.store_orphan(inode)?;
                }
            }
            Step::AddUid(_) | Step::StartCaching(_) => {}
            Step::UseDeleteCredit => self.operation.use_delete_credit(),
            Step::Put(ref key, ref value) => self.repeat_put(key, value)?,
            Step::Delete(ref key) => {
                self.effects.is_destructive |= !self.is_created(key) && key.kind() != Some(KeyKind::Orphan);
                self.operation.delete(key.clone())?
            }
            Step::TouchDirectory(directory, time) => {
                self.repeat_directory_time(directory, time, LockMode::ConcurrentWrite)?
            }
            Step::SetDirectoryMtime(directory, time) => {
                self.repeat_directory_time(directory, time, LockMode::Exclusive)?
            }
            Step::WriteChunk { ref key, offset, end_offset, ref contents } => {
                self.splice_chunk(key, offset, Extent::Inline(contents.clone()), end_offset)?
            }
            Step::ZeroChunk { ref key, offset, end_offset, length } => {
                self.splice_chunk(key, offset, Extent::Zeros(length as usize), end_offset)?
            }
        }
        Ok(())
    }

    /// Whether the item, or the file of a chunk, is among the created ones.
    fn is_created(&self, key: &Key) -> bool {
        let key = key.to_lock_key();
        self.context.created_keys.contains(&key) || self.effects.created_keys.contains(&key)
    }

    /// Writes the `logged` time, unless another client has written a later one or has missed it. `mode` is exclusive if a program has
    /// chosen the mtime.
    fn repeat_directory_time(
        &mut self,
        directory: InodeNumber,
        logged: DirectoryTimeValue,
        mode: LockMode,
    ) -> Result<(), Blocked> {
        let (key, is_missed) =
            (Key::for_directory_time(directory), self.needs_current_time(directory, false));
        self.operation.lock_key(&key, mode)?;
        let is_latest = match self.context.keeps_logged_time.get(&directory) {
            // The current time would hide a concurrent change by another client from later comparisons.
            Some(&is_latest) if mode != LockMode::Exclusive && !(is_latest && is_missed) => is_latest,
            _ => self.context.is_latest_time(self.operation, directory, logged)?,
        };
        self.effects.keeps_logged_time.push((directory, is_latest));
        if is_latest && !is_missed {
            self.operation.buffer_directory_time(key, logged);
            return Ok(());
        }
        let written = if mode == LockMode::Exclusive {
            self.operation.set_directory_mtime(directory, logged.mtime)?;
            self.operation.lock_directory_time(directory)?.expect("the operation has written the time")
        } else {
            self.operation.touch_directory(directory)?;
            DirectoryTimeValue::for_modification(self.operation.read_clock())
        };
        if is_latest {
            self.effects.times.add_time(directory, logged.ctime.into(), written.ctime.into());
            self.add_advanced_value(&key, &logged.encode(), &written.encode());
        }
        Ok(())
    }

    /// Removes the last link of `inode` instead of deleting it. The record's remaining writes of that inode are skipped.
    fn store_orphan(&mut self, inode: InodeNumber) -> Result<(), Conflict> {
        let key = Key::for_inode(inode);
        let value =
            self.operation.get(&key, LockMode::Exclusive)?.and_then(|bytes| InodeValue::decode(&bytes).ok());
        let Some(value) = value.filter(|value| value.link_count == 1) else {
            return Err(Conflict::ChangedRead(key));
        };
        self.effects.is_destructive |= !self.is_created(&key);
        self.effects.orphaned_inode = Some(inode);
        let ctime = self.operation.read_clock().into();
        self.operation.put(key, InodeValue { link_count: 0, ctime, ..value }.encode())?;
        Ok(self.operation.put(Key::for_orphan(inode), Bytes::new())?)
    }

    fn check_item(&mut self, key: &Key, mode: LockMode, expected: Fingerprint) -> Result<(), Conflict> {
        let inode = parse_item_key(key).inode;
        let value = match key.kind() {
            Some(KeyKind::DirectoryTime) => {
                self.operation.get_directory_time(inode)?.map(|time| time.encode())
            }
            Some(KeyKind::Inode)
                if expected == Fingerprint::ABSENT && self.context.orphaned_inodes.contains(&inode) =>
            {
                return Ok(());
            }
            _ => self.operation.get(key, mode)?,
        };
        if let Some(directory) =
            value.as_ref().and_then(|value| decode_inode(key, value)).filter(InodeValue::is_directory)
        {
            self.inherited_project_id = directory.get_child_project_id();
        }
        let fingerprint = Fingerprint::for_item(key, value.as_ref());
        let mut times = [&self.effects.times, &self.context.times].into_iter();
        if fingerprint == expected
            || times.any(|times| times.find_logged_fingerprint(key, fingerprint) == Some(expected))
        {
            Ok(())
        } else {
            Err(build_conflict(key, value.as_ref(), expected))
        }
    }

    fn repeat_put(&mut self, key: &Key, value: &Bytes) -> Result<(), Conflict> {
        let entry = EntryValue::decode(value).ok().filter(|_| key.kind() == Some(KeyKind::DirectoryEntry));
        if let Some(entry) = entry
            && entry.is_directory()
            && self.operation.get(&Key::for_inode(InodeNumber(entry.inode)), LockMode::Exclusive)?.is_some()
        {
            self.effects.moved_directories.push((InodeNumber(entry.inode), key.clone()));
        }
        let old_value = self.operation.get(key, LockMode::Exclusive)?;
        let value = match decode_inode(key, value) {
            Some(logged) if !self.has_read_project_state => {
                let old = old_value.as_ref().and_then(|value| decode_inode(key, value));
                self.replaced_inode = old.map(|old| (parse_item_key(key).inode, old));
                self.derive_project_state(logged, old).encode()
            }
            _ => value.clone(),
        };
        let value = self.advance_inode_times(key, old_value.as_ref(), value);
        self.inspect_put(key, old_value, &value);
        self.operation.put(key.clone(), value)?;
        if let Some((inode, old)) = self.replaced_inode
            && entry.is_some_and(|entry| InodeNumber(entry.inode) == inode)
            && let Some(listener) = self.operation.shared.get_listener()
        {
            listener
                .repeat_project_update(self.operation, inode, &old, parse_item_key(key).inode)
                .ok_or(Conflict::ProjectBoundary(inode))?;
        }
        Ok(())
    }

    /// Returns the value to write instead of `value`.
    fn advance_inode_times(&mut self, key: &Key, old_value: Option<&Bytes>, value: Bytes) -> Bytes {
        let inode = parse_item_key(key).inode;
        let Some(logged) = decode_inode(key, &value)
            .filter(|logged| self.needs_current_time(inode, logged.mtime == logged.ctime))
        else {
            return value;
        };
        let old_ctime = old_value.and_then(|value| decode_inode(key, value)).map(|old| old.ctime);
        let mut ctime = self.get_written_time(inode, logged.ctime);
        if old_ctime != Some(ctime) {
            ctime = self.operation.read_clock().into();
            self.effects.times.add_time(inode, logged.ctime, ctime);
        }
        let written =
            InodeValue { ctime, mtime: self.get_written_time(inode, logged.mtime), ..logged }.encode();
        self.add_advanced_value(key, &value, &written);
        written
    }

    /// A directory's time item advances only if it was missed, since `tar` fails on a directory that changes while it is read.
    fn needs_current_time(&self, inode: InodeNumber, sets_inode_mtime: bool) -> bool {
        let follows_advanced_time = !self.context.times.is_empty() || !self.effects.times.is_empty();
        sets_inode_mtime && follows_advanced_time
            || self.context.times.contains_inode(inode)
            || self.operation.state.process.replay_gate.has_missed_change(inode, self.index)
    }

    fn get_written_time(&self, inode: InodeNumber, logged: Timestamp) -> Timestamp {
        let mut times = [&self.effects.times, &self.context.times].into_iter();
        times.find_map(|times| times.find_written_time(inode, logged)).unwrap_or(logged)
    }

    fn add_advanced_value(&mut self, key: &Key, logged: &Bytes, written: &Bytes) {
        let [logged, written] = [logged, written].map(|value| Fingerprint::for_item(key, Some(value)));
        self.effects.times.add_value(key, logged, written);
    }

    fn derive_project_state(&self, mut logged: InodeValue, old: Option<InodeValue>) -> InodeValue {
        logged.set_project_id(self.inherited_project_id);
        old.map_or(logged, |old| logged.with_project_state(old.get_project_state()))
    }

    fn inspect_put(&mut self, key: &Key, old_value: Option<Bytes>, value: &Bytes) {
        let Some(old_value) = old_value else { return self.effects.created_keys.push(key.clone()) };
        let is_destructive = match (key.kind(), InodeValue::decode(&old_value), InodeValue::decode(value)) {
            (Some(KeyKind::Inode), Ok(old), Ok(new)) => {
                let has_new_owner = (old.uid, old.gid) != (new.uid, new.gid);
                self.effects.inodes_with_new_owner.extend(has_new_owner.then(|| parse_item_key(key).inode));
                has_new_owner
                    || old.mode != new.mode
                    || old.size_bytes > new.size_bytes
                    || old.link_count > new.link_count
            }
            _ => true,
        };
        self.effects.is_destructive |= is_destructive && !self.is_created(key);
    }

    fn splice_chunk(
        &mut self,
        key: &Key,
        offset: u32,
        extent: Extent,
        end_offset: u32,
    ) -> Result<(), Blocked> {
        if !self.is_created(key) {
            // An operation stores the inode after the chunks, so this is the old size.
            let inode = self.operation.get(&key.to_lock_key(), LockMode::Exclusive)?;
            let size_bytes =
                inode.and_then(|bytes| InodeValue::decode(&bytes).ok()).map(|inode| inode.size_bytes);
            let chunk_offset = parse_item_key(key).parse_numeric_suffix().unwrap_or(0) * CHUNK_BYTES as u64;
            self.effects.is_destructive |=
                size_bytes.is_none_or(|size| chunk_offset + u64::from(offset) < size);
        }
        self.operation.splice_chunk(key.clone(), offset as usize, extent, end_offset as usize).map(drop)
    }
}

/// For an item whose `value` is not the `expected` one.
fn build_conflict(key: &Key, value: Option<&Bytes>, expected: Fingerprint) -> Conflict {
    let is_deleted = |bytes: &Bytes| {
        InodeValue::decode(bytes).is_ok_and(|inode| inode.flags & InodeValue::DELETION_PENDING != 0)
    };
    if expected.is_of_orphan() && value.is_none_or(is_deleted) {
        Conflict::SweptFile(parse_item_key(key).inode)
    } else {
        Conflict::ChangedRead(key.clone())
    }
}

/// Adds the locks and items of `step` to those that a blocked operation obtains.
pub(super) fn declare_step(operation: &mut Operation<'_>, step: &Step) {
    match step {
        Step::Read { key, mode, .. } if key.kind() != Some(KeyKind::DirectoryTime) => {
            operation.declare_read(key, *mode)
        }
        Step::EndCaching { key, .. } => operation.declare_read(key, LockMode::Shared),
        Step::ReadPermissions { inode, .. } => {
            operation.declare_read(&Key::for_inode(*inode), LockMode::Shared)
        }
        Step::Put(key, _) | Step::WriteChunk { key, .. } => operation.declare_read(key, LockMode::Exclusive),
        Step::TouchDirectory(directory, _) => {
            operation.declare_lock(&Key::for_directory_time(*directory), LockMode::ConcurrentWrite)
        }
        _ => {}
    }
}
