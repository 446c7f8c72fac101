//! The cache rules, without a kernel.

use std::ops::Range;
use std::time::{Duration, Instant};

use logmerge_fs::LockMode::{self, Exclusive, Shared};
use logmerge_fs::{Attributes, ContentsVersion, FileType, InodeNumber, Timestamp};

use super::pages::{PageState, WHOLE_FILE, get_page_bytes};
use super::size::{KernelSize, ReplyEffect, SizeState, UnappliedReply};
use super::state::{Access, Admission, FileState, HandleKind};
use crate::port::UNBOUNDED_BYTES;

const LEASE: Duration = Duration::from_secs(10);
const ADMITTED: Admission = Admission::Admitted { is_locked: true };
const READER: HandleKind =
    HandleKind { is_readable: true, is_writable: false, is_direct_writer: false, is_buffered_writer: false };
const WRITER: HandleKind = HandleKind { is_readable: false, is_writable: true, ..READER };
const MAPPABLE: HandleKind = HandleKind { is_writable: true, ..READER };
const SIZE_BYTES: u64 = 100 << 20;

fn build_attributes(size_bytes: u64, time: u64) -> Attributes {
    let time = Timestamp::from(time);
    Attributes {
        inode: InodeNumber(70_000),
        file_type: FileType::Regular,
        permissions: 0o644,
        uid: 0,
        gid: 0,
        link_count: 1,
        size_bytes,
        allocated_bytes: 0,
        device: 0,
        atime: time,
        mtime: time,
        ctime: time,
    }
}

fn open_file(kind: HandleKind) -> FileState {
    let mut state = FileState::new(SizeState::new(KernelSize::Known(SIZE_BYTES)), PageState::default());
    state.add_handle(kind);
    state
}

fn take_lock(state: &mut FileState, mode: LockMode, attributes: Attributes) {
    assert!(
        state
            .record_lock(mode, ContentsVersion { size_bytes: attributes.size_bytes, time: attributes.ctime })
    );
    state.finish_request(true);
}

fn open_locked_file(kind: HandleKind, mode: LockMode) -> FileState {
    let mut state = open_file(kind);
    take_lock(&mut state, mode, build_attributes(SIZE_BYTES, 1));
    state.has_reachable_pages = true;
    state
}

fn get_page(index: u64) -> Range<u64> {
    index * get_page_bytes()..(index + 1) * get_page_bytes()
}

fn start_read(state: &FileState, range: Range<u64>) -> Access {
    Access::Read { range, arrival_pass_count: state.pages.started_pass_count() }
}

fn fill_pages(state: &mut FileState, range: Range<u64>) {
    assert!(state.try_add_read(&start_read(state, range), 0));
}

fn record_reply(state: &mut FileState, effect: ReplyEffect, size_bytes: u64) {
    state.size.record_reply(UnappliedReply { effect, thread_id: 1, time: Instant::now() }, size_bytes);
}

#[test]
fn only_a_protected_file_needs_a_lock_and_a_mappable_one_needs_it_exclusively() {
    let admit = |kind, access| open_file(kind).admit_request(&access, None);
    let read = start_read(&open_file(READER), get_page(0));
    assert_eq!(admit(WRITER, Access::Lock(Exclusive)), Admission::Admitted { is_locked: false });
    assert_eq!(
        admit(HandleKind { is_direct_writer: true, ..WRITER }, Access::Lock(Exclusive)),
        Admission::NeedsLock(Exclusive)
    );
    assert_eq!(admit(READER, read.clone()), Admission::NeedsLock(Shared));
    assert_eq!(admit(MAPPABLE, read), Admission::NeedsLock(Exclusive));
}

#[test]
fn pages_under_a_shared_lock_never_become_modifiable() {
    let mut state = open_locked_file(READER, Shared);
    state.add_handle(MAPPABLE);
    assert!(!state.try_add_read(&start_read(&state, get_page(0)), 0));
    state.remove_handle(MAPPABLE);
    fill_pages(&mut state, get_page(0));
    assert_eq!([WRITER, MAPPABLE].map(|kind| state.needs_lock_to_add(kind)), [false, true]);
}

