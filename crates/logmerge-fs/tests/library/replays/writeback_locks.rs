//! File locks of a client that has uncommitted stores through a mapping.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use async_trait::async_trait;
use tokio::time::timeout;

use super::*;

const STORED_CONTENTS: &str = "new";

/// Has one modified page of `output`.
struct StoringKernel {
    file: File,
    is_cached: AtomicBool,
    is_modified: tokio::sync::Mutex<bool>,
    write_back_count: AtomicUsize,
}

impl StoringKernel {
    async fn map_and_store(client: &FileSystem) -> Arc<Self> {
        let file = client.open_path("output").await.unwrap();
        let (is_cached, is_modified, write_back_count) = (true.into(), true.into(), 0.into());
        let kernel = Arc::new(Self { file, is_cached, is_modified, write_back_count });
        client.set_kernel(Arc::<Self>::downgrade(&kernel));
        client.set_page_cache(Arc::<Self>::downgrade(&kernel));
        kernel.file.allow_page_writes(MapperId(1)).await.unwrap();
        kernel.file.record_page_read(|| MapperId(1));
        client.lock_for_kernel(kernel.file.inode(), LockMode::Exclusive, |_| ()).await.unwrap();
        kernel
    }

    async fn write_back_page(&self) {
        let mut is_modified = self.is_modified.lock().await;
        if *is_modified {
            let mode = WriteMode::Writeback { offset: 0, fence_count: 0 };
            self.file.write_bytes(STORED_CONTENTS.into(), mode, false).await.ok();
            *is_modified = false;
        }
    }

    fn get_write_back_count(&self) -> usize {
        self.write_back_count.load(Ordering::Relaxed)
    }

    /// Returns whether `msync` succeeds.
    async fn sync_page(&self) -> bool {
        self.write_back_page().await;
        self.file.sync().await.is_ok()
    }
}

#[async_trait]
impl Kernel for StoringKernel {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, _: Option<LockMode>) {
        self.is_cached.store(false, Ordering::Relaxed);
        self.write_back_page().await;
    }

    fn read_credentials(&self, _: Caller) -> Credentials {
        super::mapped_pages::create_unrestricted_credentials()
    }

    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn handle_inode_event(self: Arc<Self>, _: InodeEvent) {}
}

#[async_trait]
impl PageCache for StoringKernel {
    async fn write_back_pages(self: Arc<Self>) {
        self.write_back_count.fetch_add(1, Ordering::Relaxed);
        self.write_back_page().await;
    }

    fn get_page_state(&self, _: InodeNumber) -> PageState {
        match self.is_modified.try_lock().map_or(true, |is_modified| *is_modified) {
            _ if self.is_cached.load(Ordering::Relaxed) => PageState::Modifiable,
            true => PageState::Modified,
            false => PageState::Clean,
        }
    }
}

fn create_lock(owner: u64, byte: u64) -> FileLock {
    FileLock { first_byte: byte, last_byte: byte, ..FileLock::for_whole_file(LockOwner::Posix(owner), true) }
}

async fn lock_and_unlock(file: &File) {
    assert!(file.try_lock(create_lock(1, 0)).await.unwrap());
    file.unlock(create_lock(1, 0)).await.unwrap();
}

/// Also returns the lock file of `local` and that of `remote`.
async fn start_with_store(
    settings: Settings,
    old_contents: &str,
) -> (Fixture, Arc<StoringKernel>, [File; 2]) {
    let fixture = Fixture::start_with_settings(settings, &[("output", old_contents), ("lock", "")]).await;
    let files =
        [fixture.local.open_path("lock").await.unwrap(), fixture.remote.open_path("lock").await.unwrap()];
    let kernel = StoringKernel::map_and_store(&fixture.local).await;
    (fixture, kernel, files)
}

#[tokio::test(start_paused = true)]
async fn stores_are_committed_only_when_another_client_uses_a_lock_of_the_file() {
    for remote_call in ["test", "try_lock", "lock"] {
        let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), "old").await;
        assert!(local.try_lock(create_lock(2, 1)).await.unwrap());
        assert!(!local.try_lock(create_lock(1, 1)).await.unwrap());
        assert_eq!(local.test_lock(create_lock(1, 1)).await.unwrap(), Some(create_lock(2, 1)));
        assert_eq!(local.test_lock(create_lock(1, 0)).await.unwrap(), None);
        lock_and_unlock(&local).await;
        assert_eq!(kernel.get_write_back_count(), 0);
        match remote_call {
            "test" => assert_eq!(remote.test_lock(create_lock(1, 0)).await.unwrap(), None),
            "try_lock" => assert!(remote.try_lock(create_lock(1, 0)).await.unwrap()),
            _ => remote.lock(create_lock(1, 0), async {}).await.unwrap(),
        }
        fixture.fence_local().await;
        assert_eq!(fixture.read_remote("output").await.unwrap(), STORED_CONTENTS, "{remote_call}");
    }
}

