//! Lists the changes between two snapshots.
//!
//! 1. The items that differ become **evidence** about inodes, which a table sorts by inode.
//! 2. The evidence of one inode gives its changes. A removed and an added name of one inode are a rename.
//! 3. Batches of changes get their paths from `name_search`. A modified file without a new name is searched for in its
//!    inode group. Those that are not there share a scan of the whole tree.

use std::io;
use std::sync::Arc;

use logmerge_btree::{DiffCursor, ItemChange, NodeReader};
use logmerge_format::{
    DirectoryTimeValue, EntryValue, FixedValue, FormatError, InodeNumber, InodeValue, KeyKind, NodeRef,
};
use logmerge_fs::FileType;
use logmerge_rpc::{ServerClient, Transport};
use logmerge_store::BlockClient;
use serde::{Deserialize, Serialize};

use crate::name_search::{EntryName, InodeSet, NameSearch, describe_missing_path};
use crate::sorted_table::{Record, SortedTable, take_batch};
use crate::walk::NODE_CACHE_BYTES;
use crate::{RelativePath, ScanError, ScanOptions};

const EVIDENCE_BATCH_COUNT: usize = 1024;

/// Old paths are those in the old snapshot, and the others are those in the new one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change<P = RelativePath> {
    Added(P),
    Removed {
        old_path: P,
    },
    /// The files below a renamed directory have not changed.
    Renamed {
        old_path: P,
        path: P,
    },
    /// One name of an inode whose contents, xattrs, mode, owner, size, atime or mtime differ.
    Modified(P),
}