#[test]
fn no_page_is_filled_until_the_kernel_is_seen_to_have_the_offered_size() {
    let mut state = open_file(READER);
    take_lock(&mut state, Shared, build_attributes(10, 2));
    let read = start_read(&state, get_page(0));
    assert!(state.try_start_restoration(true));
    state.size.set_value(KernelSize::UNKNOWN);
    assert_eq!(state.choose_refreshed_size(10), 10);
    assert!(!state.record_restored_size(SIZE_BYTES));
    // An outage begins while that thread waits for a page.
    state.size.forget_value();
    assert!(!state.record_restored_size(10) && !state.try_add_read(&read, 0));
    assert_eq!([(); 2].map(|()| state.needs_another_restoring_thread()), [true, false]);
    assert_eq!(state.choose_refreshed_size(20), 20);
    assert!(state.record_restored_size(20) && state.try_add_read(&read, 0));
}

#[test]
fn restoration_that_outlasts_a_release_continues_only_under_the_next_lock() {
    let mut state = open_locked_file(READER, Shared);
    assert!(state.try_start_restoration(true) && state.prepare_restoring_thread());
    assert_eq!(state.choose_refreshed_size(10), 10);
    assert!(state.try_start_release(None) && state.try_finalize_release(true));
    state.size.set_value(KernelSize::Unbounded);
    state.finish_release();
    assert!(!state.record_restored_size(10) && !state.needs_another_restoring_thread());
    take_lock(&mut state, Shared, build_attributes(20, 2));
    assert!(state.needs_another_restoring_thread());
    assert_eq!(state.choose_refreshed_size(20), 20);
}

#[test]
fn release_waits_only_for_requests_that_were_admitted_under_the_lock() {
    let starts: [fn(&mut FileState, bool) -> bool; 2] =
        [|state, _| state.try_start_change(false).is_some(), FileState::try_start_restoration];
    for (start, is_locked) in starts.into_iter().flat_map(|start| [(start, false), (start, true)]) {
        let mut state = if is_locked { open_locked_file(MAPPABLE, Exclusive) } else { open_file(WRITER) };
        assert_eq!(state.admit_request(&Access::Lock(Exclusive), None), Admission::Admitted { is_locked });
        assert!(start(&mut state, is_locked) && state.try_start_release(None));
        assert_eq!(state.try_finalize_release(false), !is_locked);
    }
}

#[test]
fn write_holds_back_the_fills_of_pages_that_were_not_cached_but_no_release() {
    let mut state = open_locked_file(MAPPABLE, Exclusive);
    let [read, other_read] = [0, 1].map(|index| start_read(&state, get_page(index)));
    assert_eq!(state.admit_request(&read, None), ADMITTED);
    assert!(!state.pages.start_write(&get_page(0)) && !state.try_add_read(&read, 0));
    assert_eq!(
        [read, other_read].map(|read| state.admit_request(&read, None)),
        [Admission::Blocked, ADMITTED]
    );
    assert!(state.pages.try_start_invalidation(&WHOLE_FILE));
}

#[test]
fn read_of_a_range_fails_only_once() {
    let mut pages = PageState::default();
    let ranges = [
        0..get_page(7).end,
        get_page(4).start..get_page(7).end,
        get_page(8),
        get_page(8).start..get_page(9).end,
    ];
    assert_eq!(ranges.map(|range| pages.try_fail_readahead(range)), [true, false, false, true]);
}

