//! Combines the records of a sealed log into the contents of one commit. Does no I/O.

use std::collections::BTreeMap;

use logmerge_format::{Item, Key, KeyKind};
use logmerge_rpc::messages::IntentRecord;

/// Returns one record with the changes of the consecutive `records` that follow `last_intent_number`, if there are any. Its
/// items are in key order, and have the sequence of the last one, as in the commit that the client would have made.
pub(super) fn combine_records(records: Vec<IntentRecord>, last_intent_number: u64) -> Option<IntentRecord> {
    let mut records = BTreeMap::from_iter(records.into_iter().map(|record| (record.record_number, record)));
    let mut combined = IntentRecord { record_number: last_intent_number, ..IntentRecord::default() };
    let mut items = BTreeMap::<Key, Item>::new();
    while let Some(record) = records.remove(&(combined.record_number + 1)) {
        items.extend(record.items.into_iter().map(|item| (item.key.clone(), item)));
        combined.released_blocks.extend(record.released_blocks);
        combined.usage_deltas.add_deltas(&record.usage_deltas);
        combined = IntentRecord {
            client_id: record.client_id,
            record_number: record.record_number,
            sequence: combined.sequence.max(record.sequence),
            time: combined.time.max(record.time),
            position: record.position.or(combined.position),
            ..combined
        };
    }
    combined.items = items.into_values().collect();
    for item in combined.items.iter_mut().filter(|item| item.key.kind() != Some(KeyKind::DirectoryTime)) {
        item.sequence = combined.sequence;
    }
    (combined.record_number > last_intent_number).then_some(combined)
}
