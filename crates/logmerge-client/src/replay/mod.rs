//! Repeats the uncommitted operations after a fence.

mod report;

pub use report::{DroppedOperation, RefusalReason, ReplayReport};
