//! Prints the bytes and the CPU time that the state machine needs for a commit of `churn`.
//!
//! `cargo run --release -p logmerge-state --example measure_apply [background]`
//!
//! 1,000 clients make 18,000 commits in each simulated second. A commit creates seven files and deletes those whose
//! lifetime has ended. Cuts, retirements, sweeps and the stores' ledger reads happen at their usual intervals.
//! With `background`, the log index is maintained as on a voter that hosts no shard.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hint::black_box;
use std::time::Duration;

use logmerge_format::*;
use logmerge_raft::StateMachine;
use logmerge_rpc::messages::{CommitOutcome, CommitRecord, SegmentWrite};
use logmerge_state::{ClusterState, Command, CutLimit, Limits, Output, StoreSpec, Writer};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENT_COUNT: usize = 1000;
const STORE_COUNT: u64 = 40;
const ENTRY_COMMITS: u64 = 54;
const ENTRY_NANOS: u64 = 3_000_000;
const SECOND_ENTRIES: u64 = 333;
/// 50 ms.
const JOB_ENTRIES: u64 = 17;
const COMMIT_FILES: u64 = 7;
const WARM_UP_SECONDS: u64 = 20;
const MEASURED_SECONDS: u64 = 20;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct File {
    deletion_time: HybridTime,
    directory: InodeNumber,
    inode: InodeNumber,
}

#[derive(Default)]
struct Client {
    inode_count: u16,
    directory: InodeNumber,
    transaction_number: u64,
    /// The active tree and its last block.
    tree: Option<(TreeId, BlockId)>,
    files: BinaryHeap<Reverse<File>>,
}

struct Workload {
    state: ClusterState,
    clients: Vec<Client>,
    random: StdRng,
    time: HybridTime,
    command_bytes: usize,
    /// The number of calls and their CPU time.
    costs: BTreeMap<&'static str, (u32, Duration)>,
}

fn build_entry_key(file: &File) -> Key {
    Key::for_entry(file.directory, format!("output-{}.json", file.inode).as_bytes())
}

impl Workload {
    fn measure_cost<T>(&mut self, name: &'static str, operation: impl FnOnce(&mut ClusterState) -> T) -> T {
        let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time");
        let start_time = get_cpu_time();
        let output = black_box(operation(&mut self.state));
        let (call_count, cpu_time) = self.costs.entry(name).or_default();
        (*call_count, *cpu_time) = (*call_count + 1, *cpu_time + (get_cpu_time() - start_time));
        output
    }

    fn create_file(&mut self, client_index: usize) -> File {
        let client = &mut self.clients[client_index];
        let mut allocate_inode = || {
            client.inode_count += 1;
            InodeNumber::new(InodeGroup(client_index as u64 + 1), client.inode_count)
        };
        let mut inode = allocate_inode();
        if inode.index() % 21 == 1 {
            client.directory = std::mem::replace(&mut inode, allocate_inode());
        }
        let shared_directory = InodeNumber(1 + 256f64.powf(self.random.random()) as u64);
        let directory = if self.random.random_bool(0.1) { shared_directory } else { client.directory };
        File {
            deletion_time: self.time + self.random.random_range(2000..20_000) * 1_000_000,
            directory,
            inode,
        }
    }