#[tokio::test(start_paused = true)]
async fn unlock_commits_stores_beside_a_lock_of_another_client_and_before_the_upgrade() {
    for is_upgraded in [false, true] {
        let mut settings = Settings::default();
        if !is_upgraded {
            settings.max_version = logmerge_format::Version(5);
        }
        let (fixture, _kernel, [local, remote]) = start_with_store(settings, "old").await;
        assert!(!is_upgraded || remote.try_lock(create_lock(1, 1)).await.unwrap());
        lock_and_unlock(&local).await;
        fixture.fence_local().await;
        assert_eq!(fixture.read_remote("output").await.unwrap(), STORED_CONTENTS);
    }
}

#[tokio::test(start_paused = true)]
async fn unlock_that_commits_a_change_also_commits_the_earlier_stores() {
    let (fixture, _kernel, [local, _]) = start_with_store(Settings::default(), "old").await;
    fixture.local.write("marker", "").await.unwrap();
    lock_and_unlock(&local).await;
    fixture.fence_local().await;
    assert_eq!(fixture.read_remote("output").await.unwrap(), STORED_CONTENTS);
}

#[tokio::test(start_paused = true)]
async fn unlock_commits_the_stores_that_follow_a_change_synced_under_its_lock() {
    let (fixture, kernel, [local, _]) = start_with_store(Settings::default(), "old").await;
    // The later syncs use the intent log.
    for sync_index in 0..20 {
        assert!(local.try_lock(create_lock(1, 0)).await.unwrap());
        fixture.local.write("lock", sync_index.to_string()).await.unwrap();
        local.sync().await.unwrap();
        // Neither another lock of the owner nor a repeated request hides the change.
        assert!(local.try_lock(create_lock(1, 2)).await.unwrap());
        local.unlock(create_lock(1, 2)).await.unwrap();
        assert!(local.try_lock(create_lock(1, 0)).await.unwrap());
        assert_eq!(kernel.get_write_back_count(), sync_index);
        local.unlock(create_lock(1, 0)).await.unwrap();
        assert_eq!(kernel.get_write_back_count(), sync_index + 1);
    }
    fixture.fence_local().await;
    assert_eq!(fixture.read_remote("output").await.unwrap(), STORED_CONTENTS);
}

#[tokio::test(start_paused = true)]
async fn new_page_writer_fails_while_a_handle_with_locks_and_discarded_stores_is_open() {
    for (is_locked, is_logged) in [(false, false), (false, true), (true, false), (true, true)] {
        let (fixture, kernel, _) = start_with_store(Settings::default(), "old").await;
        assert!(!is_locked || kernel.file.try_lock(create_lock(1, 0)).await.unwrap());
        if is_logged {
            kernel.write_back_page().await;
        }
        fixture.fence_local().await;
        fixture.remote.write("output", "remote").await.unwrap();
        fixture.remote.commit().await.unwrap();
        fixture.rejoin().await;
        assert!(!kernel.sync_page().await);
        fixture.local.resume();
        let file = fixture.local.open_path("output").await.unwrap();
        file.allow_page_writes(MapperId(2)).await.unwrap();
        assert_eq!(file.try_lock(create_lock(2, 1)).await.is_err(), is_locked, "is_logged={is_logged}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_page_writer_fails_while_a_reader_has_held_a_lock_since_the_stores_were_discarded() {
    for is_logged in [false, true] {
        let (fixture, kernel, _) = start_with_store(Settings::default(), "old").await;
        let reader = fixture.local.open_path("output").await.unwrap();
        assert!(reader.try_lock(create_lock(3, 2)).await.unwrap());
        assert!(kernel.file.try_lock(create_lock(1, 0)).await.unwrap());
        if is_logged {
            kernel.write_back_page().await;
        }
        fixture.fence_local().await;
        fixture.remote.write("output", "remote").await.unwrap();
        fixture.remote.commit().await.unwrap();
        fixture.rejoin().await;
        assert!(!kernel.sync_page().await);
        drop(kernel);
        fixture.local.resume();
        let lock_as_writer = async || {
            let file = fixture.local.open_path("output").await.unwrap();
            file.allow_page_writes(MapperId(2)).await.unwrap();
            file.try_lock(create_lock(2, 1)).await
        };
        assert!(lock_as_writer().await.is_err(), "is_logged={is_logged}");
        let second_reader = fixture.local.open_path("output").await.unwrap();
        assert!(second_reader.try_lock(create_lock(4, 3)).await.unwrap());
        drop(reader);
        assert!(lock_as_writer().await.is_err(), "is_logged={is_logged}");
        drop(second_reader);
        assert!(lock_as_writer().await.unwrap(), "is_logged={is_logged}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_writeback_for_a_revoked_writeback_lock_causes_no_fence() {
    let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), "old").await;
    lock_and_unlock(&local).await;
    let page = kernel.is_modified.lock().await;
    let delay_writeback = async move {
        sleep(Duration::from_secs(60)).await;
        drop(page);
    };
    let (result, ()) = tokio::join!(remote.try_lock(create_lock(1, 0)), delay_writeback);
    assert!(result.unwrap());
    assert_eq!(fixture.local.fence_count(), 0);
    assert_eq!(fixture.read_remote("output").await.unwrap(), STORED_CONTENTS);
}

#[tokio::test(start_paused = true)]
async fn lock_of_another_client_costs_no_writeback_and_no_store_before_the_first_unlock() {
    for is_fenced in [false, true] {
        let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), "old").await;
        assert!(local.try_lock(create_lock(1, 1)).await.unwrap());
        if is_fenced {
            fixture.fence_local().await;
        }
        lock_and_unlock(&remote).await;
        if is_fenced {
            fixture.miss_change("output").await;
            assert_eq!(fixture.rejoin().await, []);
        }
        assert_eq!((kernel.get_write_back_count(), kernel.sync_page().await), (0, true));
    }
}

