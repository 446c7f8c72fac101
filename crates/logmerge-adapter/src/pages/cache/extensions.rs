//! Raises the kernel's size after a direct write, whose reply would do that too late.
//!
//! Until the size has risen, a writeback zeros the last page past the old one, and `splice` ends there. On Linux 7.3 the caller
//! first waits for that page, and so can raise the size after another node's truncation. The raise costs more than the write. So
//! while no page has been filled, it is **deferred** until a request depends on the size. The next change makes it unnecessary.

use super::admission::RequestGuard;
use super::table::CachedFile;
use crate::port::{NotificationWait, PageNotification};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum SizeRaise {
    #[default]
    Idle,
    /// To this size, which has this version.
    Deferred(u64, u64),
    /// Changes and releases wait for it.
    Running,
}

impl CachedFile {
    /// Returns when no raise is deferred or running.
    pub(super) async fn finish_size_raise(&self) {
        {
            let mut state = self.lock_state();
            match state.size_raise {
                SizeRaise::Idle => return,
                SizeRaise::Deferred(size_bytes, version) if state.size.is_extension_unapplied(version) => {
                    state.size_raise = SizeRaise::Running;
                    state.duplicate_request(true);
                    let request = RequestGuard { file: self.clone(), is_locked: true };
                    tokio::spawn(async move {
                        request.file.raise_size(size_bytes, version).await;
                        drop(request);
                    });
                }
                SizeRaise::Deferred(..) => return state.size_raise = SizeRaise::Idle,
                SizeRaise::Running => {}
            }
        }
        self.wait_until(|state| state.size_raise != SizeRaise::Running).await
    }

    pub(super) async fn raise_size(&self, size_bytes: u64, version: u64) {
        let (raise, wait) = (PageNotification::RaiseSize { size_bytes }, NotificationWait::UntilBlocked);
        self.kernel().port.notify_pages(self.inode, raise, wait, Box::new(|| ())).await;
        self.update_state(|state| {
            state.size.record_observation(version, size_bytes);
            state.size_raise = SizeRaise::Idle;
        });
    }
}
