//! Prints the size of the log index and the time of commits and views, at backlogs of 30 to 10,000 trees.
//!
//! `cargo run --release -p logmerge-state --example measure_log_index`
//!
//! Up to 600 clients commit in turn. Each tree has 20 commits of 200 new files, which go either to private
//! directories of 20 files or all to one shared directory.

use std::hint::black_box;
use std::time::{Duration, Instant};

use logmerge_format::*;
use logmerge_raft::StateMachine;
use logmerge_rpc::messages::{CommitOutcome, CommitRecord, SegmentWrite};
use logmerge_state::{ClusterState, Command, Output, StoreSpec, Writer};
use rand::prelude::*;

const CLIENT_COUNT: u64 = 600;
const COMMITS_PER_TREE: u16 = 20;
const FILES_PER_COMMIT: u16 = 200;
const FILES_PER_TREE: u16 = COMMITS_PER_TREE * FILES_PER_COMMIT;
const FILES_PER_DIRECTORY: u16 = 20;
const VIEW_COUNT: u32 = 100_000;

fn measure_time<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (black_box(operation()), start_time.elapsed())
}

fn get_inode(tree_id: u64, file_index: u16) -> InodeNumber {
    InodeNumber::new(InodeGroup(tree_id), file_index)
}

struct Workload {
    state: ClusterState,
    is_shared: bool,
    tree_count: u64,
}

impl Workload {
    fn apply_command(&mut self, command: Command) -> (Output, Duration) {
        measure_time(|| {
            let output = self.state.apply(self.state.applied_index() + 1, command);
            while let Some(change) = self.state.plan_deferred_change() {
                change(&mut self.state);
            }
            output
        })
    }

    fn get_directory(&self, tree_id: u64, file_index: u16) -> InodeNumber {
        if self.is_shared {
            InodeNumber::ROOT
        } else {
            get_inode(tree_id, file_index - file_index % FILES_PER_DIRECTORY)
        }
    }

    fn build_entry_key(&self, tree_id: u64, file_index: u16) -> Key {
        Key::for_entry(self.get_directory(tree_id, file_index), format!("{tree_id}-{file_index}").as_bytes())
    }

    fn commit_files(&mut self, tree_id: u64, segment_id: SegmentId, commit_index: u16) -> Duration {
        let sequence = self.state.max_sequence() + 1;
        let file_indexes = commit_index * FILES_PER_COMMIT..(commit_index + 1) * FILES_PER_COMMIT;
        let mut keys = Vec::from_iter(file_indexes.flat_map(|index| {
            let time_key = Key::for_directory_time(self.get_directory(tree_id, index));
            [Key::for_inode(get_inode(tree_id, index)), self.build_entry_key(tree_id, index), time_key]
        }));
        keys.sort();
        keys.dedup();
        let items = Vec::from_iter(keys.into_iter().map(|key| Item {
            key,
            sequence,
            value: Some(DirectoryTimeValue::for_modification(sequence).encode()),
        }));
        let block_index = commit_index.into();
        let block = BlockRef::new(BlockId { segment_id, block_index }, &[0]);
        let record = Box::new(CommitRecord {
            transaction_number: (tree_id - 1) / CLIENT_COUNT * u64::from(COMMITS_PER_TREE)
                + u64::from(commit_index)
                + 1,
            base_tree: (commit_index > 0).then_some(TreeId(tree_id)),
            root: NodeRef { block, level: 0, item_count: 1, item_bytes: 1, stored_bytes: 1 },
            sequence,
            time: sequence,
            summary: CommitSummary::from_items(&items),
            log_writes: vec![SegmentWrite {
                segment_id,
                epoch: 1,
                block_indexes: block_index..block_index + 1,
                length_bytes: 1,
            }],
            data_writes: Vec::new(),
            released_blocks: Vec::new(),
            sealed_segments: Vec::new(),
            usage_deltas: None,
            last_intent_number: 0,
        });
        let (output, duration) =
            self.apply_command(Command::Commit { client_id: get_client_id(tree_id), record });
        assert_eq!(output, Output::Committed(CommitOutcome::Applied { tree_id: TreeId(tree_id) }));
        duration
    }

