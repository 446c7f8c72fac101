//! Items from which something outside the client answers without an operation, as a kernel does during a TTL.

use bytes::Bytes;
use logmerge_format::{Key, KeyRange};

use crate::operation_log::{Fingerprint, Step};

/// The value of an item in an [`ExternalCache`]. A replay compares it.
#[derive(Clone)]
pub struct CachedAnswer {
    key: Key,
    fingerprint: Fingerprint,
}

impl CachedAnswer {
    pub fn new(key: Key, value: Option<&Bytes>) -> Self {
        Self { fingerprint: Fingerprint::for_item(&key, value), key }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    pub(crate) fn into_step(self) -> Step {
        Step::EndCaching { key: self.key, has_start_step: false, fingerprint: self.fingerprint }
    }
}

/// The client calls it with its state locked, so no method may wait or call the client.
pub trait ExternalCache: Send + Sync {
    /// Called before the locks in `range` are restricted, and at a fence. `remains_readable` is whether shared locks are kept.
    fn record_release(&self, range: &KeyRange, remains_readable: bool);

    /// Called before any other operation can read the write.
    fn record_write(&self, key: &Key, value: Option<&Bytes>);

    /// Returns the answers that the cache has stopped giving since the last call.
    fn take_ended_answers(&self) -> Vec<CachedAnswer>;
}
