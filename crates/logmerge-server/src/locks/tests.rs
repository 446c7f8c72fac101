use std::collections::VecDeque;
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::LockMode::{ConcurrentWrite, Exclusive, Shared};
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, ClientReport, Grant, ItemRange, LockMode, LockSpec, Release, Revocation,
    Transfer,
};
use logmerge_runtime::Settings;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::contention::CONTENDED_WRITER_CHANGES;
use super::{AdvisoryTable, LockEvent, LockRequest, LockTable};

const DIRECTORY: InodeNumber = InodeNumber(1 << 16);
const FILE: InodeNumber = InodeNumber(2 << 16);

fn create_table() -> LockTable {
    LockTable::new(&Settings::default(), Duration::ZERO)
}

fn specify_exact(range: KeyRange, mode: LockMode) -> LockSpec {
    LockSpec { required: range.clone(), desired: range, mode }
}

fn specify_name(name: &str, mode: LockMode) -> LockSpec {
    let required = KeyRange::for_key(Key::for_entry(DIRECTORY, name.as_bytes()));
    LockSpec { required, desired: KeyRange::for_kind(DIRECTORY, KeyKind::DirectoryEntry), mode }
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
    probed_clients: Vec<u64>,
}

impl Events {
    fn get_granted_clients(&self) -> Vec<u64> {
        self.grants.iter().map(|grant| grant.0).collect()
    }
}

fn take_events(table: &mut LockTable) -> Events {
    let mut events = Events::default();
    for (ClientId(client), event) in table.drain_events() {
        match event {
            LockEvent::Grant(grant) => events.grants.push((client, grant)),
            LockEvent::ProbeWriter(_) => events.probed_clients.push(client),
            LockEvent::DirectoryWalked(_) => {}
            LockEvent::Revoke(revocation) => events.revocations.push((client, revocation)),
        }
    }
    events
}

fn request_locks(table: &mut LockTable, client: u64, ticket: Option<u64>, locks: Vec<LockSpec>) -> Events {
    table.request_locks(ClientId(client), LockRequest { request_id: 0, ticket, locks });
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

fn answer_revocations(table: &mut LockTable, events: Events) -> Events {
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
    table.advance_time(Duration::from_secs(1));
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
    let contended = request_locks(&mut table, 99, None, vec![specify_time(Shared)]);
    assert_eq!(contended.grants[0].1.unlocked_times, [DIRECTORY]);
    assert!(contended.revocations.is_empty());

    table.advance_time(Duration::from_millis(100));
    let first_round = request_locks(&mut table, 99, None, vec![specify_time(Shared)]);
    assert_eq!((first_round.probed_clients.len(), first_round.revocations.len()), (4, 0));
    // Nobody answers the first round. In the second, only one client is writing.
    table.advance_time(Duration::from_millis(300));
    let second_round = take_events(&mut table).probed_clients.into_iter();
    second_round.for_each(|client| table.record_probe_answer(ClientId(client), DIRECTORY, client == 0));
    assert_eq!(take_events(&mut table).revocations.len() as u64, writer_count);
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
    table.advance_time(Duration::from_secs(5));
    let locks = vec![(KeyRange::for_attributes(FILE), Shared)];
    table
        .replace_client(
            ClientId(1),
            &ClientReport { locks, open_inodes: vec![FILE], ..ClientReport::default() },
        )
        .unwrap();
    assert_eq!(table.get_oldest_revocation_time(ClientId(1)), Some(Duration::ZERO));
    let resent = take_events(&mut table);
    assert_eq!(answer_revocations(&mut table, resent).grants[0].1.open_elsewhere, [FILE]);
}

/// Client 1 answers client 2's lookup of a name, and offers the file with it.
fn transfer_file(table: &mut LockTable, retained_file_mode: LockMode) -> Events {
    request_locks(table, 1, None, vec![specify_name("a", Exclusive), specify_file(Exclusive)]);
    let (_, revocation) =
        request_locks(table, 2, None, vec![specify_name("a", Shared)]).revocations.remove(0);
    let mut release = create_release(Some(revocation.revocation_id), 1, revocation.required, Some(Shared));
    let range = KeyRange::for_attributes(FILE);
    release.ranges.push((range.clone(), Some(retained_file_mode)));
    let contents = vec![ItemRange { keys: range.clone(), items: Vec::new() }];
    release.transfers.push(Transfer { range, mode: Shared, contents });
    table.release_locks(ClientId(1), release);
    take_events(table)
}

#[test]
fn transfer_reaches_later_readers_only_until_a_writable_grant() {
    let mut table = create_table();
    assert_eq!(transfer_file(&mut table, Shared).grants[0].1.transfers.len(), 1);
    assert_eq!(
        request_locks(&mut table, 3, None, vec![specify_name("a", Shared)]).grants[0].1.transfers.len(),
        1
    );
    let writer = request_locks(&mut table, 4, None, vec![specify_file(Exclusive)]);
    assert_eq!(writer.revocations.len(), 3);
    answer_revocations(&mut table, writer);
    table.remove_client(ClientId(4));
    assert_eq!(request_locks(&mut table, 5, None, vec![specify_name("a", Shared)]).grants[0].1.transfers, []);
}

#[test]
fn transfer_of_a_range_that_stays_writable_is_dropped() {
    let mut table = create_table();
    assert_eq!(transfer_file(&mut table, Exclusive).grants[0].1.transfers, []);
    table.remove_client(ClientId(1));
    assert_eq!(request_locks(&mut table, 3, None, vec![specify_name("a", Shared)]).grants[0].1.transfers, []);
}

#[test]
fn reclaim_grants_only_free_ranges_and_revokes_nothing() {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![specify_file(Shared)]);
    let name = specify_name("a", Shared).required;
    table.reclaim_locks(ClientId(2), vec![KeyRange::for_attributes(FILE), name.clone()]);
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
    assert_eq!(
        table.take_messages(),
        [(ClientId(2), logmerge_rpc::messages::ServerMessage::AdvisoryLocksChanged(FILE))]
    );
    assert_eq!(table.apply_action(ClientId(2), AdvisoryAction::Lock, lock), None);
}

