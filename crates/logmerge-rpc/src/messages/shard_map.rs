//! The shard map: which server keeps the locks of which keys.
//!
//! Keys are ordered by the hash of their inode group, and then as usual. A **shard** is an interval of that order on one
//! server process, its **host**. Neither ever changes: a move, split or join replaces it by shards with new ids.

use logmerge_format::{InodeGroup, InodeNumber, Key, KeyRange};
use serde::{Deserialize, Serialize};

use super::ServerId;

/// Never reused, and above the ids of the shard's predecessors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u64);

/// One process of a server. A restarted server has lost its locks, and is another host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId {
    pub server_id: ServerId,
    pub incarnation: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostSpec {
    pub id: HostId,
    pub address: String,
}

impl HostSpec {
    pub fn get_address<'a>(&'a self, voter_addresses: &'a [String]) -> &'a str {
        self.id.server_id.get_address(&self.address, voter_addresses)
    }
}

/// A key in the order of the map. The default is the minimum.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardKey {
    pub group_hash: u16,
    pub key: Key,
}

/// Fibonacci hashing, which spreads consecutive groups evenly.
#[inline]
pub fn hash_group(group: InodeGroup) -> u16 {
    (group.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
}

impl ShardKey {
    pub fn new(key: Key) -> Self {
        Self { group_hash: hash_group(key.group()), key }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardSpec {
    pub id: ShardId,
    /// The start of a hash, of an inode or of a name. So the smallest lock range of an item is in one shard.
    pub start: ShardKey,
    pub host: HostSpec,
    /// The shards that had its keys in the map before its first.
    pub predecessors: Vec<(ShardId, HostSpec)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardMap {
    /// Of the command that wrote it.
    pub raft_index: u64,
    /// In order of `start`, from the minimum. Empty only before a cluster's first map.
    pub shards: Vec<ShardSpec>,
}

impl ShardMap {
    /// Rises with each change of the map.
    pub fn get_last_shard_id(&self) -> ShardId {
        self.shards.iter().map(|shard| shard.id).max().unwrap_or_default()
    }

    pub fn get_shard(&self, shard_id: ShardId) -> Option<&ShardSpec> {
        self.shards.iter().find(|shard| shard.id == shard_id)
    }

    /// The shards from that of `key` on.
    fn get_shards_from(&self, key: &Key) -> &[ShardSpec] {
        let target = (hash_group(key.group()), key);
        let count = self.shards.partition_point(|shard| (shard.start.group_hash, &shard.start.key) <= target);
        &self.shards[count.saturating_sub(1)..]
    }

    /// Returns an id that no shard has if the map is empty.
    pub fn find_shard(&self, key: &Key) -> ShardId {
        self.get_shards_from(key).first().map_or_else(ShardId::default, |shard| shard.id)
    }

    /// The parts of the lock range `range` that are each in one shard, in key order.
    pub fn split_range<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = (ShardId, KeyRange)> {
        let group_hash = hash_group(range.start.group());
        let (mut shards, mut start) =
            (self.get_shards_from(&range.start).iter().peekable(), Some(&range.start));
        std::iter::from_fn(move || {
            let (part_start, shard) = (start?, shards.next()?);
            let boundary = shards.peek().map(|next| &next.start).filter(|next| next.group_hash == group_hash);
            start = boundary.map(|boundary| &boundary.key).filter(|key| **key < range.end);
            Some((shard.id, KeyRange::new(part_start.clone(), start.unwrap_or(&range.end).clone())))
        })
    }

    /// Panics unless the map has that shard.
    pub fn get_keys(&self, shard_id: ShardId) -> ShardKeys {
        let mut starts =
            self.shards.iter().skip_while(|shard| shard.id != shard_id).map(|shard| shard.start.clone());
        ShardKeys { start: starts.next().expect("the map has the shard"), end: starts.next() }
    }
}

/// The keys of one shard. The default is all keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardKeys {
    pub start: ShardKey,
    pub end: Option<ShardKey>,
}

impl ShardKeys {
    /// The start and end of the shard's part of the lock range `range`.
    fn find_bounds<'a>(&'a self, range: &'a KeyRange) -> Option<(&'a Key, &'a Key)> {
        let group_hash = hash_group(range.start.group());
        let start = (group_hash, &range.start).max((self.start.group_hash, &self.start.key));
        let end =
            self.end.iter().map(|end| (end.group_hash, &end.key)).fold((group_hash, &range.end), Ord::min);
        (start < end).then_some((start.1, end.1))
    }

    pub fn clip_range(&self, range: &KeyRange) -> Option<KeyRange> {
        self.find_bounds(range).map(|(start, end)| KeyRange::new(start.clone(), end.clone()))
    }

    pub fn contains_range(&self, range: &KeyRange) -> bool {
        self.find_bounds(range) == Some((&range.start, &range.end))
    }

    pub fn contains_inode(&self, inode: InodeNumber) -> bool {
        self.contains_range(&KeyRange::for_attributes(inode))
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::KeyKind;

    use super::*;

    #[test]
    fn range_is_split_only_at_the_boundaries_inside_it() {
        let directory = InodeNumber::new(InodeGroup(7), 20);
        let boundaries = [Key::for_inode(directory), Key::for_entry(directory, b"m")];
        let next_hash = ShardKey { group_hash: hash_group(directory.group()) + 1, key: Key::minimum() };
        let starts =
            [ShardKey::default()].into_iter().chain(boundaries.clone().map(ShardKey::new)).chain([next_hash]);
        let host = HostSpec {
            id: HostId { server_id: ServerId::for_voter(0), incarnation: 1 },
            address: "a".into(),
        };
        let create_shard =
            |(id, start)| ShardSpec { id: ShardId(id), start, host: host.clone(), predecessors: Vec::new() };
        let map = ShardMap { raft_index: 1, shards: (1..).zip(starts).map(create_shard).collect() };

        let group = KeyRange::for_group(directory.group());
        let bounds = [&group.start, &boundaries[0], &boundaries[1], &group.end];
        let expected = (1..)
            .zip(bounds.windows(2))
            .map(|(id, pair)| (ShardId(id), KeyRange::new(pair[0].clone(), pair[1].clone())));
        assert_eq!(Vec::from_iter(map.split_range(&group)), Vec::from_iter(expected));
        for (shard_id, part) in map.split_range(&group) {
            assert_eq!(map.get_keys(shard_id).clip_range(&group), Some(part));
        }
        assert_eq!(map.get_keys(ShardId(4)).clip_range(&group), None);
        for (range, id) in [
            (KeyRange::for_kind(directory, KeyKind::DirectoryTime), 2),
            (KeyRange::for_key(boundaries[1].clone()), 3),
            (KeyRange::new(group.start.clone(), boundaries[0].clone()), 1),
        ] {
            assert_eq!(Vec::from_iter(map.split_range(&range)), [(ShardId(id), range.clone())]);
        }
    }
}
