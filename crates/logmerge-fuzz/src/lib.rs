//! Seeded mutation fuzzing of decoders. A test that uses this crate gets an allocator that records sizes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

thread_local! {
    static LARGEST_ALLOCATION_BYTES: Cell<usize> = const { Cell::new(0) };
    static ALLOCATED_BYTES: Cell<u64> = const { Cell::new(0) };
}

struct RecordingAllocator;

// SAFETY: every call is forwarded unchanged to the system allocator.
unsafe impl GlobalAlloc for RecordingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION_BYTES.set(LARGEST_ALLOCATION_BYTES.get().max(layout.size()));
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as u64);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: RecordingAllocator = RecordingAllocator;

/// Returns the total size of the allocations that `function` makes.
pub fn count_allocated_bytes(function: impl FnOnce()) -> u64 {
    let first_bytes = ALLOCATED_BYTES.get();
    function();
    ALLOCATED_BYTES.get() - first_bytes
}

/// Panics if `decode` makes an allocation of more than `limit_bytes`.
pub fn limit_allocations<T>(limit_bytes: usize, decode: impl FnOnce() -> T) -> T {
    LARGEST_ALLOCATION_BYTES.set(0);
    let result = decode();
    let size_bytes = LARGEST_ALLOCATION_BYTES.get();
    assert!(
        size_bytes <= limit_bytes,
        "large allocation (size_bytes={size_bytes}, limit_bytes={limit_bytes})"
    );
    result
}

/// Runs `case_count` cases, times `LOGMERGE_FUZZ_FACTOR` if that is set. `run_case` returns whether the decoder
/// accepted its input, and each result must occur in at least 1 case of 200.
pub fn run_cases(case_count: u64, mut run_case: impl FnMut(&mut StdRng) -> bool) {
    let factor =
        std::env::var("LOGMERGE_FUZZ_FACTOR").map_or(1, |text| text.parse().expect("an integer factor"));
    let mut counts = [0, 0];
    for seed in 0..case_count * factor {
        let result = catch_unwind(AssertUnwindSafe(|| run_case(&mut StdRng::seed_from_u64(seed))));
        counts[usize::from(result.unwrap_or_else(|_| panic!("fuzz case failed (seed={seed})")))] += 1;
    }
    let [rejected_count, accepted_count] = counts;
    assert!(
        rejected_count.min(accepted_count) >= case_count / 200,
        "inputs are one-sided (accepted_count={accepted_count}, rejected_count={rejected_count})"
    );
}

/// Makes one to three changes.
pub fn mutate_bytes(random: &mut StdRng, bytes: &mut Vec<u8>) {
    for _ in 0..random.random_range(1..4) {
        // Half of the mutations are in the length fields at the start.
        let end = if random.random() { bytes.len() } else { bytes.len().min(16) };
        let offset = random.random_range(0..=end);
        let end = bytes.len().min(offset + 1);
        match random.random_range(0..10) {
            0 => bytes.truncate(offset),
            1 => bytes.insert(offset, random.random()),
            2 => drop(bytes.drain(offset..end)),
            3 => drop(bytes.splice(offset..offset, vec![0xff; random.random_range(1..12)])),
            4 | 5 => bytes[offset..end].fill(random.random_range(0..32)),
            _ => bytes[offset..end].iter_mut().for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        }
    }
}

/// Like [`mutate_bytes`], but keeps the length.
pub fn mutate_in_place(random: &mut StdRng, bytes: &mut [u8]) {
    let mut mutated = bytes.to_vec();
    mutate_bytes(random, &mut mutated);
    mutated.resize(bytes.len(), 0);
    bytes.copy_from_slice(&mutated);
}

/// Fuzzes the postcard decoder of `T`. Zeros encode a first variant or an empty collection, so an input that is
/// padded with them often decodes. It is then mutated further, which reaches nested fields without sample values.
pub fn fuzz_message<T: Serialize + DeserializeOwned>() {
    const CORPUS_LENGTH: usize = 256;
    const INPUT_BYTES: usize = 512;
    /// Serde reserves up to 1 MiB for a collection, and a bitmap up to 2 MiB.
    const MAX_ALLOCATION_BYTES: usize = 2 << 20;
    let mut corpus = vec![Vec::new(); CORPUS_LENGTH];
    run_cases(50_000, |random| {
        let entry = &mut corpus[random.random_range(0..CORPUS_LENGTH)];
        let mut input = entry.clone();
        mutate_bytes(random, &mut input);
        if random.random_ratio(9, 10) {
            input.resize(INPUT_BYTES, 0);
        }
        let result = limit_allocations(MAX_ALLOCATION_BYTES, || postcard::from_bytes::<T>(&input));
        let Ok(message) = result else { return false };
        *entry = postcard::to_vec(&message).expect("a decoded message encodes");
        postcard::from_bytes_exact::<T>(entry).expect("an encoded message decodes");
        true
    });
}

#[test]
#[should_panic = "fuzz case failed"]
fn allocation_by_an_unchecked_length_is_found() {
    run_cases(1000, |random| {
        let mut length = [0; 2];
        mutate_in_place(random, &mut length);
        limit_allocations(1000, || std::hint::black_box(vec![0_u8; u16::from_le_bytes(length).into()]))
            .is_empty()
    });
}
