//! Trees against a `BTreeMap` model, and counts of the blocks that each operation reads and writes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_btree::*;
use logmerge_format::*;
use rand::prelude::*;

const SMALL_NODES: TreeOptions = TreeOptions { leaf_size_bytes: 256, parent_size_bytes: 1024 };

fn create_key(number: u64) -> Key {
    Key::for_xattr(InodeNumber(number / 7), format!("name{}", number % 7).as_bytes())
}

/// Items of 32 bytes each.
fn create_items(numbers: impl IntoIterator<Item = u64>, sequence: Sequence) -> Vec<Item> {
    let create_item = |number| Item { key: create_key(number), sequence, value: Some("123456789".into()) };
    numbers.into_iter().map(create_item).collect()
}

async fn create_tree(item_count: u64) -> (MemoryBlockStore, NodeReader, NodeRef) {
    let mut store = MemoryBlockStore::new();
    let reader = NodeReader::new(Arc::new(store.clone()));
    let root = insert_items(&reader, &mut store, None, &create_items(0..item_count, 1), SMALL_NODES).await;
    (store, reader, root.unwrap())
}

async fn collect_items(mut cursor: Cursor) -> Vec<Item> {
    let mut items = Vec::new();
    while let Some(item) = cursor.next_item().await.unwrap() {
        items.push(item);
    }
    items
}

/// Checks first keys and size limits, and returns the tree's blocks. `read_node` checks levels and totals.
async fn check_structure(reader: &NodeReader, root: NodeRef, options: TreeOptions) -> Vec<BlockId> {
    let (mut unvisited, mut blocks) = (vec![(None, root)], Vec::new());
    while let Some((first_key, reference)) = unvisited.pop() {
        blocks.push(reference.block.id);
        let node = reader.read_node(reference).await.unwrap();
        assert!(first_key.is_none_or(|key: Key| key == node.get_first_key()));
        match node {
            Node::Leaf(leaf) => assert!(leaf.len() == 1 || leaf.item_bytes() <= options.leaf_size_bytes),
            Node::Parent(parent) => {
                let size_bytes: usize = parent.children.iter().map(Child::size_bytes).sum();
                assert!(parent.children.len() >= 2);
                assert!(parent.children.len() <= 3 || size_bytes <= options.parent_size_bytes);
                unvisited
                    .extend(parent.children.iter().map(|child| (Some(child.first_key.clone()), child.node)));
            }
        }
    }
    blocks
}

fn generate_batch(random: &mut StdRng, key_count: u64) -> Vec<Item> {
    let mut batch = BTreeMap::new();
    for _ in 0..1 << random.random_range(0..9) {
        let length = if random.random_ratio(1, 300) { MAX_VALUE_BYTES } else { random.random_range(0..90) };
        let value = random.random_ratio(3, 4).then(|| vec![random.random::<u8>(); length].into());
        let key = create_key(random.random_range(0..key_count));
        batch.insert(key.clone(), Item { key, sequence: random.random_range(0..6), value });
    }
    batch.into_values().collect()
}

