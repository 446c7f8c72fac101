//! Reads the file system under one main tree root.
//!
//! That tree may hold orphans, and chunks past a pending truncation. An inode without links counts as deleted, and every
//! read stops at the file size, so neither is visible.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_client::{TreeCache, TreeReader};
use logmerge_format::{DirectoryTimeValue, FixedValue, InodeNumber, InodeValue, Key, NodeRef};
use logmerge_rpc::Transport;

use crate::chunks::CHUNK_SIZE;
use crate::directory::{build_listing_range, decode_directory_entry};
use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::seeks::{find_data, find_hole};
use crate::xattr::{extract_name, validate_name};
use crate::{AclKind, Attributes, DirectoryEntry, Error, MAX_XATTR_COUNT, Result};

/// The connections to the stores and the block cache, which all snapshots of a cluster share. It is no client of the
/// cluster: it has no lease and no locks, so nothing waits for it.
#[derive(Clone)]
pub struct SnapshotCache(Arc<TreeCache>);

impl SnapshotCache {
    /// Call it within a Tokio runtime. The cache holds at most `block_cache_size`.
    pub fn new(transport: Transport) -> Self {
        Self(Arc::new(TreeCache::new(transport)))
    }

    /// Fetches the stores' addresses now instead of at the first read, which then needs no leader.
    pub async fn locate_stores(&self) -> Result<()> {
        Ok(self.0.refresh_map().await?)
    }

    /// Follows the servers and the stores when they move or are restored. Run it beside the reads of a long-lived cache.
    pub async fn follow_cluster(self) -> std::convert::Infallible {
        self.0.follow_cluster().await
    }

    /// `root` is the root of a snapshot, as the leader lists it.
    pub fn open_snapshot(&self, root: Option<NodeRef>) -> Snapshot {
        Snapshot { tree: TreeReader::new(self.0.clone(), root) }
    }
}

/// A read-only state of the file system. Its methods return what those of [`FileSystem`](crate::FileSystem) and
/// [`File`](crate::File) did in that state, and check no permissions.
///
/// A call waits for unavailable stores without a limit. After the snapshot's deletion it returns the same result, or fails
/// with [`ErrorKind::Corruption`](crate::ErrorKind::Corruption) after one lease.
#[derive(Clone)]
pub struct Snapshot {
    tree: TreeReader,
}

/// The first client creates the root, so an earlier snapshot has none.
fn encode_empty_root() -> Bytes {
    let (mode, parent_or_device) = (libc::S_IFDIR | 0o755, InodeNumber::ROOT.0);
    InodeValue { mode, link_count: 1, parent_or_device, ..InodeValue::default() }.encode()
}

impl Snapshot {
    async fn load_inode(&self, number: InodeNumber) -> Result<Inode> {
        let bytes = self.tree.get_value(&Key::for_inode(number)).await?;
        let bytes = bytes.or_else(|| (number == InodeNumber::ROOT).then(encode_empty_root));
        let inode = bytes.map(|bytes| Inode::decode(number, &bytes)).transpose()?;
        inode.filter(|inode| inode.value.link_count > 0).ok_or_else(|| Error::for_deleted_inode(number))
    }

    async fn load_directory(&self, number: InodeNumber) -> Result<Inode> {
        let inode = self.load_inode(number).await?;
        ensure(inode.is_directory(), libc::ENOTDIR).map(|()| inode)
    }

    /// Returns the file size.
    async fn check_regular_file(&self, number: InodeNumber) -> Result<u64> {
        let inode = self.load_inode(number).await?;
        inode.check_regular().map(|()| inode.value.size_bytes)
    }

    /// Returns the attributes of `name` in `parent`.
    pub async fn lookup(&self, parent: InodeNumber, name: impl AsRef<OsStr>) -> Result<Attributes> {
        let key = Entry::build_key(parent, name.as_ref())?;
        let bytes = self.tree.get_value(&key).await?.ok_or(Error::from_errno(libc::ENOENT))?;
        self.get_attributes(Entry::decode(&bytes)?.inode).await
    }

    /// `stat`. The `allocated_bytes` of a file under truncation include the chunks that were still to be deleted.
    pub async fn get_attributes(&self, inode: InodeNumber) -> Result<Attributes> {
        let inode = self.load_inode(inode).await?;
        if !inode.is_directory() {
            return Ok(inode.to_attributes());
        }
        let time = self.tree.get_value(&Key::for_directory_time(inode.number)).await?;
        Ok(inode.to_complete_attributes(time.as_deref().map(DirectoryTimeValue::decode).transpose()?))
    }

