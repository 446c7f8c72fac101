//! Backlog limits and full stores (P5).

use std::cell::Cell;
use std::path::Path;

use futures::future::join_all;
use logmerge_format::{BlockId, BlockRef, SegmentId};
use logmerge_rpc::messages::{HeldViewRequest, HeldViewResponse, ServerRequest, ServerResponse};
use logmerge_runtime::replace_file;
use logmerge_simulation::{LEASE, Simulation, connect_client, remove_contents};
use logmerge_testkit::NodeId;
use tokio::time::sleep;

use crate::*;

fn create_options_with_capacity(capacity_mib: u64) -> ClusterOptions {
    let mut options = ClusterOptions { store_capacity: ByteSize::mib(capacity_mib), ..create_options() };
    options.settings.merge_interval = LEASE;
    options
}

/// Writes files until `ENOSPC`, and returns their total size.
async fn fill_file_system(client: &FileSystem, prefix: &str, file_bytes: usize) -> u64 {
    for number in 0.. {
        if let Err(error) =
            client.write(format!("{prefix}-{number}"), generate_contents(number, file_bytes)).await
        {
            assert_eq!(error.errno(), libc::ENOSPC, "{error}");
            client.commit().await.expect("an admitted commit succeeds");
            return number * file_bytes as u64;
        }
    }
    unreachable!()
}

/// Asserts that admission has kept each store from filling since its last start.
fn assert_no_write_refused(cluster: &TestCluster) {
    for store in (0..cluster.config().stores.len() as u32).map(NodeId::Store) {
        let refused_count =
            cluster.get_transport(store).environment().metrics.read_counter("store_refused_writes");
        assert_eq!(refused_count, Some(0), "store was full (store={store:?})");
    }
}

/// Fills and empties the file system twice, and returns the smaller total size.
async fn fill_and_empty_twice(cluster: &TestCluster, file_bytes: usize) -> u64 {
    let (writer, remover) = (connect_client(cluster).await, connect_client(cluster).await);
    let mut sizes = [0; 2];
    for size_bytes in &mut sizes {
        *size_bytes = fill_file_system(&writer, "file", file_bytes).await;
        assert_files_intact(&remover, 0..3, file_bytes).await;
        remove_contents(&remover, Path::new("/")).await.unwrap();
    }
    assert!(sizes[1] >= sizes[0] / 100 * 98, "sizes={sizes:?}");
    remover.close().await.unwrap();
    assert_no_write_refused(cluster);
    sizes[0].min(sizes[1])
}

#[test]
fn full_file_system_holds_70_percent_data_gives_enospc_deletes_and_fills_as_far_again() {
    // Three stores hold the same blocks as one, and would triple the memory.
    let options = ClusterOptions { store_count: 1, ..create_options_with_capacity(1024) };
    run_scenario(options, async |Simulation { cluster, .. }| {
        let data_percent = fill_and_empty_twice(cluster, 4 << 20).await * 100 / (1 << 30);
        println!("data_percent={data_percent}");
        assert!(data_percent >= 70);
    });
}

#[test]
fn file_system_full_of_inline_files_deletes_and_fills_as_far_again() {
    run_scenario(create_options_with_capacity(64), async |Simulation { cluster, .. }| {
        let available_bytes = cluster.get_status().await.space.available_bytes;
        let data_bytes = fill_and_empty_twice(cluster, 4000).await;
        assert!(
            data_bytes >= available_bytes / 10 * 9,
            "data_bytes={data_bytes}, available_bytes={available_bytes}"
        );
    });
}

#[test]
fn concurrent_clients_fill_the_file_system_to_its_reserves_and_empty_it() {
    run_scenario(create_options_with_capacity(40), async |Simulation { cluster, .. }| {
        cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(10));
        let clients = join_all((0..20).map(|_| connect_client(cluster))).await;
        let fills = clients.iter().enumerate().map(async |(index, client)| {
            client.create_dir(index.to_string()).await.unwrap();
            fill_file_system(client, &format!("{index}/file"), [3000, 50_000, 300_000][index % 3]).await
        });
        join_all(fills).await;
        assert_eq!(cluster.merge_and_wait().await.space.available_bytes, 0);
        let removals = clients.iter().enumerate().map(async |(index, client)| {
            remove_contents(client, index.to_string().as_ref()).await.unwrap();
            assert_eq!(client.fence_count(), 0);
            client.close().await.unwrap();
        });
        join_all(removals).await;
        assert_no_write_refused(cluster);
    });
}