async fn compare_with_model(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let [leaf_size_bytes, parent_size_bytes] = [(); 2].map(|()| 64 << random.random_range(0..=10));
    let options = TreeOptions { leaf_size_bytes, parent_size_bytes };
    let mut store = MemoryBlockStore::new();
    let uncached = NodeReader::new(Arc::new(store.clone()));
    let reader =
        NodeReader::with_cache(Arc::new(store.clone()), *[0, 8 << 10, 1 << 20].choose(random).unwrap());
    let key_count = 4 << random.random_range(0..10);
    let (mut model, mut root, mut versions) = (BTreeMap::<Key, Item>::new(), None, Vec::new());
    for _ in 0..12 {
        let batch = generate_batch(random, key_count);
        for item in &batch {
            if model
                .get(&item.key)
                .is_none_or(|old| (item.sequence, &item.value) > (old.sequence, &old.value))
            {
                model.insert(item.key.clone(), item.clone());
            }
        }
        let old_block_count = store.list_blocks().len();
        let new_root = insert_items(&reader, &mut store, root, &batch, options).await.unwrap();
        root = Some(new_root);
        assert_eq!(new_root.item_count, model.len() as u64);
        let reachable = check_structure(&uncached, new_root, options).await;
        assert!(store.list_blocks()[old_block_count..].iter().all(|id| reachable.contains(id)));
        for _ in 0..10 {
            let [start, end] = [(); 2].map(|()| create_key(random.random_range(0..=key_count)));
            assert_eq!(reader.get_item(root, &start).await.unwrap().as_ref(), model.get(&start));
            let range = KeyRange::new(start, end);
            let expected: Vec<_> = model.values().filter(|item| range.contains(&item.key)).cloned().collect();
            assert_eq!(
                collect_items(Cursor::new(&reader, root, range, random.random_range(0..4096))).await,
                expected
            );
        }
        versions.push((root, model.values().cloned().collect::<Vec<_>>()));
    }
    for (root, expected) in versions {
        assert_eq!(collect_items(Cursor::new(&uncached, root, KeyRange::for_all_keys(), 0)).await, expected);
    }
}

#[tokio::test]
async fn every_version_of_a_tree_equals_the_model() {
    for seed in 0..200 {
        // Spawning also checks that the futures are `Send`.
        assert!(tokio::spawn(compare_with_model(seed)).await.is_ok(), "seed={seed}");
    }
}

#[tokio::test]
async fn insertions_read_nothing_back_after_the_cache_has_filled() {
    let (mut store, _, other_tree) = create_tree(20_000).await;
    let reader = NodeReader::with_cache(Arc::new(store.clone()), 256 << 10);
    collect_items(Cursor::new(&reader, Some(other_tree), KeyRange::for_all_keys(), 0)).await;
    assert!((200 << 10..=256 << 10).contains(&reader.cached_bytes()));
    let read_count = store.get_counters().read_count;
    let mut root = None;
    for sequence in 0..500 {
        let items = create_items((sequence % 50..500).step_by(50), sequence);
        root = Some(insert_items(&reader, &mut store, root, &items, SMALL_NODES).await.unwrap());
    }
    assert_eq!(store.get_counters().read_count, read_count);
}

#[tokio::test]
async fn updating_one_item_reads_and_writes_one_path() {
    let (mut store, reader, root) = create_tree(5_000).await;
    let before = store.get_counters();
    insert_items(&reader, &mut store, Some(root), &create_items([2_500], 2), SMALL_NODES).await.unwrap();
    let after = store.get_counters();
    assert_eq!(root.level, 3);
    assert_eq!((after.read_count - before.read_count, after.write_count - before.write_count), (4, 4));
}

/// Yields during each read, records the highest concurrency, and fails every `failure_interval`th read.
#[derive(Default)]
struct InstrumentedReader {
    store: MemoryBlockStore,
    failure_interval: usize,
    started_count: AtomicUsize,
    finished_count: AtomicUsize,
    peak_concurrency: AtomicUsize,
}

#[async_trait]
impl BlockReader for InstrumentedReader {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        let read_number = self.started_count.fetch_add(1, Relaxed) + 1;
        self.peak_concurrency.fetch_max(read_number - self.finished_count.load(Relaxed), Relaxed);
        tokio::task::yield_now().await;
        self.finished_count.fetch_add(1, Relaxed);
        if read_number.is_multiple_of(self.failure_interval) {
            return Err(BlockError::Unavailable("injected failure".into()));
        }
        self.store.read_block(block).await
    }
}

#[tokio::test]
async fn insertion_reads_children_concurrently_up_to_a_limit() {
    let (mut store, _, root) = create_tree(5_000).await;
    let blocks = Arc::new(InstrumentedReader { store: store.clone(), ..Default::default() });
    let (reader, items) = (NodeReader::new(blocks.clone()), create_items(0..5_000, 2));
    insert_items(&reader, &mut store, Some(root), &items, SMALL_NODES).await.unwrap();
    assert_eq!(blocks.peak_concurrency.load(Relaxed), 64);
}

