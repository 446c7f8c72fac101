//! The values that the client itself decodes. They are validated when they are loaded.

use bytes::Bytes;
use logmerge_format::{DataValue, DirectoryTimeValue, FixedValue};

#[derive(Clone)]
pub(crate) struct Value {
    pub bytes: Bytes,
    pub is_committed: bool,
}

impl Value {
    pub fn into_chunk(self) -> DataValue {
        if self.is_committed { decode_chunk(&self.bytes) } else { DataValue::Inline(self.bytes) }
    }
}

pub(super) fn decode_chunk(bytes: &Bytes) -> DataValue {
    DataValue::decode(bytes).expect("data values are validated when they are loaded")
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
