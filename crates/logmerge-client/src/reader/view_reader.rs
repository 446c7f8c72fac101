//! Reads the committed items of one view.
//!
//! A cut freezes every active tree, and whole cuts leave the log index, oldest first. So if any log tree of a
//! view holds a key, one of them holds its newest version, and the main tree need not be read. Directory times
//! are the exception, because their sequences do not follow commit order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use logmerge_btree::{MergedCursor, NodeReader};
use logmerge_format::{
    BlockError, IndexUnit, InodeNumber, Item, ItemFilter, Key, KeyFields, KeyRange, Sequence,
};
use logmerge_rpc::messages::{DirectorySources, LogSource, View};

use crate::keys::parse_item_key;

/// A lookup adds a concurrent read for this many log trees that it has read, so at most a fifth of its reads are unnecessary.
const SEQUENTIAL_READ_COUNT: usize = 4;
const MAX_CONCURRENT_READS: usize = 128;
/// A read of one chunk's item opens at most this many log trees for the sake of the following ones.
const MAX_PREFETCH_TREES: usize = 8;

pub struct ViewReader<'a> {
    nodes: &'a NodeReader,
    view: &'a View,
    /// The number of log trees that lookups have read.
    pub log_tree_read_count: u64,
}

impl<'a> ViewReader<'a> {
    pub fn new(nodes: &'a NodeReader, view: &'a View) -> Self {
        Self { nodes, view, log_tree_read_count: 0 }
    }

    /// Whether a view of this one name would select fewer trees than this view does.
    pub fn needs_name_view(&self, key: &Key) -> bool {
        let Some(IndexUnit::Name(directory, _)) = key.parse_fields().map(IndexUnit::from) else {
            return false;
        };
        matches!(self.find_directory(directory), Some(DirectorySources::Trees(trees)) if trees.len() > 1)
    }

    /// Whether at least `tree_count` log trees hold names of `directory`.
    pub(crate) fn has_name_trees(&self, directory: InodeNumber, tree_count: usize) -> bool {
        let sources = self.find_name_sources(directory, 0, u32::MAX);
        BTreeSet::from_iter(sources.iter().map(|source| source.root_index)).len() >= tree_count
    }

    /// Returns the value of the newest version of `key`, unless that is a delete marker.
    pub async fn get_value(&mut self, key: &Key) -> Result<Option<Bytes>, BlockError> {
        let Some(fields) = key.parse_fields() else { return Ok(None) };
        let mut sources = match fields.into() {
            IndexUnit::Inode(_) => self.find_inode_sources(fields, &KeyRange::for_key(key.clone())),
            IndexUnit::Name(directory, fingerprint) => {
                self.find_name_sources(directory, fingerprint, fingerprint)
            }
            IndexUnit::DirectoryTime(_) => {
                let merged = self.nodes.get_item(self.view.main_root, key).await?;
                let unmerged = self.view.directory_times.iter().find(|item| item.key == *key).cloned();
                return Ok(choose_newer_item(merged, unmerged).and_then(|item| item.value));
            }
        };
        sources.sort_by_key(|source| Reverse(source.max_sequence));
        let (mut newest, mut read_indexes) = (None::<Item>, BTreeSet::new());
        let mut sources = sources.into_iter();
        loop {
            let batch_count = (read_indexes.len() / SEQUENTIAL_READ_COUNT).clamp(1, MAX_CONCURRENT_READS);
            let is_newer =
                |source: &LogSource| newest.as_ref().is_none_or(|item| item.sequence < source.max_sequence);
            let unread =
                sources.by_ref().take_while(is_newer).filter(|source| read_indexes.insert(source.root_index));
            let roots = Vec::from_iter(
                unread.take(batch_count).map(|source| self.view.log_roots[source.root_index as usize]),
            );
            if roots.is_empty() {
                break;
            }
            self.log_tree_read_count += roots.len() as u64;
            for item in
                try_join_all(roots.into_iter().map(|root| self.nodes.get_item(Some(root), key))).await?
            {
                newest = choose_newer_item(newest, item);
            }
        }
        if newest.is_none() {
            newest = self.nodes.get_item(self.view.main_root, key).await?;
        }
        Ok(newest.and_then(|item| item.value))
    }