#[tokio::test]
async fn cursor_readahead_is_bounded_by_its_limit_and_its_range() {
    let (store, reader, root) = create_tree(5_000).await;
    for (end, readahead_bytes, expected_leaf_count) in [(5_000, 0, 1), (5_000, 1_024, 5), (16, 1 << 20, 2)] {
        let read_count = store.get_counters().read_count;
        let mut cursor =
            Cursor::new(&reader, Some(root), KeyRange::new(create_key(3), create_key(end)), readahead_bytes);
        assert_eq!(cursor.next_leaf().await.unwrap().unwrap().1, 3..8);
        assert_eq!(store.get_counters().read_count - read_count, u64::from(root.level) + expected_leaf_count);
    }
}

#[tokio::test]
async fn cursor_skips_nothing_after_a_failed_read() {
    let (store, _, root) = create_tree(2_000).await;
    let reader =
        NodeReader::new(Arc::new(InstrumentedReader { store, failure_interval: 7, ..Default::default() }));
    let mut cursor = Cursor::new(&reader, Some(root), KeyRange::for_all_keys(), 512);
    let (mut items, mut error_count) = (Vec::new(), 0);
    while let Some(result) = cursor.next_item().await.transpose() {
        error_count += usize::from(result.is_err());
        items.extend(result);
    }
    assert!(error_count > 10);
    assert_eq!(items, create_items(0..2_000, 1));
}

#[tokio::test]
async fn wrong_reference_is_corrupt_and_freed_block_is_not_found() {
    let (store, reader, root) = create_tree(100).await;
    for reference in [NodeRef { level: 0, ..root }, NodeRef { item_count: 99, ..root }] {
        assert!(matches!(reader.read_node(reference).await, Err(BlockError::Corrupt { .. })));
    }
    assert!(matches!(reader.read_leaf(root).await, Err(BlockError::Corrupt { .. })));
    assert!(store.remove_block(root.block.id));
    assert_eq!(reader.get_item(Some(root), &create_key(1)).await, Err(BlockError::NotFound(root.block.id)));
}

#[tokio::test]
async fn builder_balances_its_last_two_leaves() {
    let mut store = MemoryBlockStore::new();
    for item_count in 16..200 {
        let mut builder = LeafBuilder::new(1_024);
        for item in create_items(0..item_count, 1) {
            builder.push_item(&mut store, item.as_item_ref()).await.unwrap();
            assert!(builder.buffered_bytes() <= 2_048);
        }
        let leaves = builder.finish(&mut store).await.unwrap();
        assert_eq!(leaves.len() as u64, item_count.div_ceil(32));
        assert!(
            leaves.iter().all(|leaf| (512..=1_024).contains(&leaf.node.item_bytes)),
            "item_count={item_count}"
        );
    }
}

#[tokio::test]
async fn builder_keeps_referenced_leaves_in_order() {
    let (mut store, reader, _) = create_tree(1).await;
    let items = create_items(0..6, 1);
    let node = insert_items(&reader, &mut store, None, &items[1..5], SMALL_NODES).await.unwrap();
    let mut builder = LeafBuilder::new(256);
    builder.push_item(&mut store, items[0].as_item_ref()).await.unwrap();
    assert!(builder.is_underfull());
    builder.push_reference(&mut store, Child::new(create_key(1), node)).await.unwrap();
    assert!(!builder.is_underfull());
    builder.push_item(&mut store, items[5].as_item_ref()).await.unwrap();
    let leaves = builder.finish(&mut store).await.unwrap();
    assert_eq!(leaves[1].node, node);
    let root = build_root(&mut store, leaves, 64).await.unwrap();
    assert_eq!(collect_items(Cursor::new(&reader, root, KeyRange::for_all_keys(), 0)).await, items);
    assert_eq!(build_root(&mut store, Vec::new(), 64).await, Ok(None));
}

