//! Several hosts in one process, over loopback.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use super::faults::{Fault, FaultyBackend, run_with_fault};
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

    /// Runs a host until the run's directory exists.
    async fn exit_after_start(&self, host_index: u32, command_line: &str) {
        let mut host = Box::pin(self.run_host(host_index, command_line));
        while self.directory.path().read_dir().unwrap().count() == 0 {
            assert!(tokio::time::timeout(POLL_INTERVAL, &mut host).await.is_err());
        }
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
    let load = report.phases.iter().find(|phase| phase.name == "generate_load").unwrap();
    assert!(load.host_seconds.keys().copied().eq(0..8));
    assert!(load.host_seconds.values().all(|seconds| (0.5..=load.seconds).contains(seconds)), "{load:?}");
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
    let task_directories = fixture.directory.path().join(faulty.directory).join("node-0002/work").read_dir();
    let file_count =
        task_directories.unwrap().flat_map(|entry| entry.unwrap().path().read_dir().unwrap()).count();
    assert!(file_count > 0);
    assert_eq!(
        [first, second].map(|report| report.unwrap().checks.wrong_answers.count),
        [file_count as u64; 2]
    );
}

#[tokio::test]
async fn different_arguments_are_rejected() {
    let fixture = Fixture::new(2);
    let (first, second) =
        tokio::join!(fixture.run_host(0, "churn --seed 1"), fixture.run_host(1, "churn --seed 2"));
    assert!(first.unwrap_err().contains("different arguments") && second.is_err());
}

fn list_lost_hosts(report: &Report) -> Vec<u32> {
    report.lost_hosts.iter().map(|host| host.host_index).collect()
}

#[tokio::test]
async fn hosts_with_different_client_counts_deliver_the_rate_without_a_host_that_never_joins() {
    let (fixture, command_line) =
        (Fixture::new(3), "churn --duration 2 --rate 2000 --join-timeout 2 --threads 2");
    let mut args = fixture.create_args(2, command_line);
    args.mounts = vec![fixture.directory.path().into(); 3];
    let (report, other) = tokio::join!(fixture.run_host(0, command_line), run_on_mounts(args));
    let (report, _) = (report.unwrap(), other.unwrap());
    assert_clean_run(&report, &fixture.directory);
    assert_eq!((report.clients, list_lost_hosts(&report)), (4, vec![1]));
    let created_files = report.throughput.created_files;
    assert!((3_750..4_250).contains(&(created_files + report.throughput.unstarted_files)));
    assert_eq!(report.time_series.iter().map(|second| second.created_files).sum::<u64>(), created_files);
}

#[tokio::test]
async fn malformed_connection_is_ignored() {
    let (fixture, command_line) = (Fixture::new(2), "churn --duration 1 --rate 100");
    let run_second_host = async {
        let mut stream = loop {
            match TcpStream::connect(fixture.socket.local_addr().unwrap()).await {
                Ok(stream) => break stream,
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        stream.write_all(b"not a benchmark message").await.unwrap();
        fixture.run_host(1, command_line).await
    };
    let (report, _) = tokio::try_join!(fixture.run_host(0, command_line), run_second_host).unwrap();
    assert_clean_run(&report, &fixture.directory);
}

#[tokio::test]
async fn loss_of_host_zero_ends_the_run() {
    let (fixture, command_line) = (Fixture::new(2), "churn --duration 1h --rate 100");
    let ((), result) =
        tokio::join!(fixture.exit_after_start(0, command_line), fixture.run_host(1, command_line));
    assert!(result.unwrap_err().contains("lost host 0"));
}

#[tokio::test]
async fn lost_host_does_not_excuse_the_wrong_answers_of_a_live_host() {
    let cases = [
        ("churn --keep --rate 200", Fault::LostRename, "FirstLookup failed"),
        ("churn --rate 100", Fault::LostSharedUnlink, "wrong presence in the final listing"),
        ("shared-directory --keep --rate 100", Fault::LostUnlink, "wrong existence after delete"),
        ("shared-directory --keep --rate 100", Fault::StaleSize, "wrong size 0"),
        ("pipeline --keep --rate 20", Fault::LostRename, "wrong existence after remote write"),
    ];
    let check_case = async |(workload, fault, expected): (&str, Fault, &str)| {
        let (fixture, command_line) = (Fixture::new(3), &format!("{workload} --duration 2"));
        let (report, ..) = tokio::join!(
            fixture.run_host(0, command_line),
            run_with_fault(fixture.create_args(1, command_line), fault),
            fixture.exit_after_start(2, command_line)
        );
        let report = report.unwrap();
        assert_eq!(list_lost_hosts(&report), [2]);
        assert!(
            report.checks.wrong_answers.examples.concat().contains(expected),
            "fault={fault:?}\n{report}"
        );
    };
    futures::future::join_all(cases.map(check_case)).await;
}

#[tokio::test]
async fn host_with_a_blocked_operation_is_removed_and_is_an_error() {
    let (fixture, command_line) = (Fixture::new(3), "churn --duration 1 --rate 300 --host-timeout 2");
    let args = fixture.create_args(2, command_line);
    let backends = vec![FaultyBackend(open_mounts(&args).unwrap().remove(0), Fault::BlockedCreate)];
    let (report, _, blocked) = tokio::join!(
        fixture.run_host(0, command_line),
        fixture.run_host(1, command_line),
        run_workload(&args, backends, None)
    );
    let report = report.unwrap();
    assert_eq!((list_lost_hosts(&report), report.checks.count_failures()), (vec![2], 1), "{report}");
    assert!(blocked.unwrap_err().to_string().contains("an operation did not return"));
}
