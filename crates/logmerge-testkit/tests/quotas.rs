//! Limits on usage: what is refused, and that no number of clients, failovers or fences exceeds them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use logmerge_admin::AdminClient;
use logmerge_check::fsck::{FsckOptions, check_cluster};
use logmerge_format::{Usage, Version};
use logmerge_fs::*;
use logmerge_rpc::messages::{QuotaAmount, QuotaRequest, ServerRequest};
use logmerge_rpc::{Role, ServerClient};
use logmerge_runtime::Settings;
use logmerge_state::{Command, UsageCommand};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

const LEASE: Duration = Duration::from_secs(10);
const OWNER: Owner = Owner { uid: 1000, gid: 100 };
const USER: QuotaId = QuotaId::User(OWNER.uid);
const FILE_BYTES: u64 = 1000;

struct Fixture {
    cluster: TestCluster,
    admin: AdminClient,
    /// Creates the clients' directories, which no limit of `OWNER` counts.
    root_client: FileSystem,
}

/// Creates files of `OWNER` in its own directory.
struct Writer {
    file_system: FileSystem,
    host: String,
    directory: InodeNumber,
    next_number: Cell<u64>,
}

impl Writer {
    async fn create_file(&self) -> Result<File> {
        let name = self.next_number.replace(self.next_number.get() + 1).to_string();
        Ok(self.file_system.create(self.directory, name, 0o644).await?.0)
    }

    async fn write_file(&self) -> Result<()> {
        self.create_file().await?.write_at(0, &[1; FILE_BYTES as usize]).await
    }

    /// Returns the number of files created before the refusal by `id`.
    async fn create_until_refused(&self, id: QuotaId) -> u64 {
        for file_count in 0..100_000 {
            if let Err(error) = self.create_file().await {
                assert_eq!((error.kind(), error.errno()), (ErrorKind::QuotaExceeded(id), libc::EDQUOT));
                return file_count;
            }
        }
        panic!("no creation was refused (id={id})")
    }
}

impl Fixture {
    /// No timer commits what a test leaves uncommitted.
    async fn start() -> Self {
        let settings = Settings { commit_interval: 100 * LEASE, ..Settings::default() };
        Self::start_with_options(ClusterOptions { settings, ..ClusterOptions::default() }).await
    }

    async fn start_with_options(options: ClusterOptions) -> Self {
        let cluster = TestCluster::start_with_options(options).await;
        let admin = AdminClient::new(cluster.create_transport("admin", Role::Admin), 30 * LEASE);
        let root_client = FileSystem::connect(cluster.create_client_transport(), Options::default());
        let root_client = root_client.await.unwrap();
        admin.get_status().await.unwrap();
        Self { cluster, admin, root_client }
    }

    async fn connect_writer(&self, host: &str) -> Writer {
        let directory = self.root_client.create_dir(host).await.unwrap();
        self.root_client.commit().await.unwrap();
        let options = Options { owner: OWNER, ..Options::for_mount(host) };
        let file_system = FileSystem::connect(self.cluster.create_transport(host, Role::Client), options);
        Writer {
            file_system: file_system.await.unwrap(),
            host: host.into(),
            directory,
            next_number: 0.into(),
        }
    }

    async fn limit_inodes(&self, id: QuotaId, inodes: u64) {
        self.admin.change_limit(id, QuotaAmount { inodes, ..QuotaAmount::UNLIMITED }.into()).await.unwrap();
    }

    async fn limit_bytes(&self, id: QuotaId, bytes: u64) {
        self.admin.change_limit(id, QuotaAmount { bytes, ..QuotaAmount::UNLIMITED }.into()).await.unwrap();
    }

    async fn get_used_amount(&self, id: QuotaId) -> QuotaAmount {
        self.admin.get_quota(id).await.unwrap().used.unwrap()
    }

    fn get_counter(&self, name: &str) -> u64 {
        self.cluster.sum_counters()[name]
    }
}

