//! An in-memory disk. Files are sparse, and share unchanged pages with their images.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use crate::{Disk, DiskFile};

const SECTOR_BYTES: usize = 512;
const PAGE_BYTES: usize = 4096;
const ZERO_PAGE: Page = [0; PAGE_BYTES];

type Page = [u8; PAGE_BYTES];

/// Splits a byte range of a file into `(page_index, range in the page, range in the caller's buffer)`.
fn split_into_pages(
    offset: u64,
    length_bytes: usize,
) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + length_bytes);
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page_index| {
        let page_start = page_index * PAGE_BYTES;
        let (first, last) = (start.max(page_start), end.min(page_start + PAGE_BYTES));
        (page_index, first - page_start..last - page_start, first - start..last - start)
    })
}

/// Bytes past `length_bytes` are zero.
#[derive(Clone, Default)]
struct FileContents {
    pages: BTreeMap<usize, Arc<Page>>,
    length_bytes: u64,
    /// The contents, at the last sync, of each page that has changed since. `None` is a hole.
    synced_pages: BTreeMap<usize, Option<Arc<Page>>>,
    synced_length_bytes: u64,
    /// The contents on disk of each clean page whose cached copy differs, as after a failed sync.
    diverged_pages: BTreeMap<usize, Option<Arc<Page>>>,
    unreadable_pages: BTreeSet<usize>,
}

impl FileContents {
    fn allocate_page(&mut self, page_index: usize) -> &mut Page {
        Arc::make_mut(self.pages.entry(page_index).or_insert_with(|| Arc::new(ZERO_PAGE)))
    }

    fn modify_page(&mut self, page_index: usize) -> &mut Page {
        self.synced_pages.extend(self.diverged_pages.remove_entry(&page_index));
        self.synced_pages.entry(page_index).or_insert_with(|| self.pages.get(&page_index).cloned());
        self.allocate_page(page_index)
    }

    fn set_length(&mut self, length_bytes: u64) {
        self.length_bytes = length_bytes;
        let length = length_bytes as usize;
        self.synced_pages.extend(self.diverged_pages.split_off(&length.div_ceil(PAGE_BYTES)));
        for (page_index, page) in self.pages.split_off(&length.div_ceil(PAGE_BYTES)) {
            self.synced_pages.entry(page_index).or_insert(Some(page));
        }
        if self.pages.contains_key(&(length / PAGE_BYTES)) {
            self.modify_page(length / PAGE_BYTES)[length % PAGE_BYTES..].fill(0);
        }
    }

    fn sync(&mut self) {
        self.synced_pages.clear();
        self.synced_length_bytes = self.length_bytes;
    }

    /// Marks the modified pages clean, as Linux does. Those for which `is_lost` returns true are not written.
    fn fail_sync(&mut self, mut is_lost: impl FnMut() -> bool) {
        let modified_pages = self.synced_pages.extract_if(.., |index, _| self.pages.contains_key(index));
        self.diverged_pages.extend(modified_pages.filter(|_| is_lost()));
    }

    fn drop_cached_pages(&mut self) {
        for (page_index, page) in std::mem::take(&mut self.diverged_pages) {
            let valid_bytes = (self.length_bytes as usize - page_index * PAGE_BYTES).min(PAGE_BYTES);
            self.allocate_page(page_index)[..valid_bytes]
                .copy_from_slice(&page.as_deref().unwrap_or(&ZERO_PAGE)[..valid_bytes]);
        }
    }

    /// Reverts each unsynced sector, and the length, for which `is_lost` returns true.
    fn revert_unsynced_writes(&mut self, mut is_lost: impl FnMut() -> bool) {
        self.drop_cached_pages();
        for (page_index, synced_page) in std::mem::take(&mut self.synced_pages) {
            let synced_sectors = synced_page.as_deref().unwrap_or(&ZERO_PAGE).chunks(SECTOR_BYTES);
            for (sector, synced_sector) in
                self.allocate_page(page_index).chunks_mut(SECTOR_BYTES).zip(synced_sectors)
            {
                if is_lost() {
                    sector.copy_from_slice(synced_sector);
                }
            }
        }
        self.set_length(if is_lost() { self.synced_length_bytes } else { self.length_bytes });
        self.sync();
    }
}

/// The durable contents of a disk. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, FileContents>);

struct DiskState {
    files: BTreeMap<String, Arc<Mutex<FileContents>>>,
    random: Xoshiro256PlusPlus,
    /// Rises when the process that uses the disk ends. Files and jobs of earlier generations are invalid.
    generation: u64,
    operation_count: u64,
    failing_operations: Range<u64>,
    fails_next_writeback: bool,
    capacity_bytes: Option<u64>,
    latency: RangeInclusive<Duration>,
    sync_count: u64,
}

