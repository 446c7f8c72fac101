//! A grace period for the threads that may have found a file's padded last page and not yet read its size.
//!
//! The kernel's `read` and `splice` take a reference to a page and then read the size, with no lock and no request. If the
//! page is dropped and the size rises in between, they return its padding. A thread does not sleep there, so it has passed
//! once it has slept or used CPU time. Only runnable threads are waited for, so this forms no wait cycle.
//!
//! A file's **readers** are the processes that opened it for reading or requested a padded page, and their descendants with a descriptor.
//! See "Races in the kernel" in `journal/kernel-file-size.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_fs::InodeNumber;
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;

use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::{ThreadStatus, read_short_file};
use crate::names::retained_inodes::list_process_inodes;
use crate::own_mount::mount_paths::list_paths;

/// Far more than a thread needs to read the size.
const MIN_CPU_TIME: Duration = Duration::from_millis(1);
/// The limit of `padded_sizes` and of `filling_thread_ids` (I12).
const MAX_RECORD_COUNT: usize = 64;

#[derive(Default)]
struct FileReaders {
    handle_count: u32,
    /// Each size past which a page has been padded, with the sequence of its last READ.
    padded_sizes: BTreeMap<u64, u64>,
    /// By the sequence of the handle. A search replaces each thread id by its process id.
    opener_ids: HashMap<u64, u32>,
    filling_thread_ids: HashSet<u32>,
    process_ids: HashSet<u32>,
    /// The children of those processes that have no descriptor of the file.
    unrelated_child_ids: HashSet<u32>,
    /// Held during a grace period.
    grace_period_lock: Option<Arc<tokio::sync::Mutex<()>>>,
}

#[derive(Default)]
struct ReaderTable {
    /// Orders opens, READ requests and grace periods.
    sequence: u64,
    /// The files that are open for reading.
    files: HashMap<InodeNumber, FileReaders>,
}

impl ReaderTable {
    fn advance_sequence(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }
}

#[derive(Default)]
pub struct PageReaders {
    table: Mutex<ReaderTable>,
}

/// Counts one readable handle until it is dropped.
pub struct ReaderHandle {
    readers: Arc<PageReaders>,
    inode: InodeNumber,
    sequence: u64,
}

impl Drop for ReaderHandle {
    fn drop(&mut self) {
        let files = &mut self.readers.table.lock().files;
        let file = files.get_mut(&self.inode).expect("a file stays until its last handle is dropped");
        file.opener_ids.remove(&self.sequence);
        file.handle_count -= 1;
        if file.handle_count == 0 {
            files.remove(&self.inode);
        }
    }
}

struct RunnableThread {
    thread_id: u32,
    sleep_count: Option<u64>,
    start_cpu_time: Duration,
    /// The first CPU time of a running thread is that of the last scheduler tick.
    is_start_exact: bool,
}

fn read_cpu_time(thread_id: u32) -> Duration {
    let nanoseconds =
        read_short_file(thread_id, "schedstat").split(' ').next().and_then(|text| text.parse().ok());
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}

impl RunnableThread {
    fn read(thread_id: u32) -> Option<Self> {
        let status = ThreadStatus::read(thread_id);
        status.is_runnable().then(|| Self {
            thread_id,
            sleep_count: status.count_sleeps(),
            start_cpu_time: read_cpu_time(thread_id),
            is_start_exact: false,
        })
    }

    fn has_progressed(&mut self) -> bool {
        let Some(current) =
            Self::read(self.thread_id).filter(|current| current.sleep_count == self.sleep_count)
        else {
            return true;
        };
        if !self.is_start_exact && current.start_cpu_time != self.start_cpu_time {
            (self.start_cpu_time, self.is_start_exact) = (current.start_cpu_time, true);
        }
        current.start_cpu_time >= self.start_cpu_time + MIN_CPU_TIME
    }
}

fn list_numbered_entries(path: &str) -> impl Iterator<Item = u32> + use<> {
    list_paths(path.as_ref()).filter_map(|path| path.file_name()?.to_str()?.parse().ok())
}

fn list_threads(process_id: u32) -> impl Iterator<Item = u32> {
    list_numbered_entries(&format!("/proc/{process_id}/task"))
}

fn list_children(thread_id: u32) -> Vec<u32> {
    let text = std::fs::read_to_string(format!("/proc/{thread_id}/task/{thread_id}/children"));
    text.unwrap_or_default().split(' ').filter_map(|word| word.parse().ok()).collect()
}

fn wait_for_runnable_threads(thread_ids: Vec<u32>, deadline: Instant) {
    let mut threads = Vec::from_iter(thread_ids.into_iter().filter_map(RunnableThread::read));
    while !threads.is_empty() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        threads.retain_mut(|thread| !thread.has_progressed());
    }
}

impl PageReaders {
    pub fn register_handle(self: &Arc<Self>, inode: InodeNumber, thread_id: u32) -> ReaderHandle {
        let mut table = self.table.lock();
        let sequence = table.advance_sequence();
        let file = table.files.entry(inode).or_default();
        file.handle_count += 1;
        file.opener_ids.insert(sequence, thread_id);
        ReaderHandle { readers: self.clone(), inode, sequence }
    }

