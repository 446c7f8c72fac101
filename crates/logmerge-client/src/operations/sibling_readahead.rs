//! Readahead across the small files of a directory.
//!
//! The second file of one directory that needs a load also starts the same load for the following files whose locks are
//! held. No operation needs their results, so their errors are ignored.

use logmerge_format::{InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::LockMode;

use crate::Operation;
use crate::items::Changes;
use crate::keys::parse_item_key;
use crate::operations::loader::Load;

const MAX_SIBLING_COUNT: usize = 63;

impl Operation<'_> {
    /// Call it after requesting a load for `key`, or for its blocks. Only an inode item or a first chunk has an effect.
    pub(crate) fn read_siblings_ahead(&mut self, key: &Key, reads_blocks: bool) {
        let fields = parse_item_key(key);
        let is_first_chunk = fields.kind == KeyKind::Data && fields.parse_numeric_suffix() == Some(0);
        if self.misses.loads.is_empty() || fields.kind != KeyKind::Inode && !is_first_chunk {
            return;
        }
        let Some(name) = self.state.predictor.predict_sibling_loads(key) else {
            return;
        };
        let Ok(state) = self.get_exclusive_state() else { return };
        let (mut loads, mut cached_chunks) = (Vec::new(), Vec::new());
        let directory = parse_item_key(&name).inode;
        let KeyRange { start, end } = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        let mut entries = state.get_lock_view().list_cached_entries(
            directory,
            &KeyRange::new(name.to_successor(), end),
            MAX_SIBLING_COUNT,
        );
        entries.extend(state.get_lock_view().list_cached_entries(
            directory,
            &KeyRange::new(start, name),
            MAX_SIBLING_COUNT - entries.len(),
        ));
        for sibling in entries.into_iter().map(|(_, entry)| InodeNumber(entry.inode)) {
            let (key, lock_range) =
                (Key::new(sibling, fields.kind, fields.suffix), KeyRange::for_attributes(sibling));
            match state.items.get(&Changes::new(), &key, state.process.tick()) {
                None if state.locks.held().is_held(&lock_range, LockMode::Shared)
                    && !state.locks.unpublished().has_mark(&lock_range) =>
                {
                    loads.push(Load::Sibling { key, slot: state.get_view_slot(&lock_range), reads_blocks })
                }
                Some(Some(value)) if reads_blocks => cached_chunks.push(value.into_chunk()),
                _ => {}
            }
        }
        self.misses.loads.extend(loads);
        cached_chunks.iter().for_each(|chunk| self.shared.data.start_file_readahead(chunk));
    }
}
