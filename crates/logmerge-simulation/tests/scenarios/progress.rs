//! How long a faulty client can delay the others.

use logmerge_simulation::{ClientFault, check_progress, connect_client};
use tokio::time::{sleep, timeout};

use crate::*;

pub const CUT_OFF_HOST: &str = "cut-off";

/// Asserts that `call` waits for the cut-off client for less than two leases, and that the status names it meanwhile.
pub async fn assert_call_fences_client(
    cluster: &TestCluster,
    call: impl Future<Output = logmerge_fs::Result<()>>,
) {
    let client_count = cluster.get_status().await.clients;
    let waits = async { tokio::join!(call, cluster.wait_for_status(|status| !status.healthy)) };
    let (result, status) = timeout(LEASE * 2, waits).await.unwrap();
    result.unwrap();
    let named = Vec::from_iter(status.blocking_clients.iter().map(|client| (&*client.name, client.overdue)));
    assert_eq!(named, [(CUT_OFF_HOST, true)]);
    // The client does not rejoin while it is cut off.
    sleep(LEASE * 3).await;
    let status = cluster.get_status().await;
    assert_eq!((status.clients, status.healthy), (client_count - 1, true));
}

#[test]
fn faulty_client_delays_only_calls_that_need_its_keys() {
    for fault in ClientFault::ALL {
        run_scenario(create_options(), async move |simulation| check_progress(simulation, fault).await);
    }
}

#[test]
fn cut_off_holder_of_the_last_credit_causes_no_enospc() {
    let options = ClusterOptions { store_capacity: ByteSize::mib(64), ..create_options() };
    run_scenario(options, async |simulation @ Simulation { cluster, .. }| {
        let (holder, writer) =
            (start_client_process(simulation, CUT_OFF_HOST).await, connect_client(cluster).await);
        holder.create_dir("holder").await.unwrap();
        writer.create_dir("writer").await.unwrap();
        // Only a client that has seen fast stores lets its transactions take all credit.
        for size_bytes in [3 << 20, 8 << 20, 0] {
            holder.write("holder/first", vec![1; size_bytes]).await.unwrap();
            holder.commit().await.unwrap();
        }
        ClientFault::PartitionFromStores.start_fault(simulation, CUT_OFF_HOST);
        // The write stops when the holder has all credit.
        timeout(LEASE / 2, holder.write("holder/large", vec![1; 64 << 20])).await.unwrap_err();
        assert_call_fences_client(cluster, writer.write("writer/file", generate_contents(0, 2 << 20))).await;

        cluster.network().heal_partitions();
        assert!(holder.read("writer/file").await.unwrap() == generate_contents(0, 2 << 20));
        // The replay drops the writes for which the space no longer suffices.
        assert_eq!(holder.close().await.is_ok(), holder.list_refusals().is_empty());
        writer.close().await.unwrap();
    });
}

#[test]
fn reader_that_is_cut_off_from_the_stores_stops_pinning_its_locks() {
    run_scenario(create_options(), async |simulation @ Simulation { cluster, .. }| {
        let (reader, writer) =
            (start_client_process(simulation, CUT_OFF_HOST).await, connect_client(cluster).await);
        commit_files(&writer, 0..1, 1 << 20).await;
        let inode = reader.resolve_path("file-0").await.unwrap();
        ClientFault::PartitionFromStores.start_fault(simulation, CUT_OFF_HOST);
        let change_attributes = async {
            sleep(LEASE * 2).await;
            for _ in 0..30 {
                timeout(LEASE / 20, writer.set_attributes(inode, Default::default())).await.unwrap().unwrap();
                sleep(LEASE / 10).await;
            }
            cluster.network().heal_partitions();
        };
        tokio::join!(assert_files_intact(&reader, 0..1, 1 << 20), change_attributes);
        assert_eq!(reader.fence_count(), 0);
        reader.close().await.unwrap();
        writer.close().await.unwrap();
    });
}