    /// Returns the `..` of a directory.
    pub async fn get_parent(&self, directory: InodeNumber) -> Result<InodeNumber> {
        Ok(self.load_directory(directory).await?.parent())
    }

    /// Returns the first `limit` entries after `after_name`, in byte order, without `.` and `..`.
    pub async fn list_entries(
        &self,
        directory: InodeNumber,
        after_name: Option<&OsStr>,
        limit: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        self.load_directory(directory).await?;
        let items = self.tree.scan_items(&build_listing_range(directory, after_name)?, limit).await?;
        items.iter().map(|(key, value)| decode_directory_entry(key, value)).collect()
    }

    /// Returns the target of the symlink `inode`.
    pub async fn read_link(&self, inode: InodeNumber) -> Result<PathBuf> {
        self.load_inode(inode).await?;
        let target = self.tree.get_value(&Key::for_symlink(inode)).await?;
        Ok(OsString::from_vec(target.ok_or(Error::from_errno(libc::EINVAL))?.into()).into())
    }

    /// Returns an attribute or an ACL. Fails with `ENODATA` if it does not exist.
    pub async fn get_xattr(&self, inode: InodeNumber, name: impl AsRef<OsStr>) -> Result<Bytes> {
        let (name, acl_kind) = (name.as_ref(), AclKind::from_xattr_name(name.as_ref()));
        if acl_kind.is_none() {
            validate_name(name)?;
        }
        let inode = self.load_inode(inode).await?;
        ensure(inode.may_have_xattr(name), libc::ENODATA)?;
        let value = self.tree.get_value(&Key::for_xattr(inode.number, name.as_bytes())).await?;
        let value = value.ok_or(Error::from_errno(libc::ENODATA))?;
        acl_kind.map_or(Ok(value.clone()), |kind| inode.complete_acl(kind, &value))
    }

    /// Returns the attribute names in byte order.
    pub async fn list_xattrs(&self, inode: InodeNumber) -> Result<Vec<OsString>> {
        let inode = self.load_inode(inode).await?;
        if !inode.has_flag(InodeValue::HAS_XATTRS) {
            return Ok(Vec::new());
        }
        let items = self.tree.scan_items(&inode.build_xattr_range(), MAX_XATTR_COUNT).await?;
        Ok(items.iter().map(|(key, _)| extract_name(key)).filter(|name| inode.may_have_xattr(name)).collect())
    }

    /// Returns slices whose concatenation is the `length` bytes at `offset`, or fewer at the end of the file.
    pub async fn read_slices(&self, inode: InodeNumber, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        let end = self.check_regular_file(inode).await?.min(offset.saturating_add(length as u64));
        Ok(self.tree.read_data(inode, offset..end).await?)
    }

    /// Like [`Self::read_slices`], with a copy.
    pub async fn read_at(&self, inode: InodeNumber, offset: u64, length: usize) -> Result<Vec<u8>> {
        Ok(self.read_slices(inode, offset, length).await?.concat())
    }

    /// `SEEK_DATA`, with a granularity of one chunk. Fails with `ENXIO` if only a hole follows `offset`.
    pub async fn seek_data(&self, inode: InodeNumber, offset: u64) -> Result<u64> {
        find_data(offset, |offset, limit| self.list_chunks(inode, offset, limit)).await
    }

    /// `SEEK_HOLE`, with a granularity of one chunk. Fails with `ENXIO` at or past the end of the file.
    pub async fn seek_hole(&self, inode: InodeNumber, offset: u64) -> Result<u64> {
        find_hole(offset, |offset, limit| self.list_chunks(inode, offset, limit)).await
    }

    async fn list_chunks(&self, inode: InodeNumber, offset: u64, limit: usize) -> Result<(Vec<u64>, u64)> {
        let size_bytes = self.check_regular_file(inode).await?;
        if offset >= size_bytes {
            return Ok((Vec::new(), size_bytes));
        }
        let chunk_indexes = offset / CHUNK_SIZE..size_bytes.div_ceil(CHUNK_SIZE);
        let chunks = self.tree.scan_chunks(inode, chunk_indexes, limit).await?;
        Ok((chunks.into_iter().map(|(chunk_index, _)| chunk_index).collect(), size_bytes))
    }
}