#[test]
fn invalidation_ends_although_a_thread_keeps_faulting() {
    let mut state = open_locked_file(READER, Shared);
    fill_pages(&mut state, 0..get_page(1).end);
    assert!(state.try_start_release(None) && state.pages.try_start_invalidation(&WHOLE_FILE));
    assert_eq!(state.pages.start_pass(), Some(0..get_page(1).end));
    let late_read = start_read(&state, get_page(0));
    assert_eq!(state.admit_request(&start_read(&state, get_page(2)), None), Admission::Blocked);
    assert_eq!(state.admit_request(&late_read, None), Admission::Delayed(1));
    assert!(state.admit_request(&late_read, Some(1)) == ADMITTED && state.try_add_read(&late_read, 0));
    state.pages.finish_pass();
    assert!(!state.try_finalize_release(false));

    let early_read = start_read(&state, get_page(0));
    assert_eq!(state.admit_request(&early_read, None), Admission::Blocked);
    assert_eq!(state.pages.start_pass(), Some(get_page(0)));
    assert!(state.admit_request(&early_read, None) == ADMITTED && state.try_add_read(&early_read, 0));
    state.pages.finish_pass();
    assert!(state.pages.start_pass().is_none() && state.try_finalize_release(false));
}

#[test]
fn passes_cover_a_sparse_file_backward_in_a_bounded_number() {
    let mut state = open_locked_file(READER, Shared);
    (0..1000).for_each(|index| fill_pages(&mut state, get_page(index << 36)));
    let mut remaining = state.pages.list_cached_ranges();
    assert!(remaining.len() == 64 && state.pages.try_start_invalidation(&WHOLE_FILE));
    while let Some(range) = state.pages.start_pass() {
        assert_eq!(range.end, remaining.last().unwrap().end);
        remaining.remove(range);
    }
    assert!(remaining.is_empty() && state.pages.started_pass_count() < 2000);
}

#[test]
fn release_waits_for_an_assignment_and_for_an_extension_of_reachable_pages() {
    let cases = [
        (ReplyEffect::Assignment, None, false),
        (ReplyEffect::Extension, None, false),
        (ReplyEffect::Extension, Some(Shared), false),
    ];
    for (effect, retained, expected) in cases {
        let mut state = open_locked_file(MAPPABLE, Exclusive);
        record_reply(&mut state, effect, SIZE_BYTES + 1);
        assert!(state.try_start_release(retained));
        assert_eq!(state.is_quiescent(), expected, "effect={effect:?}, retained={retained:?}");
        state.confirm_earlier_requests();
        assert_eq!(state.admit_request(&Access::Lock(Exclusive), None), Admission::Blocked);
        state.finish_release();
        assert_eq!(state.admit_request(&Access::Lock(Exclusive), None), Admission::NeedsLock(Exclusive));
        assert!(!state.accepts_assignment(0));
    }
}

/// Such a write would otherwise wait for the lock while it keeps the kernel from accepting a size.
#[test]
fn release_admits_every_part_of_a_write_through_the_page_cache() {
    let mut state = open_locked_file(HandleKind { is_buffered_writer: true, ..MAPPABLE }, Exclusive);
    state.has_buffered_write = true;
    assert!(state.try_start_release(None) && !state.is_quiescent());
    assert_eq!(state.admit_request(&Access::BlockingChange, None), ADMITTED);
}

#[test]
fn kernel_applies_no_attributes_that_change_the_size_of_an_open_file() {
    let (mut state, now) = (open_locked_file(READER, Shared), Instant::now());
    let [same, other] = [SIZE_BYTES, 10].map(|size_bytes| build_attributes(size_bytes, 2));
    assert!(state.try_cache_attributes(&same, now, LEASE) && !state.try_cache_attributes(&other, now, LEASE));
    state.size.record_contention(now);
    assert!(
        !state.try_cache_attributes(&same, now, LEASE)
            && state.try_cache_attributes(&same, now + LEASE, LEASE)
    );
    state.size.set_value(KernelSize::Unbounded);
    assert!(!state.try_cache_attributes(&same, now + LEASE, LEASE));
    assert_eq!(state.choose_refreshed_size(10), UNBOUNDED_BYTES);
    state.remove_handle(READER);
    assert!(state.try_cache_attributes(&other, now + LEASE, LEASE));
    assert_eq!(state.size.value(), KernelSize::UNKNOWN);
}

