//! A cluster with one client, a model of its items, and a worker whose steps the test controls.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_btree::{Cursor, NodeReader};
use logmerge_client::{BacklogPolicy, Client, ClientError, ClientOptions};
use logmerge_format::{AttemptId, BlockError, InodeNumber, Key, KeyRange, SegmentId};
use logmerge_merge::{MergeOptions, create_attempt_writer, execute_task};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{
    Assignment, AttemptReport, AttemptResult, ClusterStatus, LockMode, ServerRequest, ServerResponse,
    WorkerRequest, WorkerResponse,
};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_store::{BlockClient, SegmentAllocator};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use rand::prelude::*;

pub const LEASE: Duration = Duration::from_secs(10);

/// No workers, no automatic cuts, and about 80 items of 100 bytes under each last-level parent.
pub fn create_options() -> ClusterOptions {
    let settings = Settings {
        lease: LEASE,
        log_tree_limit: ByteSize::b(1),
        merge_interval: Duration::from_secs(1_000_000),
        main_leaf_size: ByteSize::kib(1),
        main_parent_size: ByteSize::b(600),
        ..Settings::default()
    };
    ClusterOptions { worker_count: 0, settings, ..ClusterOptions::default() }
}

pub struct Fixture {
    pub cluster: TestCluster,
    client: Client,
    server: ServerClient,
    blocks: BlockClient,
    model: BTreeMap<Key, Bytes>,
    pub random: StdRng,
    /// Of the last assignment.
    generation_nonce: Cell<u64>,
}

struct EmptyAllocator;

#[async_trait]
impl SegmentAllocator for EmptyAllocator {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        panic!("the output of a test task exceeds one segment")
    }
}

impl Fixture {
    pub async fn start(options: ClusterOptions) -> Self {
        let random = StdRng::seed_from_u64(options.seed);
        let cluster = TestCluster::start_with_options(options).await;
        let client_options =
            ClientOptions { name: "client".to_owned(), backlog_policy: BacklogPolicy::Block };
        let client = Client::connect(cluster.create_client_transport(), client_options).await.unwrap();
        let transport = cluster.create_client_transport();
        let server = ServerClient::new(transport.clone());
        let blocks = BlockClient::new(transport, server.clone());
        Self {
            cluster,
            client,
            server,
            blocks,
            model: BTreeMap::new(),
            random,
            generation_nonce: Cell::new(0),
        }
    }

    /// Returns a cluster whose main tree holds the items 0 to 999, and in which no worker is running.
    pub async fn start_with_items(options: ClusterOptions) -> Self {
        let mut fixture = Self::start(ClusterOptions { worker_count: 1, ..options }).await;
        fixture.commit_items(0..1_000, Some(80)).await.unwrap();
        fixture.merge_and_verify().await;
        fixture.cluster.stop_node(NodeId::Worker(0)).await;
        tokio::time::sleep(LEASE).await;
        fixture
    }

    /// Commits random values of `value_bytes`, or deletions if it is `None`.
    pub async fn commit_items(
        &mut self,
        numbers: impl IntoIterator<Item = u32>,
        value_bytes: Option<usize>,
    ) -> Result<(), ClientError> {
        let mut generate_value = |length| (0..length).map(|_| self.random.random::<u8>()).collect::<Bytes>();
        let create_key = |number| Key::for_entry(InodeNumber(2 + u64::from(number)), b"sample");
        let items: Vec<_> = numbers
            .into_iter()
            .map(|number| (create_key(number), value_bytes.map(&mut generate_value)))
            .collect();
        let write_items = self.client.run(|operation| {
            items.iter().for_each(|(key, _)| operation.declare_lock(key, LockMode::Exclusive));
            if value_bytes.is_none() {
                operation.use_delete_credit();
            }
            for (key, value) in items.clone() {
                match value {
                    Some(value) => operation.put(key, value)?,
                    None => operation.delete(key)?,
                }
            }
            Ok::<_, ClientError>(())
        });
        write_items.await?;
        self.client.commit().await.expect("an admitted commit succeeds");
        for (key, value) in items {
            match value {
                Some(value) => self.model.insert(key, value),
                None => self.model.remove(&key),
            };
        }
        Ok(())
    }

