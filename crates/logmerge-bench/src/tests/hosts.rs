//! Several hosts in one process, over loopback.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use super::faults::{Fault, run_with_fault};
use super::*;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

struct Fixture {
    directory: TempDir,
    /// Bound but not listening, which reserves the port for host 0.
    socket: TcpSocket,
    host_count: u32,
}

impl Fixture {
    fn new(host_count: u32) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        Self { directory: TempDir::new().unwrap(), socket, host_count }
    }

    fn create_args(&self, host_index: u32, command_line: &str) -> BenchArgs {
        let (host_count, address) = (self.host_count, self.socket.local_addr().unwrap());
        let options = format!("--host-count {host_count} --host-index {host_index} --coordinator {address}");
        parse_args(&format!("{command_line} {options}"), &self.directory, 1)
    }

    async fn run_host(&self, host_index: u32, command_line: &str) -> Result<Report, String> {
        run_on_mounts(self.create_args(host_index, command_line)).await.map_err(|error| format!("{error:#}"))
    }
}

#[tokio::test]
async fn host_zero_merges_the_results_of_all_hosts() {
    let fixture = Fixture::new(8);
    let hosts = (0..8).map(|index| fixture.run_host(index, "shared-directory --duration 1 --rate 2000"));
    let report = &futures::future::try_join_all(hosts).await.unwrap()[0];
    assert_clean_run(report, &fixture.directory);
    assert_eq!((report.clients, count_operations(report, Operation::Commit)), (8, 8));
    assert_eq!(count_operations(report, Operation::FirstLookup), report.throughput.created_files);
}

#[tokio::test]
async fn hosts_share_the_work_on_an_aged_tree() {
    let fixture = Fixture::new(2);
    for (command_line, field, expected) in [
        ("populate --items 40k", "created_files", 20_000),
        ("scattered-delete --rounds 3 --share 0.25 --threads 3", "deleted_files", 15_000),
        ("scan --duration 1", "tree_files", 5_000),
    ] {
        let hosts = (0..2).map(|index| aged_tree::run_cleanly(fixture.create_args(index, command_line)));
        assert_eq!(futures::future::join_all(hosts).await[0][field], expected);
    }
}

#[tokio::test]
async fn wrong_answer_on_one_host_fails_every_host() {
    let (fixture, command_line) = (Fixture::new(3), "private --duration 1 --rate 300");
    let (first, second, faulty) = tokio::join!(
        fixture.run_host(0, command_line),
        fixture.run_host(1, command_line),
        run_with_fault(fixture.create_args(2, command_line), Fault::CorruptByte)
    );
    assert!(faulty.throughput.created_files > 0);
    assert_eq!(
        [first, second].map(|report| report.unwrap().checks.wrong_answers.count),
        [faulty.throughput.created_files; 2]
    );
}

#[tokio::test]
async fn different_arguments_are_rejected() {
    let fixture = Fixture::new(2);
    tokio::select! {
        biased;
        result = fixture.run_host(0, "churn --seed 1") => assert!(result.unwrap_err().contains("different arguments")),
        result = fixture.run_host(1, "churn --seed 2") => panic!("host 1 ended first (result={result:?})"),
    }
}

#[tokio::test]
async fn missing_host_is_named() {
    let error = Fixture::new(2).run_host(0, "churn --host-timeout 100ms").await.unwrap_err();
    assert!(error.contains("did not join (host_index=1)"), "error={error}");
}

#[tokio::test]
async fn malformed_connection_is_ignored_but_a_lost_host_ends_the_run() {
    let (fixture, command_line) = (Fixture::new(3), "churn --duration 1h --rate 100");
    let run_until_started = async {
        let mut stream = loop {
            match TcpStream::connect(fixture.socket.local_addr().unwrap()).await {
                Ok(stream) => break stream,
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        stream.write_all(b"not a benchmark message").await.unwrap();
        let mut host = Box::pin(fixture.run_host(2, command_line));
        while fixture.directory.path().read_dir().unwrap().count() == 0 {
            assert!(tokio::time::timeout(POLL_INTERVAL, &mut host).await.is_err());
        }
    };
    let (first, second, ()) =
        tokio::join!(fixture.run_host(0, command_line), fixture.run_host(1, command_line), run_until_started);
    assert!(first.unwrap_err().contains("lost a host"));
    assert!(second.unwrap_err().contains("lost a host"));
}
