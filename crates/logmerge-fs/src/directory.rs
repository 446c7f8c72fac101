//! Directory listing.
//!
//! A listing resumes after the last name that it returned, whether or not that name still exists, so it returns
//! each unchanged name exactly once. [`Directory`] translates the numeric offsets of `readdir` to such names.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::PathBuf;

use logmerge_client::Operation;
use logmerge_format::{InodeNumber, KeyKind, KeyRange};
use parking_lot::Mutex;

use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::xattr::extract_name;
use crate::{Attributes, DirectoryEntry, Error, FileSystem, FileType, Result};

/// Entries that one operation reads.
const LIST_BATCH_COUNT: usize = 1024;
/// `.` and `..` come first.
const DOT_ENTRY_COUNT: u64 = 2;
/// Offsets within this distance of the latest always keep their names. It exceeds a batch, so a sequential
/// reader never needs any other.
const RECENT_OFFSET_COUNT: u64 = 2 * LIST_BATCH_COUNT as u64;
/// Names that an open directory keeps: at most 8,192 x 255 bytes.
const MAX_CURSOR_COUNT: usize = 4 * RECENT_OFFSET_COUNT as usize;

impl FileSystem {
    /// Returns the first `limit` entries after `after_name`, in byte order, without `.` and `..`.
    pub async fn list_entries(
        &self,
        directory: InodeNumber,
        after_name: Option<&OsStr>,
        limit: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        let mut entries = self.read_listing(directory, after_name, limit).await?.entries;
        entries.truncate(limit);
        Ok(entries)
    }

    /// Like `list_entries`, but may return more than `min_count` entries.
    async fn read_listing(
        &self,
        directory: InodeNumber,
        after_name: Option<&OsStr>,
        min_count: usize,
    ) -> Result<Listing> {
        let mut range = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        if let Some(name) = after_name {
            range.start = Entry::build_key(directory, name)?.to_successor();
        }
        let mut listing = Listing { after_name: after_name.map(OsStr::to_owned), ..Listing::default() };
        while listing.entries.len() < min_count && !listing.is_complete {
            let batch_count = LIST_BATCH_COUNT.min(min_count - listing.entries.len());
            let check = |operation: &mut Operation<'_>| Inode::load_directory(operation, directory).map(drop);
            let batch = self.shared.client.list_entries(&range, batch_count, check).await?;
            for (key, value) in &batch.items {
                let Entry { inode, file_type } = Entry::decode(value)?;
                listing.entries.push(DirectoryEntry { name: extract_name(key), inode, file_type });
            }
            listing.is_uncached |= batch.is_uncached;
            match batch.next_key {
                Some(key) => range.start = key,
                None => listing.is_complete = true,
            }
        }
        Ok(listing)
    }

    /// `opendir`.
    pub async fn open_directory(&self, inode: InodeNumber) -> Result<Directory> {
        let attributes =
            self.run(|operation| Ok(Inode::load_directory(operation, inode)?.to_attributes())).await?;
        Ok(Directory {
            file_system: self.clone(),
            attributes,
            cursors: Mutex::default(),
            readahead: Mutex::default(),
        })
    }

    /// Returns the path of `directory`, relative to the root. Lists the parent of each ancestor whose name
    /// `guess_name` does not return. Not atomic: during a rename it may fail with `ENOENT`.
    pub async fn find_directory_path(
        &self,
        mut directory: InodeNumber,
        guess_name: impl Fn(InodeNumber) -> Option<OsString>,
    ) -> Result<PathBuf> {
        let mut names = Vec::new();
        while directory != InodeNumber::ROOT {
            ensure(names.len() < libc::PATH_MAX as usize, libc::ENAMETOOLONG)?;
            let parent = self.get_parent(directory).await?;
            names.push(match guess_name(directory) {
                Some(name) if self.lookup_inode(parent, &name).await == Ok(directory) => name,
                _ => self.find_name(parent, directory).await?,
            });
            directory = parent;
        }
        Ok(names.into_iter().rev().collect())
    }

    async fn find_name(&self, parent: InodeNumber, inode: InodeNumber) -> Result<OsString> {
        let mut after_name = None;
        loop {
            let mut entries = self.list_entries(parent, after_name.as_deref(), LIST_BATCH_COUNT).await?;
            if let Some(index) = entries.iter().position(|entry| entry.inode == inode) {
                return Ok(entries.swap_remove(index).name);
            }
            after_name = Some(entries.pop().ok_or(Error::from_errno(libc::ENOENT))?.name);
        }
    }

    /// Returns the `..` of a directory.
    pub async fn get_parent(&self, directory: InodeNumber) -> Result<InodeNumber> {
        self.run(|operation| Ok(Inode::load_directory(operation, directory)?.parent())).await
    }
}

/// Consecutive entries of a directory.
#[derive(Default)]
struct Listing {
    after_name: Option<OsString>,
    entries: Vec<DirectoryEntry>,
    /// No entry follows `entries`.
    is_complete: bool,
    is_uncached: bool,
}