impl DiskState {
    fn get_file(&self, name: &str) -> io::Result<Arc<Mutex<FileContents>>> {
        Ok(self.files.get(name).ok_or(Errno::NOENT)?.clone())
    }

    fn get_allocated_bytes(&self) -> u64 {
        self.files.values().map(|file| (file.lock().pages.len() * PAGE_BYTES) as u64).sum()
    }

    fn count_operation(&mut self) -> io::Result<()> {
        let is_failing = self.failing_operations.contains(&self.operation_count);
        self.operation_count += 1;
        if is_failing { Err(Errno::IO.into()) } else { Ok(()) }
    }
}

/// Clones share one disk.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            files: BTreeMap::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            generation: 0,
            operation_count: 0,
            failing_operations: 0..0,
            fails_next_writeback: false,
            capacity_bytes: None,
            latency: Duration::ZERO..=Duration::ZERO,
            sync_count: 0,
        })))
    }

    /// Models the end of the process: open files fail from now on and queued jobs never run. No write is lost.
    pub fn close_files(&self) {
        self.0.lock().generation += 1;
    }

    /// Closes the files and loses all, half or a few of the unsynced sectors of each.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        state.generation += 1;
        for file in state.files.values() {
            let loss_probability = [1.0, 0.5, 0.05][state.random.random_range(0..3)];
            file.lock().revert_unsynced_writes(|| state.random.random_bool(loss_probability));
        }
    }

    /// Returns the synced contents.
    pub fn take_image(&self) -> DiskImage {
        let copy_file = |(name, file): (&String, &Arc<Mutex<FileContents>>)| {
            let mut contents = file.lock().clone();
            contents.revert_unsynced_writes(|| true);
            (name.clone(), contents)
        };
        DiskImage(self.0.lock().files.iter().map(copy_file).collect())
    }

    /// Closes the files and replaces all contents.
    pub fn restore_image(&self, image: &DiskImage) {
        let mut state = self.0.lock();
        state.generation += 1;
        state.files = image
            .0
            .iter()
            .map(|(name, contents)| (name.clone(), Arc::new(Mutex::new(contents.clone()))))
            .collect();
    }

    /// Returns the offsets at which `pattern` occurs in the file `name`.
    pub fn find_bytes(&self, name: &str, pattern: &[u8]) -> io::Result<Vec<u64>> {
        let file = self.open_file(name)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let windows = (0..).zip(bytes.windows(pattern.len()));
        Ok(windows.filter(|(_, window)| *window == pattern).map(|(offset, _)| offset).collect())
    }

    /// Inverts one byte of the file `name`.
    pub fn corrupt_byte(&self, name: &str, offset: u64) -> io::Result<()> {
        let file = self.0.lock().get_file(name)?;
        let mut contents = file.lock();
        if offset >= contents.length_bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        contents.allocate_page(offset as usize / PAGE_BYTES)[offset as usize % PAGE_BYTES] ^= 0xff;
        Ok(())
    }

    /// Inverts one synced byte on the disk, and leaves the cached page intact.
    pub fn corrupt_uncached_byte(&self, name: &str, offset: u64) -> io::Result<()> {
        let file = self.0.lock().get_file(name)?;
        let (mut contents, page_index) = (file.lock(), offset as usize / PAGE_BYTES);
        assert!(!contents.synced_pages.contains_key(&page_index), "the page is dirty (offset={offset})");
        let mut page = **contents.pages.get(&page_index).ok_or(io::ErrorKind::UnexpectedEof)?;
        page[offset as usize % PAGE_BYTES] ^= 0xff;
        contents.diverged_pages.insert(page_index, Some(Arc::new(page)));
        Ok(())
    }

    /// Reads and partial writes of the page at `offset` fail with `EIO`, until a write replaces the whole page.
    pub fn add_bad_sector(&self, name: &str, offset: u64) -> io::Result<()> {
        self.0.lock().get_file(name)?.lock().unreadable_pages.insert(offset as usize / PAGE_BYTES);
        Ok(())
    }

    /// Makes every page readable again, with its earlier contents.
    pub fn remove_bad_sectors(&self) {
        self.0.lock().files.values().for_each(|file| file.lock().unreadable_pages.clear());
    }

    /// After `success_count` more operations, fails the next `failure_count` with `EIO`.
    pub fn inject_errors(&self, success_count: u64, failure_count: u64) {
        let mut state = self.0.lock();
        let first_failure = state.operation_count.saturating_add(success_count);
        state.failing_operations = first_failure..first_failure.saturating_add(failure_count);
        state.fails_next_writeback = false;
    }

    /// Fails the next sync of a modified file with `EIO`, unless `inject_errors` is called first.
    pub fn fail_next_writeback(&self) {
        self.0.lock().fails_next_writeback = true;
    }

    /// Writes that would allocate more than `capacity_bytes` in total fail with `ENOSPC`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Sets the delay before each blocking job. The default is zero.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.0.lock().latency = latency;
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.0.lock().get_allocated_bytes()
    }

    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    pub fn get_sync_count(&self) -> u64 {
        self.0.lock().sync_count
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.0.lock();
        state.count_operation()?;
        Ok(state)
    }

    fn open_handle(&self, state: &DiskState, name: &str, is_cached: bool) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(SimulatedFile {
            is_cached,
            disk: self.clone(),
            generation: state.generation,
            contents: state.get_file(name)?,
        }))
    }
}

