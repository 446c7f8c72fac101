//! Memory and bytes read when every input overlaps every task, with the default window and task sizes.

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::{BlockError, BlockId, BlockRef, BlockWriter, CommitSummary, SegmentId};
use logmerge_merge::{MergeOptions, PlannedTask, execute_task, plan_intermediate_trees};
use logmerge_runtime::Settings;
use rand::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::fixture::{Fixture, create_items};

const ITEM_BYTES: usize = 128;
const KEY_AND_SEQUENCE_BYTES: usize = 18;
/// Makes items compress about as well as file metadata.
const RANDOM_BYTES: usize = 20;

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().build().unwrap()
}

/// Input `i` holds the keys whose number is `i` modulo `input_count`.
async fn create_fixture(input_count: usize, input_bytes: usize, log_node_size_bytes: usize) -> Fixture {
    let mut fixture =
        Fixture::new(MergeOptions { log_node_size_bytes, ..MergeOptions::from(&Settings::default()) });
    let mut random = SmallRng::seed_from_u64(0);
    for index in 0..input_count as u64 {
        let numbers = (index..).step_by(input_count).take(input_bytes / ITEM_BYTES);
        let mut items = create_items(numbers, 1, None);
        for item in &mut items {
            let mut value = vec![0; ITEM_BYTES - KEY_AND_SEQUENCE_BYTES];
            random.fill_bytes(&mut value[..RANDOM_BYTES]);
            item.value = Some(value.into());
        }
        let input = fixture.add_log_tree(&items).await;
        input.key_ranges[0].end = items[items.len() - 1].key.to_successor();
        input.key_ranges = input.key_ranges[..1].to_vec();
        input.sampled_keys = CommitSummary::from_items(&items).sampled_keys;
        fixture.model.clear();
    }
    fixture
}

struct DiscardingWriter;

#[async_trait]
impl BlockWriter for DiscardingWriter {
    async fn write_block(&mut self, contents: Bytes) -> Result<BlockRef, BlockError> {
        Ok(BlockRef::new(BlockId { segment_id: SegmentId(0), block_index: 0 }, &contents))
    }
}

fn measure_peak_heap_bytes(runtime: &Runtime, fixture: &Fixture, task: &PlannedTask) -> u64 {
    let task = task.to_merge_task(&fixture.inputs.iter().map(|input| input.root).collect::<Vec<_>>());
    let allocations = allocation_counter::measure(|| {
        runtime
            .block_on(execute_task(&fixture.reader, &mut DiscardingWriter, &task, &fixture.options))
            .unwrap();
    });
    allocations.bytes_max
}

/// Runs every task, and returns the bytes read and written for each stored byte of input.
async fn measure_amplification(fixture: &mut Fixture, uses_intermediate_trees: bool) -> (f64, f64) {
    let input_bytes: u64 = fixture.inputs.iter().map(|input| input.root.stored_bytes).sum();
    let item_count: u64 = fixture.inputs.iter().map(|input| input.root.item_count).sum();
    let before = fixture.store.get_counters();
    while uses_intermediate_trees && fixture.build_intermediate_trees().await > 0 {}
    let leaves = fixture.run_parent_tasks(&fixture.plan_round().await.parents[0]).await.leaves;
    assert_eq!(leaves.iter().map(|leaf| leaf.node.item_count).sum::<u64>(), item_count);
    let after = fixture.store.get_counters();
    let to_ratio = |byte_count: u64| byte_count as f64 / input_bytes as f64;
    (to_ratio(after.read_bytes - before.read_bytes), to_ratio(after.written_bytes - before.written_bytes))
}

#[test]
fn task_memory_does_not_depend_on_the_input_count() {
    let runtime = create_runtime();
    for (input_count, leaf_bytes) in [(30, 64 << 10), (3_000, 64 << 10), (30_000, 2 << 10)] {
        let fixture = runtime.block_on(create_fixture(input_count, leaf_bytes, leaf_bytes));
        let plan = runtime.block_on(fixture.plan_round());
        let direct_task = &plan.parents[0].tasks[0];
        assert_eq!(direct_task.input_indexes.len(), input_count as u64);
        let intermediate_tasks = plan_intermediate_trees(&plan, &fixture.inputs, u64::MAX, &fixture.options);
        for task in intermediate_tasks.first().into_iter().chain([direct_task]) {
            let peak_bytes = measure_peak_heap_bytes(&runtime, &fixture, task);
            assert!(peak_bytes < 14 << 20, "input_count={input_count}, peak_bytes={peak_bytes}");
        }
    }
}

#[tokio::test]
async fn bytes_read_stay_linear_when_every_input_overlaps_every_task() {
    let mut fixture = create_fixture(1_000, 64 << 10, 64 << 10).await;
    let (read_ratio, _) = measure_amplification(&mut fixture, true).await;
    assert!(read_ratio < 4.0, "read_ratio={read_ratio}");
}

#[test]
#[ignore = "prints the table in journal/merge-window.md; run with --release --nocapture"]
fn compare_window_passes_with_intermediate_trees() {
    let runtime = create_runtime();
    println!(
        "| Inputs | Input KiB | Node KiB | Tasks | Intermediate | Read | Written | Seconds | Peak MiB |"
    );
    let cases = [
        (30, 64, 64),
        (300, 64, 64),
        (3_000, 64, 64),
        (10_000, 64, 64),
        (3_000, 64, 4),
        (10_000, 64, 4),
        (600, 1024, 4),
    ];
    for (input_count, input_kib, node_kib) in cases {
        for uses_intermediate_trees in [false, true] {
            let mut fixture = runtime.block_on(create_fixture(input_count, input_kib << 10, node_kib << 10));
            let plan = runtime.block_on(fixture.plan_round());
            let space_bytes = if uses_intermediate_trees { u64::MAX } else { 0 };
            let first_tasks = plan_intermediate_trees(&plan, &fixture.inputs, space_bytes, &fixture.options);
            let tasks = &plan.parents[0].tasks;
            let peak_bytes =
                measure_peak_heap_bytes(&runtime, &fixture, first_tasks.first().unwrap_or(&tasks[0]));
            let start_time = std::time::Instant::now();
            let (read_ratio, write_ratio) =
                runtime.block_on(measure_amplification(&mut fixture, uses_intermediate_trees));
            println!(
                "| {input_count} | {input_kib} | {node_kib} | {} | {} | {read_ratio:.2} | {write_ratio:.2} | {:.2} | {:.1} |",
                tasks.len(),
                first_tasks.len(),
                start_time.elapsed().as_secs_f64(),
                peak_bytes as f64 / f64::from(1 << 20),
            );
        }
    }
}
