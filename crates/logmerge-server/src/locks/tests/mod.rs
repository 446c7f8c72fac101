mod model;
mod unpublished;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{ClientId, EntryValue, FixedValue, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::LockMode::{ConcurrentWrite, Exclusive, Shared};
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, ClientReport, Footprint, Grant, ItemRange, Likelihood, LockMode, LockSpec,
    Prefetch, Release, Revocation, ServerAdvisoryMessage, ServerLockMessage, ServerShardMessage, Transfer,
};
use logmerge_runtime::{Metrics, Settings};
use tokio::sync::mpsc;

pub(super) use self::model::inject_delay;
use super::contention::CONTENDED_WRITER_CHANGES;
use super::{AdvisoryTable, LockRequest, LockStream, LockTable};

const DIRECTORY: InodeNumber = InodeNumber(1 << 16);
const FILE: InodeNumber = InodeNumber(2 << 16);

struct TestStream {
    lock_stream: Arc<LockStream>,
    receiver: mpsc::UnboundedReceiver<ServerShardMessage>,
    _sender: mpsc::UnboundedSender<ServerShardMessage>,
}

impl TestStream {
    fn new(client_id: ClientId) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { lock_stream: Arc::new(LockStream::new(client_id, &sender)), receiver, _sender: sender }
    }
}

struct TestTable {
    locks: LockTable,
    streams: BTreeMap<u64, TestStream>,
}

impl TestTable {
    fn replace_client(&mut self, client: u64, report: ClientReport) {
        let stream = TestStream::new(ClientId(client));
        self.locks.replace_client(&stream.lock_stream, report);
        self.streams.insert(client, stream);
    }

    fn get_stream(&self, client: u64) -> &Arc<LockStream> {
        &self.streams[&client].lock_stream
    }

    fn release_locks(&self, ClientId(client): ClientId, release: Release) {
        self.locks.release_locks(self.get_stream(client), release);
    }
}

/// The clients 0 to 99 are connected.
fn create_table() -> TestTable {
    let locks = LockTable::new(Default::default(), &Settings::default(), &Metrics::default(), Duration::ZERO);
    let mut table = TestTable { locks, streams: BTreeMap::new() };
    (0..100).for_each(|client| table.replace_client(client, ClientReport::default()));
    table
}

fn specify_exact(range: KeyRange, mode: LockMode) -> LockSpec {
    LockSpec { required: range.clone(), desired: range, mode, prefetch: Prefetch::default() }
}

fn specify_name(name: &str, mode: LockMode) -> LockSpec {
    let required = KeyRange::for_key(Key::for_entry(DIRECTORY, name.as_bytes()));
    LockSpec {
        desired: KeyRange::for_kind(DIRECTORY, KeyKind::DirectoryEntry),
        ..specify_exact(required, mode)
    }
}

fn specify_time(mode: LockMode) -> LockSpec {
    specify_exact(KeyRange::for_kind(DIRECTORY, KeyKind::DirectoryTime), mode)
}

fn specify_file(mode: LockMode) -> LockSpec {
    specify_exact(KeyRange::for_attributes(FILE), mode)
}

#[derive(Default)]
struct Events {
    grants: Vec<(u64, Box<Grant>)>,
    revocations: Vec<(u64, Revocation)>,
    probed_clients: Vec<(u64, logmerge_rpc::messages::WriterProbe)>,
}

impl Events {
    fn get_granted_clients(&self) -> Vec<u64> {
        self.grants.iter().map(|grant| grant.0).collect()
    }
}

fn take_events(table: &mut TestTable) -> Events {
    let mut events = Events::default();
    for (&client, stream) in &mut table.streams {
        while let Ok(message) = stream.receiver.try_recv() {
            match message {
                ServerShardMessage::Lock(ServerLockMessage::Grant(grant)) => {
                    events.grants.push((client, grant))
                }
                ServerShardMessage::Lock(ServerLockMessage::ProbeWriter { probe, .. }) => {
                    events.probed_clients.push((client, probe))
                }
                ServerShardMessage::Lock(ServerLockMessage::Revoke(revocation)) => {
                    events.revocations.push((client, revocation))
                }
                _ => {}
            }
        }
    }
    events
}

