//! A client that only appends intent records, in any order and whatever the leader asks.

use std::sync::Arc;
use std::time::Duration;

use logmerge_btree::{Cursor, NodeReader};
use logmerge_format::{BlockError, ClientId, InodeNumber, Item, Key, KeyRange, SegmentId};
use logmerge_rpc::messages::{
    ClientIntentMessage, ClientMessage, IntentRecord, IntentSegment, ServerIntentMessage, ServerMessage,
    SessionReport, WitnessRecord,
};
use logmerge_rpc::{Receiver, Role, Sender, ServerClient, Service};
use logmerge_store::BlockClient;
use logmerge_testkit::TestCluster;
use tokio::time::sleep;

use crate::LEASE;

pub const HOST: &str = "writer";

pub struct Writer {
    pub client_id: ClientId,
    pub position: WitnessRecord,
    sender: Sender<ClientMessage>,
    receiver: Receiver<ServerMessage>,
    blocks: BlockClient,
}

fn create_block_client(cluster: &TestCluster, host: &str) -> BlockClient {
    let transport = cluster.create_transport(host, Role::Client);
    BlockClient::new(transport.clone(), ServerClient::new(transport))
}

pub fn create_value(record_number: u64) -> String {
    format!("value of record {record_number}")
}

/// The record's own key, and one that every record overwrites.
fn create_items(record_number: u64, sequence: u64) -> [Item; 2] {
    [format!("user.{record_number}"), "user.last".to_owned()].map(|name| Item {
        key: Key::for_xattr(InodeNumber::ROOT, name.as_bytes()),
        sequence,
        value: Some(create_value(record_number).into()),
    })
}

impl Writer {
    pub async fn connect(cluster: &TestCluster) -> Self {
        sleep(LEASE / 10).await;
        let (transport, leader) =
            (cluster.create_transport(HOST, Role::Client), cluster.wait_for_leader().await);
        let (sender, mut receiver) = transport.connect(&leader.to_address(), Service::Session).await.unwrap();
        assert_eq!(receiver.receive().await.unwrap(), ServerMessage::Ready);
        let (name, report) = (HOST.to_owned(), SessionReport::default());
        let open = ClientMessage::Open {
            identity: logmerge_rpc::messages::ProcessIdentity {
                previous_client_id: None,
                max_version: logmerge_format::Version::LATEST,
                nonce: None,
            },
            client_id: None,
            stream_number: 1,
            name,
            lease: LEASE,
            report,
            last_position: None,
        };
        sender.send(&open).unwrap();
        let ServerMessage::Opened { client_id, position, .. } = receiver.receive().await.unwrap() else {
            panic!("expected Opened")
        };
        let blocks = create_block_client(cluster, HOST);
        blocks.set_generation_nonce(position.generation_nonce);
        Self { client_id, position, sender, receiver, blocks }
    }

    pub fn send_message(&self, message: impl Into<ClientMessage>) {
        self.sender.send(&message.into()).unwrap();
    }

    /// Skips the messages that `convert` rejects.
    pub async fn receive_message<T>(&mut self, convert: impl Fn(ServerMessage) -> Option<T>) -> T {
        loop {
            if let Some(output) = convert(self.receiver.receive().await.unwrap()) {
                return output;
            }
        }
    }

    pub async fn try_open_segment(&mut self) -> Option<IntentSegment> {
        self.send_message(ClientIntentMessage::OpenSegment { request_id: 1 });
        self.receive_message(|message| match message {
            ServerMessage::Intent(ServerIntentMessage::SegmentOpened { segment, .. }) => Some(segment),
            _ => None,
        })
        .await
    }

    pub async fn open_segment(&mut self) -> IntentSegment {
        self.try_open_segment().await.expect("the leader opens a segment")
    }

    pub async fn receive_revocation(&mut self) -> SegmentId {
        self.receive_message(|message| match message {
            ServerMessage::Intent(ServerIntentMessage::RevokeSegments { end_id }) => Some(end_id),
            _ => None,
        })
        .await
    }

    pub async fn renew_lease_for(&self, lease_count: u32) {
        for _ in 0..10 * lease_count {
            self.send_message(ClientMessage::RenewLease { sent_at: Duration::ZERO });
            sleep(LEASE / 10).await;
        }
    }

    pub fn create_record(&self, record_number: u64) -> IntentRecord {
        IntentRecord {
            client_id: self.client_id,
            record_number,
            sequence: record_number,
            position: Some(self.position),
            items: create_items(record_number, record_number).into(),
            ..IntentRecord::default()
        }
    }

    pub async fn append_record(
        &self,
        segment: &IntentSegment,
        record: IntentRecord,
    ) -> Result<(), BlockError> {
        self.blocks.append_intent(segment, record.record_number as u32, record.encode()).await
    }

    pub async fn append_number(&self, segment: &IntentSegment, record_number: u64) -> Result<(), BlockError> {
        self.append_record(segment, self.create_record(record_number)).await
    }

    /// Requires that the client is fenced, and that one commit has published exactly its first `record_count` records.
    pub async fn assert_published(&self, cluster: &TestCluster, record_count: u64) {
        let state = cluster.get_leader_state().await;
        assert_eq!(state.get_fence_record(self.client_id).get_last_intent_number(), Some(record_count));
        let reader = NodeReader::new(Arc::new(create_block_client(cluster, "reader")));
        let mut items = Vec::new();
        for (_, tree) in state.get_log_trees().filter(|(_, tree)| tree.client_id == self.client_id) {
            let mut cursor = Cursor::new(&reader, Some(tree.root), KeyRange::for_all_keys(), 0);
            while let Some(item) = cursor.next_item().await.unwrap() {
                items.push(item);
            }
        }
        let mut records = (1..=record_count).map(|record_number| create_items(record_number, record_count));
        let mut expected = Vec::from_iter(records.clone().map(|[own_item, _]| own_item));
        expected.extend(records.next_back().map(|[_, shared_item]| shared_item));
        assert_eq!(items, expected);
    }
}
