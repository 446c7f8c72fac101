//! Builds trees and a ledger from items, in memory, so that a test can corrupt any part.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use libc::{DT_DIR, DT_LNK, DT_REG};
use logmerge_btree::{LeafBuilder, build_root};
use logmerge_format::*;
use logmerge_rpc::messages::{HeldViewRoots, SegmentKind, SegmentState};
use parking_lot::Mutex;

use crate::fsck::scan::Checker;
use crate::fsck::{FsckOptions, FsckProgress, FsckReport};

pub const ROOT: InodeNumber = InodeNumber::ROOT;
/// `/outer`.
pub const OUTER: InodeNumber = InodeNumber::new(InodeGroup(30), 0);
/// `/outer/inner`.
pub const INNER: InodeNumber = InodeNumber::new(InodeGroup(2), 0);
/// `/file` and `/outer/inner/link`, with an extent, an inline chunk and an xattr.
pub const FILE: InodeNumber = InodeNumber::new(InodeGroup(15), 0);
pub const FILE_BYTES: u64 = CHUNK_BYTES as u64 + 10;
pub const SYMLINK: InodeNumber = InodeNumber::new(InodeGroup(15), 1);
pub const ORPHAN: InodeNumber = InodeNumber::new(InodeGroup(16), 0);
pub const UNUSED: InodeNumber = InodeNumber::new(InodeGroup(17), 0);
pub const DATA_SEGMENT: SegmentId = SegmentId(0);
pub const MAIN_SEGMENT: SegmentId = SegmentId(1);
const NODE_SIZE_BYTES: usize = 512;

/// Blocks and their ledger. Writes go to the last segment.
#[derive(Clone, Default)]
pub struct SegmentStore {
    pub blocks: BTreeMap<BlockId, Bytes>,
    pub segments: Vec<(SegmentKind, SegmentState)>,
}

impl SegmentStore {
    pub fn start_segment(&mut self, kind: SegmentKind) {
        let segment_id = SegmentId(self.segments.len() as u64);
        let state = SegmentState {
            segment_id,
            sealed: true,
            published_count: 0,
            live_blocks: Default::default(),
            live_bytes: 0,
        };
        self.segments.push((kind, state));
    }

    pub fn get_segment(&mut self, segment_id: SegmentId) -> &mut SegmentState {
        &mut self.segments[segment_id.0 as usize].1
    }

    pub fn append_block(&mut self, contents: Bytes) -> BlockRef {
        let (_, segment) = self.segments.last_mut().unwrap();
        let block = BlockRef::new(
            BlockId { segment_id: segment.segment_id, block_index: segment.published_count },
            &contents,
        );
        segment.live_blocks.insert(segment.published_count);
        segment.published_count += 1;
        segment.live_bytes += contents.len() as u64;
        self.blocks.insert(block.id, contents);
        block
    }
}

#[async_trait]
impl BlockWriter for SegmentStore {
    async fn write_block(&mut self, contents: Bytes) -> Result<BlockRef, BlockError> {
        Ok(self.append_block(contents))
    }
}

#[async_trait]
impl BlockReader for SegmentStore {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        self.blocks.get(&block.id).cloned().ok_or(BlockError::NotFound(block.id))
    }
}

/// The items of one tree. `None` is a delete marker.
#[derive(Clone, Default)]
pub struct Items(pub BTreeMap<Key, Option<Bytes>>);

impl Items {
    /// A valid namespace of 1,206 inodes in 41 groups.
    pub fn create_namespace(extent: BlockRef) -> Self {
        let mut items = Self::default();
        items.put_inode(ROOT, DT_DIR, ROOT);
        items.create_file(ROOT, "outer", OUTER, DT_DIR);
        items.create_file(OUTER, "inner", INNER, DT_DIR);
        items.put_item(
            Key::for_directory_time(OUTER),
            DirectoryTimeValue { ctime: 0, mtime: 0.into() }.encode(),
        );

        items.create_file(ROOT, "file", FILE, DT_REG);
        items.put_entry(INNER, "link", FILE, DT_REG);
        items.put_item(Key::for_xattr(FILE, b"user.sample"), "17");
        items.put_item(
            Key::for_data(FILE, 0),
            Chunk::from(DataBlock::new(extent, &[1; CHUNK_BYTES])).encode(),
        );
        items.put_inline_chunk(FILE, 1, 10);
        items.edit_inode(FILE, |value| {
            (value.link_count, value.flags) = (2, InodeValue::HAS_XATTRS);
            (value.size_bytes, value.allocated_bytes) = (FILE_BYTES, FILE_BYTES);
        });

        items.create_file(ROOT, "symlink", SYMLINK, DT_LNK);
        items.put_item(Key::for_symlink(SYMLINK), "file");
        items.edit_inode(SYMLINK, |value| value.size_bytes = 4);

        items.put_inode(ORPHAN, DT_REG, ROOT);
        items.edit_inode(ORPHAN, |value| value.link_count = 0);
        items.put_item(Key::for_orphan(ORPHAN), "");

        for number in 0..1200 {
            let inode = InodeNumber::new(InodeGroup(1 + number % 40), 100 + number as u16);
            items.create_file([ROOT, OUTER, INNER][number as usize % 3], &number.to_string(), inode, DT_REG);
        }
        items
    }

    pub fn put_item(&mut self, key: Key, value: impl Into<Bytes>) {
        self.0.insert(key, Some(value.into()));
    }

