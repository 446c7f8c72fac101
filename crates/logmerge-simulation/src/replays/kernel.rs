//! A kernel with one mapped page.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use logmerge_fs::{
    Caller, Credentials, File, FileSystem, InodeEvent, InodeNumber, Kernel, LockMode, MapperId, PageCache,
    PageState, WriteMode,
};
use parking_lot::Mutex;

use crate::size_workload::create_unrestricted_credentials;

pub(super) struct MappingKernel {
    pub file: File,
    fence_count: u64,
    is_cached: AtomicBool,
    /// Until its writeback has returned.
    stored_value: Mutex<Option<u64>>,
    /// Held during a writeback. An episode holds it to delay one.
    pub writeback_lock: tokio::sync::Mutex<()>,
}

impl MappingKernel {
    pub async fn map_file(client: &FileSystem, file: File) -> Arc<Self> {
        let (is_cached, stored_value, writeback_lock) = (true.into(), Mutex::default(), Default::default());
        let kernel = Arc::new(Self {
            file,
            fence_count: client.fence_count(),
            is_cached,
            stored_value,
            writeback_lock,
        });
        client.set_kernel(Arc::<Self>::downgrade(&kernel));
        client.set_page_cache(Arc::<Self>::downgrade(&kernel));
        kernel.file.allow_page_writes(MapperId(1)).await.expect("allow page writes");
        kernel.file.record_page_read(|| MapperId(1));
        client
            .lock_for_kernel(kernel.file.inode(), LockMode::Exclusive, |_| ())
            .await
            .expect("lock the mapped file");
        kernel
    }

    /// Returns `false` if the page has been dropped.
    pub fn store_value(&self, value: u64) -> bool {
        let is_cached = self.is_cached.load(Ordering::Relaxed);
        if is_cached {
            *self.stored_value.lock() = Some(value);
        }
        is_cached
    }

    /// The file's handle reports a failure.
    pub async fn write_back_page(&self) {
        let _guard = self.writeback_lock.lock().await;
        let Some(value) = *self.stored_value.lock() else { return };
        let mode = WriteMode::Writeback { offset: 0, fence_count: self.fence_count };
        self.file.write_bytes(value.to_le_bytes().to_vec().into(), mode, false).await.ok();
        self.stored_value.lock().take_if(|stored| *stored == value);
    }
}

#[async_trait]
impl Kernel for MappingKernel {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, _: Option<LockMode>) {
        self.is_cached.store(false, Ordering::Relaxed);
        self.write_back_page().await;
    }

    fn read_credentials(&self, _: Caller) -> Credentials {
        create_unrestricted_credentials()
    }

    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn handle_inode_event(self: Arc<Self>, _: InodeEvent) {}
}

#[async_trait]
impl PageCache for MappingKernel {
    async fn write_back_pages(self: Arc<Self>) {
        self.write_back_page().await;
    }

    fn get_page_state(&self, _: InodeNumber) -> PageState {
        match (self.is_cached.load(Ordering::Relaxed), *self.stored_value.lock()) {
            (true, _) => PageState::Modifiable,
            (false, Some(_)) => PageState::Modified,
            (false, None) => PageState::Clean,
        }
    }
}
