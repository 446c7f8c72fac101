//! Seeded rounds against a model.

use std::collections::BTreeMap;

use bytes::Bytes;
use logmerge_btree::TreeOptions;
use logmerge_format::{
    BlockWriter, DirectoryTimeValue, FixedValue, InodeNumber, Item, Key, KeyKind, KeyRange, LeafEdit,
};
use logmerge_merge::{MergeOptions, ParentPlan};
use logmerge_runtime::simulated::list_test_seeds;
use rand::prelude::*;

use crate::fixture::{Fixture, create_items, create_key};

const SEEDS: std::ops::Range<u64> = 0..60;
const WINDOW_SIZES: [usize; 7] = [0, 1, 500, 3_000, 10_000, 60_000, 8 << 20];
const INODE_COUNT: u64 = 600;

fn generate_options(random: &mut StdRng) -> MergeOptions {
    let mut choose_size = |sizes: &[usize]| *sizes.choose(random).unwrap();
    MergeOptions {
        window_size_bytes: choose_size(&WINDOW_SIZES),
        task_size_bytes: choose_size(&[1, 700, 200_000, 1 << 30]) as u64,
        log_node_size_bytes: choose_size(&[1, 200, 1_000, 64 << 10]),
        leaf_delta_edits: choose_size(&[0, 2, 64, 64]),
        main_tree: TreeOptions {
            leaf_size_bytes: choose_size(&[1, 150, 400, 2_000]),
            parent_size_bytes: choose_size(&[1, 300, 800, 3_000]),
        },
    }
}

fn generate_key(random: &mut StdRng, inode: InodeNumber) -> Key {
    match random.random_range(0..4) {
        0 => Key::for_inode(inode),
        1 => Key::for_directory_time(inode),
        // Names that are prefixes of each other, and that differ after the first 16 bytes of the key.
        _ => Key::for_entry(inode, &b"sample\0\0.fastq.gz"[..random.random_range(5..10)]),
    }
}

/// Adds the log trees of one round: dense, scattered, and deleting whole ranges.
async fn add_random_log_trees(fixture: &mut Fixture, random: &mut StdRng) {
    for sequence in 1..=*[1, 3, 30].choose(random).unwrap() {
        let first = random.random_range(0..INODE_COUNT);
        let span = *[1, 20, 200, INODE_COUNT].choose(random).unwrap();
        let inodes = first.saturating_sub(span)..first + span;
        let (keys, delete_probability): (Vec<Key>, f64) = if random.random_bool(0.25) {
            let probability = *[0.03, 0.9, 0.99, 1.0].choose(random).unwrap();
            let existing = fixture.model.range(create_key(inodes.start)..create_key(inodes.end));
            (existing.map(|(key, _)| key.clone()).filter(|_| random.random_bool(probability)).collect(), 1.0)
        } else {
            let keys = (0..*[1, 10, 300].choose(random).unwrap()).map(|_| {
                let inode = InodeNumber(random.random_range(inodes.clone()));
                generate_key(random, inode)
            });
            (keys.collect(), *[0.0, 0.3, 1.0].choose(random).unwrap())
        };
        let mut items = BTreeMap::new();
        for key in keys {
            // Directory times are out of commit order, and have ties.
            let is_time = key.kind() == Some(KeyKind::DirectoryTime);
            let sequence = if is_time { random.random_range(1..6) } else { sequence };
            let length = if random.random_bool(0.01) { 900 } else { random.random_range(0..20) };
            let value = match is_time && random.random_bool(0.8) {
                true => DirectoryTimeValue { ctime: sequence, mtime: sequence.into() }.encode(),
                false => Bytes::from(vec![random.random(); length]),
            };
            let value = (!random.random_bool(delete_probability)).then_some(value);
            items.insert(key.clone(), Item { key, sequence, value });
        }
        let items: Vec<_> = items.into_values().collect();
        if items.is_empty() {
            continue;
        }
        let input = fixture.add_log_tree(&items).await;
        let chunks = input.key_ranges.chunks(*[1, 5, 1_000].choose(random).unwrap());
        input.key_ranges = chunks
            .map(|chunk| KeyRange::new(chunk[0].start.clone(), chunk[chunk.len() - 1].end.clone()))
            .collect();
        input.sampled_keys =
            items.iter().filter(|_| random.random_bool(0.02)).map(|item| item.key.clone()).collect();
    }
    fixture.inputs.shuffle(random);
}

/// Removes `spliced` from the key ranges of the inputs, as the leader does for its next plan.
fn subtract_range(fixture: &mut Fixture, spliced: &KeyRange) {
    let sides = [
        KeyRange::new(Key::minimum(), spliced.start.clone()),
        KeyRange::new(spliced.end.clone(), Key::maximum()),
    ];
    for input in &mut fixture.inputs {
        let ranges = input.key_ranges.iter();
        input.key_ranges =
            ranges.flat_map(|range| sides.iter().filter_map(|side| side.intersect(range))).collect();
    }
}

