//! Seeded, in-memory implementations of the runtime's traits, with fault injection.
//!
//! On a paused current-thread tokio runtime, the same seeds and the same calls give the same results.

mod clock;
mod disk;
mod network;
mod random;
mod stream;

pub use clock::{SimulatedClock, TimeSource};
pub use disk::{DiskImage, SimulatedDisk};
pub use network::SimulatedNetwork;
pub use random::{SeededRandom, list_test_seeds};
