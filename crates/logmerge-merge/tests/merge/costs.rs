//! Counts of the blocks that planning and merging read and write.

use logmerge_btree::TreeOptions;
use logmerge_format::Item;
use logmerge_merge::{MergeOptions, plan_intermediate_trees};
use logmerge_rpc::messages::RewritePolicy;
use logmerge_runtime::Settings;
use rand::prelude::*;

use crate::fixture::{Fixture, create_items, create_key};

const LEAF_ITEM_COUNT: u64 = 10;
/// Makes an item 100 bytes.
const VALUE_BYTES: Option<usize> = Some(82);

/// A main tree of the even numbers below 20,000, in full leaves, with about 20 children in a parent.
async fn create_fixture() -> Fixture {
    let main_tree = TreeOptions { leaf_size_bytes: 100 * LEAF_ITEM_COUNT as usize, parent_size_bytes: 1_000 };
    let mut fixture = Fixture::new(MergeOptions { main_tree, ..MergeOptions::from(&Settings::default()) });
    fixture.add_log_tree(&create_items((0..20_000).step_by(2), 1, VALUE_BYTES)).await;
    fixture.run_round().await;
    fixture
}

/// Runs the only task of the round, and returns the numbers of blocks that it read and wrote.
async fn count_task_blocks(fixture: &mut Fixture) -> (u64, u64) {
    let parents = fixture.plan_round().await.parents;
    assert_eq!((parents.len(), parents[0].tasks.len()), (1, 1));
    let before = fixture.store.get_counters();
    fixture.run_task(&parents[0].tasks[0]).await;
    let after = fixture.store.get_counters();
    (after.read_count - before.read_count, after.write_count - before.write_count)
}

#[tokio::test]
async fn planner_reads_only_upper_nodes_with_input() {
    let mut fixture = create_fixture().await;
    fixture.add_log_tree(&create_items([44], 2, None)).await;
    let read_count = fixture.store.get_counters().read_count;
    assert_eq!(fixture.plan_round().await.parents.len(), 1);
    assert_eq!(fixture.root.unwrap().level, 3);
    assert_eq!(fixture.store.get_counters().read_count - read_count, 2);
}

#[tokio::test]
async fn untouched_leaves_are_neither_read_nor_written() {
    let mut fixture = create_fixture().await;
    fixture.add_log_tree(&create_items([44], 2, VALUE_BYTES)).await;
    // The log leaf, the parent and one main leaf.
    assert_eq!(count_task_blocks(&mut fixture).await, (3, 1));
}

#[tokio::test]
async fn delete_is_a_delta_until_an_eighth_of_the_leaf_is_removed() {
    let mut fixture = create_fixture().await;
    for expected_edit_count in [1, 0] {
        fixture.add_log_tree(&create_items([44 + 2 * expected_edit_count], 2, None)).await;
        fixture.run_round().await;
        assert_eq!(fixture.list_edits().await.len() as u64, expected_edit_count);
    }
}

#[tokio::test]
async fn delete_that_saves_writes_is_a_delta_until_half_of_the_leaf_is_removed() {
    let mut fixture = create_fixture().await;
    fixture.rewrite_policy = RewritePolicy::SaveWrites;
    for expected_edit_count in [1, 2, 3, 4, 5, 0] {
        fixture.add_log_tree(&create_items([44 + 2 * expected_edit_count], 2, None)).await;
        fixture.run_round().await;
        assert_eq!(fixture.list_edits().await.len() as u64, expected_edit_count);
    }
}

#[tokio::test]
async fn removed_item_stays_removed_when_its_leaf_becomes_the_root() {
    let mut fixture = create_fixture().await;
    fixture.add_log_tree(&create_items([4].into_iter().chain(20..20_000), 2, None)).await;
    fixture.run_round().await;
    assert_eq!(fixture.root.map(|root| (root.level, root.item_count)), Some((0, 9)));
}

#[tokio::test]
async fn tree_with_nine_in_ten_items_deleted_is_nearly_as_small_as_a_new_one() {
    let random = &mut StdRng::seed_from_u64(0);
    let [mut aged, mut new] = [(); 2].map(|()| Fixture::new(MergeOptions::from(&Settings::default())));
    let mut items = create_items(0..100_000, 1, None);
    for item in &mut items {
        // About the size and the entropy of an inode.
        item.value = Some([&random.random::<[u8; 10]>()[..], &[0; 70]].concat().into());
    }
    aged.add_log_tree(&items).await;
    aged.run_round().await;
    while items.len() > 10_000 {
        let deleted = items.extract_if(.., |_| random.random_bool(0.05));
        aged.add_log_tree(&Vec::from_iter(deleted.map(|item| Item { value: None, ..item }))).await;
        aged.run_round().await;
    }
    new.add_log_tree(&items).await;
    new.run_round().await;
    let [aged_bytes, new_bytes] = [aged, new].map(|fixture| fixture.root.unwrap().stored_bytes);
    println!("aged_bytes={aged_bytes}, new_bytes={new_bytes}");
    assert!(aged_bytes * 100 < new_bytes * 115);
}

