//! Has the kernel write back a file's modified pages, and keep them.

use std::io;

use super::pages::WHOLE_FILE;
use super::state::FileState;
use super::table::CachedFile;
use crate::port::{NotificationWait, PageNotification};

impl CachedFile {
    /// Returns when the kernel has sent the WRITE requests. From Linux 6.16 on, they have also been answered.
    pub async fn write_back_pages(&self) {
        let result = self.kernel().port.sync_pages(self.inode, self.kernel().get_caller_timeout()).await;
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            // The TLB barrier of a full invalidation would open the file too.
            let (file, notification) = (self.clone(), PageNotification::DropPages { offset: 0, length: 0 });
            let finish = Box::new(move || drop(file));
            self.kernel()
                .port
                .notify_pages(self.inode, notification, NotificationWait::UntilFinished, finish)
                .await;
        } else if let Err(error) = result {
            // An invalidation needs no path and no permission.
            tracing::debug!(inode = %self.inode, %error, "sync_file_range failed");
            self.drop_modifiable_pages().await;
        }
    }

    async fn drop_modifiable_pages(&self) {
        if self.lock_state().has_modifiable_pages() {
            let has_no_write = |state: &FileState| state.pages.written_range.is_none();
            self.start_invalidation(WHOLE_FILE, has_no_write).await.drop_pages().await;
        }
    }
}