#[test]
fn writers_of_one_file_finish_when_the_space_suffices_for_one_at_a_time() {
    run_scenario(create_options_with_capacity(40), async |Simulation { cluster, .. }| {
        let clients = join_all((0..3).map(|_| connect_client(cluster))).await;
        clients[0].write("shared", generate_contents(0, 300_000)).await.unwrap();
        let files = join_all(clients.iter().map(|client| client.open_path("shared"))).await;
        fill_file_system(&clients[0], "file", 128 << 10).await;
        for number in 0..5 {
            clients[0].remove_file(format!("file-{number}")).await.unwrap();
        }
        clients[0].commit().await.unwrap();
        cluster.merge_and_wait().await;
        // A lock transfer now takes longer than the leader waits before it revokes new credit.
        cluster.network().set_latency(LEASE / 100..=LEASE / 100);
        let writes = files.into_iter().map(|file| async move {
            file.unwrap().write_at(0, &generate_contents(1, 300_000)).await.unwrap();
        });
        tokio::time::timeout(LEASE * 10, join_all(writes)).await.expect("the writes finish");
        assert!(clients[0].read("shared").await.unwrap() == generate_contents(1, 300_000));
    });
}

#[test]
fn unevenly_filled_stores_give_enospc_and_refuse_no_write() {
    let mut options = ClusterOptions { store_count: 8, ..create_options_with_capacity(64) };
    options.settings.dirty_limit = ByteSize::mib(2);
    run_scenario(options, async |Simulation { cluster, .. }| {
        cluster.network().set_latency(Duration::from_millis(10)..=Duration::from_millis(10));
        assert!(fill_file_system(&connect_client(cluster).await, "file", 1 << 20).await > 32 << 20);
        assert_no_write_refused(cluster);
    });
}

/// The client's configuration has only three stores, so its segments are as large as a store.
#[test]
fn large_segments_on_added_stores_give_enospc_and_refuse_no_write() {
    let mut options = ClusterOptions { spare_store_count: 5, ..create_options_with_capacity(64) };
    options.settings.dirty_limit = ByteSize::mib(2);
    run_scenario(options, async |Simulation { cluster, .. }| {
        for index in 3..8 {
            cluster.start_node(NodeId::Store(index)).await;
        }
        cluster
            .wait_for_status(|status| {
                status.healthy
                    && status.moving_groups == 0
                    && status.stores.iter().filter(|store| store.groups == 96).count() == 8
            })
            .await;
        cluster.network().set_latency(Duration::from_millis(10)..=Duration::from_millis(10));
        assert!(fill_file_system(&connect_client(cluster).await, "file", 1 << 20).await > 32 << 20);
        assert_no_write_refused(cluster);
    });
}

#[test]
fn first_commit_after_a_restart_succeeds_at_every_fill_level() {
    run_scenario(create_options_with_capacity(40), async |Simulation { cluster, .. }| {
        // Each smaller size fills what the previous one left, until no item fits.
        for file_bytes in [4 << 20, 128 << 10, 4000, 100, 0] {
            let client = connect_client(cluster).await;
            client.write("removed", "").await.unwrap();
            fill_file_system(&client, &file_bytes.to_string(), file_bytes).await;
            restart_all_nodes(cluster).await;
            drop(client);
            let client = connect_client(cluster).await;
            client.remove_file("removed").await.unwrap();
            client.remove_file(format!("{file_bytes}-0")).await.unwrap();
            client.commit().await.unwrap();
            client.remove_file(format!("4000-{}", 1 + file_bytes % 7)).await.ok();
            client.close().await.unwrap();
        }
    });
}

