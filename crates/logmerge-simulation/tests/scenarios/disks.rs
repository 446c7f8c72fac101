//! Old, empty, failing and corrupt disks, and unreachable stores.

use logmerge_admin::AdminClient;
use logmerge_format::SegmentId;
use logmerge_runtime::Disk;
use logmerge_runtime::simulated::DiskImage;
use logmerge_simulation::{LEASE, Simulation, assert_fsck_clean, connect_client};
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use crate::*;

const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];

#[test]
fn each_server_and_store_in_turn_returns_with_an_old_disk_then_an_empty_one() {
    let mut options = create_deep_tree_options();
    options.settings.raft_log_size = ByteSize::kib(16);
    run_scenario(options, async |Simulation { cluster, .. }| {
        let writer = connect_client(cluster).await;
        let mut file_count = 0;
        let mut add_files = async || {
            commit_files(&writer, file_count..file_count + 5, 5000).await;
            file_count += 5;
            file_count
        };
        for node in (0..3).map(NodeId::Server).chain(STORES) {
            for image in [cluster.get_disk(node).take_image(), DiskImage::default()] {
                add_files().await;
                cluster.merge_and_wait().await;
                add_files().await;
                cluster.stop_node(node).await;
                cluster.get_disk(node).restore_image(&image);
                cluster.wait_for_status(|status| !status.healthy).await;
                cluster.start_node(node).await;
                let file_count = add_files().await;
                let reader = connect_client(cluster).await;
                assert_files_intact(&reader, 0..file_count, 5000).await;
                reader.close().await.unwrap();
                cluster.wait_until_healthy().await;
                assert_eq!(assert_fsck_clean(cluster).await.inode_count, file_count + 1);
            }
        }
    });
}

#[test]
fn published_roots_are_readable_when_any_block_write_fails_on_a_majority() {
    run_scenario(create_deep_tree_options(), async |Simulation { cluster, .. }| {
        let client = connect_client(cluster).await;
        for success_count in 0..30 {
            STORES[..2].iter().for_each(|store| cluster.get_disk(*store).inject_errors(success_count, 3));
            commit_files(&client, success_count..success_count + 1, 5000).await;
            cluster.merge_and_wait().await;
            STORES.iter().for_each(|store| cluster.get_disk(*store).inject_errors(0, 0));
            futures::future::join_all(STORES.map(|store| cluster.restart_node(store))).await;
            assert_eq!(assert_fsck_clean(cluster).await.data_bytes, (success_count + 1) * 5000);
        }
    });
}

#[test]
fn read_waits_while_only_a_store_that_missed_the_write_is_up() {
    run_scenario(create_options(), async |Simulation { cluster, .. }| {
        let (writer, reader) = (connect_client(cluster).await, connect_client(cluster).await);
        cluster.stop_node(STORES[0]).await;
        commit_files(&writer, 0..1, 5000).await;
        cluster.stop_node(STORES[1]).await;
        cluster.stop_node(STORES[2]).await;
        cluster.start_node(STORES[0]).await;
        let start_stores = async {
            sleep(LEASE * 5).await;
            cluster.start_node(STORES[1]).await;
            cluster.start_node(STORES[2]).await;
        };
        tokio::join!(assert_files_intact(&reader, 0..1, 5000), start_stores);
    });
}

#[test]
fn read_waits_and_no_block_counts_as_lost_while_every_disk_fails() {
    run_scenario(create_options(), async |Simulation { cluster, .. }| {
        let (writer, reader) = (connect_client(cluster).await, connect_client(cluster).await);
        commit_files(&writer, 0..1, 5000).await;
        sleep(LEASE).await;
        STORES.iter().for_each(|store| cluster.get_disk(*store).inject_errors(0, u64::MAX));
        let repair_disks = async {
            sleep(LEASE * 5).await;
            for store in cluster.get_status().await.stores {
                assert!(store.missing_blocks > 0 && store.lost_blocks == 0, "{store:?}");
            }
            STORES.iter().for_each(|store| cluster.get_disk(*store).inject_errors(0, 0));
        };
        tokio::join!(assert_files_intact(&reader, 0..1, 5000), repair_disks);
    });
}

#[test]
fn repeated_commit_attempts_do_not_fill_the_only_writable_store() {
    let options = ClusterOptions { store_capacity: ByteSize::mib(64), ..create_options() };
    run_scenario(options, async |Simulation { cluster, .. }| {
        let client = connect_client(cluster).await;
        client.write("file-0", generate_contents(0, 1 << 20)).await.unwrap();
        STORES[1..].iter().for_each(|store| cluster.get_disk(*store).inject_errors(0, u64::MAX));
        assert!(timeout(LEASE * 10, client.commit()).await.is_err());
        let ledger = cluster.get_leader_state().await.ledger;
        let open_count = (0..100_000).filter_map(|id| ledger.get_writer(SegmentId(id))).count();
        let stored_bytes = cluster.get_store_used_bytes(STORES[0]);
        assert!(
            open_count <= 32 && stored_bytes <= 4 << 20,
            "open_count={open_count}, stored_bytes={stored_bytes}"
        );

        STORES.iter().for_each(|store| cluster.get_disk(*store).inject_errors(0, 0));
        client.close().await.unwrap();
        assert_files_intact(&connect_client(cluster).await, 0..1, 1 << 20).await;
    });
}

/// Corrupts the first occurrence of `pattern` on every store.
fn corrupt_every_replica(cluster: &TestCluster, pattern: &[u8]) {
    for disk in STORES.map(|store| cluster.get_disk(store)) {
        let file = disk.open_file("blocks").unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        let offset = bytes.windows(pattern.len()).position(|window| window == pattern).unwrap();
        disk.corrupt_byte("blocks", offset as u64).unwrap();
    }
}

#[test]
fn block_lost_on_every_replica_fails_reads_and_merge_wait() {
    // The contents are in a log tree leaf, and then in a data block.
    for length_bytes in [1000, 10_000] {
        Simulation::run(create_options(), async move |Simulation { cluster, .. }| {
            let (writer, reader) = (connect_client(cluster).await, connect_client(cluster).await);
            cluster.merge_and_wait().await;
            commit_files(&writer, 0..1, length_bytes).await;
            writer.close().await.unwrap();
            sleep(LEASE / 10).await;
            corrupt_every_replica(cluster, &generate_contents(0, 64));
            assert_eq!(reader.read("file-0").await.unwrap_err().errno(), libc::EIO);

            let admin = AdminClient::new(cluster.create_transport("admin", Role::Admin), LEASE);
            let error = timeout(LEASE * 2, admin.wait_for_merge(admin.make_cut().await.unwrap()))
                .await
                .unwrap()
                .unwrap_err();
            assert!(error.to_string().contains("lost on every replica"), "{error}");
            assert!(!cluster.get_status().await.healthy);
            if length_bytes == 10_000 {
                reader.remove_file("file-0").await.unwrap();
                reader.commit().await.unwrap();
                cluster.wait_until_healthy().await;
                admin.wait_for_merge(admin.make_cut().await.unwrap()).await.unwrap();
            }
        });
    }
}
