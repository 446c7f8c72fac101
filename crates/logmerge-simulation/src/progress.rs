//! Checks that a faulty client delays only the calls that need its keys, and those for less than two leases.

use std::time::Duration;

use logmerge_fs::{AttributeChanges, FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use crate::{LEASE, Simulation, connect_client};

const FAULTY_HOST: &str = "faulty";

#[derive(Clone, Copy, Debug)]
pub enum ClientFault {
    Kill,
    Pause,
    PartitionFromStores,
    PartitionFromServers,
}

impl ClientFault {
    pub const ALL: [Self; 4] =
        [Self::Kill, Self::Pause, Self::PartitionFromStores, Self::PartitionFromServers];

    /// `host` is the name of the client's process too.
    pub fn start_fault(self, Simulation { scheduler, cluster, .. }: &Simulation, host: &str) {
        for node in cluster.list_nodes() {
            if let (Self::PartitionFromStores, NodeId::Store(_))
            | (Self::PartitionFromServers, NodeId::Server(_) | NodeId::ShardServer(_)) = (self, node)
            {
                cluster.network().partition_hosts(host, &node.to_host());
            }
        }
        match self {
            Self::Kill => scheduler.kill_process(host),
            Self::Pause => scheduler.set_paused(host, true),
            _ => {}
        }
    }
}

async fn finish_within<T>(
    limit: Duration,
    name: &str,
    call: impl Future<Output = logmerge_fs::Result<T>>,
) -> T {
    let result = timeout(limit, call).await;
    result
        .unwrap_or_else(|_| panic!("a faulty client stalls a call (call={name}, limit={limit:?})"))
        .expect(name)
}

/// Publishes a directory that `observer` uses. Its inodes are in the group of those that the faulty client has read.
async fn run_unrelated_calls(writer: &FileSystem, observer: &FileSystem) {
    let limit = LEASE / 2;
    let directory = finish_within(limit, "mkdir", writer.create_dir("progress/work/task")).await;
    finish_within(limit, "write", writer.write("progress/work/task/output", "data")).await;
    let _directory_use = observer.use_inode(directory);
    finish_within(limit, "read", observer.read("progress/work/task/output")).await;
    finish_within(limit, "list", observer.list_entries(directory, None, 10)).await;
    finish_within(limit, "rename", writer.rename_path("progress/work/task", "progress/results/task")).await;
    let changes = AttributeChanges { uid: Some(1), ..AttributeChanges::default() };
    finish_within(limit, "chown", writer.set_attributes(directory, changes)).await;
    finish_within(limit, "unlink", observer.unlink(directory, "output")).await;
    finish_within(limit, "commit", writer.commit()).await;
}

/// Needs a cluster without other faults, with free space and without a backlog.
pub async fn check_progress(simulation: &Simulation, fault: ClientFault) {
    let Simulation { scheduler, cluster, .. } = simulation;
    tracing::info!(?fault, "checking progress");
    let (writer, observer) = (connect_client(cluster).await, connect_client(cluster).await);
    let transport = cluster.create_transport(FAULTY_HOST, Role::Client);
    let connect = FileSystem::connect(transport, Options::for_mount(FAULTY_HOST));
    let faulty = scheduler.run_task(FAULTY_HOST, connect).await.expect("connect");
    let old_directory = writer.create_dir_all("progress/old").await.expect("create the old tree");
    let _directory_use = faulty.use_inode(old_directory);
    faulty.write("progress/old/file", "data").await.expect("write the old tree");
    for path in ["progress/work", "progress/results"] {
        writer.create_dir(path).await.expect("create the new tree");
        observer.resolve_path(path).await.expect("find the new tree");
    }
    faulty.write("progress/old/uncommitted", "data").await.expect("write the old tree");

    fault.start_fault(simulation, FAULTY_HOST);
    run_unrelated_calls(&writer, &observer).await;
    let conflicting_calls = async {
        writer.rename_path("progress/old", "progress/results/old").await?;
        writer.list_entries(old_directory, None, 10).await
    };
    // The margin is for the round trips of the calls.
    finish_within(LEASE * 2 + LEASE / 10, "rename and list the old tree", conflicting_calls).await;

    cluster.network().heal_partitions();
    cluster.network().reset_connections(FAULTY_HOST);
    scheduler.set_paused(FAULTY_HOST, false);
    if !matches!(fault, ClientFault::Kill) {
        sleep(LEASE / 10).await;
        // It may report the change that its fence has discarded.
        let _ = timeout(LEASE * 3, faulty.close()).await.expect("the faulty client closes after its fault");
    }
    for client in [writer, observer] {
        client.close().await.expect("close");
    }
}