#[tokio::test]
async fn merged_cursor_skips_to_ascending_ranges_without_reading_the_gaps() {
    let (mut store, reader, main_root) = create_tree(20_000).await;
    let (mut random, mut roots) = (SmallRng::seed_from_u64(1), vec![main_root]);
    let mut model =
        BTreeMap::from_iter(create_items(0..20_000, 1).into_iter().map(|item| (item.key.clone(), item)));
    for sequence in 2..12 {
        let mut items = create_items((0..21_000).filter(|_| random.random_ratio(1, 50)), sequence);
        items.iter_mut().step_by(2).for_each(|item| item.value = None);
        roots.push(insert_items(&reader, &mut store, None, &items, SMALL_NODES).await.unwrap());
        model.extend(items.into_iter().map(|item| (item.key.clone(), item)));
    }
    for max_gap in [3, 30, 300, 10_000] {
        let initial_read_count = store.get_counters().read_count;
        let mut cursor =
            MergedCursor::open(&reader, roots.clone(), &KeyRange::for_all_keys(), 0).await.unwrap();
        let mut end = 0;
        while end < 22_000 {
            let start = end + random.random_range(0..max_gap);
            end = start + random.random_range(0..20);
            let range = KeyRange::new(create_key(start), create_key(end));
            for (_, item) in model.range(range.to_std_range()).filter(|(_, item)| !item.is_deleted()) {
                assert_eq!(cursor.next_item_in(&range).await.unwrap().as_ref(), Some(item));
            }
            assert_eq!(cursor.next_item_in(&range).await.unwrap(), None);
        }
        let read_count = (store.get_counters().read_count - initial_read_count) as usize;
        let max_read_count = store.list_blocks().len() / if max_gap == 10_000 { 5 } else { 1 };
        assert!(read_count <= max_read_count, "max_gap={max_gap}, read_count={read_count}");
    }
}

#[tokio::test]
async fn diff_returns_each_changed_item_and_reads_only_unshared_nodes() {
    let mut random = SmallRng::seed_from_u64(1);
    for (item_count, change_count) in [(1, 3000), (20_000, 1), (20_000, 30), (20_000, 3000)] {
        let (mut store, reader, old_root) = create_tree(item_count).await;
        let old_block_count = store.list_blocks().len();
        let mut items = create_items((0..21_000).filter(|_| random.random_ratio(change_count, 7000)), 2);
        items.iter_mut().step_by(2).for_each(|item| item.value = Some("new".into()));
        let new_root = insert_items(&reader, &mut store, Some(old_root), &items, SMALL_NODES).await.unwrap();
        let new_block_count = store.list_blocks().len() - old_block_count;
        let mut expected = Vec::new();
        for Item { key, value, .. } in items {
            let old_value = reader.get_item(Some(old_root), &key).await.unwrap().and_then(|item| item.value);
            expected.extend((old_value != value).then_some(ItemChange { key, old_value, new_value: value }));
        }
        assert!(!expected.is_empty());
        for roots in [[old_root, new_root], [new_root, old_root]] {
            let initial_read_count = store.get_counters().read_count;
            let cached_reader = NodeReader::with_cache(Arc::new(store.clone()), 64 << 20);
            let mut cursor = DiffCursor::new(&cached_reader, Some(roots[0]), Some(roots[1]));
            for change in &mut expected {
                assert_eq!(cursor.next_change().await.unwrap().as_ref(), Some(&*change));
                std::mem::swap(&mut change.old_value, &mut change.new_value);
            }
            assert_eq!(cursor.next_change().await.unwrap(), None);
            let read_count = (store.get_counters().read_count - initial_read_count) as usize;
            assert!(
                read_count <= 2 * new_block_count,
                "read_count={read_count}, new_block_count={new_block_count}"
            );
        }
    }
}
