//! Plans from which voter each shard server gets its feed.
//!
//! The leader feeds the first shard servers, and the followers share the others evenly. Each lock hand-off on one of those
//! takes one more network hop.

use logmerge_rpc::messages::ServerId;

/// The number of shard servers up to which the leader sends the feed itself. Each costs it a packet for each Raft entry.
const LEADER_FAN_OUT: usize = 16;

/// Yields the source of each shard server, in id order. `follower_ids` are those that may be a source.
pub(super) fn iter_feed_sources(
    leader_id: ServerId,
    follower_ids: Vec<ServerId>,
) -> impl Iterator<Item = ServerId> {
    let followers = follower_ids.into_iter().cycle();
    std::iter::repeat_n(leader_id, LEADER_FAN_OUT).chain(followers).chain(std::iter::repeat(leader_id))
}
