//! Every fence publishes the acknowledged records of an intent log once, whatever fails during its seal.

mod writer;

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use logmerge_admin::{AdminClient, Recovery, list_problems};
use logmerge_format::{BlockId, BlockRef, SegmentId, StoreId};
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_rpc::messages::{
    ClientIntentMessage, ClientMessage, HeldViewRequest, IntentRecord, IntentSegment,
    MAX_OPEN_INTENT_SEGMENTS, ServerMessage, ServerRequest, StoreMembership,
};
use logmerge_runtime::simulated::SimulatedDisk;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{Instant, sleep, timeout};

use self::writer::{Writer, create_value};

const LEASE: Duration = Duration::from_secs(10);
const MILLISECOND: Duration = Duration::from_millis(1);
const SERVERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];
const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];

/// Merging is paused, so that the published trees can be read.
async fn start_cluster(options: ClusterOptions) -> TestCluster {
    let cluster = TestCluster::start_with_options(ClusterOptions { worker_count: 0, ..options }).await;
    cluster.set_merge_paused(true).await;
    cluster.network().set_latency(MILLISECOND..=MILLISECOND);
    cluster
}

/// The writer has two acknowledged records.
async fn start_with_records(options: ClusterOptions) -> (TestCluster, Writer, IntentSegment) {
    let cluster = start_cluster(options).await;
    let mut writer = Writer::connect(&cluster).await;
    let segment = writer.open_segment().await;
    for record_number in 1..=2 {
        writer.append_number(&segment, record_number).await.unwrap();
    }
    (cluster, writer, segment)
}

async fn fence_writer(cluster: &TestCluster, writer: &Writer) {
    cluster.call_leader(ServerRequest::EvictStoppedClient(writer.client_id)).await;
}

async fn replace_disk(cluster: &TestCluster, node: NodeId) {
    cluster.stop_node(node).await;
    cluster.get_disk(node).restore_image(&SimulatedDisk::new(0).take_image());
    cluster.start_node(node).await;
    sleep(LEASE / 10).await;
}