#[test]
fn stat_shows_a_new_size_only_once_the_kernel_has_it() {
    let mut state = open_locked_file(MAPPABLE, Exclusive);
    let get_visibility =
        |state: &FileState| [SIZE_BYTES, SIZE_BYTES + 1].map(|size_bytes| state.is_size_visible(size_bytes));
    state.start_change();
    assert_eq!(get_visibility(&state), [true, false]);
    record_reply(&mut state, ReplyEffect::Extension, SIZE_BYTES + 1);
    assert_eq!(get_visibility(&state), [true, false]);
    state.size.record_observation(state.size.version(), SIZE_BYTES + 1);
    assert_eq!(get_visibility(&state), [true, true]);
}

#[test]
fn stat_waits_until_a_truncation_has_replaced_an_outdated_size() {
    for old_size in [KernelSize::Known(10), KernelSize::Unbounded] {
        let mut state = open_file(WRITER);
        state.size.set_value(old_size);
        state.is_resizing = true;
        record_reply(&mut state, ReplyEffect::Assignment, 20);
        assert!(!state.is_size_visible(20));
        state.size.record_observation(state.size.version(), 20);
        assert!(state.is_size_visible(20));
    }
}

#[test]
fn no_page_is_filled_between_a_refused_assignment_and_its_retry() {
    let mut state = open_locked_file(READER, Shared);
    state.size.forget_value();
    record_reply(&mut state, ReplyEffect::Assignment, 20);
    state.size.cancel_reply();
    state.confirm_earlier_requests();
    assert!(!state.try_add_read(&start_read(&state, get_page(0)), 0));
}

#[test]
fn assignment_needs_the_lock_of_the_reads_that_its_caller_waits_for() {
    for (kind, mode, expected) in
        [(READER, Shared, true), (MAPPABLE, Shared, false), (MAPPABLE, Exclusive, true)]
    {
        assert_eq!(open_locked_file(kind, mode).accepts_assignment(0), expected);
    }
}

#[test]
fn page_with_an_old_end_is_not_filled_until_a_late_thread_has_left() {
    let finishes: [fn(&mut FileState); 2] =
        [FileState::confirm_earlier_requests, FileState::finish_restoration];
    for (is_restoration, finish) in [false, true].into_iter().zip(finishes) {
        let mut state = open_locked_file(READER, Shared);
        if is_restoration {
            assert!(state.try_start_restoration(true) && state.prepare_restoring_thread());
            state.zeroing.add_restoring_thread(1, 10);
        } else {
            record_reply(&mut state, ReplyEffect::Assignment, 10);
        }
        assert_eq!(state.zeroing.find_late_thread(&(0..11)), None);
        assert!(state.try_start_release(None) && state.try_finalize_release(true));
        assert_eq!(
            [0..10, 0..11, get_page(1)].map(|bytes| state.zeroing.find_late_thread(&bytes).is_some()),
            [false, true, false]
        );
        finish(&mut state);
        assert_eq!(state.zeroing.find_late_thread(&(0..11)), None);
    }
}

#[test]
fn thread_that_gets_a_size_after_the_release_timeout_is_late_after_the_raise() {
    let mut state = open_locked_file(READER, Shared);
    assert!(state.try_start_restoration(true) && state.prepare_restoring_thread());
    assert!(state.try_start_release(None) && state.try_finalize_release(true));
    assert!(state.has_restoring_thread());
    state.zeroing.add_restoring_thread(1, 10);
    state.record_unbounded_size();
    assert_eq!(state.zeroing.find_late_thread(&(0..11)), Some(1));
    assert!(!state.has_restoring_thread());
}

