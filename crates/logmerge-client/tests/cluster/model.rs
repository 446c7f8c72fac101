//! Concurrent random operations on several clients, compared with one map.
//!
//! An operation takes effect in the poll that completes it, and the runtime has one thread. Comparing and
//! updating the model right after that poll therefore checks linearizability.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::future::join_all;
use logmerge_format::{EntryValue, FixedValue, HybridTime, KeyKind, KeyRange};
use logmerge_runtime::ByteSize;
use logmerge_runtime::simulated::list_test_seeds;
use logmerge_testkit::NodeId;
use logmerge_testkit::Scheduler;
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use super::*;

const CLIENT_COUNT: usize = 4;
const TASKS_PER_CLIENT: usize = 3;
const OPERATIONS_PER_TASK: usize = 250;
const NAME_COUNT: u32 = 40;
const CHUNK_COUNT: u64 = 4;

#[derive(Clone, Debug)]
enum Step {
    Get(Key),
    Write(Key, Option<Bytes>),
    Scan(KeyRange, usize),
    ScanChunks(InodeNumber),
    Touch(InodeNumber),
    GetTime(InodeNumber),
    SetTime(InodeNumber),
}

#[derive(Debug, PartialEq)]
enum Output {
    Value(Option<Bytes>),
    Items(Vec<(Key, Bytes)>),
    Chunks(Vec<(u64, usize)>),
    Time(HybridTime),
}

fn parse_chunk_key(key: &Key) -> Option<(InodeNumber, u64)> {
    let fields = key.parse_fields().filter(|fields| fields.kind == KeyKind::Data)?;
    Some((fields.inode, fields.parse_numeric_suffix()?))
}

fn run_step(operation: &mut Operation<'_>, step: &Step) -> Result<Output, Blocked> {
    Ok(match step.clone() {
        Step::Get(key) => Output::Value(match parse_chunk_key(&key) {
            Some((inode, index)) => operation.read_chunk(inode, index)?,
            None => operation.get(&key, LockMode::Shared)?,
        }),
        Step::Write(key, value) => {
            match (parse_chunk_key(&key), value) {
                (_, None) => operation.delete(key)?,
                (Some((inode, index)), Some(contents)) => operation.write_chunk(inode, index, contents)?,
                (None, Some(value)) => operation.put(key, value)?,
            }
            Output::Value(None)
        }
        Step::Scan(range, limit) => Output::Items(operation.scan(&range, LockMode::Shared, limit)?),
        Step::ScanChunks(inode) => Output::Chunks(operation.scan_chunks(inode, 0..u64::MAX, usize::MAX)?),
        Step::Touch(directory) => {
            operation.touch_directory(directory)?;
            Output::Time(operation.read_clock())
        }
        Step::GetTime(directory) => {
            Output::Time(operation.get_directory_time(directory)?.map_or(0, |time| time.ctime))
        }
        Step::SetTime(directory) => {
            operation.set_directory_mtime(directory, 0.into())?;
            run_step(operation, &Step::GetTime(directory))?
        }
    })
}

#[derive(Default)]
struct DirectoryTimes {
    newest: HybridTime,
    /// The newest time that each client has written, or that any has set exclusively.
    lower_bounds: [HybridTime; CLIENT_COUNT],
}

#[derive(Default)]
struct Model {
    items: BTreeMap<Key, Bytes>,
    times: BTreeMap<InodeNumber, DirectoryTimes>,
    inodes: Vec<InodeNumber>,
    /// Each written key, with its previous value.
    undo_log: Vec<(Key, Option<Bytes>)>,
}

impl Model {
    fn generate_step(&self, random: &mut StdRng) -> Step {
        let directory = self.inodes[random.random_range(0..CLIENT_COUNT)];
        let inode = self.inodes[self.inodes.len().saturating_sub(random.random_range(1..24))];
        let name = format!("name-{}", random.random_range(0..NAME_COUNT));
        let entry_key = Key::for_entry(directory, name.as_bytes());
        let key = match random.random_range(0..7) {
            0 => Key::for_inode(inode),
            1 => Key::for_xattr(directory, &name.as_bytes()[..6]),
            2..4 => Key::for_data(inode, random.random_range(0..CHUNK_COUNT)),
            _ => entry_key.clone(),
        };
        let entries_end = KeyRange::for_kind(directory, KeyKind::DirectoryEntry).end;
        match random.random_range(0..100) {
            0..30 => Step::Get(key),
            // A real entry makes the holder transfer the inode together with the name.
            30..40 => {
                let entry = EntryValue { inode: inode.0, file_type: *[4, 8, 8].choose(random).unwrap() };
                Step::Write(entry_key, Some(entry.encode()))
            }
            40..58 => Step::Write(
                key,
                Some(random.random::<u32>().to_string().repeat(random.random_range(1..8)).into()),
            ),
            58..74 => Step::Write(key, None),
            74..77 => Step::Scan(KeyRange::new(entry_key, entries_end), random.random_range(1..30)),
            77..80 => {
                let kind = *[KeyKind::DirectoryEntry, KeyKind::Xattr].choose(random).unwrap();
                Step::Scan(KeyRange::for_kind(directory, kind), usize::MAX)
            }
            80..83 => Step::ScanChunks(inode),
            83..93 => Step::Touch(directory),
            93 if directory == self.inodes[0] => Step::SetTime(directory),
            _ => Step::GetTime(directory),
        }
    }