    /// Returns the median time of the last cut's commits, and the time of the slowest cut.
    fn build_backlog(&mut self) -> (Duration, Duration) {
        let store = StoreSpec {
            store_id: StoreId(0),
            address: String::new(),
            capacity_bytes: 1 << 40,
            has_blocks: false,
            failure_domain: None,
        };
        self.apply_command(Command::plan_initial_map(vec![store]));
        for _ in 0..CLIENT_COUNT {
            self.apply_command(Command::RegisterClient { name: String::new(), lease: Default::default() });
        }
        let (mut commit_times, mut cut_time) = (Vec::new(), Duration::ZERO);
        for tree_ids in Vec::from_iter(1..=self.tree_count).chunks(CLIENT_COUNT as usize) {
            let batches = Vec::from_iter(
                tree_ids
                    .iter()
                    .map(|id| self.state.ledger.allocate_segments(Writer::Client(get_client_id(*id)), 1)),
            );
            commit_times.clear();
            for commit_index in 0..COMMITS_PER_TREE {
                for (tree_id, batch) in tree_ids.iter().zip(&batches) {
                    commit_times.push(self.commit_files(*tree_id, SegmentId(batch.start), commit_index));
                }
            }
            cut_time = cut_time.max(self.apply_command(Command::MakeCut).1);
        }
        commit_times.sort();
        (commit_times[commit_times.len() / 2], cut_time)
    }

    /// Returns the mean time of a view of a random file.
    fn measure_views(&self, build_range: impl Fn(u64, u16) -> KeyRange) -> Duration {
        let mut random = StdRng::seed_from_u64(1);
        let ranges = Vec::from_iter((0..VIEW_COUNT).map(|_| {
            [build_range(random.random_range(1..=self.tree_count), random.random_range(0..FILES_PER_TREE))]
        }));
        let ((), duration) = measure_time(|| {
            ranges.iter().for_each(|range| {
                assert!(
                    !self
                        .state
                        .build_view(range, logmerge_runtime::Settings::default().view_names)
                        .log_roots
                        .is_empty()
                )
            })
        });
        duration / VIEW_COUNT
    }

    fn print_measurements(mut self) {
        let (commit, cut) = self.build_backlog();
        let file_count = (self.tree_count * u64::from(FILES_PER_TREE)) as f64;
        let bytes_per_file = self.state.get_backlog_status().index_bytes as f64 / file_count;
        let name_view =
            self.measure_views(|tree_id, index| KeyRange::for_key(self.build_entry_key(tree_id, index)));
        let inode_view =
            self.measure_views(|tree_id, index| KeyRange::for_attributes(get_inode(tree_id, index)));
        let (_, inputs) = measure_time(|| self.state.get_merge_inputs(u64::MAX));
        let (checkpoint_bytes, checkpoint) =
            measure_time(|| postcard::to_vec(&self.state).expect("encode state").len());
        let ((), retire) = measure_time(|| self.state.retire_cuts(u64::MAX));
        let mut sweep_times = Vec::new();
        while self.state.needs_log_index_sweep() {
            sweep_times.push(self.apply_command(Command::SweepLogIndex).1);
        }
        sweep_times.sort();
        let (sweep_steps, sweep_p99) = (sweep_times.len(), sweep_times[sweep_times.len() * 99 / 100]);
        println!(
            "shared={} trees={} bytes_per_file={bytes_per_file:.1} commit={commit:.0?} name_view={name_view:.1?} \
             inode_view={inode_view:.1?} cut={cut:.1?} inputs={inputs:.0?} retire={retire:.1?} \
             sweep_steps={sweep_steps} sweep_p99={sweep_p99:.1?} checkpoint={checkpoint:.0?} \
             checkpoint_bytes={checkpoint_bytes}",
            self.is_shared, self.tree_count
        );
    }
}

fn get_client_id(tree_id: u64) -> ClientId {
    ClientId((tree_id - 1) % CLIENT_COUNT + 1)
}

fn main() {
    for is_shared in [false, true] {
        for tree_count in [30, 300, 3000, 10_000] {
            Workload { state: ClusterState::default(), is_shared, tree_count }.print_measurements();
        }
    }
}
