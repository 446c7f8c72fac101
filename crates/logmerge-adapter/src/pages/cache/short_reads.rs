//! `O_DIRECT` reads that reach the end of the file, through a handle that uses the page cache.
//!
//! After a short reply, `generic_file_read_iter` continues through the page cache unless it has reached the kernel's size. It would
//! then return parts of two versions. So that size stays at the end of the reply until the caller has read it.

use logmerge_fs::{File, Result};

use super::admission::RequestGuard;
use super::handle::CacheHandle;
use super::state::FileState;
use super::table::CachedFile;

/// Delays changes and releases of the file. Keep it until the reply has been written.
pub struct FixedSize(RequestGuard);

impl Drop for FixedSize {
    fn drop(&mut self) {
        self.0.file.lock_state().short_reads.running_count -= 1;
    }
}

impl CacheHandle {
    /// Returns `None` if the kernel's size may exceed `end_offset`. The read must then be repeated.
    pub async fn fix_size(&self, file: &File, end_offset: u64, thread_id: u32) -> Result<Option<FixedSize>> {
        let is_settled = |state: &FileState| {
            state.change_count == 0 && state.size.get_max_bytes() == state.size.value().get_max_bytes()
        };
        let request = self.prepare_size_read(thread_id).await?;
        self.file.wait_for_kernel_size(thread_id, is_settled).await;
        let (kernel_bytes, version) = {
            let mut state = self.file.lock_state();
            let Some(kernel_bytes) = state.size.get_known_bytes().filter(|_| is_settled(&state)) else {
                return Ok(None);
            };
            if kernel_bytes <= end_offset {
                state.short_reads.running_count += 1;
                state.short_reads.needs_grace_period = true;
                return Ok(Some(FixedSize(request)));
            }
            (kernel_bytes, state.size.version())
        };
        let true_bytes = file.get_size().await?;
        let mut state = self.file.lock_state();
        if true_bytes < kernel_bytes && state.change_count == 0 && state.size.version() == version {
            // A truncation was aborted.
            state.size.forget_value();
        }
        Ok(None)
    }
}

impl CachedFile {
    /// Called after the start of a change, and before its effects.
    pub(super) async fn wait_for_short_reads(&self) {
        if self.lock_state().short_reads.needs_grace_period {
            let wait = async {
                self.wait_until(|state| state.short_reads.running_count == 0).await;
                self.callers.wait_for_threads(self.kernel()).await;
            };
            Box::pin(wait).await;
            self.lock_state().short_reads.needs_grace_period = false;
        }
    }
}
