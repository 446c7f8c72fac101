//! The contents of transferred ranges.

use std::collections::BTreeMap;

use logmerge_format::{AppendReceipt, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::ItemRange;
use logmerge_runtime::Settings;

use super::{Items, choose_newer_time};
use crate::keys::parse_item_key;

/// Uncommitted items that one copied prefix may contain.
const MAX_RECORDED_ITEMS: usize = 512;

/// Ends `contents` before the receipts of a shared log, which its many readers do not need.
pub(crate) fn omit_receipts(mut contents: ItemRange) -> ItemRange {
    let is_receipt = |key: &Key| {
        key.kind() == Some(KeyKind::Xattr)
            && AppendReceipt::build_key_range(parse_item_key(key).inode).contains(key)
    };
    if let Some(index) = contents.items.iter().position(|(key, _)| is_receipt(key)) {
        contents.keys.end = contents.items.split_off(index).swap_remove(0).0;
    }
    contents
}

impl Items {
    /// Like `copy_committed_prefix`, as the items will be after the commit of all changes.
    pub fn copy_recorded_prefix(
        &self,
        keys: &KeyRange,
        mut limit_bytes: usize,
        tick: u64,
        settings: &Settings,
    ) -> Option<ItemRange> {
        let mut keys = keys.clone();
        let changes = self.copy_recorded_items(&mut keys, MAX_RECORDED_ITEMS, settings);
        let ItemRange { keys, items } = self.copy_committed_prefix(&keys, limit_bytes, tick)?;
        let mut items = BTreeMap::from_iter(items);
        for (key, mut value) in changes.into_iter().take_while(|(key, _)| *key < keys.end) {
            let committed = items.remove(&key);
            if key.kind() == Some(KeyKind::DirectoryTime) {
                value = choose_newer_time(committed, value);
            }
            items.extend(value.map(|value| (key, value)));
        }
        ItemRange::copy_prefix(&keys, items.iter().map(Ok), &mut limit_bytes)
    }
}