fn request_locks(table: &mut TestTable, client: u64, ticket: Option<u64>, locks: Vec<LockSpec>) -> Events {
    table.locks.request_locks(
        table.get_stream(client),
        LockRequest {
            request_id: 0,
            ticket,
            locks,
            is_background: false,
            needs_view: false,
            spare_range_count: u32::MAX,
        },
    );
    take_events(table)
}

fn create_release(
    revocation_id: Option<u64>,
    grant_count: u64,
    range: KeyRange,
    retained: Option<LockMode>,
) -> Release {
    Release { revocation_id, grant_count, ranges: vec![(range, retained)], ..Release::default() }
}

fn answer_revocations(table: &mut TestTable, events: Events) -> Events {
    for (client, Revocation { revocation_id, required, retained, .. }) in events.revocations {
        table.release_locks(
            ClientId(client),
            create_release(Some(revocation_id), u64::MAX, required, retained),
        );
    }
    take_events(table)
}

#[test]
fn idle_directory_is_granted_whole_and_a_busy_one_by_name() {
    let mut table = create_table();
    let first = request_locks(&mut table, 1, None, vec![specify_name("a", Exclusive)]);
    assert_eq!(first.grants[0].1.locks, [(specify_name("a", Exclusive).desired, Exclusive)]);
    let second = request_locks(&mut table, 2, None, vec![specify_name("b", Exclusive)]);
    let second = answer_revocations(&mut table, second);
    assert_eq!(second.grants[0].1.locks, [(specify_name("b", Exclusive).required, Exclusive)]);
}

#[test]
fn reader_does_not_pass_a_waiting_writer() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Shared)]);
    let writer = request_locks(&mut table, 2, None, vec![specify_file(Exclusive)]);
    assert!(request_locks(&mut table, 3, None, vec![specify_file(Shared)]).grants.is_empty());
    let events = answer_revocations(&mut table, writer);
    assert_eq!(events.get_granted_clients(), [2]);
    assert_eq!(answer_revocations(&mut table, events).get_granted_clients(), [3]);
}

#[test]
fn waiting_request_of_a_closed_stream_is_not_granted() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Shared)]);
    let writer = request_locks(&mut table, 2, None, vec![specify_file(Exclusive)]);
    table.get_stream(2).close();
    assert!(answer_revocations(&mut table, writer).grants.is_empty());
}

#[test]
fn operation_keeps_its_name_while_it_requests_the_inode_under_its_ticket() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Exclusive)]);
    let ticket = request_locks(&mut table, 2, None, vec![specify_name("a", Shared)]).grants[0].1.ticket;
    let replacement = request_locks(&mut table, 1, None, vec![specify_name("a", Exclusive)]);
    let lookup =
        request_locks(&mut table, 2, Some(ticket), vec![specify_name("a", Shared), specify_file(Shared)]);
    assert!(answer_revocations(&mut table, replacement).grants.is_empty());
    assert_eq!(answer_revocations(&mut table, lookup).get_granted_clients(), [2]);
}

#[test]
fn request_for_a_silent_holder_stops_delaying_other_keys() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Exclusive)]);
    request_locks(&mut table, 2, None, vec![specify_name("a", Exclusive), specify_file(Exclusive)]);
    assert!(request_locks(&mut table, 3, None, vec![specify_name("a", Shared)]).grants.is_empty());
    table.locks.advance_time(Duration::from_secs(1));
    assert_eq!(take_events(&mut table).get_granted_clients(), [3]);
}

