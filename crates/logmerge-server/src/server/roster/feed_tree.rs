//! Plans from which member each shard server gets the Raft log.
//!
//! The tree has two levels. The leader sends to its followers and to the first shard servers, and these **relays** share
//! the other shard servers evenly. Each lock hand-off on the second level takes one more network hop.

use std::collections::BTreeMap;

use logmerge_rpc::messages::ServerId;

/// The number of followers and shard servers up to which the leader sends the log itself. Each costs it about 2.5 MB and
/// 500 packets a second at 120,000 files a second.
const LEADER_FAN_OUT: usize = 16;

/// Shard servers are busier than followers, so they relay only if each relay would otherwise have more subscribers.
const RELAY_FAN_OUT: usize = 4;

pub(super) struct FeedNode {
    pub id: ServerId,
    pub can_relay: bool,
    pub may_need_snapshot: bool,
}

/// `peers` are the other members in id order. Returns the source of each shard server.
pub(super) fn plan_feed_tree(
    leader_id: ServerId,
    peers: impl Iterator<Item = FeedNode>,
) -> BTreeMap<ServerId, ServerId> {
    let (mut sources, mut relay_ids, mut leaf_ids) = (BTreeMap::new(), Vec::new(), Vec::new());
    let mut follower_count = 0;
    for FeedNode { id, can_relay, may_need_snapshot } in peers {
        if id.voter_index().is_some() {
            follower_count += 1;
        } else if !may_need_snapshot && follower_count + sources.len() < LEADER_FAN_OUT {
            sources.insert(id, leader_id);
        } else {
            leaf_ids.push(id);
            continue;
        }
        relay_ids.extend(can_relay.then_some(id));
    }
    let relaying_follower_count = relay_ids.partition_point(|id| id.voter_index().is_some());
    relay_ids.truncate(relaying_follower_count.max(leaf_ids.len().div_ceil(RELAY_FAN_OUT)));
    if relay_ids.is_empty() {
        relay_ids.push(leader_id);
    }
    sources.extend(leaf_ids.into_iter().zip(relay_ids.into_iter().cycle()));
    sources
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tree_has_two_levels_a_bounded_fan_out_and_no_unhealthy_relay() {
        let (leader_id, unhealthy_ids) = (ServerId(0), [ServerId(2), ServerId(1000)]);
        let ids = (1..5).chain(1000..1030).map(ServerId);
        let sources = plan_feed_tree(
            leader_id,
            ids.map(|id| FeedNode { id, can_relay: !unhealthy_ids.contains(&id), may_need_snapshot: false }),
        );
        let count_subscribers = |source_id| sources.values().filter(|id| **id == source_id).count();
        assert_eq!((sources.len(), count_subscribers(leader_id)), (30, 12));
        for source_id in sources.values() {
            assert!(sources.get(source_id).is_none_or(|id| *id == leader_id), "source_id={source_id}");
            assert!(
                !unhealthy_ids.contains(source_id)
                    && (*source_id == leader_id || count_subscribers(*source_id) <= RELAY_FAN_OUT)
            );
        }
    }
}
