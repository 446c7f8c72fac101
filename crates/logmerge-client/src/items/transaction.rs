//! Uncommitted changes, and the handles through which their outcome is observed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{BlockRef, HybridTime, Key, KeyKind, Sequence};
use logmerge_rpc::messages::{Credit, CreditKind};
use logmerge_runtime::Settings;
use tokio::sync::SetOnce;

use crate::ClientError;

/// An upper bound on the encoded size of a `DataValue`, without inline contents.
const DATA_VALUE_BYTES: usize = 1 + size_of::<BlockRef>();
/// Memory of a change beyond its key and value bytes, in a map whose nodes are half full.
const CHANGE_OVERHEAD_BYTES: u64 = 2 * size_of::<(Key, Change)>() as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Pending,
    Committed(Sequence),
    /// The client was fenced first.
    Lost,
}

/// Cheap to clone. Handles of one transaction are equal.
#[derive(Clone, Debug, Default)]
pub struct TransactionHandle(Arc<SetOnce<Option<Sequence>>>);

impl PartialEq for TransactionHandle {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for TransactionHandle {}

impl TransactionHandle {
    /// For a change that was lost before it entered a transaction.
    pub fn create_lost() -> Self {
        Self(Arc::new(SetOnce::new_with(Some(None))))
    }

    pub fn get_status(&self) -> TransactionStatus {
        match self.0.get() {
            None => TransactionStatus::Pending,
            Some(Some(sequence)) => TransactionStatus::Committed(*sequence),
            Some(None) => TransactionStatus::Lost,
        }
    }

    /// Does not start a commit.
    pub async fn wait_for_commit(&self) -> Result<Sequence, ClientError> {
        self.0.wait().await.ok_or(ClientError::Fenced)
    }

    /// `None` marks the transaction lost. Only the first call has an effect.
    pub(crate) fn set_outcome(&self, sequence: Option<Sequence>) {
        self.0.set(sequence).ok();
    }
}

#[derive(Clone, Default)]
pub(crate) struct Change {
    /// `None` deletes the item. For a data key these are the chunk's contents, not an encoded `DataValue`.
    pub value: Option<Bytes>,
    /// The sequence of a directory time item.
    pub ctime: Option<HybridTime>,
    pub uses_delete_credit: bool,
}

pub(crate) type Changes = BTreeMap<Key, Change>;

impl Change {
    /// The contents of a chunk that the commit stores as a data block.
    pub fn get_block_contents(&self, key: &Key, settings: &Settings) -> Option<&Bytes> {
        let is_large = |contents: &&Bytes| contents.len() as u64 > settings.inline_data_limit.as_u64();
        self.value.as_ref().filter(is_large).filter(|_| key.kind() == Some(KeyKind::Data))
    }

    pub fn compute_credit(&self, key: &Key, settings: &Settings) -> Credit {
        let header_bytes = if key.kind() == Some(KeyKind::Data) { DATA_VALUE_BYTES } else { 0 };
        let value_bytes = self.value.as_ref().map_or(0, |value| header_bytes + value.len());
        let total_bytes = (key.as_bytes().len() + size_of::<Sequence>() + value_bytes) as u64;
        let mut credit = Credit::default();
        if self.uses_delete_credit {
            credit[CreditKind::Deletes as usize] = total_bytes;
        } else {
            let block_bytes = self.get_block_contents(key, settings).map_or(0, Bytes::len) as u64;
            credit[CreditKind::Data as usize] = block_bytes;
            credit[CreditKind::Items as usize] = total_bytes - block_bytes;
        }
        credit
    }
}

/// The transaction that operations write into.
#[derive(Default)]
pub(crate) struct OpenTransaction {
    pub changes: Changes,
    /// Blocks of the committed extents that `changes` replace.
    pub released_blocks: Vec<BlockRef>,
    /// The sum of [`Change::compute_credit`] over `changes`.
    pub credit: Credit,
    pub handle: TransactionHandle,
    /// Set by the first write, even if later writes cancel it.
    pub first_write_time: Option<Duration>,
    pub is_commit_requested: bool,
}

impl OpenTransaction {
    pub fn compute_size_bytes(&self) -> u64 {
        self.credit.iter().sum::<u64>() + self.changes.len() as u64 * CHANGE_OVERHEAD_BYTES
    }

    pub fn is_full(&self, settings: &Settings) -> bool {
        self.compute_size_bytes() > settings.dirty_limit.as_u64()
    }
}

/// A transaction whose commit is in flight.
pub(crate) struct FrozenTransaction {
    pub contents: OpenTransaction,
    pub sequence: Sequence,
    pub time: HybridTime,
}
