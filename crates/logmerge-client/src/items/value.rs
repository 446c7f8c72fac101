//! The values that the client itself decodes. They are validated when they are loaded.

use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::{Chunk, DirectoryTimeValue, FixedValue, Key, KeyKind};

use super::change::Change;
use crate::error::ClientError;

#[derive(Clone)]
pub(crate) struct Value {
    pub bytes: Bytes,
    source: ValueSource,
}

#[derive(Clone)]
enum ValueSource {
    Committed,
    /// With [`Change::chunk`].
    Uncommitted(Option<Arc<Chunk>>),
}

impl Value {
    pub fn from_committed(bytes: Bytes) -> Self {
        Self { bytes, source: ValueSource::Committed }
    }

    pub fn from_change(change: &Change) -> Option<Self> {
        Some(Self { bytes: change.value.clone()?, source: ValueSource::Uncommitted(change.chunk.clone()) })
    }

    pub fn into_chunk(self) -> Chunk {
        match self.source {
            ValueSource::Committed => {
                Chunk::decode(&self.bytes).expect("chunks are validated when they are loaded")
            }
            ValueSource::Uncommitted(Some(chunk)) => Arc::unwrap_or_clone(chunk),
            ValueSource::Uncommitted(None) => self.bytes.into(),
        }
    }
}

pub(crate) fn decode_directory_time(bytes: &Bytes) -> DirectoryTimeValue {
    DirectoryTimeValue::decode(bytes).expect("directory times are validated when they are loaded")
}

/// Combines a committed directory time with one that this client wrote. A deletion is written under the
/// exclusive lock, above every other version.
pub(crate) fn choose_newer_time(committed: Option<Bytes>, written: Option<Bytes>) -> Option<Bytes> {
    committed
        .into_iter()
        .chain([written?])
        .max_by_key(|bytes| (decode_directory_time(bytes).ctime, bytes.clone()))
}

/// Checks the values that the client itself decodes.
pub(crate) fn validate_value(key: &Key, value: &Bytes) -> Result<(), ClientError> {
    let result = match key.kind() {
        Some(KeyKind::Data) => Chunk::decode(value).map(drop),
        Some(KeyKind::DirectoryTime) => DirectoryTimeValue::decode(value).map(drop),
        _ => Ok(()),
    };
    result.map_err(|source| ClientError::InvalidItem { key: key.clone(), source })
}
