//! Measures commits and leadership confirmations of three replicas, over loopback TLS and on a real disk.
//!
//! Usage: `cargo run --release -p logmerge-raft --example commit_latency -- DIRECTORY [STATE_MIB]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::select_all;
use logmerge_raft::{Leadership, Replica, StateMachine};
use logmerge_rpc::{ClusterCredentials, Role, Transport};
use logmerge_runtime::{ClusterConfig, ClusterId, Environment, Settings, SystemDisk};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

const COMMAND: Bytes = Bytes::from_static(&[7; 1000]);
const MEASUREMENT_TIME: Duration = Duration::from_secs(5);

/// Keeps the commands that are larger than `COMMAND`, to give checkpoints a size.
#[derive(Clone, Default, Serialize, Deserialize)]
struct LargeCommands(imbl::Vector<Bytes>);

impl StateMachine for LargeCommands {
    type Version1 = Self;
    type Version2 = Self;
    type Version3 = Self;
    type Command = Bytes;
    type Output = ();

    fn apply(&mut self, _log_index: u64, command: Bytes) {
        if command.len() > COMMAND.len() {
            self.0.push_back(command);
        }
    }
}

async fn measure_operation(leadership: &Leadership<LargeCommands>, is_commit: bool, caller_count: usize) {
    let end_time = Instant::now() + MEASUREMENT_TIME;
    let run_caller = |leadership: Leadership<LargeCommands>| async move {
        let mut latencies = Vec::new();
        while let Some(start_time) = Some(Instant::now()).filter(|now| *now < end_time) {
            if is_commit { leadership.propose(COMMAND).await } else { leadership.confirm_leadership().await }
                .expect("the leader does not change");
            latencies.push(start_time.elapsed());
        }
        latencies
    };
    let callers: JoinSet<_> = (0..caller_count).map(|_| run_caller(leadership.clone())).collect();
    let mut latencies = callers.join_all().await.concat();
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percentile| latencies[(latencies.len() - 1) * percentile / 100]);
    let rate = latencies.len() as u64 / MEASUREMENT_TIME.as_secs();
    let operation = if is_commit { "commit" } else { "confirm" };
    println!("{operation:7} callers={caller_count:<4} {rate:>7}/s p50={p50:.2?} p99={p99:.2?} max={max:.2?}");
}

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory =
        tempfile::tempdir_in(arguments.next().ok_or("usage: commit_latency DIRECTORY [STATE_MIB]")?)?;
    let state_mebibytes: u32 = arguments.next().map_or(Ok(0), |argument| argument.parse())?;

    let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0"));
    let get_address =
        |listener: std::io::Result<std::net::TcpListener>| Ok(listener?.local_addr()?.to_string());
    let addresses = listeners.into_iter().map(get_address).collect::<std::io::Result<_>>()?;
    let config = Arc::new(ClusterConfig::new(ClusterId(1), addresses, Vec::new(), Settings::default()));
    let credentials = ClusterCredentials::generate(config.cluster_id).get_credentials(Role::Server);
    let mut replicas = Vec::new();
    for (address, index) in config.servers.iter().zip(0..) {
        let disk = Arc::new(SystemDisk::create(directory.path().join(format!("server-{index}")))?);
        Replica::<LargeCommands>::format(disk.clone(), config.cluster_id, index, 3)?;
        let environment = Environment::for_system(config.settings.clone());
        let transport = Transport::new(environment, config.clone(), credentials.clone());
        let mut listener = transport.listen(address).await?;
        let replica = Replica::<LargeCommands>::start(transport, disk, index).await?;
        replicas.push(replica.clone());
        tokio::spawn(async move {
            loop {
                let (incoming, replica) = (listener.accept().await, replica.clone());
                tokio::spawn(async move { replica.serve_peer(incoming).await });
            }
        });
    }

    let leadership =
        select_all(replicas.iter().map(|replica| Box::pin(replica.wait_for_leadership()))).await.0;
    for _ in 0..state_mebibytes {
        leadership.propose(vec![7; 1 << 20].into()).await?;
    }
    for (is_commit, caller_count) in [(true, 1), (true, 32), (true, 600), (false, 1), (false, 600)] {
        measure_operation(&leadership, is_commit, caller_count).await;
    }
    for replica in replicas {
        replica.shutdown().await;
    }
    Ok(())
}
