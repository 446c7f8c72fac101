//! Replies after which the kernel assigns a size whenever the caller next runs, even over a later raise.

use logmerge_fs::{Attributes, InodeNumber, LockMode, Result};

use super::table::ReplyEffect;
use crate::dispatch::Context;

impl Context {
    /// Makes later raises wait until the caller has assigned a size. A `Creation` assigns 0, and `size_bytes` is then restored.
    /// Returns `false`, and updates `announcement_count`, if `size_bytes` may be outdated.
    fn try_record_assignment(
        &self,
        inode: InodeNumber,
        announcement_count: &mut u64,
        effect: ReplyEffect,
        size_bytes: u64,
    ) -> bool {
        let sizes = &self.state.sizes;
        let mut table = sizes.lock_table();
        let current_count = table.count_announcements(inode);
        if std::mem::replace(announcement_count, current_count) != current_count {
            return false;
        }
        let assigned_bytes = if effect == ReplyEffect::Creation { 0 } else { size_bytes };
        table.get_bounds(inode).add_size(assigned_bytes);
        sizes.add_unapplied_reply(&mut table, self, inode, effect);
        if size_bytes > assigned_bytes {
            sizes.start_raise(&mut table, inode, size_bytes);
        }
        true
    }

    /// Prepares a reply after which the kernel's size is 0. `size_bytes` was read after `announcement_count`.
    pub async fn prepare_empty_size(
        &self,
        inode: InodeNumber,
        mut announcement_count: u64,
        mut size_bytes: u64,
    ) {
        while !self.try_record_assignment(inode, &mut announcement_count, ReplyEffect::Creation, size_bytes) {
            size_bytes = Box::pin(self.read_size(inode)).await.unwrap_or(size_bytes);
        }
    }

    async fn read_size(&self, inode: InodeNumber) -> Result<u64> {
        Ok(self.file_system.get_attributes(inode).await?.size_bytes)
    }

    /// Prepares a SETATTR or LINK reply, whose `attributes` were read after `announcement_count`.
    ///
    /// A caller that changes the kernel's size then truncates pages (see `retention`). So a smaller size is raised
    /// beforehand. After a truncation, here or on another node, the release waits for the caller.
    pub async fn prepare_setattr_reply(
        &self,
        attributes: &mut Attributes,
        mut announcement_count: u64,
        is_truncation: bool,
    ) {
        let (sizes, inode, thread_id) = (&self.state.sizes, attributes.inode, self.thread_id());
        let may_race_reads = || {
            sizes
                .lock_table()
                .open_inodes
                .get(&inode)
                .is_some_and(|open| open.fill_end_offset > 0 || open.announcement_count > 0)
        };
        sizes.lock_table().record_request(thread_id);
        if (is_truncation || sizes.lock_table().get_bounds(inode).max_bytes > attributes.size_bytes)
            && sizes.has_had_reader(inode)
            && let Some(file) = self.find_usable_file(inode)
        {
            let _ = Box::pin(self.retain_lock_for_caller(&file, LockMode::Shared)).await;
            attributes.size_bytes = Box::pin(self.read_size(inode)).await.unwrap_or(attributes.size_bytes);
            if is_truncation {
                Box::pin(self.prepare_truncation_reply(&file, attributes.size_bytes)).await;
            }
        }
        loop {
            if !is_truncation && may_race_reads() {
                let _handle = sizes.add_handle(&mut sizes.lock_table(), inode);
                self.raise_size(inode, attributes.size_bytes).await;
            }
            let size_bytes = attributes.size_bytes;
            if self.try_record_assignment(inode, &mut announcement_count, ReplyEffect::Assignment, size_bytes)
            {
                break;
            }
            attributes.size_bytes = Box::pin(self.read_size(inode)).await.unwrap_or(size_bytes);
        }
    }
}
