//! Finds the paths of inodes in one main tree. Only a directory knows its parent, and no inode knows its name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use logmerge_btree::{Cursor, NodeReader};
use logmerge_format::{
    EntryValue, FixedValue, FormatError, InodeNumber, InodeValue, Key, KeyFields, KeyKind, KeyRange, NodeRef,
};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::{RelativePath, ScanError};

const MAX_READAHEAD_BYTES: usize = 2 << 20;
const RANGES_PER_TASK: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryName {
    pub directory: InodeNumber,
    pub name: Vec<u8>,
}

pub type InodeSet = BTreeSet<InodeNumber>;
type EntryNames = BTreeMap<InodeNumber, EntryName>;

#[derive(Clone)]
pub struct NameSearch {
    pub nodes: NodeReader,
    pub root: Option<NodeRef>,
    pub concurrency: usize,
}

impl NameSearch {
    /// Returns the first entry in `range` of each of `inodes`, and stops when it has them all.
    async fn search_range(self, range: KeyRange, inodes: Arc<InodeSet>) -> Result<EntryNames, ScanError> {
        let mut cursor =
            Cursor::new(&self.nodes, self.root, range, 0).with_growing_readahead(MAX_READAHEAD_BYTES);
        let mut names = EntryNames::new();
        while names.len() < inodes.len()
            && let Some((leaf, indexes)) = cursor.next_leaf().await?
        {
            for item in indexes.map(|index| leaf.get_item(index)) {
                if let Some(KeyFields { inode: directory, kind: KeyKind::DirectoryEntry, suffix }) =
                    KeyFields::parse(item.key)
                {
                    let inode = InodeNumber(EntryValue::decode(item.value.unwrap_or_default())?.inode);
                    if inodes.contains(&inode) {
                        names.entry(inode).or_insert_with(|| EntryName { directory, name: suffix.to_vec() });
                    }
                }
            }
        }
        Ok(names)
    }

    async fn search_ranges(
        &self,
        searches: Vec<(KeyRange, Arc<InodeSet>)>,
        inode_count: usize,
    ) -> Result<EntryNames, ScanError> {
        let start_search =
            |(range, inodes)| AbortOnDropHandle::new(tokio::spawn(self.clone().search_range(range, inodes)));
        let (mut results, mut names) =
            (stream::iter(searches).map(start_search).buffered(self.concurrency), EntryNames::new());
        while names.len() < inode_count
            && let Some(result) = results.next().await
        {
            for (inode, name) in
                result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?
            {
                names.entry(inode).or_insert(name);
            }
        }
        Ok(names)
    }

    /// Searches each range for the inodes that are paired with it.
    async fn search_pairs(&self, pairs: Vec<(KeyRange, InodeNumber)>) -> Result<EntryNames, ScanError> {
        let (inode_count, mut searches) = (pairs.len(), BTreeMap::<_, InodeSet>::new());
        for (range, inode) in pairs {
            searches.entry(range).or_default().insert(inode);
        }
        self.search_ranges(
            searches.into_iter().map(|(range, inodes)| (range, inodes.into())).collect(),
            inode_count,
        )
        .await
    }

    /// Finds the files that are in a directory of their own inode group, as most are that have not been moved.
    pub async fn search_own_groups(&self, inodes: &InodeSet) -> Result<EntryNames, ScanError> {
        self.search_pairs(inodes.iter().map(|&inode| (KeyRange::for_group(inode.group()), inode)).collect())
            .await
    }

    /// Reads the whole tree, or until it has found all of `inodes`.
    pub async fn search_tree(&self, inodes: &InodeSet) -> Result<EntryNames, ScanError> {
        let ranges = self.nodes.split_key_space(self.root, self.concurrency * RANGES_PER_TASK).await;
        let inodes = Arc::new(inodes.clone());
        self.search_ranges(ranges.into_iter().map(|range| (range, inodes.clone())).collect(), inodes.len())
            .await
    }

    async fn read_parent(&self, directory: InodeNumber) -> Result<(InodeNumber, InodeNumber), ScanError> {
        let item = self.nodes.get_item(self.root, &Key::for_inode(directory)).await?;
        let value = item.and_then(|item| item.value).ok_or_else(|| describe_missing_path(directory))?;
        Ok((directory, InodeNumber(InodeValue::decode(&value)?.parent_or_device)))
    }

    /// Lists each ancestor of `directories` at most once.
    pub async fn find_directory_names(&self, mut directories: InodeSet) -> Result<DirectoryNames, ScanError> {
        let mut parents = BTreeMap::new();
        directories.remove(&InodeNumber::ROOT);
        while !directories.is_empty() {
            let reads = Vec::from_iter(directories.iter().map(|&directory| self.read_parent(directory)));
            let pairs: Vec<_> = stream::iter(reads).buffered(self.concurrency).try_collect().await?;
            parents.extend(pairs.iter().copied());
            let is_unread =
                |parent: &InodeNumber| *parent != InodeNumber::ROOT && !parents.contains_key(parent);
            directories = pairs.iter().map(|(_, parent)| *parent).filter(is_unread).collect();
        }
        let to_pair = |(directory, parent)| (KeyRange::for_kind(parent, KeyKind::DirectoryEntry), directory);
        Ok(DirectoryNames(self.search_pairs(parents.into_iter().map(to_pair).collect()).await?))
    }
}

pub fn describe_missing_path(inode: InodeNumber) -> ScanError {
    FormatError(format!("an inode has no path from the root; run `logmerge fsck` (inode={inode})")).into()
}

/// The entries of some directories, and of all their ancestors.
pub struct DirectoryNames(EntryNames);

impl DirectoryNames {
    /// An empty name is the directory itself.
    pub fn build_path(&self, entry: &EntryName) -> Result<RelativePath, ScanError> {
        let (mut names, mut directory) = (vec![&entry.name[..]], entry.directory);
        while directory != InodeNumber::ROOT {
            // A longer path has a cycle.
            let parent_entry = self.0.get(&directory).filter(|_| names.len() <= self.0.len());
            let parent_entry = parent_entry.ok_or_else(|| describe_missing_path(directory))?;
            names.push(&parent_entry.name);
            directory = parent_entry.directory;
        }
        Ok(names.into_iter().rev().filter(|name| !name.is_empty()).collect())
    }
}
