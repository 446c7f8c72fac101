//! The answers of a snapshot mount: a root that lists the snapshots, and below it their directories.

use std::ffi::{OsStr, OsString};
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use futures::future::join_all;
use logmerge_fs::{Attributes, Error, FileType, InodeNumber, Result, Timestamp};

use super::catalog::{Catalog, OpenSnapshot};
use super::nodes::NodeTable;
use super::positions::PositionTable;
use crate::linux::convert::{to_fuse_attributes, to_fuse_file_type};

/// Nothing changes within a snapshot.
pub const UNLIMITED_TTL: Duration = Duration::from_secs(365 * 86_400);
const DOT_ENTRY_COUNT: u64 = 2;
/// The size of `fuse_direntplus`, which is followed by the name, padded to 8 bytes.
const ENTRY_HEADER_BYTES: usize = 152;

pub struct ListedEntry {
    pub name: OsString,
    pub attributes: FileAttr,
    pub ttl: Duration,
    pub next_offset: u64,
}

pub struct SnapshotTree {
    pub catalog: Catalog,
    pub nodes: NodeTable,
    positions: PositionTable,
    root_attributes: FileAttr,
}

impl SnapshotTree {
    pub fn new(catalog: Catalog, nodes: NodeTable, mount_time: Timestamp) -> Self {
        let root_attributes = to_fuse_attributes(&Attributes {
            inode: InodeNumber(INodeNo::ROOT.0),
            file_type: FileType::Directory,
            permissions: 0o555,
            uid: 0,
            gid: 0,
            link_count: 1,
            size_bytes: 0,
            allocated_bytes: 0,
            device: 0,
            atime: mount_time,
            mtime: mount_time,
            ctime: mount_time,
        });
        Self { catalog, nodes, positions: PositionTable::default(), root_attributes }
    }

    /// Runs `read` on the snapshot and the inode of `node_id`. Fails with `ESTALE` once that snapshot is known to be deleted.
    pub async fn read_node<T, F: Future<Output = Result<T>>>(
        &self,
        node_id: INodeNo,
        read: impl FnOnce(Arc<OpenSnapshot>, InodeNumber) -> F,
    ) -> Result<T> {
        let (snapshot, inode) = self.nodes.resolve_node(node_id)?;
        tokio::select! {
            biased;
            result = read(snapshot.clone(), inode) => result,
            () = self.catalog.wait_for_deletion(&snapshot) => Err(Error::from_errno(libc::ESTALE)),
        }
    }

    fn convert_attributes(&self, snapshot: &Arc<OpenSnapshot>, attributes: &Attributes) -> FileAttr {
        FileAttr { ino: self.nodes.get_node_id(snapshot, attributes.inode), ..to_fuse_attributes(attributes) }
    }

    pub async fn get_attributes(&self, node_id: INodeNo) -> Result<FileAttr> {
        if node_id == INodeNo::ROOT {
            return Ok(self.root_attributes);
        }
        self.read_node(node_id, |snapshot, inode| async move {
            Ok(self.convert_attributes(&snapshot, &snapshot.reader.get_attributes(inode).await?))
        })
        .await
    }

    /// Also returns how long the kernel may keep the name. Node id 0 lets it keep the absence of the name.
    pub async fn lookup_entry(&self, parent: INodeNo, name: &OsStr) -> Result<(FileAttr, Duration)> {
        if parent == INodeNo::ROOT {
            let (snapshot, ttl) =
                self.catalog.find_snapshot(name).await.ok_or(Error::from_errno(libc::ENOENT))?;
            let result = self.get_attributes(self.nodes.get_node_id(&snapshot, InodeNumber::ROOT)).await;
            return if snapshot.deletion.is_cancelled() {
                Err(Error::from_errno(libc::ENOENT))
            } else {
                Ok((result?, ttl))
            };
        }
        self.read_node(parent, |snapshot, parent| async move {
            match snapshot.reader.lookup(parent, name).await {
                Err(error) if error.is_not_found() => {
                    Ok((FileAttr { ino: INodeNo(0), ..self.root_attributes }, UNLIMITED_TTL))
                }
                result => Ok((self.convert_attributes(&snapshot, &result?), UNLIMITED_TTL)),
            }
        })
        .await
    }

