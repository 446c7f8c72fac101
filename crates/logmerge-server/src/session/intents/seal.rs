//! Fences a client, after sealing its intent log and writing the unpublished records into a log tree.
//!
//! Only the last command changes what the client has published, so the steps before it can be repeated by any leader.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use logmerge_btree::{NodeReader, TreeOptions, insert_items};
use logmerge_format::{BlockError, ClientId, CommitSummary, SegmentId};
use logmerge_raft::NotLeader;
use logmerge_rpc::Backoff;
use logmerge_rpc::messages::{CommitRecord, FenceRecord, IntentRecord};
use logmerge_state::{Command, EVENT_TARGET, IntentCommand, IntentLog, Output};
use logmerge_store::{SegmentAllocator, SegmentWriter};
use tokio::sync::Mutex;

use super::records::combine_records;
use crate::server::Witnesses;
use crate::session::Context;

#[derive(Debug, thiserror::Error)]
enum SealError {
    #[error(transparent)]
    NotLeader(#[from] NotLeader),
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error("fence refused (output={0:?})")]
    Refused(Output),
}

/// Allocates segments in the name of the client.
struct TreeAllocator {
    witnesses: Arc<Witnesses>,
    client_id: ClientId,
    free_ids: Mutex<Range<u64>>,
}

#[async_trait]
impl SegmentAllocator for TreeAllocator {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        let Self { witnesses, client_id, .. } = self;
        let mut free_ids = self.free_ids.lock().await;
        if free_ids.is_empty()
            && let Ok(Output::Segments(batch)) =
                witnesses.leadership.propose(Command::AllocateSegments { client_id: *client_id }).await
            && witnesses.wait_until_recorded().await.is_ok()
        {
            *free_ids = batch;
        }
        free_ids.next().map(SegmentId).ok_or_else(|| {
            BlockError::Unavailable(format!(
                "the term has ended or the client is fenced (client_id={client_id})"
            ))
        })
    }
}

impl Context {
    /// Returns when the fence has applied. That waits for the stores of the client's intent segments, if it has any.
    pub(in crate::session) async fn seal_and_fence(
        &self,
        client_id: ClientId,
    ) -> Result<FenceRecord, NotLeader> {
        let _removal = scopeguard::guard((), |()| _ = self.intents.seal_errors.lock().remove(&client_id));
        self.wait_for_witnessed_commits(client_id).await?;
        let mut backoff = Backoff::new(&self.environment);
        loop {
            let error = tokio::select! {
                biased;
                result = self.try_seal_and_fence(client_id) => match result {
                    Ok(record) => return Ok(record),
                    Err(SealError::NotLeader(error)) => return Err(error),
                    Err(error) => error.to_string(),
                },
                () = self.leadership.wait_for_end() => return Err(NotLeader),
            };
            if self.intents.seal_errors.lock().insert(client_id, error.clone()).is_none() {
                tracing::warn!(client_id = client_id.0, error, "seal intent log failed; retrying");
            }
            backoff.wait().await;
        }
    }

    /// The fence shows the client's commits to others, so servers on old disks must not lose them unnoticed (P6).
    async fn wait_for_witnessed_commits(&self, client_id: ClientId) -> Result<(), NotLeader> {
        let Some(lease) = self.get_lease(client_id) else { return Ok(()) };
        lease.lock().mark_fence_proposed();
        if lease.lock().unwitnessed_transaction.is_none() {
            return Ok(());
        }
        // This changes nothing, and applies after the proposed commits.
        self.leadership.propose(Command::SealSegments { client_id, end_id: SegmentId(0) }).await?;
        self.witnesses.wait_until_recorded().await
    }

    /// Precedes each `Fenced`, which acknowledges the published records. The segments are freed only after that wait.
    pub(in crate::session) async fn wait_until_seal_is_recorded(
        &self,
        client_id: ClientId,
    ) -> Result<(), NotLeader> {
        match self
            .leadership
            .read_async(move |state| state.get_intent_log(client_id).segments.is_empty())
            .await
        {
            true => Ok(()),
            false => self.witnesses.wait_until_recorded().await,
        }
    }

    async fn try_seal_and_fence(&self, client_id: ClientId) -> Result<FenceRecord, SealError> {
        let log = self
            .leadership
            .read_async(move |state| state.is_registered(client_id).then(|| state.get_intent_log(client_id)));
        let output = match log.await.filter(|log| !log.segments.is_empty()) {
            Some(log) => Box::pin(self.publish_intent_log(client_id, log)).await?,
            None => self.leadership.propose(Command::FenceClient { client_id }).await?,
        };
        match output {
            Output::Fenced(record) => Ok(record),
            output => Err(SealError::Refused(output)),
        }
    }