#[tokio::test(start_paused = true)]
async fn idle_credit_is_revoked_so_that_another_client_reaches_the_limit() {
    let fixture = Fixture::start().await;
    let (idle, busy) = (fixture.connect_writer("idle").await, fixture.connect_writer("busy").await);
    fixture.limit_inodes(USER, 1000).await;
    idle.create_file().await.unwrap();
    assert_eq!(busy.create_until_refused(USER).await, 999);
    assert_eq!(idle.create_until_refused(USER).await, 0);
    assert_eq!(fixture.get_used_amount(USER).await.inodes, 1000);

    let grant_count = fixture.get_counter("quota_grants");
    fixture.root_client.write("other-user", "data").await.unwrap();
    assert_eq!(fixture.get_counter("quota_grants"), grant_count);
}

#[tokio::test(start_paused = true)]
async fn byte_limit_refuses_only_the_growth_beyond_it() {
    let fixture = Fixture::start().await;
    let (writer, group) = (fixture.connect_writer("writer").await, QuotaId::Group(OWNER.gid));
    fixture.limit_bytes(group, 300_000).await;
    let file = writer.create_file().await.unwrap();
    file.write_at(0, &[1; 299_999]).await.unwrap();
    assert_eq!(file.write_at(299_999, b"ab").await.unwrap_err().kind(), ErrorKind::QuotaExceeded(group));
    file.write_at(299_999, b"a").await.unwrap();
    file.write_at(1000, &[2; 200_000]).await.unwrap();
    file.set_size(1 << 40).await.unwrap();
    assert_eq!(writer.write_file().await.unwrap_err().errno(), libc::EDQUOT);

    fixture.root_client.write("gift", "a").await.unwrap();
    let gift = fixture.root_client.resolve_path("gift").await.unwrap();
    let change_group = AttributeChanges { gid: Some(OWNER.gid), ..AttributeChanges::default() };
    let result = fixture.root_client.set_attributes(gift, change_group).await;
    assert_eq!(result.unwrap_err().errno(), libc::EDQUOT);
    file.set_size(299_999).await.unwrap();
    writer.file_system.set_attributes(gift, change_group).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn removal_works_above_the_limit_and_frees_quota_at_once_for_the_same_client() {
    let fixture = Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    let mut open_files = Vec::new();
    for _ in 0..4 {
        open_files.push(writer.create_file().await.unwrap());
    }
    open_files.truncate(1);
    fixture.limit_inodes(USER, 3).await;
    for (name, expected_count) in [("3", 0), ("2", 1), ("0", 0)] {
        writer.file_system.unlink(writer.directory, name).await.unwrap();
        assert_eq!(writer.create_until_refused(USER).await, expected_count, "name={name}");
    }
    drop(open_files);
    assert_eq!(writer.create_until_refused(USER).await, 1);
}

/// Reports the closes of its files only when it is asked to, as if their requests were queued.
struct QueueingKernel(parking_lot::Mutex<Vec<File>>);

#[async_trait::async_trait]
impl Kernel for QueueingKernel {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, _: Option<LockMode>) {}

    async fn deliver_closes(self: Arc<Self>, _: bool) {
        self.0.lock().clear();
    }

    async fn handle_inode_event(self: Arc<Self>, _: InodeEvent) {}
}

#[tokio::test(start_paused = true)]
async fn removed_file_frees_quota_although_its_close_is_still_queued() {
    let fixture = Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    fixture.limit_inodes(USER, 1).await;
    let kernel: Arc<dyn Kernel> = Arc::new(QueueingKernel(vec![writer.create_file().await.unwrap()].into()));
    writer.file_system.set_kernel(Arc::downgrade(&kernel));
    writer.file_system.unlink(writer.directory, "0").await.unwrap();
    assert_eq!(writer.create_until_refused(USER).await, 1);
}

