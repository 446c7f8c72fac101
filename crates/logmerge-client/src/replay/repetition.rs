//! Repeats the steps of one record, within one operation.

use bytes::Bytes;
use logmerge_format::{CHUNK_BYTES, EntryValue, Extent, FixedValue, InodeNumber, InodeValue, Key, KeyKind};
use logmerge_rpc::messages::LockMode;
use logmerge_runtime::HashSet;

use super::steps::{Fingerprint, Step};
use crate::keys::parse_item_key;
use crate::{Blocked, Operation};

/// Why a record was not repeated.
#[derive(Debug, PartialEq)]
pub(super) enum Conflict {
    Blocked,
    /// A read returns something else. The key is absent if the log lacks the answer.
    ChangedRead(Option<Key>),
    /// This open file without a name has been deleted. That is no change by a program.
    SweptFile(InodeNumber),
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
    pub created_keys: Vec<Key>,
    /// Each with its new entry.
    pub moved_directories: Vec<(InodeNumber, Key)>,
    pub inodes_with_new_owner: Vec<InodeNumber>,
}

pub(super) struct Repetition<'a, 'b> {
    operation: &'a mut Operation<'b>,
    /// The items that the replay has created, and the times of the directories that it has changed.
    created_keys: &'a HashSet<Key>,
    effects: Effects,
}

impl<'a, 'b> Repetition<'a, 'b> {
    pub fn repeat_steps(
        operation: &'a mut Operation<'b>,
        steps: &[Step],
        created_keys: &'a HashSet<Key>,
    ) -> Result<Effects, Conflict> {
        let mut repetition = Self { operation, created_keys, effects: Effects::default() };
        steps.iter().try_for_each(|step| repetition.repeat_step(step))?;
        Ok(repetition.effects)
    }

    fn repeat_step(&mut self, step: &Step) -> Result<(), Conflict> {
        match *step {
            Step::Read { ref key, mode, fingerprint } => self.check_item(key, mode, fingerprint)?,
            Step::EndCaching { inode, fingerprint } => {
                self.check_item(&Key::for_inode(inode), LockMode::Shared, fingerprint)?
            }
            Step::Scan(ref scan) => {
                if Fingerprint::for_items(&self.operation.scan(&scan.range, scan.mode, scan.limit)?)
                    != scan.fingerprint
                {
                    return Err(Conflict::ChangedRead(Some(scan.range.start.clone())));
                }
            }
            Step::CheckClosed(inode) => {
                if self.operation.is_open_elsewhere(inode)? {
                    return Err(Conflict::ChangedRead(Some(Key::for_inode(inode))));
                }
            }
            Step::UnknownAnswer | Step::UnknownCachedAnswer => return Err(Conflict::ChangedRead(None)),
            Step::UseDeleteCredit => self.operation.use_delete_credit(),
            Step::Put(ref key, ref value) => {
                self.inspect_put(key, value)?;
                self.operation.put(key.clone(), value.clone())?
            }
            Step::Delete(ref key) => {
                self.effects.is_destructive |= !self.is_created(key) && key.kind() != Some(KeyKind::Orphan);
                self.operation.delete(key.clone())?
            }
            // With a new time, since another client may have seen a later one than the original.
            Step::TouchDirectory(directory) => {
                self.effects.created_keys.push(Key::for_directory_time(directory));
                self.operation.touch_directory(directory)?
            }
            Step::SetDirectoryMtime(directory, mtime) => {
                self.effects.created_keys.push(Key::for_directory_time(directory));
                self.operation.set_directory_mtime(directory, mtime)?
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

    /// Whether the item, or the file of a chunk, did not exist before the replay.
    fn is_created(&self, key: &Key) -> bool {
        let key = key.to_lock_key();
        self.created_keys.contains(&key) || self.effects.created_keys.contains(&key)
    }

    fn check_item(&mut self, key: &Key, mode: LockMode, expected: Fingerprint) -> Result<(), Conflict> {
        let value = match key.kind() {
            // The replay has given it another time. No time is promised for a directory with several writers.
            Some(KeyKind::DirectoryTime) if self.is_created(key) => return Ok(()),
            Some(KeyKind::DirectoryTime) => {
                self.operation.get_directory_time(parse_item_key(key).inode)?.map(|time| time.encode())
            }
            _ => self.operation.get(key, mode)?,
        };
        let is_deleted = |bytes: &Bytes| {
            InodeValue::decode(bytes).is_ok_and(|inode| inode.flags & InodeValue::DELETION_PENDING != 0)
        };
        if Fingerprint::for_item(key, value.as_ref()) == expected {
            Ok(())
        } else if expected.is_of_orphan() && value.as_ref().is_none_or(is_deleted) {
            Err(Conflict::SweptFile(parse_item_key(key).inode))
        } else {
            Err(Conflict::ChangedRead(Some(key.clone())))
        }
    }

    fn inspect_put(&mut self, key: &Key, value: &Bytes) -> Result<(), Blocked> {
        if key.kind() == Some(KeyKind::DirectoryEntry)
            && let Ok(entry) = EntryValue::decode(value)
            && entry.is_directory()
            && self.operation.get(&Key::for_inode(InodeNumber(entry.inode)), LockMode::Exclusive)?.is_some()
        {
            self.effects.moved_directories.push((InodeNumber(entry.inode), key.clone()));
        }
        let Some(old_value) = self.operation.get(key, LockMode::Exclusive)? else {
            self.effects.created_keys.push(key.clone());
            return Ok(());
        };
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
        Ok(())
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

/// Adds the locks and items of `step` to those that a blocked operation obtains.
pub(super) fn declare_step(operation: &mut Operation<'_>, step: &Step) {
    match step {
        Step::Read { key, mode, .. } if key.kind() != Some(KeyKind::DirectoryTime) => {
            operation.declare_read(key, *mode)
        }
        Step::EndCaching { inode, .. } => operation.declare_read(&Key::for_inode(*inode), LockMode::Shared),
        Step::Put(key, _) | Step::WriteChunk { key, .. } => operation.declare_read(key, LockMode::Exclusive),
        Step::TouchDirectory(directory) => {
            operation.declare_lock(&Key::for_directory_time(*directory), LockMode::ConcurrentWrite)
        }
        _ => {}
    }
}
