//! Lock shards. Every server is a [`ShardHost`], and the leader's [`ShardCoordinator`] assigns the shards to them. See
//! `journal/lock-shards.md`, and `tests/shard_model.rs` for a model of the rules.

mod connection;
mod control;
mod coordinator;
mod feed;
mod held_releases;
mod host;
mod item_handover;
mod load;
mod metrics;
mod openable_inodes;
mod outcomes;
mod planner;
mod recovery;
mod shard;
mod validation;
mod views;
mod witnessed_position;

pub(crate) use self::coordinator::{AwaitedClient, ShardCoordinator};
pub(crate) use self::feed::{FeedSource, FeedSubscriber};
pub(crate) use self::host::ShardHost;
pub(crate) use self::validation::check_request_count;