const MODEL_INODE_COUNT: usize = 8;

enum ModelMessage {
    Request(LockRequest),
    Release(Release),
}

/// A client whose messages are delayed arbitrarily in both directions.
#[derive(Default)]
struct ModelClient {
    modes: [Option<LockMode>; MODEL_INODE_COUNT],
    grant_count: u64,
    unanswered_count: usize,
    sent: VecDeque<ModelMessage>,
    received: VecDeque<LockEvent>,
}

fn get_model_range(first: usize, last: usize) -> KeyRange {
    KeyRange::for_inodes(InodeNumber(FILE.0 + first as u64), InodeNumber(FILE.0 + last as u64))
}

fn generate_lock(random: &mut StdRng) -> LockSpec {
    let mut bounds: [usize; 4] = std::array::from_fn(|_| random.random_range(0..MODEL_INODE_COUNT));
    bounds.sort();
    let mode = [Shared, ConcurrentWrite, Exclusive][random.random_range(0..3)];
    LockSpec {
        required: get_model_range(bounds[1], bounds[2]),
        desired: get_model_range(bounds[0], bounds[3]),
        mode,
    }
}

impl ModelClient {
    fn update_modes(&mut self, range: &KeyRange, update: impl Fn(Option<LockMode>) -> Option<LockMode>) {
        for index in (0..MODEL_INODE_COUNT).filter(|index| range.overlaps(&get_model_range(*index, *index))) {
            self.modes[index] = update(self.modes[index]);
        }
    }

    fn release_range(&mut self, revocation_id: Option<u64>, range: KeyRange, retained: Option<LockMode>) {
        self.update_modes(&range, |mode| mode?.restrict_to(retained));
        self.sent.push_back(ModelMessage::Release(create_release(
            revocation_id,
            self.grant_count,
            range,
            retained,
        )));
    }

