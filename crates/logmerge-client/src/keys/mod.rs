//! Key arithmetic, without state.

mod modes;
mod ranges;
mod sharding;

pub(crate) use modes::*;
pub(crate) use ranges::*;
pub(crate) use sharding::{MAX_SHARD_COUNT, Sharding};
