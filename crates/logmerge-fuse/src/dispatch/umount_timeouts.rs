//! The timeouts of the requests that the `umount` program sends before it unmounts, so that it works in an outage.

use std::time::Duration;

use logmerge_fs::{Error, InodeNumber, Result, Usage};
use tokio::time::{sleep, timeout};

use super::Context;
use crate::file_cache::run_until_aborted;
use crate::linux::process::{KernelFunctions, is_running_program};

const UMOUNT_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    /// Handles a STATFS. That of `umount` has a timeout, and the program ignores the error.
    pub(super) async fn get_usage(&self) -> Result<Usage> {
        if !is_running_program(self.thread_id(), "umount") {
            return self.caller.get_usage().await;
        }
        let usage = timeout(UMOUNT_TIMEOUT, Box::pin(self.caller.get_usage())).await;
        usage.map_err(|_| {
            Error::new(libc::EIO, format!("get status timed out (timeout={UMOUNT_TIMEOUT:?})"))
        })?
    }

    /// Runs a GETATTR of `inode`. A `stat` of the root by `umount` has a timeout, and also ends with the lease.
    /// After the error, the program reads the mount table instead.
    pub(super) async fn limit_wait_of_umount<T>(
        &self,
        inode: InodeNumber,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if inode != self.own_mount.root() {
            return request.await;
        }
        let thread_id = self.thread_id();
        let wait_for_timeout = || async {
            // The program makes several such calls.
            self.watchdog.run_until_expiry(sleep(UMOUNT_TIMEOUT)).await;
            let is_stat_of_umount = is_running_program(thread_id, "umount")
                && (KernelFunctions::wait_for_request_stack(thread_id).await)
                    .is_some_and(|stack| stack.contains_any(&[" fuse_update_get_attr+", " vfs_getattr"]));
            if !is_stat_of_umount {
                std::future::pending().await
            }
        };
        // Only a request that has to wait allocates.
        let signal = async { Box::pin(wait_for_timeout()).await };
        run_until_aborted(request, signal, UMOUNT_TIMEOUT).await.unwrap_or_else(|| {
            Err(Error::new(libc::EIO, format!("get attributes timed out (timeout={UMOUNT_TIMEOUT:?})")))
        })
    }
}