#[test]
fn read_closes_a_cycle_with_the_pass_of_a_write_only_after_an_outage() {
    let mut state = open_locked_file(MAPPABLE, Exclusive);
    let reads = [0, 1].map(|index| start_read(&state, get_page(index)));
    fill_pages(&mut state, get_page(0));
    state.start_change();
    assert!(state.pages.try_start_invalidation(&get_page(0)) && state.pages.start_pass().is_some());
    assert_eq!(state.find_blocked_pass(&reads[0]), None);
    state.size.forget_value();
    assert_eq!(reads.each_ref().map(|read| state.find_blocked_pass(read)), [Some(1), None]);

    state.is_change_suspended = true;
    assert_eq!(state.find_blocked_pass(&reads[0]), None);
    assert!(state.try_start_restoration(true) && !state.has_change_before_restoration());
    assert!(!state.try_resume_change());
    state.finish_restoration();
    assert!(state.try_resume_change() && state.has_change_before_restoration());
}

#[test]
fn read_closes_no_cycle_with_an_assignment() {
    let mut state = open_locked_file(READER, Shared);
    let read = start_read(&state, get_page(0));
    fill_pages(&mut state, get_page(0));
    state.start_change();
    assert!(state.pages.try_start_invalidation(&get_page(0)) && state.pages.start_pass().is_some());
    state.size.forget_value();
    assert_eq!(state.find_deadlocked_pass(&read), Some(1));
    state.assignment_count = 1;
    assert_eq!((state.find_blocked_pass(&read), state.find_deadlocked_pass(&read)), (Some(1), None));
}

#[test]
fn thread_that_was_given_the_restored_size_is_replaced_after_an_outage() {
    let mut state = open_locked_file(READER, Shared);
    assert!(state.try_start_restoration(true) && state.prepare_restoring_thread());
    assert_eq!(state.choose_refreshed_size(10), 10);
    assert!(state.needs_another_restoring_thread() && state.record_restored_size(10));
    assert_eq!(state.choose_refreshed_size(10), 10);
    assert!(!state.needs_another_restoring_thread());
    state.size.forget_value();
    assert!(state.needs_another_restoring_thread());
}

#[test]
fn restoring_thread_is_not_late_after_its_next_request() {
    let mut zeroing = open_file(READER).zeroing;
    zeroing.add_restoring_thread(1, 10);
    zeroing.add_restoring_thread(2, 10);
    zeroing.mark_late(None);
    zeroing.remove_thread(1);
    zeroing.add_restoring_thread(1, 15);
    assert_eq!(zeroing.find_late_thread(&(0..20)), Some(2));
    zeroing.remove_thread(2);
    assert_eq!(zeroing.find_late_thread(&(0..20)), None);
}

#[test]
fn next_open_keeps_pages_only_if_nothing_can_have_changed_them() {
    for (kind, ctime, has_change, expected) in [
        (READER, 1, false, true),
        (READER, 2, false, false),
        (READER, 1, true, false),
        (MAPPABLE, 1, false, false),
    ] {
        let mut state = open_locked_file(kind, Exclusive);
        fill_pages(&mut state, get_page(0));
        state.remove_handle(kind);
        if has_change {
            state.forget_contents_time();
        }
        state.add_handle(READER);
        take_lock(&mut state, Shared, build_attributes(SIZE_BYTES, ctime));
        state.adopt_untracked_pages(0);
        assert_eq!(
            [state.pages.is_tracked(), state.pages.may_be_cached(&get_page(9))],
            [expected; 2],
            "ctime={ctime}"
        );
    }
}

#[test]
fn append_may_have_any_size_since_the_last_write() {
    let mut state = open_file(WRITER);
    let offsets = [SIZE_BYTES, 10, 20, UNBOUNDED_BYTES + 5];
    state.size.set_value(KernelSize::Known(10));
    assert_eq!(offsets.map(|offset| state.size.may_be_append_offset(offset)), [true, true, false, true]);
    record_reply(&mut state, ReplyEffect::Extension, 20);
    assert_eq!(offsets.map(|offset| state.size.may_be_append_offset(offset)), [false, false, true, true]);
}