#[tokio::test(start_paused = true)]
async fn unlock_commits_an_earlier_writeback_and_starts_no_other() {
    let (fixture, kernel, [local, _]) = start_with_store(Settings::default(), "old").await;
    kernel.write_back_page().await;
    lock_and_unlock(&local).await;
    assert_eq!(kernel.get_write_back_count(), 0);
    fixture.fence_local().await;
    assert_eq!(fixture.read_remote("output").await.unwrap(), STORED_CONTENTS);
}

#[tokio::test(start_paused = true)]
async fn round_of_writebacks_releases_the_locks_that_no_later_call_has_used() {
    for is_used_during_round in [false, true] {
        let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), "old").await;
        lock_and_unlock(&local).await;
        let write_back = async {
            assert!(kernel.sync_page().await);
            if is_used_during_round {
                lock_and_unlock(&local).await;
            }
        };
        fixture.local.run_writeback_round(write_back).await;
        sleep(Duration::from_millis(100)).await;
        fixture.cluster.network().isolate_host("client-0");
        let result = timeout(Duration::from_secs(1), remote.try_lock(create_lock(1, 0))).await;
        assert_eq!(result.is_err(), is_used_during_round);
    }
}

#[tokio::test(start_paused = true)]
async fn stores_before_an_unlock_are_discarded_only_if_the_next_holder_may_have_missed_them() {
    for case in 0..16 {
        let [is_locked, is_read, is_logged, is_overwrite] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let old_contents = if is_overwrite { "old" } else { "" };
        let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), old_contents).await;
        if !is_overwrite {
            kernel.file.set_size(STORED_CONTENTS.len() as u64).await.unwrap();
            fixture.local.commit().await.unwrap();
        }
        lock_and_unlock(&local).await;
        if is_logged {
            kernel.write_back_page().await;
        }
        fixture.fence_local().await;
        if is_locked {
            lock_and_unlock(&remote).await;
        }
        if is_read {
            fixture.miss_change("output").await;
        }
        fixture.rejoin().await;
        let is_kept = !(is_locked && is_read);
        assert_eq!(kernel.sync_page().await, is_kept, "case={case}");
        assert_eq!(fixture.local.list_refusals().is_empty(), is_kept, "case={case}");
        assert_eq!(fixture.read_remote("output").await.unwrap() == STORED_CONTENTS, is_kept, "case={case}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_writeback_lock_without_a_store_drops_no_change() {
    let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), "old").await;
    assert!(kernel.sync_page().await);
    lock_and_unlock(&local).await;
    fixture.local.write("lock", "later").await.unwrap();
    fixture.fence_local().await;
    lock_and_unlock(&remote).await;
    fixture.miss_change("lock").await;
    assert_eq!(fixture.rejoin().await, []);
    assert_eq!(fixture.read_remote("lock").await.unwrap(), "later");
}

#[tokio::test(start_paused = true)]
async fn store_stays_outside_the_critical_section_of_the_next_holder_of_another_uids_lock() {
    for (is_read, is_still_held) in [(true, true), (true, false), (false, true)] {
        let (fixture, kernel, [local, remote]) = start_with_store(Settings::default(), "old").await;
        let holder = local.with_caller(Caller { id: 2, uid: USER.uid + 1 });
        assert!(holder.try_lock(create_lock(1, 0)).await.unwrap());
        fixture.fence_local().await;
        assert!(remote.try_lock(create_lock(1, 0)).await.unwrap());
        if is_read {
            fixture.miss_change("output").await;
        }
        if !is_still_held {
            remote.unlock(create_lock(1, 0)).await.unwrap();
        }
        fixture.rejoin().await;
        let is_kept = !(is_read && is_still_held);
        assert_eq!(kernel.sync_page().await, is_kept);
        assert_eq!(fixture.read_remote("output").await.unwrap() == STORED_CONTENTS, is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn writeback_lock_does_not_break_a_lock_of_a_fenced_client() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("output", "old"), ("lock", "")]).await;
    let fenced_file = local.open_path("lock").await.unwrap();
    assert!(fenced_file.try_lock(create_lock(1, 1)).await.unwrap());
    fixture.fence_local().await;
    let kernel = StoringKernel::map_and_store(remote).await;
    lock_and_unlock(&remote.open_path("lock").await.unwrap()).await;
    assert_eq!((fixture.rejoin().await, kernel.get_write_back_count()), (Vec::new(), 1));
}
