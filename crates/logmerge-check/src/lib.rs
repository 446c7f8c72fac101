//! File system checker, history checker and fault harness.

pub mod fsck;