    pub fn get_value(&self, key: Key) -> Bytes {
        self.0[&key].clone().unwrap()
    }

    pub fn remove_item(&mut self, key: Key) {
        self.0.remove(&key).unwrap();
    }

    pub fn put_entry(&mut self, parent: InodeNumber, name: &str, inode: InodeNumber, file_type: u8) {
        self.put_item(
            Key::for_entry(parent, name.as_bytes()),
            EntryValue { inode: inode.0, file_type }.encode(),
        );
    }

    pub fn put_inline_chunk(&mut self, inode: InodeNumber, chunk_index: u64, length_bytes: usize) {
        self.put_item(
            Key::for_data(inode, chunk_index),
            Chunk::from(Bytes::from(vec![1; length_bytes])).encode(),
        );
    }

    fn put_inode(&mut self, inode: InodeNumber, file_type: u8, parent: InodeNumber) {
        let parent_or_device = if file_type == DT_DIR { parent.0 } else { 0 };
        let value = InodeValue {
            mode: u32::from(file_type) << 12,
            link_count: 1,
            parent_or_device,
            ..Default::default()
        };
        self.put_item(Key::for_inode(inode), value.encode());
    }

    pub fn create_file(&mut self, parent: InodeNumber, name: &str, inode: InodeNumber, file_type: u8) {
        self.put_inode(inode, file_type, parent);
        self.put_entry(parent, name, inode, file_type);
    }

    pub fn edit_inode(&mut self, inode: InodeNumber, edit: impl FnOnce(&mut InodeValue)) {
        let mut value = InodeValue::decode(&self.get_value(Key::for_inode(inode))).unwrap();
        edit(&mut value);
        self.put_item(Key::for_inode(inode), value.encode());
    }

    /// The items and delete markers that turn `base` into these items.
    fn compute_changes(&self, base: &Self) -> Self {
        let changed_keys =
            self.0.keys().chain(base.0.keys()).filter(|key| self.0.get(*key) != base.0.get(*key));
        Self(changed_keys.map(|key| (key.clone(), self.0.get(key).cloned().flatten())).collect())
    }
}

#[derive(Default)]
pub struct Image {
    pub store: SegmentStore,
    pub roots: HeldViewRoots,
}

impl Image {
    /// The namespace of `Items::create_namespace` after `edit`, whose changes are in a log tree if `is_unmerged`.
    pub async fn build(edit: impl FnOnce(&mut Items), is_unmerged: bool) -> Self {
        let mut image = Self::default();
        image.store.start_segment(SegmentKind::Data);
        let base = Items::create_namespace(image.store.append_block(vec![1; CHUNK_BYTES].into()));
        let mut edited = base.clone();
        edit(&mut edited);
        image.roots.main_root =
            image.write_tree(SegmentKind::Merge, if is_unmerged { &base } else { &edited }, 0).await;
        if is_unmerged {
            image.add_log_tree(&edited.compute_changes(&base), 1).await;
        }
        image
    }

    pub async fn add_log_tree(&mut self, items: &Items, sequence: Sequence) {
        let tree_id = TreeId(self.store.segments.len() as u64);
        let root = self.write_tree(SegmentKind::Log(tree_id), items, sequence).await;
        self.roots.log_roots.extend(root.map(|root| (tree_id, root)));
    }

    async fn write_tree(&mut self, kind: SegmentKind, items: &Items, sequence: Sequence) -> Option<NodeRef> {
        self.store.start_segment(kind);
        let mut builder = LeafBuilder::new(NODE_SIZE_BYTES);
        for (key, value) in &items.0 {
            let item = ItemRef { key: key.as_bytes(), sequence, value: value.as_deref() };
            builder.push_item(&mut self.store, item).await.unwrap();
        }
        let leaves = builder.finish(&mut self.store).await.unwrap();
        build_root(&mut self.store, leaves, NODE_SIZE_BYTES).await.unwrap()
    }

    /// Replaces the main root by a parent of the edited children, and frees the old root.
    pub fn edit_main_root(&mut self, edit: impl FnOnce(&mut Vec<Child>)) {
        let old_block = self.roots.main_root.unwrap().block;
        let segment = self.store.get_segment(old_block.id.segment_id);
        segment.live_blocks.remove(old_block.id.block_index);
        segment.live_bytes -= u64::from(old_block.length_bytes);
        let Ok(Node::Parent(parent)) = Node::decode(&self.store.blocks[&old_block.id]) else {
            panic!("not a parent")
        };
        let mut children = parent.children.clone();
        edit(&mut children);
        let node = Node::from(Parent { children });
        self.store.start_segment(SegmentKind::Merge);
        self.roots.main_root = Some(node.to_node_ref(self.store.append_block(node.encode())));
    }

    /// Returns the report and the last progress.
    pub async fn run_check(&self) -> (FsckReport, FsckProgress) {
        let options = FsckOptions { read_data: true, ..FsckOptions::default() };
        let checker = Checker::new(
            self.roots.clone(),
            self.store.segments.clone(),
            Vec::new(),
            Arc::new(self.store.clone()),
            options,
        );
        let last_progress = Mutex::new(None);
        let totals = checker.check_trees(&|progress| *last_progress.lock() = Some(progress)).await;
        (checker.problems.create_report(totals), last_progress.into_inner().unwrap())
    }
}
