//! A repeatable source of randomness.

use std::ops::Range;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::Random;

pub struct SeededRandom(Mutex<Xoshiro256PlusPlus>);

impl SeededRandom {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }
}

impl Random for SeededRandom {
    fn generate_u64(&self) -> u64 {
        self.0.lock().random()
    }
}

/// Returns the seeds of a randomized test: `LOGMERGE_SEEDS=FIRST..END` if it is set, otherwise `default_seeds`.
/// Prints each seed as it is taken, so the last one in a failed test's output replays the failure.
pub fn list_test_seeds(default_seeds: Range<u64>) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("LOGMERGE_SEEDS").map_or(default_seeds, |text| {
        let range =
            text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
        range.unwrap_or_else(|| panic!("invalid LOGMERGE_SEEDS (expected=FIRST..END, actual={text})"))
    });
    seeds.inspect(|seed| println!("seed={seed}"))
}