#[tokio::test(start_paused = true)]
async fn changed_limit_takes_effect_when_the_request_returns() {
    let fixture = Fixture::start().await;
    let (first, second) = (fixture.connect_writer("first").await, fixture.connect_writer("second").await);
    for _ in 0..10 {
        first.create_file().await.unwrap();
    }
    fixture.limit_inodes(USER, 12).await;
    assert_eq!(second.create_until_refused(USER).await, 2);
    fixture.limit_inodes(USER, 100_000).await;
    first.create_file().await.unwrap();
    fixture.limit_inodes(USER, 14).await;
    assert_eq!(first.create_until_refused(USER).await, 1);
    assert_eq!(fixture.connect_writer("later").await.create_until_refused(USER).await, 0);

    fixture.cluster.network().isolate_host("second");
    fixture.limit_inodes(QuotaId::Group(OWNER.gid), 14).await;
    fixture.limit_inodes(USER, u64::MAX).await;
    fixture.cluster.network().heal_partitions();
    assert_eq!(second.create_until_refused(QuotaId::Group(OWNER.gid)).await, 0);
    fixture.limit_inodes(QuotaId::Group(OWNER.gid), u64::MAX).await;
    second.create_file().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn recount_revokes_the_credit_that_no_longer_fits() {
    const FILE_COUNT: u64 = 500;
    let fixture = Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    for _ in 0..FILE_COUNT {
        writer.create_file().await.unwrap();
    }
    writer.file_system.commit().await.unwrap();
    let state = fixture.cluster.get_leader_state().await;
    let mut totals = state.get_usage_totals().unwrap().clone();
    totals.add_delta(USER, Usage { bytes: 0, inodes: -(FILE_COUNT as i64) });
    let wrong_correction = UsageCommand::Correct(state.compute_usage_correction(&totals));
    fixture.cluster.propose_command(Command::Usage(wrong_correction)).await;
    fixture.limit_inodes(USER, FILE_COUNT).await;
    writer.create_file().await.unwrap();

    fixture.cluster.propose_command(Command::Usage(UsageCommand::Reset)).await;
    fixture.cluster.wait_for_exact_usage().await;
    sleep(LEASE / 10).await;
    assert_eq!(writer.create_until_refused(USER).await, 0);
}

#[tokio::test(start_paused = true)]
async fn writeback_is_charged_but_not_refused() {
    let fixture = Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    fixture.limit_bytes(USER, 5000).await;
    let file = writer.create_file().await.unwrap();
    file.set_size(8192).await.unwrap();
    file.allow_page_writes(MapperId(1)).await.unwrap();
    let mode = WriteMode::Writeback { offset: 0, fence_count: 0 };
    file.write_bytes(vec![1; 8192].into(), mode, false).await.unwrap();
    assert_eq!(writer.write_file().await.unwrap_err().errno(), libc::EDQUOT);
    assert_eq!(fixture.get_used_amount(USER).await.bytes, 8192);
}

#[tokio::test(start_paused = true)]
async fn writebacks_exceed_a_limit_by_at_most_the_overdraft() {
    const BLOCK_BYTES: u64 = 1 << 20;
    let fixture = Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    let file = writer.create_file().await.unwrap();
    file.set_size(1 << 40).await.unwrap();
    fixture.limit_bytes(USER, 70 * BLOCK_BYTES).await;
    let data = Bytes::from(vec![1; BLOCK_BYTES as usize]);
    let write_block = |index: u64| {
        file.write_bytes(
            data.clone(),
            WriteMode::Writeback { offset: index * BLOCK_BYTES, fence_count: 0 },
            false,
        )
    };
    let mut block_count = 0;
    while block_count < 200 && write_block(block_count).await.is_ok() {
        block_count += 1;
    }
    assert!((70 + 60..=70 + 64).contains(&block_count), "block_count={block_count}");
    for _ in 0..2 {
        assert_eq!(write_block(200).await.unwrap_err().errno(), libc::EDQUOT);
        // An idle client returns its credit, and keeps its overdraft.
        sleep(3 * LEASE).await;
    }
    write_block(0).await.unwrap();
    assert_eq!(fixture.get_used_amount(USER).await.bytes, block_count * BLOCK_BYTES);
}

/// Returns `cut-off`, which is fenced with 20 uncommitted files, and the number of files that `other` has then created.
async fn fence_holder_of_credit(fixture: &Fixture) -> (Writer, Writer, u64) {
    let (cut_off, other) = (fixture.connect_writer("cut-off").await, fixture.connect_writer("other").await);
    fixture.limit_inodes(USER, 1000).await;
    for _ in 0..20 {
        cut_off.create_file().await.unwrap();
    }
    fixture.cluster.network().isolate_host("cut-off");
    let file_count = other.create_until_refused(USER).await;
    assert!((700..=980).contains(&file_count), "file_count={file_count}");
    assert_eq!(fixture.cluster.get_status().await.clients, 2);
    (cut_off, other, file_count)
}

#[tokio::test(start_paused = true)]
async fn credit_of_a_fenced_client_covers_its_replay_even_after_a_failover() {
    let fixture = Fixture::start().await;
    let (cut_off, other, file_count) = fence_holder_of_credit(&fixture).await;
    fixture.cluster.restart_node(fixture.cluster.wait_for_leader().await).await;
    assert_eq!(other.create_until_refused(USER).await, 0);
    fixture.cluster.network().heal_partitions();
    cut_off.file_system.commit().await.unwrap();
    assert_eq!(cut_off.file_system.fence_count(), 1);
    assert_eq!(cut_off.create_until_refused(USER).await, 1000 - 20 - file_count);
    assert_eq!(fixture.get_used_amount(USER).await.inodes, 1000);
}

#[tokio::test(start_paused = true)]
async fn credit_of_a_fenced_client_expires_and_a_later_replay_is_not_refused() {
    let fixture = Fixture::start().await;
    let (cut_off, other, file_count) = fence_holder_of_credit(&fixture).await;
    sleep(19 * LEASE).await;
    assert_eq!(other.create_until_refused(USER).await, 1000 - file_count);
    fixture.cluster.network().heal_partitions();
    cut_off.file_system.commit().await.unwrap();
    assert_eq!(fixture.get_used_amount(USER).await.inodes, 1020);
}

#[tokio::test(start_paused = true)]
async fn exit_or_eviction_of_a_fenced_client_frees_its_credit_at_once() {
    for is_evicted in [false, true] {
        let fixture = Fixture::start().await;
        let (cut_off, other, file_count) = fence_holder_of_credit(&fixture).await;
        let registration = cut_off.file_system.get_registration().unwrap();
        let request = match is_evicted {
            true => ServerRequest::EvictClient(registration.client_id),
            false => ServerRequest::ReportClientExit(registration),
        };
        fixture.cluster.call_leader(request).await;
        assert_eq!(other.create_until_refused(USER).await, 1000 - file_count, "is_evicted={is_evicted}");
        assert_eq!(fixture.cluster.get_status().await.silent_clients.count, 0);
        assert_eq!(fixture.cluster.get_leader_state().await.list_fenced_processes().count(), 0);
    }
}

/// The writer is cut off for `outage`, with an uncommitted move of a directory into its own. That becomes a project after `delay`.
/// Returns whether the move is committed, and the duration of the project's creation.
async fn create_project_during_outage(
    delay: Duration,
    outage: Duration,
    is_guarded: bool,
) -> (bool, Duration) {
    let fixture @ Fixture { cluster, admin, root_client } = &Fixture::start().await;
    let servers = ServerClient::new(cluster.create_transport("quota", Role::Admin));
    let writer = fixture.connect_writer("writer").await;
    writer.file_system.create_dir("moved").await.unwrap();
    writer.file_system.commit().await.unwrap();
    writer.file_system.rename_path("moved", "writer/0").await.unwrap();
    cluster.network().isolate_host("writer");
    let create_project = async || root_client.create_project(&servers, writer.directory).await.unwrap();
    let run_command = async {
        // The lookup causes a fence.
        if !delay.is_zero() {
            futures::join!(sleep(delay), root_client.read("writer/0")).1.unwrap_err();
        }
        let start_time = Instant::now();
        match is_guarded {
            true => admin.run_between_replays(create_project, |_, _| {}).await.unwrap(),
            false => create_project().await,
        };
        start_time.elapsed()
    };
    let end_outage = async {
        sleep(outage).await;
        cluster.network().heal_partitions();
        writer.file_system.commit().await.is_ok()
    };
    let (is_committed, duration) = futures::join!(end_outage, run_command);
    let project_id = root_client.get_project_id(writer.directory).await.unwrap().unwrap();
    let used = fixture.get_used_amount(QuotaId::Project(project_id)).await;
    assert_eq!(used.inodes, 1 + u64::from(is_committed));
    (is_committed, duration)
}

#[tokio::test(start_paused = true)]
async fn creation_of_a_project_waits_for_the_replay_of_a_silent_client() {
    assert!(!create_project_during_outage(Duration::ZERO, 4 * LEASE, false).await.0);
    for delay in [Duration::ZERO, 2 * LEASE] {
        assert!(create_project_during_outage(delay, 4 * LEASE, true).await.0, "delay={delay:?}");
    }
    let (is_committed, duration) = create_project_during_outage(Duration::ZERO, 25 * LEASE, true).await;
    assert!(is_committed && (25 * LEASE..28 * LEASE).contains(&duration), "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn project_change_waits_through_a_failover_until_the_fenced_client_is_evicted() {
    let fixture @ Fixture { cluster, admin, .. } = &Fixture::start().await;
    let (cut_off, _other, _) = fence_holder_of_credit(fixture).await;
    cluster.restart_node(cluster.wait_for_leader().await).await;
    let mut change = std::pin::pin!(admin.run_between_replays(async || (), |_, _| {}));
    assert!(tokio::time::timeout(20 * LEASE, &mut change).await.is_err());
    admin.evict_client(cut_off.file_system.get_registration().unwrap().client_id).await.unwrap();
    tokio::time::timeout(LEASE, change).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn closed_evicted_and_idle_clients_keep_no_credit() {
    let fixture = Fixture::start().await;
    fixture.limit_inodes(USER, 1000).await;
    let idle = fixture.connect_writer("idle").await;
    idle.create_file().await.unwrap();
    idle.file_system.commit().await.unwrap();
    sleep(2 * LEASE).await;
    let (closed, evicted) = (fixture.connect_writer("closed").await, fixture.connect_writer("evicted").await);
    closed.create_file().await.unwrap();
    closed.file_system.close().await.unwrap();
    evicted.create_file().await.unwrap();
    for host in ["idle", "evicted"] {
        fixture.cluster.network().isolate_host(host);
    }
    fixture.admin.evict_client(evicted.file_system.get_registration().unwrap().client_id).await.unwrap();
    assert_eq!(fixture.connect_writer("other").await.create_until_refused(USER).await, 998);
    let idle_id = idle.file_system.get_registration().unwrap().client_id;
    assert!(fixture.cluster.get_leader_state().await.is_registered(idle_id));
}

#[tokio::test(start_paused = true)]
async fn failover_with_a_dead_client_delays_no_grant() {
    let fixture = Fixture::start().await;
    fixture.limit_inodes(USER, 100_000).await;
    let (dead, other) = (fixture.connect_writer("dead").await, fixture.connect_writer("other").await);
    dead.create_file().await.unwrap();
    other.create_file().await.unwrap();
    fixture.cluster.network().isolate_host("dead");
    fixture.cluster.restart_node(fixture.cluster.wait_for_leader().await).await;
    for _ in 0..1000 {
        other.create_file().await.unwrap();
    }
    assert_eq!(fixture.cluster.get_status().await.clients, 3);
}

#[tokio::test(start_paused = true)]
async fn files_far_below_a_limit_need_few_grants_and_none_without_one() {
    let fixture = Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    for (limit, max_grant_count) in [(u64::MAX, 0), (1 << 30, 10)] {
        fixture.limit_inodes(USER, limit).await;
        for _ in 0..10_000 {
            writer.write_file().await.unwrap();
        }
        let grant_count = fixture.get_counter("quota_grants");
        assert!(grant_count <= max_grant_count, "grant_count={grant_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn clients_cannot_change_limits_and_an_earlier_version_has_none() {
    let fixture = Fixture::start().await;
    let servers = ServerClient::new(fixture.cluster.create_client_transport());
    servers.call(ServerRequest::GetClusterMap).await.unwrap();
    let request = QuotaRequest::ChangeLimit { id: USER, change: QuotaAmount::ZERO.into() };
    let error = servers.call(ServerRequest::Quota(request)).await.unwrap_err();
    assert!(error.to_string().contains("permission denied"), "{error}");

    let settings = Settings { max_version: Version::FIRST_GATED, ..Settings::default() };
    let fixture = Fixture::start_with_options(ClusterOptions { settings, ..ClusterOptions::default() }).await;
    let error = fixture.admin.check_quota_support().await.unwrap_err();
    assert!(error.to_string().contains("logmerge upgrade finalize"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn finalized_cluster_needs_no_eviction_while_a_store_is_down() {
    let Fixture { cluster, admin, .. } = &Fixture::start().await;
    cluster.stop_node(NodeId::Store(0)).await;
    sleep(2 * LEASE).await;
    assert!(admin.evict_fenced_clients().await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn only_the_leader_exports_how_full_each_limit_is() {
    let fixture @ Fixture { cluster, .. } = &Fixture::start().await;
    let writer = fixture.connect_writer("writer").await;
    writer.write_file().await.unwrap();
    fixture.limit_bytes(USER, FILE_BYTES + 50).await;
    let expected_line = "logmerge_quota_used_percent{id=\"user 1000\",resource=\"bytes\"} 95\n";
    for leader_index in [1, 2] {
        cluster.transfer_leadership(leader_index).await;
        sleep(LEASE).await;
        let has_gauge = |index: &u32| {
            cluster
                .get_transport(NodeId::Server(*index))
                .environment()
                .metrics
                .encode_text()
                .contains(expected_line)
        };
        assert_eq!(Vec::from_iter((0..3).filter(has_gauge)), [leader_index]);
    }
}

/// Many clients write files up to a limit of their user and a limit of their group.
struct Race<'a> {
    fixture: &'a Fixture,
    writers: Vec<Writer>,
    /// The bytes of the writes that have returned, minus those of the removals that have started.
    written_bytes: Cell<u64>,
    /// The most credit that fenced clients have had at once.
    max_fenced_bytes: Cell<u64>,
    refusal_count: Cell<u64>,
}

impl Race<'_> {
    const WRITER_COUNT: u64 = 12;
    const LIMIT: QuotaAmount = QuotaAmount { bytes: 2000 * FILE_BYTES, inodes: 2500 };
    const GROUP: QuotaId = QuotaId::Group(OWNER.gid);

    /// Appends to new files. With `may_truncate`, it empties its file after a refusal, so that the race continues.
    async fn run_writer(&self, writer: &Writer, seed: u64, end_time: Instant, may_truncate: bool) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut files = Vec::new();
        while Instant::now() < end_time {
            sleep(Duration::from_millis(random.random_range(0..400))).await;
            if files.len() < 20 {
                files.push((writer.create_file().await.unwrap(), 0));
            }
            let index = random.random_range(0..files.len());
            let (file, size_bytes) = &mut files[index];
            match file.write_at(*size_bytes, &[1; FILE_BYTES as usize]).await {
                Ok(()) => {
                    *size_bytes += FILE_BYTES;
                    let written_bytes = self.written_bytes.get() + FILE_BYTES;
                    self.written_bytes.set(written_bytes);
                    assert!(written_bytes <= Self::LIMIT.bytes, "written_bytes={written_bytes}");
                    // Frequent syncs are intent records, which only a later commit or a seal adds to the usage.
                    if seed.is_multiple_of(2) {
                        file.sync().await.unwrap();
                    }
                }
                Err(error) => {
                    assert_eq!(error.kind(), ErrorKind::QuotaExceeded(USER));
                    self.refusal_count.set(self.refusal_count.get() + 1);
                    if may_truncate {
                        self.written_bytes.set(self.written_bytes.get() - std::mem::take(size_bytes));
                        file.set_size(0).await.unwrap();
                    } else {
                        // A refusal can follow the fence that it has waited for at once.
                        self.check_committed_usage();
                        let headroom = Self::LIMIT.bytes - self.written_bytes.get();
                        let running_bytes = Self::WRITER_COUNT * FILE_BYTES;
                        assert!(
                            headroom <= running_bytes + self.max_fenced_bytes.get(),
                            "headroom={headroom}"
                        );
                    }
                }
            }
        }
    }

    async fn inject_faults(&self, seed: u64, end_time: Instant) {
        let (mut random, cluster) = (SmallRng::seed_from_u64(seed), &self.fixture.cluster);
        while Instant::now() < end_time {
            sleep(Duration::from_millis(random.random_range(500..8000))).await;
            let host = &self.writers[random.random_range(0..self.writers.len())].host;
            cluster.network().reset_connections(host);
            let is_isolated = random.random_bool(0.6);
            if is_isolated {
                cluster.network().isolate_host(host);
                sleep(Duration::from_millis(random.random_range(0..20_000))).await;
            }
            if random.random_bool(0.5) {
                cluster.restart_node(cluster.wait_for_leader().await).await;
            }
            sleep(Duration::from_secs(if is_isolated { 8 } else { 0 })).await;
            cluster.network().heal_partitions();
        }
    }

    /// Also updates `max_fenced_bytes`.
    fn check_committed_usage(&self) {
        let Some(leader) = self.fixture.cluster.find_leader() else { return };
        let state = self.fixture.cluster.get_server_state(leader);
        let Some(quota) = state.quotas.by_id().get(&USER) else { return };
        let used = QuotaAmount::from(state.get_usage(USER).unwrap());
        assert!(Self::LIMIT.contains(used), "usage exceeds the limit (used={used:?})");
        let fenced = quota.credits.iter().filter(|(client_id, _)| !state.is_registered(**client_id));
        let fenced_bytes = fenced.map(|(_, credit)| credit.bytes).sum();
        self.max_fenced_bytes.set(self.max_fenced_bytes.get().max(fenced_bytes));
    }

    /// Never returns.
    async fn monitor_committed_usage(&self) {
        loop {
            sleep(Duration::from_millis(5)).await;
            self.check_committed_usage();
        }
    }

    /// Returns the number of fences.
    async fn run_race(seed: u64, has_faults: bool, may_truncate: bool) -> u64 {
        let fixture =
            &Fixture::start_with_options(ClusterOptions { seed, ..ClusterOptions::default() }).await;
        fixture.limit_bytes(USER, Self::LIMIT.bytes).await;
        fixture.limit_inodes(Self::GROUP, Self::LIMIT.inodes).await;
        let mut writers = Vec::new();
        for index in 0..Self::WRITER_COUNT {
            writers.push(fixture.connect_writer(&format!("writer-{index}")).await);
        }
        let (written_bytes, max_fenced_bytes, refusal_count) = Default::default();
        let race = Race { fixture, writers, written_bytes, max_fenced_bytes, refusal_count };
        let end_time = Instant::now() + LEASE * if has_faults { 15 } else { 6 };
        let writers = (race.writers.iter().zip(seed * 100..))
            .map(|(writer, seed)| race.run_writer(writer, seed, end_time, may_truncate));
        let faults = race.inject_faults(seed, if has_faults { end_time } else { Instant::now() });
        tokio::select! {
            biased;
            _ = futures::future::join(join_all(writers), faults) => {}
            () = race.monitor_committed_usage() => {}
            () = tokio::time::sleep_until(end_time + 10 * LEASE) => panic!("a call has not returned (seed={seed})"),
        }
        assert!(race.refusal_count.get() > 0, "the race has not reached the limit (seed={seed})");

        for writer in &race.writers {
            writer.file_system.commit().await.unwrap();
        }
        assert_eq!(fixture.get_used_amount(USER).await.bytes, race.written_bytes.get(), "seed={seed}");
        // A client that was cut off at the end has yet to learn of its fence.
        sleep(LEASE).await;
        let file = race.writers[0].create_file().await.unwrap();
        let headroom = Self::LIMIT.bytes - race.written_bytes.get();
        file.write_at(0, &vec![1; headroom as usize]).await.unwrap();
        assert_eq!(file.write_at(headroom, b"a").await.unwrap_err().errno(), libc::EDQUOT);
        join_all(race.writers.iter().map(|writer| writer.create_until_refused(Self::GROUP))).await;
        race.writers[0].create_until_refused(Self::GROUP).await;
        assert_eq!(fixture.get_used_amount(USER).await, Self::LIMIT, "seed={seed}");
        let transport = fixture.cluster.create_transport("fsck", Role::Admin);
        let report = check_cluster(transport, &FsckOptions::default(), &|_| {}).await.unwrap();
        assert!(report.problem_counts.is_empty(), "{:?}", report.problem_counts);
        race.writers.iter().map(|writer| writer.file_system.fence_count()).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn racing_clients_fill_a_limit_exactly() {
    assert_eq!(Race::run_race(1, false, false).await, 0);
}

#[tokio::test(start_paused = true)]
async fn racing_clients_are_refused_only_near_a_limit_under_failovers_and_fences() {
    assert!(Race::run_race(2, true, false).await > 0, "no client was fenced");
}

#[tokio::test(start_paused = true)]
async fn racing_clients_that_free_space_stay_within_a_limit_under_failovers_and_fences() {
    assert!(Race::run_race(3, true, true).await > 0, "no client was fenced");
}

#[tokio::test(start_paused = true)]
#[ignore = "runs for minutes"]
async fn racing_clients_stay_within_a_limit_for_many_seeds() {
    for seed in 10..50 {
        Race::run_race(seed, true, seed % 2 == 0).await;
    }
}