    fn build_record(&mut self, client_index: usize) -> Box<CommitRecord> {
        let sequence = self.state.max_sequence() + 1;
        let mut items = BTreeMap::new();
        let mut change_file = |file: &File, ctime: HybridTime| {
            let time_value = DirectoryTimeValue { ctime, mtime: ctime.into() }.encode();
            items.insert(Key::for_directory_time(file.directory), (ctime, Some(time_value)));
            items.extend(
                [Key::for_inode(file.inode), build_entry_key(file)].map(|key| (key, (sequence, None))),
            );
        };
        for _ in 0..COMMIT_FILES {
            let file = self.create_file(client_index);
            change_file(&file, self.time - self.random.random_range(0..55_000_000));
            let is_shared = self.random.random_bool(0.1);
            let deleter_index =
                if is_shared { self.random.random_range(0..CLIENT_COUNT) } else { client_index };
            self.clients[deleter_index].files.push(Reverse(file));
        }
        let client = &mut self.clients[client_index];
        while let Some(Reverse(file)) = client.files.peek().filter(|file| file.0.deletion_time < self.time) {
            change_file(file, file.deletion_time);
            client.files.pop();
        }
        let items =
            Vec::from_iter(items.into_iter().map(|(key, (sequence, value))| Item { key, sequence, value }));

        let tree = client.tree.filter(|(tree_id, _)| *tree_id > self.state.last_finalized_tree_id());
        let BlockId { segment_id, block_index } = tree.map_or_else(
            || {
                let batch =
                    self.state.ledger.allocate_segments(Writer::Client(get_client_id(client_index)), 1);
                BlockId { segment_id: SegmentId(batch.start), block_index: 0 }
            },
            |(_, block_id)| block_id,
        );
        let id = BlockId { segment_id, block_index: block_index + 10 };
        let block = BlockRef { id, length_bytes: 2000, checksum: self.random.random() };
        client.transaction_number += 1;
        Box::new(CommitRecord {
            transaction_number: client.transaction_number,
            base_tree: tree.map(|(tree_id, _)| tree_id),
            root: NodeRef { block, level: 2, item_count: 4000, item_bytes: 700_000, stored_bytes: 700_000 },
            sequence,
            time: self.time,
            summary: CommitSummary::from_items(&items),
            log_writes: vec![SegmentWrite {
                segment_id,
                epoch: 1,
                block_indexes: block_index + 1..id.block_index + 1,
                length_bytes: 30_000,
            }],
            data_writes: Vec::new(),
            released_blocks: Vec::new(),
            sealed_segments: Vec::new(),
            usage_deltas: None,
            last_intent_number: 0,
        })
    }

    fn apply_entry(&mut self, entry_index: u64) {
        let commit_indexes = entry_index * ENTRY_COMMITS..(entry_index + 1) * ENTRY_COMMITS;
        let commits = Vec::from_iter(commit_indexes.map(|commit_index| {
            let client_index = commit_index as usize * 377 % CLIENT_COUNT;
            let record = self.build_record(client_index);
            let root_id = record.root.block.id;
            let command = Command::Commit { client_id: get_client_id(client_index), record };
            (client_index, root_id, postcard::to_vec(&command).expect("encode command"))
        }));
        let outputs = self.measure_cost("commits", |state| {
            let commands =
                commits.iter().map(|commit| postcard::from_bytes(&commit.2).expect("decode command"));
            Vec::from_iter(commands.map(|command| apply_command(state, command)))
        });
        for ((client_index, root_id, encoded_command), output) in commits.into_iter().zip(outputs) {
            let Output::Committed(CommitOutcome::Applied { tree_id }) = output else {
                panic!("output={output:?}")
            };
            self.clients[client_index].tree = Some((tree_id, root_id));
            self.command_bytes += encoded_command.len();
        }
    }

    fn build_views(&mut self) {
        let files = (0..100).filter_map(|_| self.clients.choose(&mut self.random)?.files.peek());
        let ranges = Vec::from_iter(files.map(|file| {
            [KeyRange::for_key(build_entry_key(&file.0)), KeyRange::for_attributes(file.0.inode)]
        }));
        self.measure_cost("100 views", |state| {
            ranges.iter().map(|ranges| state.build_view(ranges, 4096).log_roots.len()).sum::<usize>()
        });
    }