#[test]
fn contended_directory_time_is_read_unlocked_until_its_writers_stop() {
    let mut table = create_table();
    let writer_count = CONTENDED_WRITER_CHANGES + 2;
    for client in 0..writer_count {
        let events = request_locks(&mut table, client, None, vec![specify_time(ConcurrentWrite)]);
        answer_revocations(&mut table, events);
    }
    let answer_probes = |table: &mut TestTable, events: &Events, writing_count| {
        for (index, &(client, probe)) in events.probed_clients.iter().enumerate() {
            table.locks.record_probe_answer(table.get_stream(client), probe, index < writing_count);
        }
        take_events(table)
    };
    let first_query = request_locks(&mut table, 98, None, vec![specify_time(Shared)]);
    assert!(request_locks(&mut table, 99, None, vec![specify_time(Shared)]).grants.is_empty());
    let second_query = answer_probes(&mut table, &first_query, 4);
    assert_eq!(second_query.get_granted_clients(), [98]);
    assert_eq!(second_query.grants[0].1.unlocked_times, [DIRECTORY]);
    assert_eq!((second_query.probed_clients.len(), second_query.revocations.len()), (4, 0));

    // Nobody answers the first round. In the second, only one client is writing.
    table.locks.advance_time(Duration::from_millis(300));
    let second_round = take_events(&mut table);
    assert_eq!(answer_probes(&mut table, &second_round, 1).revocations.len() as u64, writer_count);
}

#[test]
fn name_requests_alone_make_lookups_exclusive() {
    let mut table = create_table();
    for client in 1..5 {
        request_locks(
            &mut table,
            client,
            None,
            vec![specify_exact(specify_name(&client.to_string(), Shared).required, Exclusive)],
        );
    }
    let lookup = specify_name("a", Shared);
    assert_eq!(
        request_locks(&mut table, 9, None, vec![lookup.clone()]).grants[0].1.locks,
        [(lookup.required, Exclusive)]
    );
}

#[test]
fn reconnecting_keeps_the_revocation_deadline_and_the_open_inodes() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Shared)]);
    request_locks(&mut table, 2, None, vec![specify_file(Exclusive)]);
    table.locks.advance_time(Duration::from_secs(5));
    let locks = vec![(KeyRange::for_attributes(FILE), Shared)];
    table.replace_client(1, ClientReport { locks, open_inodes: vec![FILE], ..ClientReport::default() });
    assert_eq!(
        table.locks.advance_time(Duration::from_secs(5)).revocation_times[&ClientId(1)],
        Duration::ZERO
    );
    let resent = take_events(&mut table);
    assert_eq!(answer_revocations(&mut table, resent).grants[0].1.open_elsewhere, [FILE]);
}

/// Client 1 answers client 2's lookup of a name, and offers the file with it.
fn transfer_file(table: &mut TestTable, retained_file_mode: LockMode) -> Events {
    request_locks(table, 1, None, vec![specify_name("a", Exclusive), specify_file(Exclusive)]);
    let (_, revocation) =
        request_locks(table, 2, None, vec![specify_name("a", Shared)]).revocations.remove(0);
    let mut release = create_release(Some(revocation.revocation_id), 1, revocation.required, Some(Shared));
    let range = KeyRange::for_attributes(FILE);
    release.ranges.push((range.clone(), Some(retained_file_mode)));
    let contents = vec![ItemRange { keys: range.clone(), items: Vec::new() }];
    release.transfers.push(Transfer { range, mode: Shared, contents });
    let range = specify_name("a", Shared).required;
    let items = vec![(range.start.clone(), EntryValue { inode: FILE.0, file_type: 8 }.encode())];
    release.transfers.push(Transfer {
        contents: vec![ItemRange { keys: range.clone(), items }],
        range,
        mode: Shared,
    });
    table.release_locks(ClientId(1), release);
    take_events(table)
}

fn has_file_contents(events: &Events) -> bool {
    let mut contents = events.grants[0].1.transfers.iter().flat_map(|transfer| &transfer.contents);
    contents.any(|contents| contents.keys == KeyRange::for_attributes(FILE))
}

