//! Appends that bypass the page cache. The kernel takes their offset from its own size, without a request.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_fs::{Bytes, File, InodeNumber, Result, WriteMode};
use rustix::fs::AtFlags;

use super::table::SizeBounds;
use crate::dispatch::Context;
use crate::notifications::POLL_INTERVAL;

/// How long a write waits for its sender to sleep, or for the thread that lowers the size to start.
const MAX_POLL_COUNT: usize = 1000;

/// Returns the flags of the `pwritev2` in which the thread waits for a reply. WRITE carries only the descriptor's flags.
async fn read_write_flags(thread_id: u32) -> Option<i32> {
    for _ in 0..MAX_POLL_COUNT {
        let text = std::fs::read_to_string(format!("/proc/{thread_id}/task/{thread_id}/syscall")).ok()?;
        if !text.starts_with("running") {
            let mut fields = text.split(' ');
            fields.next().filter(|number| number.parse() == Ok(libc::SYS_pwritev2))?;
            return u64::from_str_radix(fields.nth(5)?.strip_prefix("0x")?, 16)
                .ok()
                .map(|flags| flags as i32);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    None
}

impl Context {
    /// Runs a WRITE that bypasses the page cache, and returns the offset of its first byte.
    pub async fn write_directly(
        &self,
        file: &File,
        offset: u64,
        data: Bytes,
        has_append_flag: bool,
        clear_setid: bool,
    ) -> Result<u64> {
        self.state.sizes.end_caller_retention(file.inode());
        let SizeBounds { min_append_offset, max_append_offset, .. } =
            *self.state.sizes.lock_table().get_bounds(file.inode());
        let may_append =
            has_append_flag || offset == 0 || (min_append_offset..=max_append_offset).contains(&offset);
        let mut mode = if may_append { WriteMode::AppendAt { offset } } else { WriteMode::Direct { offset } };
        loop {
            match file.write_bytes(data.clone(), mode, clear_setid).await {
                Err(error) if error.errno() == libc::EAGAIN && mode == (WriteMode::AppendAt { offset }) => {}
                result => return result,
            }
            let flags = Box::pin(read_write_flags(self.thread_id())).await.unwrap_or(0);
            let is_append =
                flags & libc::RWF_APPEND != 0 || has_append_flag && flags & libc::RWF_NOAPPEND == 0;
            mode = if is_append { WriteMode::Append } else { WriteMode::Direct { offset } };
        }
    }

    /// Called for an append whose offset was past the end of `inode`. Its reply raises the kernel's size to that offset, and
    /// so would that of the next append, so a refresh is futile. A `chown` that changes nothing sets the size between two writes.
    pub async fn lower_size_after_reply(&self, inode: InodeNumber) {
        let (state, sizes) = (self.state.clone(), &self.state.sizes);
        if std::mem::replace(&mut sizes.lock_table().get_open_inode(inode).has_queued_setattr, true) {
            return;
        }
        let (handle, has_started) =
            (sizes.add_handle(&mut sizes.lock_table(), inode), Arc::new(AtomicBool::new(false)));
        let (start_flag, thread_id) = (has_started.clone(), self.thread_id());
        let send_setattr = move |descriptor: BorrowedFd<'_>| {
            start_flag.store(true, Ordering::Relaxed);
            Ok(rustix::fs::chownat(descriptor, "", None, None, AtFlags::EMPTY_PATH)?)
        };
        let task = tokio::spawn(async move {
            if let Err(error) = state.with_kernel_inode(inode, thread_id, send_setattr).await {
                tracing::debug!(%inode, %error, "lowering the size failed");
            }
            handle.sizes.lock_table().get_open_inode(inode).has_queued_setattr = false;
            drop(handle);
        });
        for _ in 0..MAX_POLL_COUNT {
            let is_waiting = has_started.load(Ordering::Relaxed) || task.is_finished();
            tokio::time::sleep(POLL_INTERVAL).await;
            if is_waiting {
                break;
            }
        }
    }
}