    fn iter_range(&self, range: KeyRange) -> impl Iterator<Item = (Key, Bytes)> {
        self.items.range(range.start..range.end).map(|(key, value)| (key.clone(), value.clone()))
    }

    /// Returns the expected output.
    fn apply_step(&mut self, client_index: usize, step: Step, actual: &Output) -> Output {
        let actual_time = if let Output::Time(time) = actual { *time } else { 0 };
        match step {
            Step::Get(key) => Output::Value(self.items.get(&key).cloned()),
            Step::Write(key, value) => {
                self.undo_log.push((key.clone(), self.items.remove(&key)));
                self.items.extend(value.map(|value| (key, value)));
                Output::Value(None)
            }
            Step::Scan(range, limit) => Output::Items(self.iter_range(range).take(limit).collect()),
            Step::ScanChunks(inode) => {
                let chunks = self.iter_range(KeyRange::for_kind(inode, KeyKind::Data));
                Output::Chunks(
                    chunks
                        .map(|(key, contents)| (parse_chunk_key(&key).unwrap().1, contents.len()))
                        .collect(),
                )
            }
            Step::Touch(directory) | Step::SetTime(directory) => {
                let times = self.times.entry(directory).or_default();
                times.newest = times.newest.max(actual_time);
                times.lower_bounds[client_index] = actual_time;
                Output::Time(if matches!(step, Step::SetTime(_)) { times.newest } else { actual_time })
            }
            Step::GetTime(directory) => {
                Output::Time(actual_time.min(self.times.entry(directory).or_default().newest))
            }
        }
    }
}

/// A listing may be read from a detached listing, so it must equal the model at some moment of the call.
async fn check_listing(client: &Client, model: &RefCell<Model>, directory_index: usize) {
    let range = KeyRange::for_kind(model.borrow().inodes[directory_index], KeyKind::DirectoryEntry);
    let write_count = model.borrow().undo_log.len();
    let mut state = Default::default();
    let listing = client.list_entries(&range, usize::MAX, &mut state, |_| Ok::<_, ClientError>(()));
    let actual = BTreeMap::from_iter(timeout(OPERATION_TIMEOUT, listing).await.unwrap().unwrap().items);
    let model = model.borrow();
    let mut expected = BTreeMap::from_iter(model.iter_range(range.clone()));
    let mut writes = model.undo_log[write_count..].iter().filter(|(key, _)| range.contains(key));
    while actual != expected
        && let Some((key, previous)) = writes.next_back()
    {
        expected.remove(key);
        expected.extend(previous.clone().map(|value| (key.clone(), value)));
    }
    assert_eq!(actual, expected, "listing matches no state of the model");
}

async fn run_task(client: &Client, client_index: usize, model: &RefCell<Model>, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..OPERATIONS_PER_TASK {
        match random.random_range(0..100) {
            0..3 => {
                let inode = run_operation(client, |operation| operation.allocate_inode()).await;
                assert!(!model.borrow().inodes.contains(&inode), "inode allocated twice (inode={inode})");
                model.borrow_mut().inodes.push(inode);
            }
            3..6 => drop(client.commit().await.unwrap()),
            7..11 => check_listing(client, model, random.random_range(0..CLIENT_COUNT)).await,
            6 => sleep(Duration::from_millis(random.random_range(0..3000))).await,
            _ => {}
        }
        let steps: Vec<_> =
            (0..random.random_range(1..4)).map(|_| model.borrow().generate_step(&mut random)).collect();
        let lower_bounds: BTreeMap<_, _> = model
            .borrow()
            .times
            .iter()
            .map(|(directory, times)| (*directory, times.lower_bounds[client_index]))
            .collect();
        let declares_keys = random.random_bool(0.5);
        let operation = run_operation(client, |operation| {
            for step in steps.iter().filter(|_| declares_keys) {
                match step {
                    Step::Get(key) => operation.declare_read(key, LockMode::Shared),
                    Step::Write(key, _) => operation.declare_lock(key, LockMode::Exclusive),
                    _ => {}
                }
            }
            steps.iter().map(|step| run_step(operation, step)).collect::<Result<Vec<_>, _>>()
        });
        let is_cancelled = random.random_bool(0.05);
        let limit =
            if is_cancelled { Duration::from_millis(random.random_range(0..30)) } else { Duration::MAX };
        let Ok(outputs) = timeout(limit, operation).await else { continue };
        for (step, actual) in steps.iter().zip(outputs) {
            let expected = model.borrow_mut().apply_step(client_index, step.clone(), &actual);
            assert_eq!(actual, expected, "task_seed={seed}, client_index={client_index}, step={step:?}");
            if let (Step::GetTime(directory), Output::Time(time)) = (step, actual) {
                assert!(
                    Some(&time) >= lower_bounds.get(directory),
                    "own directory time is lost (task_seed={seed})"
                );
            }
        }
    }
}