#[test]
fn transfer_reaches_later_readers_only_until_a_writable_grant() {
    let mut table = create_table();
    assert!(has_file_contents(&transfer_file(&mut table, Shared)));
    assert!(has_file_contents(&request_locks(&mut table, 3, None, vec![specify_name("a", Shared)])));
    let writer = request_locks(&mut table, 4, None, vec![specify_file(Exclusive)]);
    assert_eq!(writer.revocations.len(), 3);
    assert!(has_file_contents(&answer_revocations(&mut table, writer)));
    table.locks.remove_client(ClientId(4));
    assert!(!has_file_contents(&request_locks(&mut table, 5, None, vec![specify_name("a", Shared)])));
}

#[test]
fn transfer_of_a_range_that_stays_writable_is_dropped() {
    let mut table = create_table();
    let events = transfer_file(&mut table, Exclusive);
    assert!(
        events.grants[0].1.transfers.iter().all(|transfer| !transfer.range.contains(&Key::for_inode(FILE)))
    );
    table.locks.remove_client(ClientId(1));
    assert!(!has_file_contents(&request_locks(&mut table, 3, None, vec![specify_name("a", Shared)])));
}

#[test]
fn optional_revocation_of_a_silent_reader_times_out_and_has_no_deadline() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Shared)]);
    let present = Some(Footprint { change: Likelihood::High, ..Footprint::default() });
    let lock = LockSpec { prefetch: Prefetch { absent: None, present }, ..specify_file(Shared) };
    let events = request_locks(&mut table, 2, None, vec![lock.clone()]);
    assert_eq!((events.revocations.len(), events.grants.len()), (1, 0));
    assert!(table.locks.advance_time(Duration::from_millis(100)).revocation_times.is_empty());
    assert_eq!(take_events(&mut table).grants[0].1.locks, [(lock.required.clone(), Shared)]);
    // The silent reader is not asked again.
    let events = request_locks(&mut table, 3, None, vec![lock]);
    assert_eq!(Vec::from_iter(events.revocations.iter().map(|(client, _)| *client)), [2]);
    assert_eq!(answer_revocations(&mut table, events).get_granted_clients(), [3]);
}

#[test]
fn reclaim_grants_only_free_ranges_and_revokes_nothing() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Shared)]);
    let name = specify_name("a", Shared).required;
    table.locks.reclaim_locks(table.get_stream(2), vec![KeyRange::for_attributes(FILE), name.clone()]);
    let events = take_events(&mut table);
    assert_eq!(
        events.grants[0].1.transfers,
        [Transfer { range: name, mode: Exclusive, contents: Vec::new() }]
    );
    assert!(events.revocations.is_empty());
}

#[test]
fn advisory_conflict_is_notified_when_the_holder_is_removed() {
    let mut table = AdvisoryTable::default();
    let lock = AdvisoryLock {
        inode: FILE,
        is_flock: false,
        owner: 1,
        process_id: 1,
        uid: 0,
        first_byte: 0,
        last_byte: 9,
        is_exclusive: true,
    };
    let middle = AdvisoryLock { first_byte: 4, last_byte: 5, ..lock };
    assert_eq!(table.apply_action(ClientId(1), AdvisoryAction::Lock, lock), None);
    assert_eq!(table.apply_action(ClientId(1), AdvisoryAction::Unlock, middle), None);
    assert_eq!(table.apply_action(ClientId(2), AdvisoryAction::Lock, middle), None);
    let conflict = table.apply_action(ClientId(2), AdvisoryAction::Lock, lock);
    assert_eq!(conflict, Some((ClientId(1), AdvisoryLock { last_byte: 3, ..lock })));
    table.replace_client(ClientId(1), &[]);
    assert_eq!(table.take_messages(), [(ClientId(2), ServerAdvisoryMessage::AdvisoryLocksChanged(FILE))]);
    assert_eq!(table.apply_action(ClientId(2), AdvisoryAction::Lock, lock), None);
}