    /// Overwrites each of `numbers` in its own log tree, so that only their parents get tasks, and makes a cut.
    pub async fn start_round(&mut self, numbers: impl IntoIterator<Item = u32>) {
        for number in numbers {
            self.commit_items([number], Some(80)).await.unwrap();
        }
        self.cluster.finalize_trees().await;
    }

    pub async fn call_leader(&self, request: WorkerRequest) -> WorkerResponse {
        match self.server.call(ServerRequest::Worker(request)).await.unwrap() {
            ServerResponse::Worker(response) => response,
            response => panic!("unexpected response (response={response:?})"),
        }
    }

    pub async fn poll_task(&self) -> Option<Assignment> {
        self.poll_as_worker(true).await
    }

    pub async fn poll_as_worker(&self, is_dedicated: bool) -> Option<Assignment> {
        match self
            .call_leader(WorkerRequest::PollTask {
                worker_name: "test".to_owned(),
                is_dedicated,
                is_fallback: false,
                lease: LEASE,
            })
            .await
        {
            WorkerResponse::Assignment(assignment) => {
                self.generation_nonce.set(assignment.generation_nonce);
                Some(*assignment)
            }
            _ => None,
        }
    }

    /// Polls for a task and makes its output durable, but does not report it.
    pub async fn execute_next_task(&self) -> (Assignment, AttemptResult) {
        self.execute_assignment(self.poll_task().await.expect("a task is queued")).await
    }

    pub async fn execute_assignment(&self, assignment: Assignment) -> (Assignment, AttemptResult) {
        self.blocks.refresh_map().await.unwrap();
        let mut writer = create_attempt_writer(self.blocks.clone(), assignment.segment_id, EmptyAllocator);
        let options = MergeOptions::from(&self.cluster.config().settings);
        let result =
            execute_task(&self.create_reader(), &mut writer, &assignment.task, &options).await.unwrap();
        (assignment, AttemptResult { writes: writer.flush().await.unwrap(), ..result })
    }

    /// Returns whether the leader accepted the report.
    pub async fn send_report(&self, attempt_id: AttemptId, report: AttemptReport) -> bool {
        let request = WorkerRequest::ReportAttempt {
            attempt_id,
            generation_nonce: self.generation_nonce.get(),
            report,
        };
        matches!(self.call_leader(request).await, WorkerResponse::Accepted)
    }

    pub async fn send_completion(&self, (assignment, result): &(Assignment, AttemptResult)) -> bool {
        self.send_report(assignment.attempt_id, AttemptReport::Completed(result.clone())).await
    }

    pub async fn is_attempt_open(&self, assignment: &Assignment) -> bool {
        self.cluster.get_leader_state().await.ledger.get_writer(assignment.segment_id).is_some()
    }

    pub async fn restart_leader(&self) {
        self.cluster.restart_node(self.cluster.wait_for_leader().await).await;
        self.cluster.wait_until_healthy().await;
    }

    pub fn count_completed_attempts(&self, worker_index: u32) -> u64 {
        let transport = self.cluster.get_transport(NodeId::Worker(worker_index));
        transport.environment().metrics.read_counter("worker_completed_attempts").unwrap()
    }

    fn create_reader(&self) -> NodeReader {
        NodeReader::new(Arc::new(self.blocks.clone()))
    }

    pub async fn start_worker_and_verify(&self) -> ClusterStatus {
        self.cluster.start_node(NodeId::Worker(0)).await;
        self.merge_and_verify().await
    }

    /// Drains the backlog. Checks that the main tree equals the model, and that no other block is live or stored.
    pub async fn merge_and_verify(&self) -> ClusterStatus {
        let status = self.cluster.merge_and_wait().await;
        let state = self.cluster.get_leader_state().await;
        let mut cursor =
            Cursor::new(&self.create_reader(), state.main_root, KeyRange::for_all_keys(), 1 << 20);
        let mut items = BTreeMap::new();
        while let Some(item) = cursor.next_item().await.unwrap() {
            items.insert(item.key, item.value.expect("the main tree has no delete marker"));
        }
        assert!(items == self.model, "main tree differs from the model");
        assert_eq!(state.ledger.live_bytes(), state.main_root.map_or(0, |root| root.stored_bytes));
        self.cluster
            .wait_for_status(|status| {
                status.stores.iter().all(|store| store.used_bytes == state.get_used_bytes())
            })
            .await;
        status
    }
}