    /// Calls `update` with a new sequence, if `inode` is open for reading.
    fn update_file<T>(
        &self,
        inode: InodeNumber,
        update: impl FnOnce(&mut FileReaders, u64) -> T,
    ) -> Option<T> {
        let mut table = self.table.lock();
        let sequence = table.advance_sequence();
        Some(update(table.files.get_mut(&inode)?, sequence))
    }

    /// Called before the reply to a READ whose page the kernel pads past `size_bytes`.
    pub fn record_padding(&self, inode: InodeNumber, size_bytes: u64, thread_id: u32) {
        self.update_file(inode, |file, sequence| {
            file.padded_sizes.insert(size_bytes, sequence);
            if file.padded_sizes.len() > MAX_RECORD_COUNT {
                // That page has been dropped, so the grace period of the smallest size covers it.
                let oldest_sequence = file.padded_sizes.values().skip(1).min().copied();
                file.padded_sizes.retain(|_, sequence| Some(*sequence) != oldest_sequence);
            }
            if file.filling_thread_ids.len() < MAX_RECORD_COUNT {
                file.filling_thread_ids.insert(thread_id);
            }
        });
    }

    /// Returns the largest padded size below `size_bytes` that has had no grace period.
    pub fn get_padded_size(&self, inode: InodeNumber, size_bytes: u64) -> Option<u64> {
        self.update_file(inode, |file, _| Some(*file.padded_sizes.range(..size_bytes).next_back()?.0))?
    }

    /// Returns when the kernel's size of `inode` may rise to `size_bytes`, or after `timeout`. The pages that were padded
    /// below that size must have been dropped. `device` is that of the mount.
    pub async fn wait_for_grace_period(
        self: &Arc<Self>,
        device: (u32, u32),
        inode: InodeNumber,
        size_bytes: u64,
        timeout: Duration,
    ) {
        let deadline = Instant::now() + timeout;
        let Some((lock, start_sequence)) = self.update_file(inode, |file, sequence| {
            (file.grace_period_lock.get_or_insert_default().clone(), sequence)
        }) else {
            return;
        };
        let is_covered =
            move |(size, sequence): (&u64, &u64)| *size < size_bytes && *sequence < start_sequence;
        let grace_period = async {
            let guard = lock.lock_owned().await;
            self.update_file(inode, |file, _| file.padded_sizes.iter().any(is_covered))?.then_some(())?;
            // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
            tokio::task::yield_now().await;
            let readers = self.clone();
            let wait = move || {
                wait_for_runnable_threads(readers.find_threads(device, inode)?, deadline);
                Some(guard)
            };
            tokio::task::spawn_blocking(wait).await.ok()?
        };
        let _guard = tokio::time::timeout_at(deadline.into(), grace_period).await;
        self.update_file(inode, |file, _| {
            file.padded_sizes.retain(|size, sequence| !is_covered((size, sequence)))
        });
    }

    /// Returns the processes that opened the current handles of `inode`, and whether an opener has exited since the last call.
    fn resolve_openers(&self, inode: InodeNumber) -> Option<(HashSet<u32>, bool)> {
        let ids = self.update_file(inode, |file, _| HashSet::from_iter(file.opener_ids.values().copied()))?;
        let process_ids =
            HashMap::from_iter(ids.into_iter().map(|id| (id, ThreadStatus::read(id).get_process_id())));
        self.update_file(inode, |file, _| {
            file.opener_ids.retain(|_, id| match process_ids.get(id) {
                Some(process_id) => process_id.map(|process_id| *id = process_id).is_some(),
                None => true,
            })
        });
        Some((process_ids.values().flatten().copied().collect(), process_ids.values().any(Option::is_none)))
    }

    /// Updates the readers of `inode`, and returns their threads.
    fn find_threads(&self, device: (u32, u32), inode: InodeNumber) -> Option<Vec<u32>> {
        let has_descriptor = |process_id: &u32| {
            list_process_inodes(format!("/proc/{process_id}").into(), device).any(|other| other == inode)
        };
        let (mut process_ids, has_exited_opener) = self.resolve_openers(inode)?;
        if has_exited_opener {
            // Its children now have another parent.
            process_ids.extend(list_numbered_entries("/proc").filter(has_descriptor));
        }
        let (known_ids, old_unrelated_ids) = self.update_file(inode, |file, _| {
            file.process_ids.extend(file.filling_thread_ids.drain());
            (file.process_ids.clone(), std::mem::take(&mut file.unrelated_child_ids))
        })?;
        process_ids.extend(known_ids.iter().filter_map(|id| ThreadStatus::read(*id).get_process_id()));
        let mut pending_ids = Vec::from_iter(process_ids.iter().copied());
        let (mut thread_ids, mut unrelated_ids) = (Vec::new(), HashSet::default());
        while let Some(process_id) = pending_ids.pop() {
            for child_id in
                list_threads(process_id).inspect(|id| thread_ids.push(*id)).flat_map(list_children)
            {
                if process_ids.contains(&child_id) {
                    continue;
                }
                if old_unrelated_ids.contains(&child_id) || !has_descriptor(&child_id) {
                    unrelated_ids.insert(child_id);
                } else {
                    process_ids.insert(child_id);
                    pending_ids.push(child_id);
                }
            }
        }
        self.update_file(inode, |file, _| {
            file.process_ids.retain(|id| !known_ids.contains(id));
            file.process_ids.extend(process_ids);
            file.unrelated_child_ids = unrelated_ids;
        });
        Some(thread_ids)
    }
}