#[test]
fn advisory_lock_set_equals_a_model_of_single_bytes() {
    use rand::prelude::*;
    const BYTE_COUNT: usize = 12;
    let (mut random, mut set) =
        (StdRng::seed_from_u64(1), logmerge_rpc::messages::AdvisoryLockSet::default());
    let mut model = [[None; BYTE_COUNT]; 3];
    let create_lock = |owner: usize, first_byte: usize, last_byte: usize, is_exclusive| AdvisoryLock {
        inode: FILE,
        is_flock: false,
        owner: owner as u64,
        process_id: 1,
        uid: 0,
        first_byte: first_byte as u64,
        last_byte: last_byte as u64,
        is_exclusive,
    };
    for _ in 0..5000 {
        let (owner, first_byte) = (random.random_range(0..3), random.random_range(0..BYTE_COUNT));
        let last_byte = random.random_range(first_byte..BYTE_COUNT);
        let mode = random.random_bool(0.5).then(|| random.random_bool(0.5));
        let action = if mode.is_some() { AdvisoryAction::Lock } else { AdvisoryAction::Unlock };
        let lock = create_lock(owner, first_byte, last_byte, mode == Some(true));
        let (previous_count, adds_locks) = (set.len(), set.adds_locks(action, lock));
        set.apply_action(action, lock);
        model[owner][first_byte..=last_byte].fill(mode);

        let mut expected = Vec::new();
        for (owner, modes) in model.iter().enumerate() {
            let mut offset = 0;
            for run in modes.chunk_by(PartialEq::eq) {
                expected.extend(run[0].map(|mode| create_lock(owner, offset, offset + run.len() - 1, mode)));
                offset += run.len();
            }
        }
        assert_eq!(set.to_vec(), expected);
        assert_eq!(adds_locks, expected.len() > previous_count);
        let expected_owners =
            expected.chunk_by(|left, right| left.owner == right.owner).map(|locks| locks[0].owner);
        assert!(set.iter_owners(lock).eq(expected_owners));
    }
}

#[test]
fn queued_reports_take_effect_with_their_releases_and_without_their_conflicts() {
    let mut table = create_table();
    let get_range = |name| specify_name(name, Exclusive).required;
    for (client, name) in [(1, "replaced"), (1, "held"), (2, "released"), (3, "held"), (4, "removed")] {
        let report = ClientReport { locks: vec![(get_range(name), Exclusive)], ..Default::default() };
        table.replace_client(client, report);
    }
    table.release_locks(ClientId(2), create_release(None, 0, get_range("released"), None));
    table.locks.remove_client(ClientId(4));
    assert_eq!(
        table.locks.advance_time(Duration::ZERO).report_conflicts,
        [(ClientId(3), get_range("held"))].into()
    );
    for name in ["replaced", "released", "removed", "held"] {
        let events = request_locks(&mut table, 5, None, vec![specify_name(name, Exclusive)]);
        let holders = Vec::from_iter(events.revocations.iter().map(|(client, _)| *client));
        assert_eq!(holders, Vec::from_iter((name == "held").then_some(1)), "name={name}");
    }
}

#[test]
fn offered_contents_do_not_follow_another_grant_of_their_keys() {
    let table = &mut create_table();
    request_locks(table, 0, None, vec![specify_name("a", Exclusive)]);
    let name = KeyRange::for_key(Key::for_entry(DIRECTORY, b"a"));
    let names = KeyRange::for_kind(DIRECTORY, KeyKind::DirectoryEntry);
    let revocation = request_locks(table, 1, Some(9), vec![specify_exact(names.clone(), Exclusive)])
        .revocations
        .remove(0)
        .1;
    request_locks(table, 1, Some(1), vec![specify_exact(name, Exclusive)]);
    let mut release = create_release(Some(revocation.revocation_id), 1, names.clone(), None);
    let contents = vec![ItemRange { keys: names.clone(), items: Vec::new() }];
    release.transfers.push(Transfer { range: names, mode: Exclusive, contents });
    table.release_locks(ClientId(0), release);
    let events = take_events(table);
    assert_eq!(events.get_granted_clients(), [1, 1]);
    let mut contents = events.grants[1].1.transfers.iter().flat_map(|transfer| &transfer.contents);
    assert!(contents.all(|contents| !contents.keys.contains(&Key::for_entry(DIRECTORY, b"a"))));
}