#[test]
fn no_earlier_size_is_forgotten_when_their_list_overflows() {
    let mut state = open_file(WRITER);
    (0..1000).for_each(|index| state.size.set_value(KernelSize::Known(10 * index)));
    assert!((0..1000).all(|index| state.size.may_be_append_offset(10 * index)));
    state.size.clear_earlier_sizes();
    assert_eq!([5000, 9990].map(|offset| state.size.may_be_append_offset(offset)), [false, true]);
}

#[test]
fn only_modifiable_pages_count_as_allocated() {
    for (kind, expected_bytes) in [(READER, 0), (MAPPABLE, get_page_bytes())] {
        let mut state = open_locked_file(kind, Exclusive);
        fill_pages(&mut state, get_page(3));
        assert_eq!(state.estimate_allocated_bytes(&build_attributes(SIZE_BYTES, 1)), expected_bytes);
    }
}

#[test]
fn only_a_busy_writer_delays_a_reader_and_only_until_it_pauses() {
    let (start_time, unit) = (Instant::now(), Duration::from_millis(10));
    for (pause, is_busy) in [(Some(unit / 10), true), (Some(unit), false), (None, false)] {
        let mut slice = open_file(WRITER).time_slice;
        slice.record_wait(Exclusive, pause, start_time..start_time + unit, LEASE);
        assert_eq!(
            [Some(Shared), None].map(|retained| slice.delays_release(retained, start_time + unit)),
            [is_busy, false]
        );
        assert!(!slice.delays_release(Some(Shared), start_time + 2 * unit));
        for (time, expected) in [(start_time + 3 * unit, is_busy), (start_time + 4 * unit, false)] {
            slice.record_use(time);
            assert_eq!(slice.delays_release(Some(Shared), time), expected);
        }
    }
}

#[test]
fn release_admits_a_truncation_while_a_restoring_thread_may_wait_for_a_writeback() {
    for retained in [None, Some(Shared)] {
        let mut state = open_locked_file(MAPPABLE, Exclusive);
        assert!(state.try_start_restoration(true));
        fill_pages(&mut state, get_page(0));
        assert!(state.try_start_release(retained));
        assert_eq!(state.admit_request(&Access::Lock(Exclusive), None), Admission::Blocked);
        assert_eq!(state.admit_request(&Access::BlockingChange, None), ADMITTED);
        state.finish_restoration();
        assert_eq!(state.admit_request(&Access::BlockingChange, None), Admission::Blocked);
    }
}

#[test]
fn create_of_an_existing_file_and_other_changes_wait_for_each_others_replies() {
    let mut state = open_locked_file(MAPPABLE, Exclusive);
    let record_reply = |state: &mut FileState, effect| {
        state.size.record_reply(UnappliedReply { effect, thread_id: 1, time: Instant::now() }, SIZE_BYTES);
        (state.change_count, state.existing_opens.is_running) = (0, false);
    };
    let get_blocked_changes =
        |state: &FileState| [false, true].map(|is_direct| state.is_blocked_by_existing_open(is_direct));
    record_reply(&mut state, ReplyEffect::Creation);
    assert_eq!(get_blocked_changes(&state), [false, false]);
    state.start_change();
    state.existing_opens.waiting_count = 1;
    assert!(!state.try_start_existing_open());
    assert_eq!(get_blocked_changes(&state), [false, true]);
    record_reply(&mut state, ReplyEffect::Assignment);
    assert!(!state.try_start_existing_open());
    state.confirm_earlier_requests();
    assert_eq!(get_blocked_changes(&state), [true, true]);
    assert!(state.try_start_existing_open());
    state.existing_opens.waiting_count = 0;
    assert_eq!(get_blocked_changes(&state), [true, true]);
    record_reply(&mut state, ReplyEffect::ExistingOpen);
    state.confirm_earlier_requests();
    assert_eq!(get_blocked_changes(&state), [true, true]);
    state.size.confirm_reply();
    assert_eq!(get_blocked_changes(&state), [false, false]);
}
