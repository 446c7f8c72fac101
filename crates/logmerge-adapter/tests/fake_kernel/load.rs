//! The load that mounts report, and their metrics.

use std::sync::Arc;
use std::time::Duration;

use logmerge_adapter::{FinishedRequest, LoadMonitor};
use logmerge_format::Version;
use logmerge_fs::{Caller, FileSystem, LoadReport, MAX_REPORTED_UIDS, Options, Outage};
use logmerge_rpc::messages::{LoadOrder, LoadQuery, LoadSummary, ServerRequest, ServerResponse};
use logmerge_runtime::Settings;
use logmerge_testkit::TestCluster;
use parking_lot::Mutex;
use tokio::time::sleep;

const PERIOD: Duration = Duration::from_secs(2);
const MILLISECOND: Duration = Duration::from_millis(1);

struct MonitoredMount {
    file_system: FileSystem,
    monitor: Arc<LoadMonitor>,
    longest_wait: Arc<Mutex<Duration>>,
}

impl MonitoredMount {
    async fn start(cluster: &TestCluster, name: &str) -> Self {
        let file_system =
            FileSystem::connect(cluster.create_client_transport(), Options::for_mount(name)).await.unwrap();
        let (monitor, longest_wait) =
            (Arc::new(LoadMonitor::new(file_system.clone())), Arc::<Mutex<_>>::default());
        let mount = Self { file_system, monitor: monitor.clone(), longest_wait: longest_wait.clone() };
        tokio::spawn(async move { monitor.run(|| *longest_wait.lock()).await });
        mount
    }

    fn record_requests(&self, uid: u32, request_count: u32, latency: Duration, errno: Option<i32>) {
        for id in 0..request_count {
            let request = FinishedRequest { is_change: errno.is_none(), latency: Some(latency), errno };
            self.monitor.recorder.record_request(Caller { id, uid }, request);
        }
    }

    fn assert_metrics(&self, expected_lines: &[&str]) {
        let text = self.file_system.environment().metrics.encode_text();
        for line in expected_lines {
            assert!(text.contains(&format!("\nlogmerge_{line}\n")), "line={line}\n{text}");
        }
    }
}

