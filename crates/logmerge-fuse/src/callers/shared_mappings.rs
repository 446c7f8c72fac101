//! Finds the addresses at which a process can store to the pages of a logmerge mount.
//!
//! `/proc/TID/maps` is slow, and can wait for a page fault. So its result is kept until the process has another fault or changes its
//! size: without a fault, no page of a new mapping can be pinned.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use logmerge_adapter::sharded::Sharded;
use logmerge_runtime::HashMap;
use procfs::FromRead;
use procfs::process::Stat;

use crate::linux::blocking::spawn_unqueued;
use crate::session::block_mount::FILE_SYSTEM_NAME;

/// A shard of the cache is cleared at this size (I12).
const MAX_SHARD_THREADS: usize = 256;

type AddressRanges = Arc<[Range<u64>]>;
/// A process's start time, virtual size, and minor and major faults.
type MemoryVersion = [u64; 4];

#[derive(Default)]
pub struct SharedMappings(Sharded<HashMap<u32, (MemoryVersion, AddressRanges)>>);

impl SharedMappings {
    /// Returns the shared, writable mappings of a thread that is waiting for a READ. There are none if it cannot be traced.
    pub async fn list_ranges(&self, thread_id: u32) -> io::Result<AddressRanges> {
        // Unlike `task/TID/stat`, this has the faults of all threads.
        let text = read_process_file(thread_id, "stat")?;
        let Ok(stat) = Stat::from_read(text.as_bytes()) else { return Ok(Arc::default()) };
        let version = [stat.starttime, stat.vsize, stat.minflt, stat.majflt];
        if let Some((_, ranges)) =
            self.0.lock_shard(thread_id).get(&thread_id).filter(|entry| entry.0 == version)
        {
            return Ok(ranges.clone());
        }
        // A new thread must not inherit a FUSE thread's scheduling policy.
        let task = tokio::spawn(async move { spawn_unqueued(move || read_ranges(thread_id)).await });
        let ranges = task.await?.map_err(io::Error::other)??;
        let mut shard = self.0.lock_shard(thread_id);
        if shard.len() >= MAX_SHARD_THREADS {
            shard.clear();
        }
        shard.insert(thread_id, (version, ranges.clone()));
        Ok(ranges)
    }
}

/// Returns an empty string if the thread has exited, or this process may not trace it.
fn read_process_file(thread_id: u32, name: &str) -> io::Result<String> {
    let mut bytes = Vec::with_capacity(1024);
    // `Take` saves the two system calls with which a `File` estimates its length.
    let result = std::fs::File::open(format!("/proc/{thread_id}/{name}"))
        .and_then(|file| io::Read::read_to_end(&mut io::Read::take(file, u64::MAX), &mut bytes));
    match result {
        Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
            Err(error)
        }
        _ => Ok(String::from_utf8_lossy(&bytes).into_owned()),
    }
}

fn read_ranges(thread_id: u32) -> io::Result<AddressRanges> {
    let mut mappings =
        Vec::from_iter(read_process_file(thread_id, "maps")?.lines().filter_map(parse_shared_mapping));
    if !mappings.is_empty() {
        // A device that is not listed may belong to a lazily unmounted logmerge mount.
        for device in read_process_file(thread_id, "mountinfo")?.lines().filter_map(parse_unrelated_device) {
            mappings.retain(|mapping| mapping.1 != device);
        }
    }
    Ok(mappings.into_iter().map(|(range, _)| range).collect())
}

/// Returns the addresses and the device, as `mountinfo` has it, if a line of `maps` describes a shared, writable mapping of a file.
fn parse_shared_mapping(line: &str) -> Option<(Range<u64>, String)> {
    let mut fields = line.split(' ');
    let ((start, end), permissions) = (fields.next()?.split_once('-')?, fields.next()?);
    let (major, minor) =
        fields.nth(1).filter(|_| permissions.contains('w') && permissions.ends_with('s'))?.split_once(':')?;
    let [start, end, major, minor] =
        [start, end, major, minor].map(|text| u64::from_str_radix(text, 16).ok());
    let is_file = *SHARED_MEMORY_DEVICE != Some(rustix::fs::makedev(major? as u32, minor? as u32));
    // The others are anonymous inodes, such as the rings of `io_uring`, and the rings of AIO.
    let path = fields.skip(1).find(|field| !field.is_empty())?;
    let has_path = path.starts_with('/') && path != "/[aio]";
    (is_file && has_path).then_some((start?..end?, format!("{}:{}", major?, minor?)))
}

/// The device of anonymous and System V shared memory, which no mount table lists.
static SHARED_MEMORY_DEVICE: std::sync::LazyLock<Option<rustix::fs::Dev>> = std::sync::LazyLock::new(|| {
    let file = rustix::fs::memfd_create(FILE_SYSTEM_NAME, rustix::fs::MemfdFlags::CLOEXEC).ok()?;
    Some(rustix::fs::fstat(file).ok()?.st_dev)
});

/// Returns the device in a line of `mountinfo`, unless its files can have the pages of a logmerge mount.
fn parse_unrelated_device(line: &str) -> Option<&str> {
    let type_name = line.split_once(" - ")?.1.split(' ').next()?;
    line.split(' ').nth(2).filter(|_| type_name != "overlay" && !type_name.starts_with("fuse"))
}