#[test]
fn credit_of_599_idle_clients_causes_no_early_enospc() {
    run_scenario(create_options_with_capacity(128), async |Simulation { cluster, .. }| {
        let mut idle_clients = Vec::new();
        for number in 0..599 {
            commit_files(idle_clients.push_mut(connect_client(cluster).await), number..number + 1, 5000)
                .await;
        }
        fill_file_system(&connect_client(cluster).await, "large", 128 << 10).await;
        let available_bytes = cluster.get_status().await.space.available_bytes;
        assert!(available_bytes <= 512 << 10, "available_bytes={available_bytes}");
        assert!(idle_clients.iter().all(|client| client.fence_count() == 0));
        assert_no_write_refused(cluster);
    });
}

#[test]
fn blocks_held_for_fsck_are_released_before_a_store_fills() {
    run_scenario(create_options_with_capacity(128), async |Simulation { cluster, .. }| {
        let client = connect_client(cluster).await;
        let first_bytes = fill_file_system(&client, "file", 1 << 20).await;
        let send_request = |request| cluster.call_leader(ServerRequest::HeldView { view_id: 1, request });
        send_request(HeldViewRequest::Create).await;
        let hold_view = async {
            while !matches!(
                send_request(HeldViewRequest::Renew).await,
                ServerResponse::HeldView(HeldViewResponse::Lost)
            ) {
                sleep(LEASE / 5).await;
            }
        };
        let fill_again = async {
            remove_contents(&client, Path::new("/")).await.unwrap();
            fill_file_system(&client, "file", 1 << 20).await
        };
        assert_eq!(tokio::join!(hold_view, fill_again).1, first_bytes);
        assert_no_write_refused(cluster);
    });
}

/// Restarts the stores with less than `capacity`, until they are 95% full. Admission alone stops below 90%.
async fn shrink_stores(cluster: &TestCluster, mut capacity: ByteSize) {
    let used_bytes = cluster.get_status().await.space.used_bytes;
    while cluster.wait_until_healthy().await.space.capacity_bytes / 100 * 95 > used_bytes {
        capacity = ByteSize(capacity.as_u64() - (2 << 20));
        cluster.set_store_capacity(capacity);
        // The minimum of a store that knows its previous capacity counts dead blocks too, and is less than 95% full.
        // So each gets a `capacity` file with the value zero. The checksum of block zero is the plain CRC.
        let checksum = BlockRef::new(BlockId { segment_id: SegmentId(0), block_index: 0 }, &[0; 8]).checksum;
        let contents = [[0; 8], checksum.to_le_bytes()].concat();
        (0..3).for_each(|index| {
            replace_file(cluster.get_disk(NodeId::Store(index)), "capacity", &contents).unwrap()
        });
        join_all((0..3).map(|index| cluster.restart_node(NodeId::Store(index)))).await;
        sleep(LEASE / 20).await;
    }
}

#[test]
fn freeing_3000_trees_on_stores_that_are_95_percent_full_fails_no_admitted_commit() {
    free_3000_trees_on_full_stores(3000);
}

#[test]
fn freeing_five_cuts_of_600_trees_on_stores_that_are_95_percent_full_fails_no_admitted_commit() {
    free_3000_trees_on_full_stores(600);
}