    /// The kernel ignores all of their attributes but the node id and the type.
    fn list_dot_entries(&self, directory: INodeNo, parent: INodeNo, offset: u64) -> Vec<ListedEntry> {
        let entries =
            [(".", directory, 1), ("..", parent, DOT_ENTRY_COUNT)].into_iter().skip(offset as usize);
        Vec::from_iter(entries.map(|(name, ino, next_offset)| ListedEntry {
            name: name.into(),
            attributes: FileAttr { ino, ..self.root_attributes },
            ttl: Duration::ZERO,
            next_offset,
        }))
    }

    /// An inode that is missing or has lost its block must not hide the other entries. The TTL leaves the error to its lookup.
    fn describe_unreadable_node(&self, ino: INodeNo, file_type: FileType) -> (FileAttr, Duration) {
        (
            FileAttr { ino, kind: to_fuse_file_type(file_type), perm: 0, ..self.root_attributes },
            Duration::ZERO,
        )
    }

    /// An offset of the root follows from a snapshot's id, so that it stays valid when others are deleted.
    pub async fn list_root(&self, offset: u64) -> Vec<ListedEntry> {
        let (snapshots, name_ttl) = self.catalog.list_snapshots(offset.saturating_sub(DOT_ENTRY_COUNT)).await;
        let list_snapshot = async |snapshot: &Arc<OpenSnapshot>| {
            let ino = self.nodes.get_node_id(snapshot, InodeNumber::ROOT);
            let (attributes, ttl) = match self.get_attributes(ino).await {
                Ok(attributes) => (attributes, name_ttl),
                Err(_) => self.describe_unreadable_node(ino, FileType::Directory),
            };
            let (name, next_offset) =
                (snapshot.listed.name.clone().into(), DOT_ENTRY_COUNT + snapshot.listed.id + 1);
            ListedEntry { name, attributes, ttl, next_offset }
        };
        let mut entries = self.list_dot_entries(INodeNo::ROOT, INodeNo::ROOT, offset);
        entries.extend(join_all(Vec::from_iter(snapshots.iter().map(list_snapshot))).await);
        entries
    }

    /// Returns entries from `offset` on, with their attributes, until they exceed a reply of `capacity_bytes`.
    pub async fn list_directory(
        &self,
        node_id: INodeNo,
        offset: u64,
        capacity_bytes: usize,
    ) -> Result<Vec<ListedEntry>> {
        self.read_node(node_id, |snapshot, directory| async move {
            let (snapshot, mut listed_entries) = (&snapshot, Vec::new());
            if offset < DOT_ENTRY_COUNT {
                let parent = match directory {
                    InodeNumber::ROOT => INodeNo::ROOT,
                    _ => self.nodes.get_node_id(snapshot, snapshot.reader.get_parent(directory).await?),
                };
                listed_entries = self.list_dot_entries(node_id, parent, offset);
            }
            let (index, mut reply_bytes) = (offset.saturating_sub(DOT_ENTRY_COUNT), 0);
            let mut reads = Vec::new();
            let limit = capacity_bytes / ENTRY_HEADER_BYTES;
            for entry in
                self.positions.read_entries((&snapshot.reader, directory, node_id), index, limit).await?
            {
                reply_bytes += ENTRY_HEADER_BYTES + entry.name.len().next_multiple_of(8);
                if reply_bytes > capacity_bytes {
                    break;
                }
                let next_offset = DOT_ENTRY_COUNT + index + reads.len() as u64 + 1;
                reads.push(async move {
                    let (attributes, ttl) = match snapshot.reader.get_attributes(entry.inode).await {
                        Ok(attributes) => (self.convert_attributes(snapshot, &attributes), UNLIMITED_TTL),
                        Err(_) => self.describe_unreadable_node(
                            self.nodes.get_node_id(snapshot, entry.inode),
                            entry.file_type,
                        ),
                    };
                    ListedEntry { name: entry.name, attributes, ttl, next_offset }
                });
            }
            listed_entries.extend(join_all(reads).await);
            Ok(listed_entries)
        })
        .await
    }
}
