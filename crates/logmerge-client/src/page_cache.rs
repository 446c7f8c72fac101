//! Pages that programs modify without an operation, as they do through a kernel's shared mappings.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use logmerge_format::InodeNumber;

/// Whether a file has stores that no operation has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageState {
    /// It has none.
    Clean,
    /// It has cached pages that a mapping can modify.
    Modifiable,
    /// A writeback of its pages is waiting.
    Modified,
}

/// The client holds none of its mutexes during a call.
#[async_trait]
pub trait PageCache: Send + Sync {
    /// Returns when the writeback of every earlier store through a mapping has been applied or has failed.
    async fn write_back_pages(self: Arc<Self>);

    /// The same for at least the files that one of `uids` can have modified.
    async fn write_back_pages_of_uids(self: Arc<Self>, _uids: BTreeSet<u32>) {
        self.write_back_pages().await
    }

    /// Must not wait for an operation.
    fn get_page_state(&self, inode: InodeNumber) -> PageState;

    /// Whether the next write of a file may belong to the same system call as one of `length` bytes.
    fn may_continue_write(&self, _length: u64) -> bool {
        false
    }
}