/// Each client's tree would hold both older and newer versions than each other's, so no subset of the trees of a
/// single cut could be merged first.
#[test]
fn interleaved_backlog_of_five_times_the_free_space_is_merged() {
    const FILE_COUNT: u64 = 12_000;
    run_scenario(create_options_with_capacity(256), async |Simulation { cluster, .. }| {
        let clients = join_all((0..3).map(|_| connect_client(cluster))).await;
        commit_files(&clients[0], 20_000..20_060, 1 << 20).await;
        cluster.merge_and_wait().await;
        cluster.set_merge_paused(true).await;
        // The first range is 24 MB, which is below `dirty_limit`.
        let bounds = Vec::from_iter([0].into_iter().chain((FILE_COUNT / 2..=FILE_COUNT).step_by(200)));
        for (&[start, end], client) in bounds.array_windows().zip(clients.iter().cycle()) {
            commit_files(client, start..end, 4000).await;
            client.write(format!("marker-{end}"), "").await.unwrap();
            client.write("last", end.to_string()).await.unwrap();
            if start > 0 {
                client.remove_file(format!("marker-{start}")).await.unwrap();
            }
        }
        for client in clients {
            client.close().await.unwrap();
        }
        cluster.finalize_trees().await;
        shrink_stores(cluster, ByteSize::mib(150)).await;
        let status = cluster.get_status().await;
        let free_bytes = status.space.capacity_bytes - status.space.used_bytes;
        assert!(FILE_COUNT * 4000 > 5 * free_bytes, "{status:?}");

        cluster.set_merge_paused(false).await;
        tokio::time::timeout(LEASE * 30, cluster.merge_and_wait()).await.expect("the backlog is merged");
        let reader = connect_client(cluster).await;
        assert_files_intact(&reader, 0..FILE_COUNT, 4000).await;
        assert_eq!(reader.read("last").await.unwrap(), FILE_COUNT.to_string().as_bytes());
        for end in bounds {
            assert_eq!(
                reader.metadata(format!("marker-{end}")).await.is_ok(),
                end == FILE_COUNT,
                "end={end}"
            );
        }
        assert_no_write_refused(cluster);
    });
}

fn free_3000_trees_on_full_stores(trees_per_cut: u64) {
    let mut options = create_options_with_capacity(256);
    options.settings.log_tree_limit = ByteSize::kib(1);
    run_scenario(options, async move |Simulation { cluster, .. }| {
        let clients = join_all((0..30).map(|_| connect_client(cluster))).await;
        commit_files(&clients[0], 10_000..10_150, 1 << 20).await;
        cluster.merge_and_wait().await;
        cluster.set_merge_paused(true).await;
        let commit_trees = async |first_number: u64, tree_count: u64| {
            let commits = (0..).zip(&clients).map(async |(index, client)| {
                for number in (first_number + index..first_number + tree_count).step_by(clients.len()) {
                    commit_files(client, number..number + 1, 2000).await;
                }
            });
            join_all(commits).await;
        };
        for first_number in (0..3000).step_by(trees_per_cut as usize) {
            commit_trees(first_number, trees_per_cut).await;
            cluster.finalize_trees().await;
        }

        // The clients keep the credit that they hold.
        for (number, client) in (3000..).zip(&clients) {
            client.write(format!("file-{number}"), generate_contents(number, 2000)).await.unwrap();
        }
        shrink_stores(cluster, ByteSize::mib(200)).await;
        let status = cluster.get_status().await;
        assert!(status.backlog.trees >= 3000, "{status:?}");

        cluster.set_merge_paused(false).await;
        let remove_files = (10_000..).zip(&clients).map(async |(number, client)| {
            client.commit().await.unwrap();
            client.remove_file(format!("file-{number}")).await.unwrap();
            client.commit().await.unwrap();
        });
        tokio::join!(join_all(remove_files), cluster.merge_and_wait());
        commit_trees(3030, 270).await;
        assert_files_intact(&clients[0], 0..3300, 2000).await;
        assert!(clients.iter().all(|client| client.fence_count() == 0));
        assert_no_write_refused(cluster);
    });
}

fn is_at_hard_limit(cluster: &TestCluster) -> bool {
    let backlog = cluster.get_server_state(cluster.find_leader().unwrap()).get_backlog_status();
    let settings = &cluster.config().settings;
    backlog.trees >= settings.backlog_hard_trees
        || backlog.bytes + backlog.active_bytes >= settings.backlog_hard_bytes.as_u64()
        || backlog.index_bytes >= settings.log_index_limit.as_u64()
}