#[tokio::test]
async fn markers_for_absent_keys_rewrite_no_leaf() {
    let mut fixture = create_fixture().await;
    fixture.add_log_tree(&create_items([45], 2, VALUE_BYTES)).await;
    fixture.add_log_tree(&create_items([45, 47, 85], 3, None)).await;
    assert_eq!(count_task_blocks(&mut fixture).await, (5, 0));
    let write_count = fixture.store.get_counters().write_count;
    fixture.run_round().await;
    // Only the two levels above the parent.
    assert_eq!(fixture.store.get_counters().write_count - write_count, 2);
}

#[tokio::test]
async fn leaves_to_rewrite_count_toward_the_task_size() {
    let mut fixture = create_fixture().await;
    fixture.options.task_size_bytes = 3_000;
    fixture
        .add_log_tree(&create_items((0..12).map(|leaf_index| leaf_index * 2 * LEAF_ITEM_COUNT), 2, None))
        .await;
    let parents = fixture.plan_round().await.parents;
    assert_eq!((parents.len(), parents[0].tasks.len()), (1, 4));
    fixture.run_round().await;
}

#[tokio::test]
async fn empty_main_tree_gets_several_tasks() {
    let mut fixture = Fixture::new(MergeOptions::from(&Settings::default()));
    // 1,280 samples represent 80 MiB.
    fixture.add_log_tree(&create_items(0..1_280, 1, VALUE_BYTES)).await.sampled_keys =
        (0..1_280).map(create_key).collect();
    assert_eq!(fixture.plan_round().await.parents[0].tasks.len(), 10);
    fixture.run_round().await;
}

#[tokio::test]
async fn fill_limits_hold_when_one_range_grows_and_its_neighbors_empty() {
    let mut fixture = create_fixture().await;
    fixture.add_log_tree(&create_items((0..19_990).filter(|number| number % 1_000 != 0), 2, None)).await;
    fixture.add_log_tree(&create_items(20_000..40_000, 2, VALUE_BYTES)).await;
    fixture.run_round().await;
    fixture.verify_fill_limits().await;

    fixture.add_log_tree(&create_items(5_000..40_000, 3, None)).await;
    fixture.run_round().await;
    assert_eq!(fixture.root.map(|root| (root.level, root.item_count)), Some((0, 5)));
    fixture.add_log_tree(&create_items(0..5_000, 4, None)).await;
    fixture.run_round().await;
    assert_eq!(fixture.root, None);
}

#[tokio::test]
async fn each_block_is_read_once_when_one_leaf_of_each_input_fits() {
    let options = MergeOptions { window_size_bytes: 1 << 20, ..MergeOptions::from(&Settings::default()) };
    let mut fixture = Fixture::new(options);
    for index in 0..30 {
        fixture.add_log_tree(&create_items((index..24_000).step_by(30), 1, VALUE_BYTES)).await;
    }
    let block_count = fixture.store.list_blocks().len() as u64;
    assert_eq!(count_task_blocks(&mut fixture).await.0, block_count);
}

#[tokio::test]
async fn highest_of_3000_versions_wins_with_a_window_of_one_item() {
    let mut fixture = create_fixture().await;
    fixture.options.window_size_bytes = 1;
    for index in 0..3_000 {
        let sequence = 2 + index * 1_237 % 3_000;
        let value_bytes = VALUE_BYTES.filter(|_| index % 2 == 0);
        fixture
            .add_log_tree(&create_items([40, 41 + index % 7, 60 + index % 30], sequence, value_bytes))
            .await;
    }
    fixture.run_round().await;
}

#[tokio::test]
async fn intermediate_trees_are_planned_only_for_sparse_inputs_within_the_space_limit() {
    let mut fixture = create_fixture().await;
    fixture.add_log_tree(&create_items(0..5_000, 2, VALUE_BYTES)).await;
    for index in 0..400 {
        fixture.add_log_tree(&create_items((index..20_000).step_by(400), 3, VALUE_BYTES)).await;
    }
    let plan = fixture.plan_round().await;
    let tasks = plan_intermediate_trees(&plan, &fixture.inputs, u64::MAX, &fixture.options);
    assert_eq!(tasks.len(), 1);
    assert!(tasks[0].input_indexes.iter().eq(1..=400));
    assert!(plan_intermediate_trees(&plan, &fixture.inputs, 1_000_000, &fixture.options).is_empty());
    fixture.build_intermediate_trees().await;
    fixture.run_round().await;
}
