//! The timeouts of the requests that the `umount` program sends before it unmounts, so that it works in an outage.

use std::time::Duration;

use logmerge_fs::{Error, InodeNumber, Result, Usage};
use tokio::time::{sleep, timeout};

use super::context::Context;
use crate::pages::cache::run_until_aborted;
use crate::port::{KernelPath, run_until_expiry};

const UMOUNT_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    /// Handles a STATFS. That of `umount` has a timeout, and the program ignores the error.
    pub(super) async fn get_usage(&self, inode: InodeNumber) -> Result<Usage> {
        if !self.port.is_umount_program(self.thread_id()) {
            return self.caller.get_usage_at(inode).await;
        }
        let usage = timeout(UMOUNT_TIMEOUT, Box::pin(self.caller.get_usage_at(inode))).await;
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
        if inode != self.port.root() {
            return request.await;
        }
        let thread_id = self.thread_id();
        let wait_for_timeout = || async {
            // The program makes several such calls.
            run_until_expiry(&*self.port, sleep(UMOUNT_TIMEOUT)).await;
            let is_stat_of_umount = self.port.is_umount_program(thread_id)
                && (self.port.wait_for_request_stack(thread_id).await)
                    .is_some_and(|stack| stack.is_in(KernelPath::Stat));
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
