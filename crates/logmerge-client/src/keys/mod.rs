//! Key arithmetic, without state.

mod ranges;
mod sharding;

pub(crate) use ranges::*;
pub(crate) use sharding::{MAX_SHARD_COUNT, Sharding};
