//! Random clients whose messages are delayed arbitrarily in both directions, on one thread and on many.
//!
//! A **cell** is one inode. Its version rises with each exclusive grant, and is the contents of its transfers.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use logmerge_format::{ClientId, InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::LockMode::{ConcurrentWrite, Exclusive, Shared};
use logmerge_rpc::messages::{
    ClientReport, Footprint, Grant, ItemRange, Likelihood, LockMode, LockSpec, Prefetch, Release, Revocation,
    ServerLockMessage, ServerShardMessage, Transfer,
};
use logmerge_runtime::simulated::list_test_seeds;
use logmerge_runtime::{Metrics, Settings};
use rand::prelude::*;

use super::{TestStream, create_release};
use crate::locks::partition::PartitionSet;
use crate::locks::{LockRequest, LockStream, LockTable, PARTITION_COUNT};

/// The first and the last share a partition.
const GROUPS: [u64; 5] = [1, 2, 3, 63, 1 + PARTITION_COUNT as u64];
const GROUP_CELL_COUNT: usize = 4;
const CELL_COUNT: usize = GROUPS.len() * GROUP_CELL_COUNT;
const CLIENT_COUNT: usize = 6;

thread_local! {
    static HAS_DELAYS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Called before a partition is locked or a message is sent. Without it, threads hardly ever interleave there.
pub(in crate::locks) fn inject_delay() {
    if HAS_DELAYS.get() && rand::random_bool(0.1) {
        std::thread::sleep(Duration::from_micros(if rand::random_bool(0.05) { 5_000 } else { 1 }));
    }
}

fn get_cell_range(first: usize, last: usize) -> KeyRange {
    let get_inode = |cell| {
        InodeNumber::new(InodeGroup(GROUPS[cell / GROUP_CELL_COUNT]), (cell % GROUP_CELL_COUNT) as u16)
    };
    KeyRange::for_inodes(get_inode(first), get_inode(last))
}

fn iter_cells(range: &KeyRange) -> impl Iterator<Item = usize> {
    (0..CELL_COUNT).filter(|cell| range.overlaps(&get_cell_range(*cell, *cell)))
}

fn generate_lock(random: &mut StdRng) -> LockSpec {
    let first_cell = random.random_range(0..GROUPS.len()) * GROUP_CELL_COUNT;
    let mut bounds: [usize; 4] =
        std::array::from_fn(|_| first_cell + random.random_range(0..GROUP_CELL_COUNT));
    // Wide requests wait for each other, so that only one thread at a time would grant.
    if random.random_bool(0.8) {
        bounds = [bounds[0]; 4];
    }
    bounds.sort();
    LockSpec {
        required: get_cell_range(bounds[1], bounds[2]),
        desired: get_cell_range(bounds[0], bounds[3]),
        mode: [Shared, Shared, ConcurrentWrite, Exclusive][random.random_range(0..4)],
        prefetch: Prefetch {
            absent: None,
            present: random
                .random_bool(0.2)
                .then(|| Footprint { change: Likelihood::High, ..Footprint::default() }),
        },
    }
}

enum Message {
    Request(LockRequest),
    Reclaim(Vec<KeyRange>),
    Release(Release),
}

#[derive(Default)]
struct Cell {
    /// As each client knows its own.
    modes: [Option<LockMode>; CLIENT_COUNT],
    version: u64,
}

struct Model {
    seed: u64,
    table: LockTable,
    cells: [Mutex<Cell>; CELL_COUNT],
    /// Undelivered messages of replaced streams. Any thread delivers them, under this mutex.
    stale_messages: Mutex<VecDeque<(Arc<LockStream>, Message)>>,
    time_millis: AtomicU64,
    checked_transfer_count: AtomicUsize,
}

impl Model {
    fn new(seed: u64) -> Self {
        Self {
            seed,
            table: LockTable::new(
                Default::default(),
                &Settings::default(),
                &Metrics::default(),
                Duration::ZERO,
            ),
            cells: Default::default(),
            stale_messages: Mutex::default(),
            time_millis: 0.into(),
            checked_transfer_count: 0.into(),
        }
    }

    fn connect_clients(&self) -> [Client<'_>; CLIENT_COUNT] {
        std::array::from_fn(|index| {
            let stream = TestStream::new(ClientId(index as u64));
            self.table.replace_client(&stream.lock_stream, ClientReport::default());
            let random = StdRng::seed_from_u64(self.seed * CLIENT_COUNT as u64 + index as u64);
            Client {
                model: self,
                index,
                random,
                stream,
                grant_count: 0,
                unanswered_count: 0,
                sent: VecDeque::new(),
            }
        })
    }

    fn deliver_message(&self, stream: &Arc<LockStream>, message: Message) {
        match message {
            Message::Request(request) => self.table.request_locks(stream, request),
            Message::Reclaim(ranges) => self.table.reclaim_locks(stream, ranges),
            Message::Release(release) => self.table.release_locks(stream, release),
        }
    }

    fn deliver_stale_message(&self) {
        if let Ok(mut stale_messages) = self.stale_messages.try_lock()
            && let Some((stream, message)) = stale_messages.pop_front()
        {
            self.deliver_message(&stream, message);
        }
    }

    /// Delivers messages until none is left, with no tick or reconnection that could hide a lost wake-up. Returns the
    /// number of transfers whose contents were checked.
    fn check_completion(&self, mut clients: [Client; CLIENT_COUNT]) -> usize {
        while let Some(client) =
            clients.iter_mut().find(|client| !client.sent.is_empty() || !client.stream.receiver.is_empty())
        {
            client.receive_message();
            client.deliver_message();
        }
        assert_eq!(clients.map(|client| client.unanswered_count), [0; CLIENT_COUNT], "seed={}", self.seed);
        let end_time = Duration::from_secs(1 << 20);
        let status = self.table.advance_time(end_time);
        assert_eq!((status.waiter_count, status.revocation_times.len()), (0, 0), "seed={}", self.seed);
        (0..CLIENT_COUNT).for_each(|index| self.table.remove_client(ClientId(index as u64)));
        assert_eq!(self.table.advance_time(end_time).range_count, 0, "seed={}", self.seed);
        self.checked_transfer_count.load(Ordering::Relaxed)
    }
}

struct Client<'a> {
    model: &'a Model,
    index: usize,
    random: StdRng,
    stream: TestStream,
    grant_count: u64,
    unanswered_count: usize,
    sent: VecDeque<Message>,
}