async fn get_load(cluster: &TestCluster, order: LoadOrder, row_limit: u32) -> LoadSummary {
    match cluster.call_leader(ServerRequest::GetLoad(LoadQuery { order, row_limit })).await {
        ServerResponse::Load(summary) => *summary,
        response => panic!("response={response:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn leader_sums_the_load_by_client_and_uid_until_the_mounts_are_idle() {
    let cluster = TestCluster::start(Settings::default()).await;
    let (first, second) =
        (MonitoredMount::start(&cluster, "first").await, MonitoredMount::start(&cluster, "second").await);
    first.record_requests(1000, 980, MILLISECOND / 10, None);
    first.record_requests(1000, 20, MILLISECOND * 100, Some(libc::EIO));
    second.record_requests(1000, 100, MILLISECOND / 10, Some(libc::ENOENT));
    second.record_requests(1001, 200, MILLISECOND * 50, None);
    second.monitor.recorder.record_write(Caller { id: 1, uid: 1001 }, 4 << 20);
    sleep(PERIOD * 3 / 2).await;

    let load = get_load(&cluster, LoadOrder::Operations, 10).await;
    let clients = load
        .clients
        .iter()
        .map(|client| (&*client.name, client.rates.operations_per_second.round(), client.busiest_uid));
    assert_eq!(Vec::from_iter(clients), [("first", 500.0, Some(1000)), ("second", 150.0, Some(1001))]);
    let uids = (load.uids.iter()).map(|uid| {
        (uid.uid, uid.rates.operations_per_second.round(), uid.client_count, &*uid.busiest_client_name)
    });
    assert_eq!(Vec::from_iter(uids), [(Some(1000), 550.0, 2, "first"), (Some(1001), 100.0, 1, "second")]);
    let rates = load.clients[0].rates;
    assert_eq!([rates.changes_per_second, load.total.errors_per_second].map(f64::round), [490.0, 10.0]);
    assert_eq!(
        [rates.mean_latency_seconds, rates.p99_latency_seconds].map(|seconds| (seconds * 1e6).round()),
        [2098.0, 131072.0]
    );
    for order in [LoadOrder::Bytes, LoadOrder::Latency] {
        let load = get_load(&cluster, order, 1).await;
        assert_eq!((load.clients.len(), load.uids.len(), load.active_client_count), (1, 1, 2));
        assert_eq!((&*load.clients[0].name, load.uids[0].uid), ("second", Some(1001)));
        assert_eq!((load.total.written_bytes_per_second / f64::from(1 << 20)).round(), 2.0);
    }
    first.assert_metrics(&[
        "mount_operations_total 1000",
        r#"mount_errors_total{errno="EIO"} 20"#,
        r#"mount_operation_seconds_bucket{le="0.000064"} 0"#,
        r#"mount_operation_seconds_bucket{le="0.000128"} 980"#,
        r#"mount_operation_seconds_bucket{le="+Inf"} 1000"#,
    ]);

    sleep(PERIOD).await;
    assert_eq!(get_load(&cluster, LoadOrder::Operations, 10).await.clients, []);
}

#[tokio::test(start_paused = true)]
async fn report_of_many_uids_is_bounded_and_keeps_the_total() {
    let cluster = TestCluster::start(Settings::default()).await;
    let mount = MonitoredMount::start(&cluster, "mount").await;
    mount.record_requests(7, 1000, MILLISECOND, None);
    (1000..10_000).for_each(|uid| mount.record_requests(uid, 1, MILLISECOND, None));
    sleep(PERIOD * 3 / 2).await;
    let load = get_load(&cluster, LoadOrder::Operations, u32::MAX).await;
    assert_eq!((load.uids.len(), load.uids[0].uid, load.uids[1].uid), (MAX_REPORTED_UIDS + 1, None, Some(7)));
    assert_eq!((load.total.operations_per_second / 100.0).round(), 50.0);

    let uids = vec![Default::default(); MAX_REPORTED_UIDS + 1];
    for report in [LoadReport { duration: PERIOD, uids, ..LoadReport::default() }, LoadReport::default()] {
        assert_eq!(mount.file_system.report_load(report).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn old_cluster_gets_no_report() {
    let cluster = TestCluster::start(Settings { max_version: Version(4), ..Settings::default() }).await;
    let mount = MonitoredMount::start(&cluster, "mount").await;
    mount.record_requests(0, 3, MILLISECOND, None);
    sleep(PERIOD * 2).await;
    mount.assert_metrics(&["mount_operations_total 3"]);
    assert_eq!(
        mount.file_system.report_load(LoadReport { duration: PERIOD, ..LoadReport::default() }).await,
        None
    );
}

#[tokio::test(start_paused = true)]
async fn stalled_request_and_expired_lease_are_outages() {
    let cluster = TestCluster::start(Settings::default()).await;
    let mount = MonitoredMount::start(&cluster, "mount").await;
    for (wait_seconds, expected) in [(59, None), (60, Some(Outage::RequestsStalled))] {
        *mount.longest_wait.lock() = Duration::from_secs(wait_seconds);
        sleep(PERIOD * 2).await;
        assert_eq!(mount.monitor.find_outage(), expected);
        assert_eq!(
            get_load(&cluster, LoadOrder::Latency, 1).await.clients[0].longest_wait_seconds,
            wait_seconds as f64
        );
    }
    mount.assert_metrics(&["mount_connected 1", r#"mount_outage{reason="requests_stalled"} 1"#]);

    cluster.network().isolate_host("client-0");
    sleep(PERIOD * 6).await;
    mount.assert_metrics(&["mount_connected 0", r#"mount_outage{reason="disconnected"} 1"#]);
    assert_eq!(get_load(&cluster, LoadOrder::Latency, 1).await.clients, []);
}
