//! Rounds on leaves of large, incompressible values.

use std::collections::BTreeMap;

use logmerge_btree::TreeOptions;
use logmerge_format::{Item, Node};
use logmerge_merge::MergeOptions;
use logmerge_rpc::messages::RewritePolicy;
use logmerge_runtime::Settings;
use logmerge_runtime::simulated::list_test_seeds;
use rand::prelude::*;

use crate::fixture::{Fixture, create_items, create_key, generate_value};

const LEAF_ITEM_COUNT: u64 = 12;
const LEAF_BYTES: u64 = LEAF_ITEM_COUNT * 1_000;
/// Makes an item 1,000 bytes.
const VALUE_BYTES: usize = 982;
const POLICIES: [RewritePolicy; 3] =
    [RewritePolicy::SaveSpace, RewritePolicy::SaveWrites, RewritePolicy::MinimizeWrites(())];

/// A main tree of 20 full leaves under one parent.
async fn create_fixture(random: &mut StdRng) -> Fixture {
    let main_tree = TreeOptions { leaf_size_bytes: LEAF_BYTES as usize, parent_size_bytes: 16 << 10 };
    let mut fixture = Fixture::new(MergeOptions { main_tree, ..MergeOptions::from(&Settings::default()) });
    let mut items = create_items(0..20 * LEAF_ITEM_COUNT, 1, None);
    items.iter_mut().for_each(|item| item.value = Some(generate_value(random, VALUE_BYTES)));
    fixture.add_log_tree(&items).await;
    fixture.run_round().await;
    fixture
}

/// Merges delete markers of `numbers`, and returns the bytes that the round read and wrote.
async fn delete_items(fixture: &mut Fixture, numbers: impl IntoIterator<Item = u64>) -> (u64, u64) {
    fixture.add_log_tree(&create_items(numbers, 2, None)).await;
    let before = fixture.store.get_counters();
    fixture.merge_parents(&fixture.plan_round().await.parents, &[]).await;
    let after = fixture.store.get_counters();
    fixture.retire_and_verify().await;
    (after.read_bytes - before.read_bytes, after.written_bytes - before.written_bytes)
}

#[tokio::test]
async fn delete_that_fits_in_a_delta_reads_no_values() {
    let mut fixture = create_fixture(&mut StdRng::seed_from_u64(0)).await;
    let (read_bytes, _) = delete_items(&mut fixture, (0..20).map(|index| index * LEAF_ITEM_COUNT + 1)).await;
    assert_eq!(fixture.list_edits().await.len(), 20);
    assert!(read_bytes < LEAF_BYTES / 2, "read_bytes={read_bytes}");
}

#[tokio::test]
async fn delete_that_rewrites_a_leaf_reads_it_once() {
    let mut fixture = create_fixture(&mut StdRng::seed_from_u64(0)).await;
    let mut read_counts = Vec::new();
    // The first is a delta, and the second exceeds an eighth of its leaf.
    for numbers in [1..2, 13..15] {
        let initial_count = fixture.store.get_counters().read_count;
        fixture.add_log_tree(&create_items(numbers, 2, None)).await;
        fixture.merge_parents(&fixture.plan_round().await.parents, &[]).await;
        read_counts.push(fixture.store.get_counters().read_count - initial_count);
        fixture.retire_and_verify().await;
    }
    assert_eq!((read_counts[0], fixture.list_edits().await.len()), (read_counts[1], 1));
}

#[tokio::test]
async fn only_the_policy_of_version_5_removes_a_first_item_by_a_delta() {
    for (policy, expected_edit_count) in POLICIES.into_iter().zip([0, 0, 1]) {
        let mut fixture = create_fixture(&mut StdRng::seed_from_u64(0)).await;
        fixture.rewrite_policy = policy;
        delete_items(&mut fixture, [LEAF_ITEM_COUNT]).await;
        assert_eq!(fixture.list_edits().await.len(), expected_edit_count, "policy={policy:?}");
    }
}

#[tokio::test]
async fn delete_that_minimizes_writes_is_a_delta_until_three_quarters_of_the_leaf_are_removed() {
    let mut fixture = create_fixture(&mut StdRng::seed_from_u64(0)).await;
    fixture.rewrite_policy = RewritePolicy::MinimizeWrites(());
    for (number, expected_edit_count) in (LEAF_ITEM_COUNT..).zip((1..=9).chain([0])) {
        let (_, written_bytes) = delete_items(&mut fixture, [number]).await;
        assert_eq!(fixture.list_edits().await.len(), expected_edit_count);
        assert_eq!(written_bytes < 1_000, expected_edit_count > 0, "written_bytes={written_bytes}");
    }
}

/// Small windows give a masked leaf further batches, and small tasks make it straddle a bound.
#[tokio::test]
async fn values_match_the_model_for_any_policy_window_and_task_size() {
    let mut first_edit_count = 0;
    for seed in list_test_seeds(0..40) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut fixture = create_fixture(random).await;
        fixture.options.main_tree.parent_size_bytes = *[300, 16 << 10].choose(random).unwrap();
        for _ in 0..16 {
            fixture.rewrite_policy = *POLICIES.choose(random).unwrap();
            fixture.options.window_size_bytes = *[1, 8 << 20].choose(random).unwrap();
            fixture.options.task_size_bytes = *[1, 1 << 30].choose(random).unwrap();
            let delete_probability = *[0.5, 0.95, 1.0].choose(random).unwrap();
            let mut items = BTreeMap::new();
            for _ in 0..*[3, 30, 150].choose(random).unwrap() {
                let key = create_key(random.random_range(0..20 * LEAF_ITEM_COUNT));
                let length_bytes = *[10, VALUE_BYTES, 4 * VALUE_BYTES].choose(random).unwrap();
                let value =
                    (!random.random_bool(delete_probability)).then(|| generate_value(random, length_bytes));
                // Sequence 0 ties with the main tree's items, so the values decide.
                items.insert(key.clone(), Item { key, sequence: random.random_range(0..3), value });
            }
            let items = Vec::from_iter(items.into_values());
            fixture.add_log_tree(&items).await.sampled_keys =
                items.iter().step_by(7).map(|item| item.key.clone()).collect();
            fixture.run_round().await;
            for (_, node) in fixture.list_nodes(fixture.root).await {
                let Node::Parent(parent) = node else { continue };
                let first_indexes =
                    parent.children.iter().map(|child| child.delta.iter_removed_indexes().next());
                first_edit_count += first_indexes.filter(|index| *index == Some(0)).count();
            }
        }
    }
    assert!(first_edit_count > 0, "no seed removes a first item");
}

#[tokio::test]
async fn tie_with_an_item_of_a_masked_leaf_is_decided_by_its_stored_value() {
    let mut fixture = create_fixture(&mut StdRng::seed_from_u64(0)).await;
    // Each item is a batch, so the delete marker opens the leaf masked.
    fixture.options.window_size_bytes = 1;
    let mut value = vec![0; VALUE_BYTES];
    value[VALUE_BYTES - 1] = 1;
    let lower_item = Item { key: create_key(2), sequence: 0, value: Some(value.into()) };
    fixture.add_log_tree(&[create_items([1], 2, None).remove(0), lower_item]).await;
    fixture.run_round().await;
    assert_eq!(fixture.list_edits().await.len(), 1);
}