async fn wait_for_freed_segments(cluster: &TestCluster) {
    let status = cluster.wait_for_status(|status| {
        let stored_bytes: u64 = status.stores.iter().map(|store| store.used_bytes).sum();
        status.healthy && status.moving_groups == 0 && stored_bytes == 3 * status.space.used_bytes
    });
    status.await;
    assert_eq!(cluster.get_leader_state().await.iterate_intent_segments().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn seal_publishes_the_gapless_prefix_of_all_segments() {
    let (cluster, mut writer, first_segment) = start_with_records(ClusterOptions::default()).await;
    let second_segment = writer.open_segment().await;
    for (segment, record_number) in
        [(&second_segment, 3), (&second_segment, 2), (&first_segment, 4), (&second_segment, 6)]
    {
        writer.append_number(segment, record_number).await.unwrap();
    }
    writer.send_message(ClientMessage::Close);
    let record = writer.receive_message(|message| match message {
        ServerMessage::Fenced(record) => Some(record),
        _ => None,
    });
    assert_eq!(record.await.get_last_intent_number(), Some(4));
    writer.assert_published(&cluster, 4).await;
    wait_for_freed_segments(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn append_needs_all_stores_and_new_segments_avoid_a_stopped_one() {
    let (cluster, mut writer, segment) =
        start_with_records(ClusterOptions { store_count: 6, ..ClusterOptions::default() }).await;
    cluster.stop_node(NodeId::Store(segment.stores[0].0)).await;
    writer.append_number(&segment, 3).await.unwrap_err();
    assert_eq!(writer.receive_revocation().await, SegmentId(segment.segment_id.0 + 1));
    for _ in 1..MAX_OPEN_INTENT_SEGMENTS {
        assert!(!writer.open_segment().await.stores.contains(&segment.stores[0]));
    }
    assert_eq!(writer.try_open_segment().await, None);
}

#[tokio::test(start_paused = true)]
async fn fenced_client_gets_no_acknowledgement_after_frees_and_disk_replacements() {
    let (cluster, writer, segment) = start_with_records(ClusterOptions::default()).await;
    fence_writer(&cluster, &writer).await;
    writer.append_number(&segment, 3).await.unwrap_err();
    wait_for_freed_segments(&cluster).await;
    writer.append_number(&segment, 3).await.unwrap_err();
    for node in STORES {
        replace_disk(&cluster, node).await;
        cluster.wait_until_healthy().await;
    }
    // The first calls find their connections reset.
    for _ in 0..10 {
        writer.append_number(&segment, 3).await.unwrap_err();
        sleep(LEASE / 10).await;
    }
    writer.assert_published(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn append_that_overlaps_the_seal_is_published_if_it_succeeds() {
    let mut outcomes = Vec::new();
    for delay_millis in (0..60).step_by(5) {
        let (cluster, writer, segment) = start_with_records(ClusterOptions::default()).await;
        STORES
            .iter()
            .for_each(|store| cluster.get_disk(*store).set_latency(10 * MILLISECOND..=10 * MILLISECOND));
        let fence_later = async {
            sleep(delay_millis * MILLISECOND).await;
            fence_writer(&cluster, &writer).await;
        };
        let (result, ()) = tokio::join!(writer.append_number(&segment, 3), fence_later);
        let record_count = cluster.get_leader_state().await.get_last_intent_number(writer.client_id);
        assert!(record_count >= 2 + u64::from(result.is_ok()), "delay_millis={delay_millis}");
        writer.assert_published(&cluster, record_count).await;
        outcomes.push(result.is_ok());
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[derive(Clone, Copy, Debug)]
enum DiskFault {
    Empty,
    Old,
    Corrupt,
}

#[tokio::test(start_paused = true)]
async fn seal_survives_a_bad_disk_that_answers_first_beside_a_stopped_store() {
    for fault in [DiskFault::Empty, DiskFault::Old, DiskFault::Corrupt] {
        for has_third_store_restarted in [false, true] {
            let (cluster, writer, segment) = start_with_records(ClusterOptions::default()).await;
            let old_disk = cluster.get_disk(STORES[0]).take_image();
            writer.append_number(&segment, 3).await.unwrap();
            match fault {
                DiskFault::Empty => replace_disk(&cluster, STORES[0]).await,
                DiskFault::Old => {
                    cluster.stop_node(STORES[0]).await;
                    cluster.get_disk(STORES[0]).restore_image(&old_disk);
                    cluster.start_node(STORES[0]).await;
                }
                DiskFault::Corrupt => assert!(cluster.corrupt_blocks(0, create_value(3).as_bytes())),
            }
            if has_third_store_restarted {
                cluster.restart_node(STORES[2]).await;
            }
            sleep(LEASE / 10).await;
            cluster.stop_node(STORES[1]).await;
            cluster.network().set_send_delay(&STORES[2].to_host(), LEASE / 15);
            fence_writer(&cluster, &writer).await;
            writer.assert_published(&cluster, 3).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn seal_waits_while_the_records_are_unreadable() {
    for has_restarted in [false, true] {
        let (cluster, writer, _) = start_with_records(ClusterOptions::default()).await;
        for store in STORES {
            let disk = cluster.get_disk(store);
            let offsets = disk.find_bytes("blocks", create_value(2).as_bytes()).unwrap();
            disk.add_bad_sector("blocks", offsets[0]).unwrap();
            if has_restarted {
                cluster.restart_node(store).await;
            }
        }
        timeout(3 * LEASE, fence_writer(&cluster, &writer)).await.unwrap_err();
        STORES.iter().for_each(|store| cluster.get_disk(*store).remove_bad_sectors());
        timeout(3 * LEASE, fence_writer(&cluster, &writer)).await.unwrap();
        writer.assert_published(&cluster, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn silent_store_does_not_delay_the_seal() {
    let (cluster, writer, _) = start_with_records(ClusterOptions::default()).await;
    cluster.network().isolate_host(&STORES[0].to_host());
    let start_time = Instant::now();
    fence_writer(&cluster, &writer).await;
    assert!(start_time.elapsed() < 100 * MILLISECOND, "simulated time: {:?}", start_time.elapsed());
    writer.assert_published(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn seal_without_two_stores_needs_a_third_that_has_kept_running() {
    for has_restarted in [false, true] {
        let (cluster, writer, segment) =
            start_with_records(ClusterOptions { store_count: 7, ..ClusterOptions::default() }).await;
        let stores = Vec::from_iter(segment.stores.iter().map(|store_id| NodeId::Store(store_id.0)));
        join_all(stores[..2].iter().map(|store| cluster.stop_node(*store))).await;
        if has_restarted {
            cluster.restart_node(stores[2]).await;
            timeout(3 * LEASE, fence_writer(&cluster, &writer)).await.unwrap_err();
            let problems = list_problems(&cluster.get_status().await, &Settings::default());
            assert!(
                problems.iter().any(|problem| problem.contains("too few stores have sealed")),
                "{problems:?}"
            );
            cluster.get_disk(stores[0]).restore_image(&SimulatedDisk::new(0).take_image());
            cluster.start_node(stores[0]).await;
        }
        fence_writer(&cluster, &writer).await;
        writer.assert_published(&cluster, 2).await;
    }
}

/// Returns with two stores of the writer's segment down, and the third.
async fn start_with_one_store() -> (TestCluster, Writer, NodeId) {
    let (cluster, writer, segment) =
        start_with_records(ClusterOptions { store_count: 7, ..ClusterOptions::default() }).await;
    let stores = Vec::from_iter(segment.stores.iter().map(|store_id| NodeId::Store(store_id.0)));
    join_all(stores[..2].iter().map(|store| cluster.stop_node(*store))).await;
    (cluster, writer, stores[2])
}

#[tokio::test(start_paused = true)]
async fn one_restarted_store_suffices_only_after_its_disk_is_confirmed() {
    let (cluster, writer, store) = start_with_one_store().await;
    cluster.call_leader(ServerRequest::ConfirmDisks(())).await;
    cluster.restart_node(store).await;
    timeout(3 * LEASE, fence_writer(&cluster, &writer)).await.unwrap_err();
    cluster.call_leader(ServerRequest::ConfirmDisks(())).await;
    timeout(2 * LEASE, fence_writer(&cluster, &writer)).await.unwrap();
    writer.assert_published(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn empty_disk_cannot_be_confirmed() {
    let (cluster, writer, store) = start_with_one_store().await;
    replace_disk(&cluster, store).await;
    sleep(LEASE).await;
    cluster.call_leader(ServerRequest::ConfirmDisks(())).await;
    timeout(3 * LEASE, fence_writer(&cluster, &writer)).await.unwrap_err();
}

/// Stops the nodes that `select_nodes` returns for the leader, at each round trip of a seal.
async fn assert_seal_survives_crashes(select_nodes: fn(NodeId) -> Vec<NodeId>) {
    let mut outcomes = Vec::new();
    for delay_millis in (0..40).step_by(2) {
        let options = ClusterOptions { seed: delay_millis.into(), ..ClusterOptions::default() };
        let (cluster, writer, _) = start_with_records(options).await;
        let leader = cluster.wait_for_leader().await;
        writer.send_message(ClientMessage::Close);
        sleep(delay_millis * MILLISECOND).await;
        outcomes.push(cluster.get_server_state(leader).is_registered(writer.client_id));
        join_all(select_nodes(leader).into_iter().map(|node| cluster.restart_node(node))).await;
        fence_writer(&cluster, &writer).await;
        writer.assert_published(&cluster, 2).await;
        wait_for_freed_segments(&cluster).await;
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn seal_survives_a_leader_crash_at_each_step() {
    assert_seal_survives_crashes(|leader| vec![leader]).await;
}

#[tokio::test(start_paused = true)]
async fn seal_survives_a_crash_of_all_stores_at_each_step() {
    assert_seal_survives_crashes(|_| STORES.into()).await;
}

#[tokio::test(start_paused = true)]
async fn seal_survives_a_power_cut_of_all_nodes_at_each_step() {
    assert_seal_survives_crashes(|_| [SERVERS, STORES].concat()).await;
}

#[tokio::test(start_paused = true)]
async fn opening_and_freeing_wait_for_the_witnesses() {
    let (cluster, mut writer, _) = start_with_records(ClusterOptions::default()).await;
    let isolate_stores =
        || STORES[..2].iter().for_each(|store| cluster.network().isolate_host(&store.to_host()));
    isolate_stores();
    timeout(LEASE / 5, writer.try_open_segment()).await.unwrap_err();
    cluster.network().heal_partitions();
    cluster.wait_until_healthy().await;

    let leader = cluster.wait_for_leader().await;
    writer.send_message(ClientMessage::Close);
    while cluster.get_server_state(leader).is_registered(writer.client_id) {
        sleep(MILLISECOND).await;
        // The witnesses' writes then end after the partition has begun.
        STORES
            .iter()
            .for_each(|store| cluster.get_disk(*store).set_latency(5 * MILLISECOND..=5 * MILLISECOND));
    }
    isolate_stores();
    let fence = writer.receive_message(|message| matches!(message, ServerMessage::Fenced(_)).then_some(()));
    timeout(LEASE / 5, fence).await.unwrap_err();
    assert_eq!(cluster.get_server_state(leader).iterate_intent_segments().len(), 2);
    cluster.network().heal_partitions();
    wait_for_freed_segments(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_disk_waits_for_the_publication() {
    let (cluster, mut writer, _) = start_with_records(ClusterOptions::default()).await;
    replace_disk(&cluster, STORES[0]).await;
    writer.receive_revocation().await;
    writer.renew_lease_for(3).await;
    let status = cluster.get_status().await;
    assert!(!status.healthy && status.stores.iter().all(|store| store.caught_up), "{status:?}");
    let admin = AdminClient::new(cluster.create_transport("operator", Role::Admin), LEASE);
    let error = admin.check_stores_can_stop(&[StoreId(1)].into()).await.unwrap_err();
    assert!(error.to_string().contains("intent logs"), "{error}");
    // The writer is silent from now on.
    timeout(2 * LEASE, cluster.wait_until_healthy()).await.unwrap();
    for node in &STORES[1..] {
        replace_disk(&cluster, *node).await;
        cluster.wait_until_healthy().await;
    }
    writer.assert_published(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn drained_stores_keep_the_records_until_the_publication() {
    let (cluster, writer, segment) =
        start_with_records(ClusterOptions { store_count: 6, ..ClusterOptions::default() }).await;
    for store_id in &segment.stores {
        cluster.set_store_membership(store_id.0, StoreMembership::Draining).await.unwrap();
    }
    writer.renew_lease_for(6).await;
    assert_eq!(cluster.get_status().await.moving_groups, 1);
    wait_for_freed_segments(&cluster).await;
    writer.assert_published(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn view_waits_until_no_segment_is_open() {
    let (cluster, silent_writer, _) = start_with_records(ClusterOptions::default()).await;
    let mut writer = Writer::connect(&cluster).await;
    writer.open_segment().await;
    let request = ServerRequest::HeldView { view_id: 1, request: HeldViewRequest::Create };
    let close_segments = async {
        let end_id = writer.receive_revocation().await;
        assert_eq!(writer.try_open_segment().await, None);
        writer.send_message(ClientIntentMessage::CloseSegments { end_id, last_record_number: 0 });
    };
    tokio::join!(cluster.call_leader(request), timeout(LEASE, close_segments)).1.unwrap();
    silent_writer.assert_published(&cluster, 2).await;
    writer.open_segment().await;
}

#[tokio::test(start_paused = true)]
async fn faulty_client_neither_frees_unpublished_records_nor_blocks_its_fence() {
    let (cluster, writer, segment) = start_with_records(ClusterOptions::default()).await;
    let dead_block = BlockRef::new(BlockId { segment_id: segment.segment_id, block_index: 99 }, b"contents");
    writer
        .append_record(
            &segment,
            IntentRecord { released_blocks: vec![dead_block], ..writer.create_record(3) },
        )
        .await
        .unwrap();
    writer.send_message(ClientIntentMessage::CloseSegments {
        end_id: SegmentId(u64::MAX),
        last_record_number: 3,
    });
    sleep(LEASE / 2).await;
    fence_writer(&cluster, &writer).await;
    writer.assert_published(&cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn seal_needs_no_credit_on_a_full_file_system_or_at_the_backlog_limit() {
    let small_backlog = Settings { backlog_soft_trees: 2, backlog_hard_trees: 4, ..Settings::default() };
    for options in [
        ClusterOptions { store_capacity: ByteSize::mib(78), ..ClusterOptions::default() },
        ClusterOptions { settings: small_backlog, ..ClusterOptions::default() },
    ] {
        let is_small = options.store_capacity < ByteSize::gib(1);
        let (cluster, mut writer, _) = start_with_records(options).await;
        let client = FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client"))
            .await
            .unwrap();
        for file_index in 0.. {
            let write = client.write(format!("file-{file_index}"), vec![1; 1 << 20]);
            if !matches!(timeout(LEASE / 2, write).await, Ok(Ok(()))) {
                break;
            }
            client.commit().await.unwrap();
            if !is_small {
                cluster.finalize_trees().await;
            }
            writer.send_message(ClientMessage::RenewLease { sent_at: Duration::ZERO });
        }
        if is_small {
            assert_eq!(writer.try_open_segment().await, None);
        } else {
            assert!(cluster.get_status().await.backlog.trees >= 4);
        }
        fence_writer(&cluster, &writer).await;
        writer.assert_published(&cluster, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn record_that_depends_on_a_lost_entry_needs_a_rollback_which_keeps_the_earlier_ones() {
    let (cluster, mut writer, segment) = start_with_records(ClusterOptions::default()).await;
    writer.position.position.term += 1;
    writer.append_number(&segment, 3).await.unwrap();
    writer.send_message(ClientMessage::Close);
    sleep(LEASE).await;
    timeout(3 * LEASE, cluster.get_status()).await.unwrap_err();
    let recovery = Recovery {
        transport: cluster.create_transport("recovery", Role::Admin),
        lost_server_indexes: Vec::new(),
    };
    let refusal = recovery.run(None, || {}).await.unwrap_err().to_string();
    recovery.run(refusal.rsplit(' ').next(), || {}).await.unwrap();
    // A registration waits for the seal, which is slow.
    STORES.iter().for_each(|store| cluster.get_disk(*store).set_latency(LEASE / 20..=LEASE / 20));
    assert!(cluster.get_leader_state().await.is_registered(writer.client_id));
    let client_id = Writer::connect(&cluster).await.client_id;
    assert!(cluster.get_leader_state().await.get_clients().map(|(id, _)| id).eq([client_id]));
    writer.assert_published(&cluster, 2).await;
    wait_for_freed_segments(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn many_logs_are_sealed_together_and_their_appends_share_syncs() {
    const WRITER_COUNT: u64 = 200;
    let cluster = start_cluster(ClusterOptions::default()).await;
    let mut writers = join_all((0..WRITER_COUNT).map(|_| Writer::connect(&cluster))).await;
    let segments = join_all(writers.iter_mut().map(Writer::open_segment)).await;
    STORES.iter().for_each(|store| cluster.get_disk(*store).set_latency(MILLISECOND..=MILLISECOND));
    let initial_sync_count = cluster.sum_counters()["store_syncs"];
    let appends = writers.iter().zip(&segments).map(|(writer, segment)| writer.append_number(segment, 1));
    try_join_all(appends).await.unwrap();
    let sync_count = cluster.sum_counters()["store_syncs"] - initial_sync_count;
    assert!(sync_count < WRITER_COUNT / 10, "sync_count={sync_count}");

    let start_time = Instant::now();
    join_all(writers.iter().map(|writer| fence_writer(&cluster, writer))).await;
    println!("sync_count={sync_count} simulated_duration={:?}", start_time.elapsed());
    assert!(start_time.elapsed() < LEASE / 10);
    assert_eq!(cluster.sum_counters()["intent_sealed_records"], WRITER_COUNT);
    wait_for_freed_segments(&cluster).await;
}
