//! Replays of a client that has a kernel.

use std::sync::Arc;

use async_trait::async_trait;

use super::*;

const PART_BYTES: usize = 256;

pub(super) fn create_unrestricted_credentials() -> Credentials {
    let all_ids = Vec::from_iter(std::iter::once(0..u64::MAX));
    Credentials {
        capabilities: u64::MAX,
        mapped_uids: all_ids.clone(),
        mapped_gids: all_ids,
        ..Credentials::default()
    }
}

/// Its writebacks stay deferred.
struct DeferringKernel(PageState);

#[async_trait]
impl Kernel for DeferringKernel {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, _: Option<LockMode>) {
        std::future::pending().await
    }

    fn read_credentials(&self, _: Caller) -> Credentials {
        create_unrestricted_credentials()
    }

    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn handle_inode_event(self: Arc<Self>, _: InodeEvent) {}
}

#[async_trait]
impl PageCache for DeferringKernel {
    async fn write_back_pages(self: Arc<Self>) {}

    fn get_page_state(&self, _: InodeNumber) -> PageState {
        self.0
    }

    fn may_continue_write(&self, length: u64) -> bool {
        length >= PART_BYTES as u64
    }
}

fn attach_kernel(client: &FileSystem, state: PageState) -> Arc<DeferringKernel> {
    let kernel = Arc::new(DeferringKernel(state));
    client.set_kernel(Arc::<DeferringKernel>::downgrade(&kernel));
    client.set_page_cache(Arc::<DeferringKernel>::downgrade(&kernel));
    kernel
}

#[tokio::test(start_paused = true)]
async fn uid_that_loses_stores_is_refused_before_their_writeback_fails() {
    for state in [PageState::Modified, PageState::Clean] {
        let fixture @ Fixture { local, remote, .. } =
            &Fixture::start(&[("output", "0"), ("input", "1")]).await;
        let (_kernel, mapped) = (attach_kernel(local, state), local.open_path("output").await.unwrap());
        mapped.allow_page_writes(MapperId(1)).await.unwrap();
        mapped.record_page_read(|| MapperId(1));
        local.lock_for_kernel(mapped.inode(), LockMode::Exclusive, |_| ()).await.unwrap();
        fixture.fence_local().await;
        remote.write("output", "remote").await.unwrap();
        let (removal, _) = tokio::join!(biased; local.remove_file("input"), fixture.rejoin());
        assert_eq!(removal.is_err(), state == PageState::Modified);
    }
}

#[tokio::test(start_paused = true)]
async fn appends_of_another_client_stay_outside_a_split_write() {
    const CALL_COUNT: usize = 200;
    let fixture @ Fixture { cluster, local, remote, .. } =
        &Fixture::start(&[("log", ""), ("other", "")]).await;
    let (_kernel, log) = (attach_kernel(local, PageState::Clean), local.open_path("log").await.unwrap());
    let parts = ["a".repeat(PART_BYTES), "b".repeat(PART_BYTES), "c".into()];
    for part in parts.iter().cycle().take(parts.len() * CALL_COUNT) {
        log.write_bytes(part.clone().into(), WriteMode::Append(WritePosition::End), false).await.unwrap();
        // The other client reads this file too, so the replay waits for its lock between the parts.
        local.write("other", "data").await.unwrap();
    }
    fixture.fence_local().await;
    let remote_log = remote.open_path("log").await.unwrap();
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
    let append_lines = async {
        loop {
            remote_log.append(b"\n").await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let read_other = async {
        loop {
            remote.read("other").await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        refusals = fixture.rejoin() => assert_eq!(refusals, []),
        () = append_lines => {}
        () = read_other => {}
    }
    let contents = fixture.read_remote("log").await.unwrap();
    assert!(contents.trim().contains('\n'), "no append of the other client is among the repeated ones");
    assert_eq!(contents.matches(&parts.concat()).count(), CALL_COUNT);
}