async fn inject_faults(cluster: &TestCluster, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    loop {
        sleep(Duration::from_millis(random.random_range(100..1500))).await;
        match random.random_range(0..8) {
            0 => cluster.restart_node(cluster.wait_for_leader().await).await,
            1 => cluster.restart_node(NodeId::Store(random.random_range(0..3))).await,
            _ => cluster
                .network()
                .reset_connections(&format!("client-{}", random.random_range(0..CLIENT_COUNT))),
        }
        cluster.wait_until_healthy().await;
    }
}

async fn compare_with_model(seed: u64, has_faults: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut choose = |values: &[u64]| *values.choose(&mut random).unwrap();
    let settings = Settings {
        commit_interval: Duration::from_millis(choose(&[20, 2000])),
        merge_interval: Duration::from_millis(choose(&[100, 2000])),
        dirty_limit: ByteSize(choose(&[1, 1 << 20])),
        item_cache_size: ByteSize(choose(&[0, 8 << 10, 1 << 20])),
        block_cache_size: ByteSize(choose(&[0, 1 << 20])),
        lock_cache_ranges: choose(&[0, 1000]) as usize,
        view_names: choose(&[2, 4096]) as usize,
        direct_session_limit: 0,
        relay_request_rate: 0,
        rebalance_message_rate: 0,
        relay_sessions: seed % 4 == 3,
        inline_data_limit: ByteSize(30),
        log_tree_limit: ByteSize::kib(16),
        log_node_size: ByteSize(512),
        main_leaf_size: ByteSize(512),
        main_parent_size: ByteSize(512),
        ..Settings::default()
    };
    println!("seed={seed}, has_faults={has_faults}, settings={settings:?}");
    let options = ClusterOptions { seed, settings, ..ClusterOptions::default() };
    let (cluster, clients) = start_with_options::<CLIENT_COUNT>(options).await;
    let inodes =
        join_all(clients.iter().map(|client| run_operation(client, |operation| operation.allocate_inode())))
            .await;
    let model = RefCell::new(Model { inodes, ..Model::default() });
    let tasks = (0..CLIENT_COUNT * TASKS_PER_CLIENT).map(|index| {
        run_task(&clients[index % CLIENT_COUNT], index % CLIENT_COUNT, &model, seed * 100 + index as u64)
    });
    tokio::select! {
        biased;
        _ = join_all(tasks) => {}
        () = inject_faults(&cluster, seed), if has_faults => {}
    }
    for node in cluster.list_nodes().into_iter().filter(|node| !cluster.is_running(*node)) {
        cluster.start_node(node).await;
    }
    assert!(clients.iter().any(|client| get_counter(client, "client_snapshot_scans") > 0));
    for client in &clients {
        client.close().await.unwrap();
        assert_eq!(get_counter(client, "client_fences"), 0);
        assert_ne!(get_counter(client, "client_early_releases"), 0);
    }

    let verifier = connect_client(&cluster, BacklogPolicy::Block).await;
    for (key, value) in model.into_inner().items {
        let actual = run_operation(&verifier, |operation| run_step(operation, &Step::Get(key.clone()))).await;
        assert_eq!(actual, Output::Value(Some(value)), "seed={seed}, key={key}");
        run_operation(&verifier, |operation| operation.delete(key.clone())).await;
    }
    verifier.close().await.unwrap();
    assert_no_leaked_blocks(&cluster).await;
    assert_eq!(
        cluster.get_status().await.main_tree.items,
        CLIENT_COUNT as u64,
        "only directory times remain"
    );
}

#[test]
fn concurrent_operations_match_the_model() {
    for seed in list_test_seeds(1..5) {
        Scheduler::run_main(seed, move |_| compare_with_model(2 * seed, false));
    }
}

#[test]
fn concurrent_operations_match_the_model_through_failovers() {
    for seed in list_test_seeds(1..5) {
        Scheduler::run_main(seed, move |_| compare_with_model(2 * seed + 1, true));
    }
}
