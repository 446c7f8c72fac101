//! Directory listing.
//!
//! A listing resumes after the last name that it returned, whether or not that name still exists, so it returns
//! each unchanged name exactly once. [`Directory`] translates the numeric offsets of `readdir` to such names.

use std::ffi::{OsStr, OsString};
use std::ops::Range;

use logmerge_client::{ListingState, LockMode, Operation};
use logmerge_format::{InodeNumber, Key, KeyKind, KeyRange};
use parking_lot::Mutex;

use crate::cursors::DOT_ENTRY_COUNT;
use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::spill_log::{Reservation, SpillAccount};
use crate::stream_cursors::StreamCursors;
use crate::xattr::extract_name;
use crate::{Attributes, DirectoryEntry, Error, FileSystem, FileType, InodePin, Result};

/// Entries that one operation reads.
pub(crate) const LIST_BATCH_COUNT: usize = 1024;

/// The keys of the entries of `directory` that follow `after_name`.
pub(crate) fn build_listing_range(directory: InodeNumber, after_name: Option<&OsStr>) -> Result<KeyRange> {
    let mut range = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
    if let Some(name) = after_name {
        range.start = Entry::build_key(directory, name)?.to_successor();
    }
    Ok(range)
}

pub(crate) fn decode_directory_entry(key: &Key, value: &[u8]) -> Result<DirectoryEntry> {
    let Entry { inode, file_type } = Entry::decode(value)?;
    Ok(DirectoryEntry { name: extract_name(key), inode, file_type })
}

impl FileSystem {
    /// Returns the first `limit` entries after `after_name`, in byte order, without `.` and `..`.
    pub async fn list_entries(
        &self,
        directory: InodeNumber,
        after_name: Option<&OsStr>,
        limit: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        let mut entries =
            self.read_listing(directory, after_name, limit, &mut ListingState::default()).await?.entries;
        entries.truncate(limit);
        Ok(entries)
    }

    /// Like `list_entries`, but may return more than `min_count` entries.
    async fn read_listing(
        &self,
        directory: InodeNumber,
        after_name: Option<&OsStr>,
        min_count: usize,
        state: &mut ListingState,
    ) -> Result<Listing> {
        let mut range = build_listing_range(directory, after_name)?;
        let mut listing = Listing { after_name: after_name.map(OsStr::to_owned), ..Listing::default() };
        while listing.entries.len() < min_count && !listing.is_complete {
            let batch_count = LIST_BATCH_COUNT.min(min_count - listing.entries.len());
            let check = |operation: &mut Operation<'_>| Inode::load_directory(operation, directory).map(drop);
            let batch = self.shared.client.list_entries(&range, batch_count, state, check).await?;
            for (key, value) in &batch.items {
                listing.entries.push(decode_directory_entry(key, value)?);
            }
            listing.is_uncached |= batch.is_uncached;
            match batch.next_key {
                Some(key) => range.start = key,
                None => listing.is_complete = true,
            }
        }
        Ok(listing)
    }

    /// `opendir`. The stream [pins](InodePin) the directory. After its removal, reading entries fails with `ENOENT`.
    pub async fn open_directory(&self, inode: InodeNumber) -> Result<Directory> {
        self.run(|operation| {
            ensure(Inode::load(operation, inode, LockMode::Shared)?.is_directory(), libc::ENOTDIR)?;
            Ok(operation.open_inode(inode)?)
        })
        .await?;
        Ok(Directory {
            file_system: self.clone(),
            pin: InodePin::new(self, inode),
            cursors: StreamCursors::new(
                self.get_spill_account(),
                self.environment().executor,
                self.shared.runtime.clone(),
            ),
            listing_state: Mutex::default(),
            next_offsets: Mutex::default(),
            readahead: Mutex::default(),
        })
    }