    /// Returns the output of `PublishAndFence`.
    async fn publish_intent_log(
        &self,
        client_id: ClientId,
        sealed_log: IntentLog,
    ) -> Result<Output, SealError> {
        let _permit = self.intents.seal_permits.acquire().await;
        tracing::debug!(target: EVENT_TARGET, event = "seal", client_id = client_id.0, last_intent_number = sealed_log.last_intent_number);
        self.intents
            .blocks
            .install_map(self.leadership.read_async(|state| state.cluster_map().clone()).await, None);
        let mut records = self.seal_segments(client_id, &sealed_log).await?;
        if self.has_rolled_back_clients().await {
            records = self.drop_rolled_back_records(records).await;
        }
        let mut record = None;
        // Records without items have no effect, and a tree cannot be empty.
        if let Some(combined) =
            combine_records(records, sealed_log.last_intent_number).filter(|record| !record.items.is_empty())
        {
            if let Some(position) = combined.position
                && self.lacks_client_position(position).await?
            {
                self.leadership.check_witness_record(Some(position)).await?;
            }
            record = Some(Box::new(self.write_tree(client_id, combined).await?));
        }
        let record_count =
            record.as_ref().map_or(0, |record| record.last_intent_number - sealed_log.last_intent_number);
        let propose_fence = |record| {
            let command =
                IntentCommand::PublishAndFence { client_id, sealed_log: sealed_log.clone(), record };
            self.leadership.propose(Command::Intent(command))
        };
        let mut output = propose_fence(record.clone()).await?;
        // A faulty client may release blocks that are not live. Leaking its blocks is better than keeping its locks.
        if let (Output::Invalid(reason), Some(mut record)) = (&output, record)
            && !std::mem::take(&mut record.released_blocks).is_empty()
        {
            tracing::warn!(
                client_id = client_id.0,
                reason,
                "publish intent records failed; retrying without their releases"
            );
            output = propose_fence(Some(record)).await?;
        }
        if matches!(output, Output::Fenced(_)) {
            self.intents.sealed_records.inc_by(record_count);
        }
        Ok(output)
    }

    /// Returns the client's records in the segments of `log`.
    async fn seal_segments(
        &self,
        client_id: ClientId,
        log: &IntentLog,
    ) -> Result<Vec<IntentRecord>, BlockError> {
        let seals = log.segments.iter().map(|segment| self.intents.blocks.seal_intent_segment(segment));
        let blocks = try_join_all(seals).await?.into_iter().flatten();
        let records = blocks.filter_map(|(block_index, contents)| match IntentRecord::decode(&contents) {
            Ok(record) if record.client_id == client_id => Some(record),
            result => {
                let owner = result.map(|record| record.client_id);
                tracing::error!(
                    client_id = client_id.0,
                    block_index,
                    ?owner,
                    "block is no intent record of the client"
                );
                None
            }
        });
        Ok(records.collect())
    }

    async fn has_rolled_back_clients(&self) -> bool {
        self.leadership.read_async(|state| state.iterate_rolled_back_clients().next().is_some()).await
    }

    /// Their leases have ended during the rollback.
    pub(super) async fn fence_rolled_back_clients(self: &Arc<Self>) -> Result<(), NotLeader> {
        let client_ids =
            self.leadership.read_async(|state| Vec::from_iter(state.iterate_rolled_back_clients())).await;
        try_join_all(client_ids.into_iter().map(|client_id| self.fence_stopped_client(client_id)))
            .await
            .map(drop)
    }

    /// Precedes each session, since those clients may report the locks of lost states instead of those of their records.
    pub(in crate::session) async fn wait_for_rolled_back_clients(&self) {
        while self.has_rolled_back_clients().await {
            self.wait_for_intent_tick().await;
        }
    }

    /// Keeps the records that precede the lost commits. A remaining commit may depend on them.
    async fn drop_rolled_back_records(&self, records: Vec<IntentRecord>) -> Vec<IntentRecord> {
        let mut kept_records = Vec::new();
        for record in records {
            if !self
                .leadership
                .is_rolled_back(record.position.map(|record| record.position).unwrap_or_default())
                .await
            {
                kept_records.push(record);
            }
        }
        kept_records
    }

    async fn write_tree(
        &self,
        client_id: ClientId,
        combined: IntentRecord,
    ) -> Result<CommitRecord, BlockError> {
        let blocks = &self.intents.blocks;
        let allocator =
            TreeAllocator { witnesses: self.witnesses.clone(), client_id, free_ids: Mutex::default() };
        let mut writer = SegmentWriter::new(blocks.clone(), Arc::new(allocator));
        let node_size_bytes = self.environment.settings.log_node_size.as_u64() as usize;
        let options = TreeOptions { leaf_size_bytes: node_size_bytes, parent_size_bytes: node_size_bytes };
        let root = insert_items(
            &NodeReader::new(Arc::new(blocks.clone())),
            &mut writer,
            None,
            &combined.items,
            options,
        )
        .await?;
        Ok(CommitRecord {
            transaction_number: 0,
            base_tree: None,
            root,
            sequence: combined.sequence,
            time: combined.time,
            summary: CommitSummary::from_items(&combined.items),
            log_writes: writer.flush().await?,
            data_writes: Vec::new(),
            released_blocks: combined.released_blocks,
            sealed_segments: Vec::new(),
            usage_deltas: Some(combined.usage_deltas),
            last_intent_number: combined.record_number,
        })
    }
}