impl Client<'_> {
    fn get_mode(&self, cell: usize) -> Option<LockMode> {
        self.model.cells[cell].lock().unwrap().modes[self.index]
    }

    fn update_modes(&self, range: &KeyRange, update: impl Fn(Option<LockMode>) -> Option<LockMode>) {
        for cell in iter_cells(range) {
            let Cell { modes, version } = &mut *self.model.cells[cell].lock().unwrap();
            let mode = update(modes[self.index].take());
            let is_compatible = |other: &LockMode| mode.is_none_or(|mode| mode.is_compatible(*other));
            let seed = self.model.seed;
            assert!(
                modes.iter().flatten().all(is_compatible),
                "seed={seed}, mode={mode:?}, others={modes:?}"
            );
            modes[self.index] = mode;
            *version += u64::from(mode == Some(Exclusive));
        }
    }

    fn build_contents(&self, range: &KeyRange) -> Vec<ItemRange> {
        let version = self.model.cells[iter_cells(range).next().unwrap()].lock().unwrap().version;
        vec![ItemRange {
            keys: range.clone(),
            items: vec![(range.start.clone(), version.to_string().into())],
        }]
    }

    fn send_release(&mut self, release: Release) {
        for (range, retained) in &release.ranges {
            self.update_modes(range, |mode| mode?.restrict_to(*retained));
        }
        self.sent.push_back(Message::Release(release));
    }

    /// Also offers some of the cells that the client may read.
    fn answer_revocation(&mut self, Revocation { revocation_id, desired, retained, .. }: Revocation) {
        let mut release = create_release(Some(revocation_id), self.grant_count, desired, retained);
        let readable = self.list_locks().into_iter().filter(|(_, mode)| mode.includes(Shared));
        for (range, _) in readable.filter(|_| self.random.random_bool(0.5)).collect::<Vec<_>>() {
            let retained = self.random.random_bool(0.5).then_some(Shared);
            let contents = self.build_contents(&range);
            release.ranges.push((range.clone(), retained));
            release.transfers.push(Transfer { range, mode: retained.unwrap_or(Exclusive), contents });
        }
        self.send_release(release);
    }

    fn apply_grant(&mut self, grant: Grant) {
        self.grant_count += 1;
        self.unanswered_count -= 1;
        for contents in grant.transfers.iter().flat_map(|transfer| &transfer.contents) {
            assert_eq!(*contents, self.build_contents(&contents.keys)[0], "seed={}", self.model.seed);
            self.model.checked_transfer_count.fetch_add(1, Ordering::Relaxed);
        }
        let transferred = grant.transfers.into_iter().map(|transfer| (transfer.range, transfer.mode));
        for (range, mode) in grant.locks.into_iter().chain(transferred) {
            self.update_modes(&range, |held| Some(held.map_or(mode, |held| held.union(mode))));
        }
        self.check_held_locks();
    }

    fn receive_message(&mut self) {
        match self.stream.receiver.try_recv() {
            Ok(ServerShardMessage::Lock(ServerLockMessage::Grant(mut grant))) => {
                let revocations = std::mem::take(&mut grant.revocations);
                self.apply_grant(*grant);
                revocations.into_iter().for_each(|revocation| self.answer_revocation(revocation));
            }
            Ok(ServerShardMessage::Lock(ServerLockMessage::Revoke(revocation))) => {
                self.answer_revocation(revocation)
            }
            _ => {}
        }
    }

    fn deliver_message(&mut self) {
        if let Some(message) = self.sent.pop_front() {
            self.model.deliver_message(&self.stream.lock_stream, message);
        }
    }

    /// A lock that the table has lost shows here before another client gets it.
    fn check_held_locks(&self) {
        let had_delays = HAS_DELAYS.replace(false);
        for (range, mode) in self.list_locks() {
            let mut partitions = self.model.table.partitions.lock_set(PartitionSet::default());
            let holders = &partitions.try_add_range(&range).unwrap().holders;
            assert!(holders.is_held(ClientId(self.index as u64), &range, mode), "seed={}", self.model.seed);
        }
        HAS_DELAYS.set(had_delays);
    }

    fn list_locks(&self) -> Vec<(KeyRange, LockMode)> {
        (0..CELL_COUNT).filter_map(|cell| Some((get_cell_range(cell, cell), self.get_mode(cell)?))).collect()
    }

    fn send_request(&mut self) {
        let locks = Vec::from_iter(
            (0..[1, 1, 1, 1, 2, 3][self.random.random_range(0..6)]).map(|_| generate_lock(&mut self.random)),
        );
        let ticket = self.random.random_bool(0.3).then(|| self.random.random_range(0..1000));
        self.unanswered_count += 1;
        self.sent.push_back(match self.random.random_bool(0.1) {
            true => Message::Reclaim(locks.into_iter().map(|lock| lock.required).collect()),
            false => Message::Request(LockRequest {
                spare_range_count: u32::MAX,
                request_id: 1,
                ticket,
                locks,
                is_background: false,
                needs_view: false,
            }),
        });
    }

    fn reconnect(&mut self, report_delay: Duration) {
        let old_stream = std::mem::replace(&mut self.stream, TestStream::new(ClientId(self.index as u64)));
        let stale = self.sent.drain(..).map(|message| (old_stream.lock_stream.clone(), message));
        self.model.stale_messages.lock().unwrap().extend(stale);
        (self.grant_count, self.unanswered_count) = (0, 0);
        let report = ClientReport { locks: self.list_locks(), ..ClientReport::default() };
        std::thread::sleep(report_delay);
        self.model.table.replace_client(&self.stream.lock_stream, report);
    }

    fn run_step(&mut self) {
        let model = self.model;
        let choice = self.random.random_range(0..400);
        // Reconnections and ticks lock every partition, and would get nearly all delays.
        let had_delays = HAS_DELAYS.replace(HAS_DELAYS.get() && choice < 395);
        match choice {
            0..150 => self.receive_message(),
            150..310 => self.deliver_message(),
            310..370 if self.unanswered_count < 3 => self.send_request(),
            370..385 => {
                let mut range = generate_lock(&mut self.random).required;
                if self.random.random() {
                    range = KeyRange::for_group(range.start.group());
                }
                self.send_release(create_release(None, self.grant_count, range, None));
            }
            385..395 => model.deliver_stale_message(),
            395..397 => self.reconnect(Duration::from_micros(had_delays.into())),
            397..400 => {
                let now = Duration::from_millis(model.time_millis.fetch_add(300, Ordering::Relaxed));
                assert_eq!(model.table.advance_time(now).report_conflicts, [].into(), "seed={}", model.seed);
            }
            _ => {}
        }
    }
}