    /// Opens a cursor over the trees that may hold items of `range`.
    pub async fn open_cursor(
        &self,
        range: &KeyRange,
        readahead_bytes: usize,
    ) -> Result<MergedCursor, BlockError> {
        let fields = range.start.parse_fields();
        let fields =
            fields.filter(|fields| KeyRange::for_kind(fields.inode, fields.kind).contains_range(range));
        let to_indexes =
            |sources: Vec<LogSource>| sources.iter().map(|source| source.root_index as usize).collect();
        let mut indexes: Vec<usize> = match fields.map(|fields| (fields.into(), fields)) {
            Some((IndexUnit::Inode(_), fields)) => to_indexes(self.find_inode_sources(fields, range)),
            Some((IndexUnit::Name(directory, _), _)) => {
                to_indexes(self.find_name_sources(directory, 0, u32::MAX))
            }
            _ => (0..self.view.log_roots.len()).collect(),
        };
        indexes.sort_unstable();
        indexes.dedup();
        let roots =
            indexes.into_iter().map(|index| self.view.log_roots[index]).chain(self.view.main_root).collect();
        MergedCursor::open(self.nodes, roots, range, readahead_bytes).await
    }

    /// Shortens the range of one file's `chunks`, so that it adds few log trees to those that its first chunk needs. Returns
    /// the value of that chunk if no other remains, and a cursor would open many more trees than its lookup has.
    pub(crate) async fn limit_chunk_range(
        &mut self,
        chunks: &mut KeyRange,
    ) -> Result<Option<Option<Bytes>>, BlockError> {
        let fields = parse_item_key(&chunks.start);
        let (inode, start_index) = (fields.inode, fields.parse_numeric_suffix().unwrap_or(0));
        // By root index, the first of `chunks` that the tree may hold.
        let mut first_indexes = BTreeMap::<u32, u64>::new();
        for (filter, source) in self.find_inode_entries(fields, chunks) {
            let first_index = filter.get_chunk_range().map_or(0, |(first, _)| first).max(start_index);
            let lowest_index = first_indexes.entry(source.root_index).or_insert(first_index);
            *lowest_index = first_index.min(*lowest_index);
        }
        let mut later_indexes = Vec::from_iter(first_indexes.values().filter(|index| **index > start_index));
        later_indexes.sort_unstable();
        if let Some(end_index) = later_indexes.get(MAX_PREFETCH_TREES) {
            chunks.end = Key::for_data(inode, **end_index);
        }
        if first_indexes.len() - later_indexes.len() > MAX_PREFETCH_TREES {
            let value = self.get_value(&chunks.start).await?;
            if self.log_tree_read_count <= MAX_PREFETCH_TREES as u64 {
                chunks.end = chunks.start.to_successor();
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    fn find_inode_sources(&self, fields: KeyFields, range: &KeyRange) -> Vec<LogSource> {
        self.find_inode_entries(fields, range).map(|(_, source)| source).collect()
    }

    /// Every key of `range` has the given `inode` and `kind`.
    fn find_inode_entries(
        &self,
        KeyFields { inode, kind, .. }: KeyFields,
        range: &KeyRange,
    ) -> impl Iterator<Item = (ItemFilter, LogSource)> {
        let runs = self.view.inodes.iter();
        runs.filter(move |(run, ..)| inode.0.wrapping_sub(run.first.0) < u64::from(run.inode_count))
            .filter(move |(_, filter, _)| filter.matches_range(inode, kind, range))
            .map(|(_, filter, source)| (*filter, *source))
    }

    fn find_directory(&self, directory: InodeNumber) -> Option<&DirectorySources> {
        self.view.directories.iter().find(|(inode, _)| *inode == directory).map(|(_, sources)| sources)
    }

    fn find_name_sources(
        &self,
        directory: InodeNumber,
        first_fingerprint: u32,
        last_fingerprint: u32,
    ) -> Vec<LogSource> {
        match self.find_directory(directory) {
            None => Vec::new(),
            Some(DirectorySources::Trees(trees)) => trees
                .iter()
                .map(|&root_index| LogSource { root_index, max_sequence: Sequence::MAX })
                .collect(),
            Some(DirectorySources::Names(names)) => names
                [names.partition_point(|name| name.0 < first_fingerprint)..]
                .iter()
                .take_while(|name| name.0 <= last_fingerprint)
                .map(|name| name.1)
                .collect(),
        }
    }
}

fn choose_newer_item(first: Option<Item>, second: Option<Item>) -> Option<Item> {
    first
        .into_iter()
        .chain(second)
        .reduce(|first, second| if second.supersedes(&first) { second } else { first })
}
