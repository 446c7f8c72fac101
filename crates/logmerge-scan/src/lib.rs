//! Reads a consistent view of the file system from the stores, without locks.

mod held_view;

pub use held_view::{HeldView, HeldViewError, run_on_held_view};