    fn get_spill_account(&self) -> SpillAccount {
        SpillAccount { store: self.shared.spill_store.clone(), uid: self.caller.uid }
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

fn convert_cursor_error(error: std::io::Error) -> Error {
    Error::new(libc::EIO, format!("reading a directory stream's temporary file failed: {error}"))
}

/// An open directory stream. An offset identifies a position between two names. In a first, sequential listing it is the
/// number of entries before that position, `.` and `..` included.
pub struct Directory {
    file_system: FileSystem,
    pin: InodePin,
    cursors: StreamCursors,
    listing_state: Mutex<ListingState>,
    /// The offsets that continue the listing: those of the last entries returned, of which the caller may use only some.
    next_offsets: Mutex<Range<u64>>,
    /// The last batch, if the item cache lacks it because other clients write the directory.
    readahead: Mutex<Option<(Listing, Reservation)>>,
}

impl Directory {
    /// The directory's inode number.
    pub fn inode(&self) -> InodeNumber {
        self.pin.inode()
    }

    /// The current attributes, except that mtime and ctime may omit changes to entries.
    pub async fn get_walk_attributes(&self) -> Result<Attributes> {
        self.file_system
            .run(|operation| Ok(Inode::load(operation, self.inode(), LockMode::Shared)?.to_attributes()))
            .await
    }

    /// Returns up to `limit` entries (1,024 at most) from `offset`, each with the offset that follows it. An empty result
    /// is the end. Reading from offset 0 may invalidate earlier offsets, as `rewinddir` does.
    pub async fn read_entries(&self, offset: u64, limit: usize) -> Result<Vec<(DirectoryEntry, u64)>> {
        let (directory, limit) = (self.inode(), limit.min(LIST_BATCH_COUNT));
        let mut entries = Vec::new();
        if offset < DOT_ENTRY_COUNT || !self.next_offsets.lock().contains(&offset) {
            // `rewinddir` and `seekdir` show the current entries.
            *self.listing_state.lock() = ListingState::default();
            *self.readahead.lock() = None;
        }
        if offset < DOT_ENTRY_COUNT {
            self.cursors.record_rewind().await.map_err(convert_cursor_error)?;
            let dot_entries = [(".", directory, 1), ("..", self.file_system.get_parent(directory).await?, 2)];
            for (name, inode, next_offset) in dot_entries.into_iter().skip(offset as usize).take(limit) {
                entries.push((
                    DirectoryEntry { name: name.into(), inode, file_type: FileType::Directory },
                    next_offset,
                ));
            }
        }
        // An offset that this stream has not returned counts entries.
        loop {
            let last_offset = self.cursors.lock_cursors().await.last_offset();
            if last_offset >= offset {
                break;
            }
            if self.read_batch(last_offset, LIST_BATCH_COUNT).await?.is_empty() {
                return Ok(entries);
            }
        }
        entries.extend(self.read_batch(offset.max(DOT_ENTRY_COUNT), limit - entries.len()).await?);
        if entries.len() < limit && entries.last().is_some_and(|(_, offset)| *offset == DOT_ENTRY_COUNT) {
            // The directory is empty, and the caller finds its end in one further call.
            *self.next_offsets.lock() = DOT_ENTRY_COUNT..DOT_ENTRY_COUNT + 1;
        }
        Ok(entries)
    }

    async fn read_batch(&self, offset: u64, limit: usize) -> Result<Vec<(DirectoryEntry, u64)>> {
        let cursor = self.cursors.get_cursor(offset).await.map_err(convert_cursor_error)?;
        let cursor = cursor.ok_or_else(|| {
            Error::new(libc::EINVAL, format!("directory offset was discarded (offset={offset})"))
        })?;
        let after_name = (!cursor.is_empty()).then_some(cursor.as_os_str());
        let limit = self.cursors.lock_cursors().await.limit_batch_count(limit);
        let entries = self.list_entries(after_name, limit).await?;
        let names: Vec<_> = entries.iter().map(|entry| entry.name.as_os_str()).collect();
        let offsets =
            self.cursors.record_batch(offset, &cursor, &names).await.map_err(convert_cursor_error)?;
        *self.next_offsets.lock() = offsets.clone();
        Ok(entries.into_iter().zip(offsets).collect())
    }

    async fn list_entries(&self, after_name: Option<&OsStr>, limit: usize) -> Result<Vec<DirectoryEntry>> {
        if let Some(entries) =
            self.readahead.lock().as_ref().and_then(|(listing, _)| listing.get_entries(after_name, limit))
        {
            return Ok(entries);
        }
        let mut state = self.listing_state.lock().clone();
        let mut listing = self.file_system.read_listing(self.inode(), after_name, limit, &mut state).await?;
        *self.listing_state.lock() = state;
        let name_bytes = listing.entries.iter().map(|entry| entry.name.len()).sum::<usize>();
        let size_bytes = name_bytes + listing.entries.capacity() * size_of::<DirectoryEntry>();
        *self.readahead.lock() = None;
        if listing.is_uncached
            && let Some(reservation) = self.file_system.get_spill_account().reserve_memory(size_bytes)
        {
            let entries = listing.entries.iter().take(limit).cloned().collect();
            *self.readahead.lock() = Some((listing, reservation));
            return Ok(entries);
        }
        listing.entries.truncate(limit);
        Ok(listing.entries)
    }
}
