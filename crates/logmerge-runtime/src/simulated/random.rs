//! A repeatable source of randomness.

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
