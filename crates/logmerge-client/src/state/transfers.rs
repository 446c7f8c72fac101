//! The cached items that a release passes on, so that the next holder reads no store.
//!
//! They are copied from the cache of committed items, under a readable lock whose changes have committed when the release
//! takes effect. So they are what a view would give (I4) and cannot be lost (P6). An unpublished release adds the changes of
//! acknowledged intent records, which a commit or a seal will publish.

use logmerge_format::KeyRange;
use logmerge_rpc::messages::{ItemRange, LockMode, MAX_PREFETCHED_INODES, MAX_TRANSFER_BYTES, Transfer};

use super::State;
use crate::items::{omit_receipts, validate_value};
use crate::keys::join_ranges;

/// Items of a commit record that one transferred range may contain.
const MAX_RECORD_ITEMS: usize = 512;

impl State {
    /// Returns the held parts of `offers` with their items. The readable ones have no changes but those of pending records,
    /// unless they are among `unpublished`.
    pub(super) fn build_transfers(
        &mut self,
        offers: &[(KeyRange, LockMode)],
        unpublished: &[KeyRange],
    ) -> Vec<Transfer> {
        let mut transfers = Vec::new();
        for &(ref range, mode) in offers {
            let parts = self.locks.held().iter_held(range).take(MAX_PREFETCHED_INODES);
            let mut parts =
                parts.filter(|(_, held)| held.includes(LockMode::Shared)).map(|(part, _)| part).collect();
            join_ranges(&mut parts);
            transfers.extend(parts.into_iter().map(|range| Transfer { range, mode, contents: Vec::new() }));
        }
        // All metadata precedes the file data.
        let mut remaining_bytes = MAX_TRANSFER_BYTES;
        for get_keys in [|range: &KeyRange| Some(range.clone()), KeyRange::get_locked_data_range] {
            for transfer in transfers.iter_mut().filter(|transfer| transfer.mode.includes(LockMode::Shared)) {
                let Some(keys) = get_keys(&transfer.range) else { continue };
                // Halving leaves space for the later transfers.
                let (limit_bytes, tick) = (remaining_bytes / 2, self.process.tick());
                let prefix = if unpublished.iter().any(|range| range.contains_range(&transfer.range)) {
                    self.items.copy_recorded_prefix(&keys, limit_bytes, tick, &self.environment.settings)
                } else {
                    let keys = self.cache_record_items(keys);
                    self.items.copy_committed_prefix(&keys, limit_bytes, tick)
                };
                let prefix = prefix.map(omit_receipts);
                remaining_bytes -= prefix.as_ref().map_or(0, ItemRange::size_bytes);
                transfer.contents.extend(prefix);
            }
        }
        transfers
    }

    /// Caches the pending records' items in a prefix of `keys`, and returns that prefix. Only transfers see them,
    /// since operations read the frozen transactions first.
    fn cache_record_items(&mut self, mut keys: KeyRange) -> KeyRange {
        for pending in self.commits.iter_records() {
            let items = &pending.items[pending.items.partition_point(|item| item.key < keys.start)..];
            if let Some(excess) = items.get(MAX_RECORD_ITEMS).filter(|item| item.key < keys.end) {
                keys.end = excess.key.clone();
            }
            for item in items.iter().take_while(|item| item.key < keys.end) {
                self.items.insert_committed_item(item, self.process.tick());
            }
        }
        keys
    }

    pub(super) fn apply_transfer(&mut self, Transfer { range, mode, contents }: Transfer) {
        self.add_granted_lock(&range, mode);
        for ItemRange { keys, items } in contents {
            // The read that loads an invalid item reports it.
            if items.iter().all(|(key, value)| validate_value(key, value).is_ok()) {
                self.metrics.transferred_items.inc_by(items.len() as u64);
                self.items.insert_loaded_range(&keys, items, self.process.tick());
            }
        }
    }
}
