//! SETATTR: `chmod`, `chown`, `utimensat` and truncation.

use std::pin::pin;
use std::time::Duration;

use fuser::FileHandle;
use logmerge_fs::{AttributeChanges, Attributes, InodeNumber, Result};

use crate::dispatch::Context;
use crate::kernel_size::Resize;
use crate::metadata_cache::EncodedReply;

impl Context {
    /// Returns the attributes to reply with, unless the request has been answered.
    pub async fn change_attributes(
        &self,
        inode: InodeNumber,
        handle: Option<FileHandle>,
        mut changes: AttributeChanges,
    ) -> Result<Option<Attributes>> {
        self.state.page_cache.writebacks.wait_for_deferred_writes(inode).await;
        let phase = self.state.watchdog.get_phase();
        self.check_owner(inode, &changes).await?;
        changes.clear_setid |= changes.uid.or(changes.gid).is_some()
            || changes.size_bytes.is_some() && Box::pin(self.must_clear_setid(inode)).await?;
        let file = match handle {
            Some(handle) => Some(self.get_file(handle)?),
            None if changes.size_bytes == Some(0) => self.take_truncating_file(inode),
            None => None,
        };
        let is_truncation = changes.size_bytes.is_some();
        if let Some(file) = file.as_ref().filter(|_| is_truncation && handle.is_some()) {
            Box::pin(self.check_truncation(file, &mut changes)).await?;
        }
        let set_attributes = async {
            match &file {
                Some(file) => file.set_attributes(changes).await,
                None => self.set_attributes(inode, changes).await,
            }
        };
        let set_attributes = async {
            if is_truncation {
                return self.state.sizes.run_resize(inode, Resize::Truncation, set_attributes).await;
            }
            set_attributes.await
        };
        let attributes =
            self.prepare_attribute_assignment(inode, pin!(set_attributes), is_truncation).await?;
        if changes.permissions.or(changes.uid).or(changes.gid).is_some() {
            self.state.permissions.record_local_change(&attributes);
        } else {
            self.state.permissions.record_reply(&attributes);
        }
        self.state.sizes.record_successful_setattr(&attributes);
        let encode_reply =
            |attributes: &_| EncodedReply::for_getattr(self.request_id, attributes, Duration::ZERO);
        self.send_assignment(phase, attributes, encode_reply).await
    }
}
