//! Direct reads into a shared mapping.
//!
//! The kernel pins the pages of the caller's buffer before it sends the READ. An invalidation of the mapped file removes pinned
//! pages too, and the reply is then copied to pages that belong to no file. The kernel starts such invalidations itself, and no
//! reply makes it repeat a READ. So the data is first stored at the buffer's address, through `/proc/TID/mem`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};

use logmerge_fs::Bytes;
use procfs::process::{MemoryPageFlags, PageInfo, Process};

use super::senders::Sender;
use super::shared_mappings::SharedMappings;
use crate::linux::process::SystemCall;
use crate::own_mount::run_without_descriptors;

/// An attempt fails only if an invalidation overlaps its copy of one page.
const MAX_STORE_ATTEMPTS: usize = 64;
/// Each READ of an `io_submit` examines all of its requests.
const MAX_AIO_BATCH_LENGTH: u64 = 256;

/// Called before the reply to a direct READ at the file `offset`, which has `slices`.
pub async fn copy_to_mapped_buffer(
    shared_mappings: &SharedMappings,
    sender: Sender,
    offset: u64,
    slices: &[Bytes],
) -> io::Result<()> {
    if slices.is_empty() || !may_have_mapped_buffer(shared_mappings, sender.thread_id).await? {
        return Ok(());
    }
    let slices = Arc::new(slices.to_vec());
    let pending_slices = Arc::downgrade(&slices);
    let thread = run_without_descriptors(move || store_slices(sender, offset, &pending_slices));
    tokio::spawn(thread).await?.unwrap_or_else(|| Err(io::Error::other("start thread failed")))
}

/// Whether the thread may be reading into a mapping of this or another mount.
async fn may_have_mapped_buffer(shared_mappings: &SharedMappings, thread_id: u32) -> io::Result<bool> {
    let mappings = shared_mappings.list_ranges(thread_id).await?;
    if mappings.is_empty() {
        return Ok(false);
    }
    let buffer = match SystemCall::read(thread_id).await {
        Ok(SystemCall::Read(read)) => read.buffers.get_single_buffer(),
        Ok(SystemCall::SubmitAio(requests)) if requests.count_requests() <= MAX_AIO_BATCH_LENGTH => None,
        _ => return Ok(false),
    };
    Ok(buffer.is_none_or(|buffer| {
        mappings.iter().any(|mapping| mapping.start < buffer.end && buffer.start < mapping.end)
    }))
}

/// `pending_slices` are dropped before the request is answered.
fn store_slices(sender: Sender, offset: u64, pending_slices: &Weak<Vec<Bytes>>) -> io::Result<()> {
    let Some(slices) = pending_slices.upgrade().map(|slices| slices.to_vec()) else { return Ok(()) };
    let length = slices.iter().map(|slice| slice.len() as u64).sum();
    let Some(buffers) = sender.locate_read_buffers(offset, length) else { return Ok(()) };
    if are_anonymous(sender.thread_id, &buffers) {
        return Ok(());
    }
    let memory = File::options().read(true).write(true).open(format!("/proc/{}/mem", sender.thread_id))?;
    // After the reply, another program can have the thread id. The descriptor keeps referring to this one's memory.
    if pending_slices.strong_count() == 0 {
        return Ok(());
    }
    let (data, page_bytes) = (slices.concat(), rustix::param::page_size() as u64);
    let mut remaining_data = data.as_slice();
    for Range { mut start, end } in buffers {
        while start < end {
            let part_end = end.min((start + 1).next_multiple_of(page_bytes));
            let (part, rest) = remaining_data.split_at((part_end - start) as usize);
            store_in_page(&memory, start, part)?;
            (start, remaining_data) = (part_end, rest);
        }
    }
    Ok(())
}

/// Whether all pages of the pinned `buffers` are known to be private memory.
fn are_anonymous(thread_id: u32, buffers: &[Range<u64>]) -> bool {
    let Ok(mut page_map) = Process::new(thread_id as i32).and_then(|process| process.pagemap()) else {
        return false;
    };
    let is_anonymous = |page: &PageInfo| {
        matches!(page, PageInfo::MemoryPage(flags)
            if *flags & (MemoryPageFlags::PRESENT | MemoryPageFlags::FILE) == MemoryPageFlags::PRESENT)
    };
    let page_bytes = rustix::param::page_size();
    buffers.iter().all(|buffer| {
        let page_indexes = buffer.start as usize / page_bytes..(buffer.end as usize).div_ceil(page_bytes);
        page_map.get_range_info(page_indexes).is_ok_and(|pages| pages.iter().all(is_anonymous))
    })
}

/// That write pins the page too. If a later read returns `data`, it is in a modified page or has been written back.
fn store_in_page(memory: &File, address: u64, data: &[u8]) -> io::Result<()> {
    let mut stored_data = vec![0; data.len()];
    for _ in 0..MAX_STORE_ATTEMPTS {
        memory.write_all_at(data, address)?;
        memory.read_exact_at(&mut stored_data, address)?;
        if stored_data == data {
            return Ok(());
        }
    }
    Err(io::Error::other(format!("the page keeps changing (address={address:#x})")))
}