    fn run_entries(&mut self, entry_indexes: std::ops::Range<u64>) {
        let mut store_versions = [self.state.ledger.version(); STORE_COUNT as usize];
        for entry_index in entry_indexes {
            self.time += ENTRY_NANOS;
            // A ledger read holds a clone, which makes the commits meanwhile copy what they change.
            let clone = entry_index.is_multiple_of(4).then(|| self.state.clone_without_log_index());
            self.apply_entry(entry_index);
            self.measure_cost("compactions", |state| {
                while let Some(change) = state.plan_deferred_change() {
                    change(state);
                }
            });
            if entry_index.is_multiple_of(JOB_ENTRIES) {
                self.measure_cost("index jobs", |state| {
                    let mut job = state.start_index_job()?;
                    job.run();
                    state.finish_index_job(&mut job);
                    Some(())
                });
            }
            if let Some(clone) = clone {
                let store_index = entry_index / 4 % STORE_COUNT;
                let version = &mut store_versions[store_index as usize];
                self.measure_cost("ledger read", move |_| {
                    let changes =
                        clone.ledger.read_changes(clone.cluster_map(), StoreId(store_index as u32), *version);
                    *version = changes.expect("the changes are retained").version;
                });
                self.build_views();
            }
            if entry_index.is_multiple_of(3) && self.state.needs_log_index_sweep() {
                apply_command(&mut self.state, Command::SweepLogIndex);
            }
            if entry_index % (10 * SECOND_ENTRIES) == 5 * SECOND_ENTRIES {
                self.measure_cost("cut", |state| apply_command(state, Command::MakeCut));
                self.measure_cost("planner inputs", |state| state.get_merge_inputs(u64::MAX));
            } else if entry_index.is_multiple_of(10 * SECOND_ENTRIES) {
                self.measure_cost("retirement", |state| state.retire_cuts(u64::MAX));
            }
        }
    }
}

fn apply_command(state: &mut ClusterState, command: Command) -> Output {
    state.apply(state.applied_index() + 1, command)
}

fn get_client_id(client_index: usize) -> ClientId {
    ClientId(client_index as u64 + 1)
}

fn main() {
    let mut state = ClusterState::default();
    let stores = (0..STORE_COUNT as u32).map(|index| StoreSpec {
        store_id: StoreId(index),
        address: index.to_string(),
        capacity_bytes: 1 << 40,
        has_blocks: false,
        failure_domain: None,
    });
    apply_command(&mut state, Command::plan_initial_map(stores.collect()));
    let limits = Limits { cut_limit: CutLimit::Bytes(u64::MAX), ..Limits::default() };
    apply_command(&mut state, Command::SetLimits(limits));
    for _ in 0..CLIENT_COUNT {
        apply_command(&mut state, Command::RegisterClient { name: String::new(), lease: Duration::ZERO });
    }
    state.set_background_indexing(std::env::args().nth(1).is_some_and(|mode| mode == "background"));
    let mut workload = Workload {
        state,
        clients: std::iter::repeat_with(Client::default).take(CLIENT_COUNT).collect(),
        random: StdRng::seed_from_u64(1),
        time: 1_800_000_000_000_000_000,
        command_bytes: 0,
        costs: BTreeMap::new(),
    };
    let first_index = WARM_UP_SECONDS * SECOND_ENTRIES;
    workload.run_entries(0..first_index);
    (workload.command_bytes, workload.costs) = Default::default();
    workload.run_entries(first_index..first_index + MEASURED_SECONDS * SECOND_ENTRIES);

    let commit_count = (MEASURED_SECONDS * SECOND_ENTRIES * ENTRY_COMMITS) as u32;
    let checkpoint =
        workload.measure_cost("checkpoint", |state| postcard::to_vec(state).expect("encode state"));
    println!(
        "command_bytes={} index_bytes={} checkpoint_bytes={}",
        workload.command_bytes / commit_count as usize,
        workload.state.get_backlog_status().index_bytes,
        checkpoint.len()
    );
    for (name, (call_count, cpu_time)) in workload.costs {
        println!(
            "{name:<15} {:>9.2?} a call {:>9.2?} a commit",
            cpu_time / call_count,
            cpu_time / commit_count
        );
    }
}