#[test]
fn delayed_messages_never_give_conflicting_locks_and_every_request_is_granted() {
    let run_seed = |seed| {
        let (model, mut random) = (Model::new(seed), StdRng::seed_from_u64(seed));
        let mut clients = model.connect_clients();
        (0..4_000).for_each(|_| clients.choose_mut(&mut random).unwrap().run_step());
        model.check_completion(clients)
    };
    assert!(list_test_seeds(0..200).map(run_seed).sum::<usize>() > 200);
}

/// Runs are short, since only the end of a run shows a request that nothing will evaluate.
#[test]
fn concurrent_threads_never_give_conflicting_locks_and_every_request_is_granted() {
    let run_seed = |seed| {
        let (model, step_count) = (Model::new(seed), AtomicUsize::new(0));
        let mut clients = model.connect_clients();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                HAS_DELAYS.set(true);
                while step_count.fetch_add(1, Ordering::Relaxed) < 10_000 {
                    model.deliver_stale_message();
                    std::thread::sleep(Duration::from_micros(1));
                }
            });
            for client in &mut clients {
                scope.spawn(|| {
                    while step_count.fetch_add(1, Ordering::Relaxed) < 10_000 {
                        HAS_DELAYS.set(true);
                        client.run_step();
                        if client.sent.is_empty()
                            && client.stream.receiver.is_empty()
                            && rand::random_bool(0.1)
                        {
                            std::thread::sleep(Duration::from_micros(1));
                        }
                    }
                });
            }
        });
        model.check_completion(clients)
    };
    let mut checked_transfer_count = 0;
    for seeds in Vec::from_iter(list_test_seeds(0..200)).chunks(8) {
        std::thread::scope(|scope| {
            let runs = Vec::from_iter(seeds.iter().map(|seed| scope.spawn(|| run_seed(*seed))));
            checked_transfer_count += runs.into_iter().map(|run| run.join().unwrap()).sum::<usize>();
        });
    }
    assert!(checked_transfer_count > 0);
}
