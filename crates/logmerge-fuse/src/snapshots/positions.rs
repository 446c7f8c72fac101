//! The positions of directory streams. A snapshot's directory never changes, so an entry's index is its offset in every stream,
//! and no stream has any state. One bounded table saves a stream from counting the entries before its offset again.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;

use fuser::INodeNo;
use logmerge_fs::{DirectoryEntry, InodeNumber, Result, Snapshot};
use parking_lot::Mutex;

/// About 12 MiB with the longest names.
const MAX_POSITION_COUNT: usize = if cfg!(test) { 4 } else { 1 << 15 };
/// The most entries that are skipped at once.
const MAX_SKIPPED_COUNT: u64 = 1024;

/// A directory's node id, and the index of an entry.
type Position = (u64, u64);

#[derive(Default)]
struct Positions {
    /// The name of the entry before each position.
    previous_names: BTreeMap<Position, OsString>,
    /// Oldest first.
    insertion_order: VecDeque<Position>,
}

impl Positions {
    /// Returns the nearest known index up to that of `position`, and the name before it.
    fn find_start(&self, position: Position) -> (u64, Option<OsString>) {
        let nearest = self.previous_names.range((position.0, 0)..=position).next_back();
        nearest.map_or((0, None), |(&(_, index), name)| (index, Some(name.clone())))
    }

    fn insert_position(&mut self, position: Position, previous_name: OsString) {
        if self.previous_names.insert(position, previous_name).is_none() {
            self.insertion_order.push_back(position);
        }
        if self.insertion_order.len() > MAX_POSITION_COUNT
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.previous_names.remove(&oldest);
        }
    }
}

#[derive(Default)]
pub struct PositionTable(Mutex<Positions>);

impl PositionTable {
    /// Returns at most `limit` entries from `index` on. `node_id` is that of `directory`.
    pub async fn read_entries(
        &self,
        (reader, directory, node_id): (&Snapshot, InodeNumber, INodeNo),
        index: u64,
        limit: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        let (mut start_index, mut previous_name) = self.0.lock().find_start((node_id.0, index));
        while start_index < index {
            let count = (index - start_index).min(MAX_SKIPPED_COUNT);
            let mut skipped =
                reader.list_entries(directory, previous_name.as_deref(), count as usize).await?;
            if (skipped.len() as u64) < count {
                return Ok(Vec::new());
            }
            (start_index, previous_name) = (start_index + count, skipped.pop().map(|entry| entry.name));
        }
        let entries = reader.list_entries(directory, previous_name.as_deref(), limit).await?;
        // The kernel may use only a part of the reply, so the table has its start and not its end.
        if let Some(name) = previous_name.filter(|_| !entries.is_empty()) {
            self.0.lock().insert_position((node_id.0, index), name);
        }
        Ok(entries)
    }
}

#[test]
fn table_keeps_the_newest_positions_of_each_directory_apart() {
    let mut positions = Positions::default();
    for index in [10, 20, 20, 30, 40, 50] {
        positions.insert_position((7, index), index.to_string().into());
    }
    let starts = [(7, 15), (7, 20), (7, 99), (8, 99)].map(|position| positions.find_start(position));
    assert_eq!(starts, [(0, None), (20, Some("20".into())), (50, Some("50".into())), (0, None)]);
}