impl Disk for SimulatedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_handle(&*self.start_operation()?, name, true)
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.open_handle(&*self.start_operation()?, name, false)?;
        file.sync_data()?;
        self.0.lock().get_file(name)?.lock().drop_cached_pages();
        Ok(file)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.start_operation()?;
        if state.files.contains_key(name) {
            return Err(Errno::EXIST.into());
        }
        state.files.insert(name.to_owned(), Arc::default());
        self.open_handle(&state, name, true)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let file = state.files.remove(old_name).ok_or(Errno::NOENT)?;
        state.files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.start_operation()?;
        if state.files.contains_key(new_name) {
            return Err(Errno::EXIST.into());
        }
        let file = state.get_file(name)?;
        state.files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.start_operation()?.files.remove(name).ok_or(Errno::NOENT)?;
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.start_operation()?.files.keys().cloned().collect())
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let (delay, generation) = {
            let state = &mut *self.0.lock();
            (state.random.random_range(state.latency.clone()), state.generation)
        };
        let disk = self.clone();
        tokio::spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            if disk.0.lock().generation == generation {
                job();
            }
        });
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    generation: u64,
    is_cached: bool,
    /// Locked after the disk.
    contents: Arc<Mutex<FileContents>>,
}

impl SimulatedFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.0.lock();
        if state.generation == self.generation { Ok(state) } else { Err(Errno::BADF.into()) }
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_disk()?;
        state.count_operation()?;
        Ok(state)
    }
}

impl DiskFile for SimulatedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let _disk = self.start_operation()?;
        let contents = self.contents.lock();
        if buffer.len() as u64 > contents.length_bytes.saturating_sub(offset) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (page_index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            if contents.unreadable_pages.contains(&page_index) {
                return Err(Errno::IO.into());
            }
            let diverged_page = contents.diverged_pages.get(&page_index).filter(|_| !self.is_cached);
            let page = diverged_page.map_or(contents.pages.get(&page_index), Option::as_ref);
            let page = page.map_or(&ZERO_PAGE, |page| page);
            buffer[buffer_range].copy_from_slice(&page[page_range]);
        }
        Ok(())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let disk = self.start_operation()?;
        if buffer.is_empty() {
            return Ok(());
        }
        let mut free_bytes = disk
            .capacity_bytes
            .map_or(u64::MAX, |capacity| capacity.saturating_sub(disk.get_allocated_bytes()));
        let mut contents = self.contents.lock();
        for (page_index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            if page_range.len() == PAGE_BYTES {
                contents.unreadable_pages.remove(&page_index);
            } else if contents.unreadable_pages.contains(&page_index) {
                return Err(Errno::IO.into());
            }
            if !contents.pages.contains_key(&page_index) {
                free_bytes = free_bytes.checked_sub(PAGE_BYTES as u64).ok_or(Errno::NOSPC)?;
            }
            contents.length_bytes = contents.length_bytes.max(offset + buffer_range.end as u64);
            contents.modify_page(page_index)[page_range].copy_from_slice(&buffer[buffer_range]);
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let disk = &mut *self.lock_disk()?;
        let mut contents = self.contents.lock();
        if disk.count_operation().is_err()
            || (!contents.synced_pages.is_empty() && std::mem::take(&mut disk.fails_next_writeback))
        {
            let loss_probability = [1.0, 0.5][disk.random.random_range(0..2)];
            contents.fail_sync(|| disk.random.random_bool(loss_probability));
            return Err(Errno::IO.into());
        }
        disk.sync_count += 1;
        contents.sync();
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _disk = self.start_operation()?;
        Ok(self.contents.lock().length_bytes)
    }

    fn set_length(&self, length_bytes: u64) -> io::Result<()> {
        let _disk = self.start_operation()?;
        self.contents.lock().set_length(length_bytes);
        Ok(())
    }
}