fn verify_plan(fixture: &Fixture, parents: &[ParentPlan], spliced_ranges: &[KeyRange]) {
    let tasks: Vec<_> = parents.iter().flat_map(|parent| &parent.tasks).collect();
    assert!(
        tasks.is_sorted_by(|left, right| left.input_range.end <= right.input_range.start),
        "tasks overlap"
    );
    for task in tasks {
        let overlaps_task =
            |ranges: &[KeyRange]| ranges.iter().any(|range| range.overlaps(&task.input_range));
        assert!(!task.input_range.is_empty() && !overlaps_task(spliced_ranges));
        let inputs = (0..).zip(&fixture.inputs).filter(|(_, input)| overlaps_task(&input.key_ranges));
        assert!(inputs.map(|(index, _)| index).eq(&task.input_indexes), "task lists the wrong inputs");
    }
}

#[tokio::test]
async fn rounds_match_the_model_for_any_window_split_order_and_batching() {
    let (mut intermediate_count, mut shrink_count, mut max_level) = (0, 0, 0);
    let mut edits = Vec::new();
    for seed in list_test_seeds(SEEDS) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(generate_options(random));
        for _ in 0..8 {
            let old_level = fixture.root.map(|root| root.level);
            add_random_log_trees(&mut fixture, random).await;
            while random.random_bool(0.4) {
                intermediate_count += fixture.build_intermediate_trees().await;
            }
            fixture.consumed_item_count = 0;
            let max_batch_size = *[1, 4, 1_000].choose(random).unwrap();
            let mut spliced_ranges = Vec::new();
            let mut pending = fixture.plan_round().await.parents;
            verify_plan(&fixture, &pending, &spliced_ranges);
            while !pending.is_empty() {
                pending.shuffle(random);
                let mut batch =
                    pending.split_off(pending.len().saturating_sub(random.random_range(1..=max_batch_size)));
                batch.sort_by(|left, right| left.input_range.cmp(&right.input_range));
                fixture.merge_parents(&batch, &pending).await;
                for plan in batch {
                    subtract_range(&mut fixture, &plan.input_range);
                    spliced_ranges.push(plan.input_range);
                }
                // A leader change.
                if random.random_bool(0.05) {
                    pending = fixture.plan_round().await.parents;
                    verify_plan(&fixture, &pending, &spliced_ranges);
                }
            }
            assert_eq!(
                fixture.consumed_item_count,
                fixture.inputs.iter().map(|input| input.root.item_count).sum::<u64>()
            );
            fixture.retire_and_verify().await;
            fixture.verify_fill_limits().await;
            edits.extend(fixture.list_edits().await);
            let level = fixture.root.map(|root| root.level);
            shrink_count += usize::from(level < old_level);
            max_level = max_level.max(level.unwrap_or(0));
        }
    }
    assert!(intermediate_count > 0 && shrink_count > 0 && max_level > 4, "the seeds miss a case");
    assert!(
        edits.contains(&LeafEdit::Remove) && edits.contains(&LeafEdit::SetTime(5)),
        "the seeds miss an edit"
    );
}

#[tokio::test]
async fn task_output_is_identical_for_every_window_size() {
    for seed in list_test_seeds(SEEDS) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(generate_options(random));
        for _ in 0..2 {
            add_random_log_trees(&mut fixture, random).await;
            let parents = fixture.plan_round().await.parents;
            for task in parents.iter().flat_map(|parent| &parent.tasks).take(10) {
                let mut outputs = Vec::new();
                for window_size_bytes in WINDOW_SIZES {
                    fixture.options.window_size_bytes = window_size_bytes;
                    let mut leaves = Vec::new();
                    for child in fixture.run_task(task).await {
                        leaves.push((fixture.reader.read_leaf(child.node).await.unwrap(), child.delta));
                    }
                    outputs.push(leaves);
                }
                assert!(outputs.iter().all(|output| *output == outputs[0]));
            }
            fixture.merge_parents(&parents, &[]).await;
            fixture.inputs.clear();
        }
    }
}

async fn create_merged_fixture() -> Fixture {
    let main_tree = TreeOptions { leaf_size_bytes: 200, parent_size_bytes: 400 };
    let mut fixture =
        Fixture::new(MergeOptions { main_tree, ..generate_options(&mut StdRng::seed_from_u64(0)) });
    fixture.add_log_tree(&create_items(5..500, 1, Some(10))).await;
    fixture.run_round().await;
    fixture
}

#[tokio::test]
#[should_panic(expected = "differs from the model")]
async fn checker_detects_a_skipped_input() {
    let mut fixture = create_merged_fixture().await;
    fixture.add_log_tree(&create_items([7], 2, None)).await.key_ranges.clear();
    fixture.run_round().await;
}

#[tokio::test]
#[should_panic(expected = "unreachable blocks")]
async fn checker_detects_a_leaked_block() {
    let mut fixture = create_merged_fixture().await;
    fixture.store.write_block(Bytes::from_static(b"leak")).await.unwrap();
    fixture.retire_and_verify().await;
}

#[tokio::test]
#[should_panic(expected = "underfull leaf")]
async fn checker_detects_underfull_leaves() {
    let mut fixture = create_merged_fixture().await;
    fixture.options.main_tree.leaf_size_bytes *= 5;
    fixture.verify_fill_limits().await;
}

#[tokio::test]
async fn input_below_the_first_key_of_the_main_tree_is_merged() {
    let mut fixture = create_merged_fixture().await;
    fixture.add_log_tree(&create_items([1], 2, Some(10))).await;
    fixture.run_round().await;
}