impl<P> Change<P> {
    /// Returns the old path and the new one.
    pub fn get_paths(&self) -> (Option<&P>, Option<&P>) {
        match self {
            Self::Added(path) | Self::Modified(path) => (None, Some(path)),
            Self::Removed { old_path } => (Some(old_path), None),
            Self::Renamed { old_path, path } => (Some(old_path), Some(path)),
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Evidence {
    /// The inode has links in both snapshots, and its item differs.
    Inode {
        is_directory: bool,
        has_new_attributes: bool,
        has_new_ctime: bool,
    },
    /// A directory's time item, and so its mtime.
    DirectoryMtime,
    /// A chunk or an xattr. It counts only with a new ctime, since a pending truncation removes chunks that no reader sees.
    Contents,
    /// The inode lacks links in one snapshot.
    Lifetime,
    RemovedName(EntryName),
    AddedName(EntryName),
}

impl Record for (InodeNumber, Evidence) {
    fn heap_bytes(&self) -> usize {
        match &self.1 {
            Evidence::RemovedName(entry) | Evidence::AddedName(entry) => entry.name.capacity(),
            _ => 0,
        }
    }
}

fn decode_values<T: FixedValue>(change: &ItemChange) -> Result<[Option<T>; 2], FormatError> {
    let [old, new] =
        [&change.old_value, &change.new_value].map(|value| value.as_deref().map(T::decode).transpose());
    Ok([old?, new?])
}

fn add_evidence(change: &ItemChange, evidence: &mut Vec<(InodeNumber, Evidence)>) -> Result<(), FormatError> {
    let fields =
        change.key.parse_fields().ok_or_else(|| FormatError(format!("invalid key (key={})", change.key)))?;
    let inode_evidence = match fields.kind {
        KeyKind::Inode => match decode_values::<InodeValue>(change)?
            .map(|value| value.filter(|value| value.link_count > 0))
        {
            [Some(old), Some(new)] => {
                let is_directory = (new.mode >> 12) as u8 == FileType::Directory as u8;
                let [old_attributes, new_attributes] = [old, new].map(|value| {
                    // A directory's size field holds the state of its project.
                    let size_bytes = (!is_directory).then_some(value.size_bytes);
                    (value.mode, value.uid, value.gid, size_bytes, value.atime, value.mtime)
                });
                let (has_new_attributes, has_new_ctime) =
                    (old_attributes != new_attributes, old.ctime != new.ctime);
                Some(Evidence::Inode { is_directory, has_new_attributes, has_new_ctime })
            }
            _ => Some(Evidence::Lifetime),
        },
        KeyKind::DirectoryTime => {
            let [old, new] =
                decode_values::<DirectoryTimeValue>(change)?.map(|time| time.map(|time| time.mtime));
            (old != new).then_some(Evidence::DirectoryMtime)
        }
        KeyKind::DirectoryEntry => {
            let [old, new] =
                decode_values::<EntryValue>(change)?.map(|entry| entry.map(|entry| InodeNumber(entry.inode)));
            let entry = EntryName { directory: fields.inode, name: fields.suffix.to_vec() };
            evidence.extend(old.map(|inode| (inode, Evidence::RemovedName(entry.clone()))));
            evidence.extend(new.map(|inode| (inode, Evidence::AddedName(entry))));
            None
        }
        KeyKind::Data | KeyKind::Xattr => Some(Evidence::Contents),
        KeyKind::Symlink | KeyKind::Orphan => None,
    };
    let record = inode_evidence.map(|inode_evidence| (fields.inode, inode_evidence));
    if record.as_ref() != evidence.last() {
        evidence.extend(record);
    }
    Ok(())
}

/// The changes that wait for their paths.
#[derive(Default)]
struct ChangeBatch {
    changes: Vec<Change<EntryName>>,
    unnamed_files: InodeSet,
    size_bytes: usize,
}

impl ChangeBatch {
    /// `records` has all evidence of one inode.
    fn add_inode(&mut self, records: Vec<(InodeNumber, Evidence)>) {
        let (inode, mut old_names, mut new_names) = (records[0].0, Vec::new(), Vec::new());
        let (mut is_modified, mut is_known_directory, mut counts_contents) = (false, false, false);
        self.size_bytes += records.iter().map(Record::memory_bytes).sum::<usize>();
        for (_, evidence) in records {
            match evidence {
                Evidence::Inode { is_directory, has_new_attributes, has_new_ctime } => {
                    (is_modified, is_known_directory, counts_contents) =
                        (has_new_attributes, is_directory, has_new_ctime)
                }
                Evidence::DirectoryMtime => (is_modified, is_known_directory) = (true, true),
                Evidence::Contents => is_modified |= counts_contents,
                Evidence::Lifetime => is_modified = false,
                Evidence::RemovedName(entry) => old_names.push(entry),
                Evidence::AddedName(entry) => new_names.push(entry),
            }
        }
        if is_modified {
            let directory_entry =
                is_known_directory.then(|| EntryName { directory: inode, name: Vec::new() });
            match new_names.first().cloned().or(directory_entry) {
                Some(entry) => self.changes.push(Change::Modified(entry)),
                None => _ = self.unnamed_files.insert(inode),
            }
        }
        let mut new_names = new_names.into_iter();
        self.changes.extend(old_names.into_iter().map(|old_path| match new_names.next() {
            Some(path) => Change::Renamed { old_path, path },
            None => Change::Removed { old_path },
        }));
        self.changes.extend(new_names.map(Change::Added));
    }
}

struct ChangeWriter<F> {
    old_names: NameSearch,
    new_names: NameSearch,
    /// The modified files that have no name in their own inode group.
    moved_files: InodeSet,
    write_change: F,
}

impl<F: FnMut(Change) -> io::Result<()>> ChangeWriter<F> {
    async fn write_batch(&mut self, mut batch: ChangeBatch) -> Result<(), ScanError> {
        let names = self.new_names.search_own_groups(&batch.unnamed_files).await?;
        self.moved_files.extend(batch.unnamed_files.into_iter().filter(|inode| !names.contains_key(inode)));
        batch.changes.extend(names.into_values().map(Change::Modified));
        self.write_changes(batch.changes).await
    }

    async fn write_moved_files(&mut self) -> Result<(), ScanError> {
        if self.moved_files.is_empty() {
            return Ok(());
        }
        let inodes = std::mem::take(&mut self.moved_files);
        let names = self.new_names.search_tree(&inodes).await?;
        let unnamed_inode = inodes.into_iter().find(|inode| !names.contains_key(inode));
        self.write_changes(names.into_values().map(Change::Modified).collect()).await?;
        unnamed_inode.map_or(Ok(()), |inode| Err(describe_missing_path(inode)))
    }

    async fn write_changes(&mut self, changes: Vec<Change<EntryName>>) -> Result<(), ScanError> {
        let old_directories = changes.iter().filter_map(|change| Some(change.get_paths().0?.directory));
        let new_directories = changes.iter().filter_map(|change| Some(change.get_paths().1?.directory));
        let (old, new) = tokio::try_join!(
            self.old_names.find_directory_names(old_directories.collect()),
            self.new_names.find_directory_names(new_directories.collect()),
        )?;
        for change in changes {
            let change = match change {
                Change::Added(entry) => Change::Added(new.build_path(&entry)?),
                Change::Modified(entry) => Change::Modified(new.build_path(&entry)?),
                Change::Removed { old_path } => Change::Removed { old_path: old.build_path(&old_path)? },
                Change::Renamed { old_path, path } => {
                    Change::Renamed { old_path: old.build_path(&old_path)?, path: new.build_path(&path)? }
                }
            };
            (self.write_change)(change).map_err(ScanError::Output)?;
        }
        Ok(())
    }
}

/// Passes the changes from `old_root` to `new_root` to `write_change`, in no particular order. Both are roots of merged
/// snapshots. Blocks on the disk.
pub async fn diff_snapshots(
    transport: &Transport,
    old_root: Option<NodeRef>,
    new_root: Option<NodeRef>,
    options: &ScanOptions,
    write_change: impl FnMut(Change) -> io::Result<()>,
) -> Result<(), ScanError> {
    let blocks = BlockClient::new(transport.clone(), ServerClient::new(transport.clone()));
    let nodes = NodeReader::with_cache(Arc::new(blocks), NODE_CACHE_BYTES);
    let (table, mut evidence) = (SortedTable::new(options), Vec::new());
    let mut cursor = DiffCursor::new(&nodes, old_root, new_root);
    while let Some(change) = cursor.next_change().await? {
        add_evidence(&change, &mut evidence)?;
        if evidence.len() >= EVIDENCE_BATCH_COUNT {
            table.insert_records(std::mem::take(&mut evidence))?;
        }
    }
    table.insert_records(evidence)?;

    let [old_names, new_names] = [old_root, new_root].map(|root| NameSearch {
        nodes: nodes.clone(),
        root,
        concurrency: options.concurrency.get(),
    });
    let mut writer = ChangeWriter { old_names, new_names, moved_files: InodeSet::new(), write_change };
    let mut records = table.take_records()?.peekable();
    while records.peek().is_some() {
        let mut batch = ChangeBatch::default();
        while batch.size_bytes < options.buffer_size_bytes && records.peek().is_some() {
            batch.add_inode(take_batch(&mut records, usize::MAX, |first, next| first.0 == next.0)?);
        }
        writer.write_batch(batch).await?;
        if writer.moved_files.len() * size_of::<InodeNumber>() >= options.buffer_size_bytes {
            writer.write_moved_files().await?;
        }
    }
    writer.write_moved_files().await
}