    fn receive_event(&mut self) {
        match self.received.pop_front() {
            Some(LockEvent::Grant(grant)) => {
                self.grant_count += 1;
                self.unanswered_count -= 1;
                for (range, mode) in &grant.locks {
                    self.update_modes(range, |held| Some(held.map_or(*mode, |held| held.union(*mode))));
                }
            }
            Some(LockEvent::Revoke(revocation)) => {
                self.release_range(Some(revocation.revocation_id), revocation.desired, revocation.retained);
            }
            Some(LockEvent::ProbeWriter(_) | LockEvent::DirectoryWalked(_)) | None => {}
        }
    }

    fn reconnect(&mut self) -> ClientReport {
        *self = Self { modes: self.modes, ..Self::default() };
        let locks = self
            .modes
            .iter()
            .enumerate()
            .filter_map(|(index, mode)| Some((get_model_range(index, index), (*mode)?)));
        ClientReport { locks: locks.collect(), ..ClientReport::default() }
    }
}

#[test]
fn delayed_messages_never_give_conflicting_locks_and_every_request_is_granted() {
    for seed in 0..200 {
        let (mut random, mut table) = (StdRng::seed_from_u64(seed), create_table());
        let mut clients: [ModelClient; 4] = Default::default();
        for step in 0..4_000 {
            let index = random.random_range(0..clients.len());
            let (client_id, client, is_draining) =
                (ClientId(index as u64), &mut clients[index], step >= 1_500);
            match random.random_range(0..100) {
                0..40 => client.receive_event(),
                40..80 => match client.sent.pop_front() {
                    Some(ModelMessage::Request(request)) => table.request_locks(client_id, request),
                    Some(ModelMessage::Release(release)) => table.release_locks(client_id, release),
                    None => {}
                },
                _ if is_draining => {}
                80..92 if client.unanswered_count < 3 => {
                    let locks = (0..random.random_range(1..3)).map(|_| generate_lock(&mut random)).collect();
                    let ticket = random.random_bool(0.3).then(|| random.random_range(0..=step));
                    client.unanswered_count += 1;
                    client.sent.push_back(ModelMessage::Request(LockRequest {
                        request_id: step,
                        ticket,
                        locks,
                    }));
                }
                92..97 => client.release_range(None, generate_lock(&mut random).required, None),
                97 => table.replace_client(client_id, &client.reconnect()).unwrap(),
                _ => table.advance_time(Duration::from_millis(step * 20)),
            }
            for (client_id, event) in table.drain_events() {
                clients[client_id.0 as usize].received.push_back(event);
            }
            for inode_index in 0..MODEL_INODE_COUNT {
                let modes: Vec<_> = clients.iter().filter_map(|client| client.modes[inode_index]).collect();
                assert!(
                    modes.windows(2).all(|pair| pair[0].is_compatible(pair[1])),
                    "seed={seed}, modes={modes:?}"
                );
            }
        }
        assert!(clients.iter().all(|client| client.unanswered_count == 0), "seed={seed}");
        (0..clients.len()).for_each(|index| table.remove_client(ClientId(index as u64)));
        table.advance_time(Duration::from_secs(1 << 20));
        assert_eq!((table.count_ranges(), table.count_waiters()), (0, 0), "seed={seed}");
    }
}

#[test]
fn queued_reports_take_effect_with_their_releases_and_without_their_conflicts() {
    let mut table = create_table();
    let get_range = |name| specify_name(name, Exclusive).required;
    for (client, name) in [(1, "replaced"), (1, "held"), (2, "released"), (3, "held"), (4, "removed")] {
        let mut report = ClientReport { locks: vec![(get_range(name), Exclusive)], ..Default::default() };
        table.queue_report(ClientId(client), &mut report);
    }
    table.release_locks(ClientId(2), create_release(None, 0, get_range("released"), None));
    table.remove_client(ClientId(4));
    assert_eq!(table.apply_reports(), [(ClientId(3), get_range("held"))].into());
    for name in ["replaced", "released", "removed", "held"] {
        let events = request_locks(&mut table, 5, None, vec![specify_name(name, Exclusive)]);
        let holders = Vec::from_iter(events.revocations.iter().map(|(client, _)| *client));
        assert_eq!(holders, Vec::from_iter((name == "held").then_some(1)), "name={name}");
    }
}
