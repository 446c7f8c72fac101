//! Marks on the ranges that client 1 has released before their commit.

use logmerge_rpc::messages::UnpublishedRange;

use super::*;

/// Answers the only revocation in `events` with an unpublished release that has all items of its range.
fn release_unpublished(table: &mut TestTable, events: Events) -> Events {
    let [(1, Revocation { revocation_id, required, .. })] = &events.revocations[..] else {
        panic!("unexpected revocations: {:?}", events.revocations)
    };
    let contents =
        required.iter_protected_ranges().map(|keys| ItemRange { keys, items: Vec::new() }).collect();
    let release = Release {
        transfers: vec![Transfer { range: required.clone(), mode: Shared, contents }],
        unpublished: vec![required.clone()],
        ..create_release(Some(*revocation_id), u64::MAX, required.clone(), Some(Shared))
    };
    table.release_locks(ClientId(1), release);
    take_events(table)
}

/// Client 2 holds `lock` with a mark.
fn create_marked_table(lock: &LockSpec) -> TestTable {
    let mut table = create_table();
    request_locks(&mut table, 1, None, vec![LockSpec { mode: Exclusive, ..lock.clone() }]);
    let events = request_locks(&mut table, 2, None, vec![lock.clone()]);
    let expected = UnpublishedRange { range: lock.required.clone(), writer_ids: vec![ClientId(1)] };
    assert_eq!(release_unpublished(&mut table, events).grants[0].1.unpublished, [expected]);
    table
}

#[test]
fn later_reader_waits_for_the_commit_only_without_the_cached_items() {
    let mut table = create_marked_table(&specify_file(Shared));
    assert_eq!(
        request_locks(&mut table, 3, None, vec![specify_file(Shared)]).grants[0].1.unpublished.len(),
        1
    );
    table.locks.clear_item_caches();
    let events = request_locks(&mut table, 4, None, vec![specify_file(Shared)]);
    assert!(events.grants.is_empty());
    assert!(matches!(events.revocations[..], [(1, Revocation { requester: None, .. })]));
    assert_eq!(answer_revocations(&mut table, events).grants[0].1.unpublished, []);
}

/// The holder answers the writer's revocation only after its kernel's page read, which needs the view.
#[test]
fn request_for_the_view_of_a_held_lock_passes_a_waiting_writer() {
    let mut table = create_marked_table(&specify_file(Shared));
    assert_eq!(request_locks(&mut table, 3, None, vec![specify_file(Exclusive)]).revocations.len(), 2);
    let locks = vec![specify_file(Shared)];
    let request = LockRequest {
        request_id: 1,
        ticket: None,
        locks,
        is_background: false,
        needs_view: true,
        spare_range_count: 0,
    };
    table.locks.request_locks(table.get_stream(2), request);
    assert!(take_events(&mut table).grants.is_empty());
    table.locks.remove_client(ClientId(1));
    let events = take_events(&mut table);
    assert_eq!(events.get_granted_clients(), [2]);
    assert_eq!(events.grants[0].1.locks, [(specify_file(Shared).required, Shared)]);
    assert_eq!(events.grants[0].1.unpublished, []);
}

#[test]
fn unlocked_read_of_a_marked_time_waits_for_the_commit() {
    let mut table = create_table();
    for client in 2..CONTENDED_WRITER_CHANGES + 4 {
        let events = request_locks(&mut table, client, None, vec![specify_time(ConcurrentWrite)]);
        answer_revocations(&mut table, events);
        table.release_locks(
            ClientId(client),
            create_release(None, u64::MAX, specify_time(Shared).required, None),
        );
    }
    let range = specify_time(Shared).required;
    let unpublished = vec![UnpublishedRange { range: range.clone(), writer_ids: vec![ClientId(1)] }];
    table.replace_client(
        1,
        ClientReport { locks: vec![(range, Shared)], unpublished, ..ClientReport::default() },
    );
    let mut events = request_locks(&mut table, 99, None, vec![specify_time(Shared)]);
    for (client, probe) in std::mem::take(&mut events.probed_clients) {
        table.locks.record_probe_answer(table.get_stream(client), probe, false);
    }
    events.revocations.extend(take_events(&mut table).revocations);
    assert!(matches!(events.revocations[..], [(1, Revocation { requester: None, .. })]));
    assert_eq!(answer_revocations(&mut table, events).grants[0].1.unlocked_times, [DIRECTORY]);
}