impl Listing {
    /// Returns up to `limit` entries after `after_name`, or `None` if the listing does not tell which follow it.
    fn get_entries(&self, after_name: Option<&OsStr>, limit: usize) -> Option<Vec<DirectoryEntry>> {
        let following =
            &self.entries[self.entries.partition_point(|entry| Some(&*entry.name) <= after_name)..];
        (self.after_name.as_deref() <= after_name && (self.is_complete || !following.is_empty()))
            .then(|| following.iter().take(limit).cloned().collect())
    }
}

/// For some offsets, the name of the entry before that offset.
#[derive(Default)]
struct Cursors {
    names: BTreeMap<u64, OsString>,
    /// Distant offsets are kept only if they are multiples of `1 << stride_shift`.
    stride_shift: u32,
}

impl Cursors {
    fn insert(&mut self, offset: u64, name: OsString) {
        self.names.insert(offset, name);
        if self.names.len() > MAX_CURSOR_COUNT {
            // Dropping a quarter at once keeps the cost per insert constant.
            while self.retain_near(offset) > MAX_CURSOR_COUNT / 4 * 3 {
                self.stride_shift += 1;
            }
        }
    }

    /// Returns the number of names that remain.
    fn retain_near(&mut self, latest_offset: u64) -> usize {
        self.names.retain(|offset, _| {
            offset.abs_diff(latest_offset) <= RECENT_OFFSET_COUNT
                || offset.trailing_zeros() >= self.stride_shift
        });
        self.names.len()
    }

    /// The nearest known position at or before `offset`.
    fn find_nearest(&self, offset: u64) -> (u64, Option<OsString>) {
        let nearest = self.names.range(..=offset).next_back();
        nearest.map_or((DOT_ENTRY_COUNT, None), |(offset, name)| (*offset, Some(name.clone())))
    }
}

/// An open directory stream. An offset is the number of entries before a position, `.` and `..` included.
pub struct Directory {
    file_system: FileSystem,
    attributes: Attributes,
    cursors: Mutex<Cursors>,
    /// Kept only while other clients write the directory, since each read would revoke them all.
    readahead: Mutex<Option<Listing>>,
}

impl Directory {
    /// The attributes when the directory was opened, as [`FileSystem::lookup_for_walk`] reports them.
    pub fn initial_attributes(&self) -> Attributes {
        self.attributes
    }

    /// Returns up to `limit` entries (1,024 at most) from `offset`. An empty result is the end.
    ///
    /// Seeking more than 2,048 entries back in a directory of over 8,192 counts entries from a nearby name, so
    /// the position shifts by the entries added or removed in between.
    pub async fn read_entries(&self, offset: u64, limit: usize) -> Result<Vec<DirectoryEntry>> {
        let (directory, limit) = (self.attributes.inode, limit.min(LIST_BATCH_COUNT));
        let mut entries = Vec::new();
        if offset < DOT_ENTRY_COUNT {
            // `rewinddir` shows the current entries.
            *self.readahead.lock() = None;
            let dot_entries = [(".", directory), ("..", self.file_system.get_parent(directory).await?)];
            for (name, inode) in dot_entries.into_iter().skip(offset as usize).take(limit) {
                entries.push(DirectoryEntry { name: name.into(), inode, file_type: FileType::Directory });
            }
        }
        let (mut position, mut after_name) = self.cursors.lock().find_nearest(offset);
        while position < offset {
            let skip_count = (offset - position).min(LIST_BATCH_COUNT as u64) as usize;
            let mut skipped =
                self.file_system.list_entries(directory, after_name.as_deref(), skip_count).await?;
            position += skipped.len() as u64;
            let Some(last) = skipped.pop() else { return Ok(entries) };
            after_name = Some(last.name);
        }
        let listed = self.list_entries(after_name.as_deref(), limit - entries.len()).await?;
        let mut cursors = self.cursors.lock();
        for (entry, next_offset) in listed.into_iter().zip(position + 1..) {
            cursors.insert(next_offset, entry.name.clone());
            entries.push(entry);
        }
        Ok(entries)
    }

    async fn list_entries(&self, after_name: Option<&OsStr>, limit: usize) -> Result<Vec<DirectoryEntry>> {
        if let Some(entries) =
            self.readahead.lock().as_ref().and_then(|listing| listing.get_entries(after_name, limit))
        {
            return Ok(entries);
        }
        let mut listing = self.file_system.read_listing(self.attributes.inode, after_name, limit).await?;
        if !listing.is_uncached {
            listing.entries.truncate(limit);
            return Ok(listing.entries);
        }
        Ok(self.readahead.lock().insert(listing).entries.iter().take(limit).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursors_stay_bounded_and_keep_recent_offsets() {
        let mut cursors = Cursors::default();
        let last_offset = 1_000_000;
        for offset in DOT_ENTRY_COUNT + 1..=last_offset {
            cursors.insert(offset, offset.to_string().into());
            assert!(cursors.names.len() <= MAX_CURSOR_COUNT);
        }
        for offset in last_offset - RECENT_OFFSET_COUNT..=last_offset {
            assert_eq!(cursors.find_nearest(offset), (offset, Some(offset.to_string().into())));
        }
        assert!(500_001 - cursors.find_nearest(500_001).0 <= 512);
    }
}