#[test]
fn at_each_hard_limit_mounts_wait_the_library_retries_reads_continue_and_all_resumes() {
    let limit_setters: [fn(&mut Settings); 3] = [
        |settings| (settings.backlog_soft_trees, settings.backlog_hard_trees) = (10, 20),
        |settings| {
            (settings.backlog_soft_bytes, settings.backlog_hard_bytes) =
                (ByteSize::kib(128), ByteSize::kib(256))
        },
        |settings| settings.log_index_limit = ByteSize::kib(64),
    ];
    for set_limit in limit_setters {
        let mut options = ClusterOptions { worker_count: 0, ..create_options() };
        options.settings.log_tree_limit = ByteSize::kib(1);
        set_limit(&mut options.settings);
        run_scenario(options, async |Simulation { cluster, .. }| {
            let mount = connect_client(cluster).await;
            let library =
                FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
            let (mut file_count, mut excess_commit_count) = (0, 0);
            let error = loop {
                match library.write(format!("file-{file_count}"), generate_contents(file_count, 500)).await {
                    Ok(()) => file_count += 1,
                    Err(error) => break error,
                }
                if file_count % 10 == 0 {
                    library.commit().await.expect("an admitted commit succeeds");
                    sleep(LEASE / 100).await;
                    excess_commit_count += u32::from(is_at_hard_limit(cluster));
                    // The leader revokes credit within a 50th of a lease.
                    assert!(excess_commit_count <= 3, "changes continue at the hard limit");
                }
                assert!(file_count < 10_000, "no limit was reached");
            };
            assert!(error.is_retryable() && is_at_hard_limit(cluster), "{error}");
            library.commit().await.expect("an admitted commit succeeds");

            let mut blocked_write = std::pin::pin!(mount.write("blocked", "resumed"));
            let check_while_blocked = async {
                let backlog_bytes = cluster.get_leader_state().await.unmerged_totals().written_bytes;
                assert_files_intact(&mount, 0..file_count, 500).await;
                sleep(LEASE * 20).await;
                assert_files_intact(&library, 0..file_count, 500).await;
                assert_eq!(cluster.get_leader_state().await.unmerged_totals().written_bytes, backlog_bytes);
            };
            tokio::select! {
                biased;
                result = &mut blocked_write => panic!("write was admitted at the hard limit (result={result:?})"),
                () = check_while_blocked => {}
            }
            cluster.start_node(NodeId::Worker(0)).await;
            blocked_write.await.unwrap();
            commit_files(&library, file_count..file_count + 1, 500).await;
            assert_eq!(library.read("blocked").await.unwrap(), b"resumed");
            assert_eq!((mount.fence_count(), library.fence_count()), (0, 0));
        });
    }
}

#[test]
fn backlog_stays_near_its_hard_limit_and_drains_under_load_with_a_slow_worker() {
    const HARD_TREES: u64 = 200;
    let mut options = ClusterOptions { worker_count: 1, ..create_options() };
    options.settings.log_tree_limit = ByteSize::kib(1);
    (options.settings.backlog_soft_trees, options.settings.backlog_hard_trees) = (HARD_TREES / 2, HARD_TREES);
    run_scenario(options, async |Simulation { cluster, scheduler, .. }| {
        cluster.network().set_latency(Duration::from_millis(2)..=Duration::from_millis(2));
        let max_trees = Cell::new(0);
        let delay_worker = async {
            loop {
                scheduler.set_paused("worker-0", true);
                sleep(LEASE / 2).await;
                max_trees.set(max_trees.get().max(cluster.get_status().await.backlog.trees));
                scheduler.set_paused("worker-0", false);
                sleep(LEASE / 10).await;
            }
        };
        let commit_trees = (0..20).map(async |index| {
            let client = connect_client(cluster).await;
            let file = client.create_path(format!("file-{index}")).await.unwrap();
            for number in 0..100 {
                file.write_at(0, &generate_contents(number, 2000)).await.unwrap();
                client.commit().await.unwrap();
            }
            client.close().await.unwrap();
        });
        tokio::select! { _ = join_all(commit_trees) => {}, _ = delay_worker => {} }
        scheduler.set_paused("worker-0", false);
        assert!((HARD_TREES / 2..HARD_TREES * 3 / 2).contains(&max_trees.get()), "max_trees={max_trees:?}");
        assert!(cluster.get_status().await.throttled_count > 0);
    });
}
