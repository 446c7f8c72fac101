//! Chooses the next shard map. No choice made here affects correctness.
//!
//! Every changed shard costs a report from each client, so a plan leaves alone as many as it can. It prefers a boundary
//! between inode groups to one between inodes, and that to one between names: an operation whose keys are in one shard
//! needs one request.

use logmerge_format::{Key, KeyKind};
use logmerge_rpc::messages::{HostId, ShardId, ShardKey, ShardMap};

const MAX_SHARDS_PER_HOST: usize = 8;
/// Without measured load, each shard has one sample for every this many group hashes.
const HASHES_PER_SAMPLE: usize = 64;
/// These are fractions of the mean load of a host.
const OVERLOAD_RATIO: f64 = 1.25;
const UNDERLOAD_RATIO: f64 = 0.6;
/// A plan that changes the map anyway continues to this difference between the hosts.
const BALANCED_DIFFERENCE: f64 = 0.25;
const MIN_MOVED_LOAD: f64 = 0.25;
const SPLIT_PENALTY: f64 = 0.05;

/// Keys of recent messages in key order, each with the rate of messages that it stands for.
pub(super) type LoadSamples = Vec<(ShardKey, f64)>;

struct Interval {
    start: ShardKey,
    /// `None` while it has no usable host.
    host_index: Option<usize>,
    samples: LoadSamples,
}

impl Interval {
    fn sum_load(&self) -> f64 {
        self.samples.iter().map(|sample| sample.1).sum()
    }
}

/// The coarsest boundary above `lower` and up to `upper`, and its penalty.
fn choose_boundary(lower: &ShardKey, upper: &ShardKey) -> Option<(ShardKey, f64)> {
    if lower.group_hash < upper.group_hash {
        return Some((ShardKey { group_hash: upper.group_hash, key: Key::minimum() }, SPLIT_PENALTY));
    }
    let fields = upper.key.parse_fields()?;
    // The successor of a name ends with a zero.
    let is_name =
        fields.kind == KeyKind::DirectoryEntry && fields.suffix.last().is_some_and(|byte| *byte > 0);
    let name = is_name.then(|| (upper.key.clone(), 4.0 * SPLIT_PENALTY));
    let mut boundaries = [(Key::for_inode(fields.inode), 3.0 * SPLIT_PENALTY)].into_iter().chain(name);
    boundaries.find(|(key, _)| *key > lower.key).map(|(key, penalty)| (ShardKey::new(key), penalty))
}

/// Gives an interval, or its part on one side of a boundary, to another host.
struct Move {
    interval_index: usize,
    /// The boundary, and whether the upper part moves.
    split: Option<(ShardKey, bool)>,
    load: f64,
    penalty: f64,
}

struct Plan {
    intervals: Vec<Interval>,
    /// For each host, the fraction of the mean load that it is spared.
    handicaps: Vec<f64>,
}

impl Plan {
    fn list_moves(&self, source_index: Option<usize>) -> Vec<Move> {
        let mut moves = Vec::new();
        let intervals = self.intervals.iter().enumerate();
        for (interval_index, interval) in
            intervals.filter(|(_, interval)| interval.host_index == source_index)
        {
            let (total_load, mut lower_load) = (interval.sum_load(), 0.0);
            moves.push(Move { interval_index, split: None, load: total_load, penalty: 0.0 });
            for pair in interval.samples.windows(2) {
                lower_load += pair[0].1;
                let Some((boundary, penalty)) = choose_boundary(&pair[0].0, &pair[1].0) else { continue };
                for (is_upper, load) in [(false, lower_load), (true, total_load - lower_load)] {
                    moves.push(Move {
                        interval_index,
                        split: Some((boundary.clone(), is_upper)),
                        load,
                        penalty,
                    });
                }
            }
        }
        moves
    }

    /// Moves load to the host that has least. Returns `None` if no move is due.
    fn make_next_move(&mut self, may_rebalance: bool, has_rebalanced: &mut bool) -> Option<()> {
        let capacity: f64 = self.handicaps.iter().map(|handicap| 1.0 - handicap).sum();
        let mean_load = self.intervals.iter().map(Interval::sum_load).sum::<f64>() / capacity;
        let mut loads = Vec::from_iter(self.handicaps.iter().map(|handicap| handicap * mean_load));
        for interval in &self.intervals {
            interval.host_index.inspect(|index| loads[*index] += interval.sum_load());
        }
        let compare_loads = |left: &usize, right: &usize| f64::total_cmp(&loads[*left], &loads[*right]);
        let target_index = (0..loads.len()).min_by(compare_loads)?;
        let missing_load = mean_load - loads[target_index];
        let (source_index, ideal_load, useful_loads) =
            if self.intervals.iter().any(|interval| interval.host_index.is_none()) {
                (None, missing_load.max(MIN_MOVED_LOAD * mean_load), 0.0..f64::INFINITY)
            } else {
                let source_index = (0..loads.len()).max_by(compare_loads)?;
                let difference = loads[source_index] - loads[target_index];
                *has_rebalanced |= loads[source_index] > OVERLOAD_RATIO * mean_load
                    || loads[target_index] < UNDERLOAD_RATIO * mean_load;
                if !may_rebalance || !*has_rebalanced || difference < BALANCED_DIFFERENCE * mean_load {
                    return None;
                }
                let margin = 2.0 * SPLIT_PENALTY * mean_load;
                (
                    Some(source_index),
                    missing_load.min(loads[source_index] - mean_load),
                    margin..difference - margin,
                )
            };
        let get_cost = |candidate: &Move| (candidate.load - ideal_load).abs() + candidate.penalty * mean_load;
        let moves = self
            .list_moves(source_index)
            .into_iter()
            .filter(|candidate| useful_loads.contains(&candidate.load));
        let Move { mut interval_index, split, .. } =
            moves.min_by(|left, right| get_cost(left).total_cmp(&get_cost(right)))?;
        if let Some((start, is_upper)) = split {
            let lower = &mut self.intervals[interval_index].samples;
            let samples = lower.split_off(lower.partition_point(|sample| sample.0 < start));
            self.intervals.insert(interval_index + 1, Interval { start, host_index: source_index, samples });
            interval_index += usize::from(is_upper);
        }
        self.intervals[interval_index].host_index = Some(target_index);
        Some(())
    }

    /// Joins the two neighbours that have least load, since both must be recovered.
    fn join_intervals(&mut self) {
        let get_joint_load =
            |index: &usize| self.intervals[index - 1].sum_load() + self.intervals[*index].sum_load();
        let index = (1..self.intervals.len())
            .min_by(|left, right| get_joint_load(left).total_cmp(&get_joint_load(right)));
        let index = index.expect("there are two intervals");
        let upper = self.intervals.remove(index);
        let lower = &mut self.intervals[index - 1];
        if upper.sum_load() > lower.sum_load() {
            lower.host_index = upper.host_index;
        }
        lower.samples.extend(upper.samples);
    }
}

/// Returns the start and host of each shard. `host_ids` is not empty. Without `get_samples`, all inode groups count as
/// equally busy, and shards move only from an unlisted host or to one without any.
pub(super) fn plan_shards(
    map: &ShardMap,
    host_ids: &[HostId],
    get_handicap: impl Fn(&HostId) -> f64,
    get_samples: Option<&dyn Fn(ShardId) -> LoadSamples>,
) -> Vec<(ShardKey, HostId)> {
    if host_ids.len() == 1 || map.shards.is_empty() {
        return vec![(ShardKey::default(), host_ids[0])];
    }
    let intervals = map.shards.iter().enumerate().map(|(index, shard)| {
        let hashes = (0..=u16::MAX).step_by(HASHES_PER_SAMPLE);
        let uniform = hashes.map(|group_hash| (ShardKey { group_hash, key: Key::minimum() }, 1.0));
        let mut samples = get_samples.map_or_else(|| uniform.collect(), |get_samples| get_samples(shard.id));
        samples.retain(|(key, _)| {
            *key >= shard.start && map.shards.get(index + 1).is_none_or(|next| *key < next.start)
        });
        Interval {
            start: shard.start.clone(),
            host_index: host_ids.iter().position(|id| *id == shard.host.id),
            samples,
        }
    });
    let mut plan =
        Plan { intervals: intervals.collect(), handicaps: host_ids.iter().map(get_handicap).collect() };
    let has_empty_host = host_ids.iter().any(|id| map.shards.iter().all(|shard| shard.host.id != *id));
    let mut has_rebalanced = false;
    while plan.make_next_move(get_samples.is_some() || has_empty_host, &mut has_rebalanced).is_some() {}
    while plan.intervals.len() > MAX_SHARDS_PER_HOST * host_ids.len() {
        plan.join_intervals();
    }
    let get_host_id = |index: Option<usize>| host_ids[index.expect("every interval has a host")];
    plan.intervals.into_iter().map(|interval| (interval.start, get_host_id(interval.host_index))).collect()
}

#[cfg(test)]
mod tests {
    use logmerge_format::{InodeGroup, InodeNumber};
    use logmerge_rpc::messages::{HostSpec, ServerId};
    use rand::prelude::*;

    use super::*;
    use logmerge_state::build_next_map;

    const SLOW_INCARNATION: u64 = 2;

    fn list_hosts(indexes: std::ops::Range<u64>) -> Vec<HostId> {
        indexes.map(|index| HostId { server_id: ServerId(index), incarnation: 1 }).collect()
    }

    /// Each of `keys` is one message.
    fn apply_plan(map: &ShardMap, host_ids: &[HostId], keys: &[Key]) -> ShardMap {
        let get_samples = |shard_id| {
            let own_keys = keys.iter().filter(|key| map.find_shard(key) == shard_id);
            let mut samples = Vec::from_iter(own_keys.map(|key| (ShardKey::new(key.clone()), 1.0)));
            samples.sort_by(|left, right| left.0.cmp(&right.0));
            samples
        };
        let plan = plan_shards(
            map,
            host_ids,
            |id| if id.incarnation == SLOW_INCARNATION { 0.5 } else { 0.0 },
            (!keys.is_empty()).then_some(&get_samples),
        );
        let layout = plan.into_iter().map(|(start, id)| (start, HostSpec { id, address: String::new() }));
        build_next_map(map, layout.collect(), 1, 0).unwrap()
    }

    fn create_even_map(host_ids: &[HostId]) -> ShardMap {
        apply_plan(&apply_plan(&ShardMap::default(), &list_hosts(99..100), &[]), host_ids, &[])
    }

    /// The load of the busiest host, as a multiple of the mean.
    fn compute_imbalance(map: &ShardMap, host_ids: &[HostId], keys: &[Key]) -> f64 {
        let get_host_id = |key| map.get_shard(map.find_shard(key)).unwrap().host.id;
        let counts = host_ids.iter().map(|id| keys.iter().filter(|key| get_host_id(key) == *id).count());
        (counts.max().unwrap() * host_ids.len()) as f64 / keys.len() as f64
    }

    /// `hot_share` of the keys are names in `directory_count` directories of one group.
    fn generate_keys(seed: u64, hot_share: f64, directory_count: u16) -> Vec<Key> {
        let mut random = StdRng::seed_from_u64(seed);
        let generate_key = |_| {
            let group = if random.random_bool(hot_share) { 1 } else { random.random_range(2..1000) };
            let directory = InodeNumber::new(InodeGroup(group), random.random_range(0..directory_count));
            Key::for_entry(directory, format!("{:08x}", random.random::<u32>()).as_bytes())
        };
        (0..8000).map(generate_key).collect()
    }

    #[test]
    fn loss_of_a_host_changes_only_its_shards() {
        let (host_ids, keys) = (list_hosts(0..12), generate_keys(1, 0.0, 1));
        let map = create_even_map(&host_ids);
        assert!(compute_imbalance(&map, &host_ids, &keys) < 1.2);
        let next = apply_plan(&map, &host_ids[1..], &[]);
        for shard in &map.shards {
            assert_eq!(next.get_shard(shard.id).is_none(), shard.host.id == host_ids[0]);
        }
        assert!(compute_imbalance(&next, &host_ids[1..], &keys) < 1.35);
        assert_eq!(apply_plan(&next, &host_ids[1..], &[]), next);
        assert!(apply_plan(&next, &host_ids, &[]).shards.iter().any(|shard| shard.host.id == host_ids[0]));
    }

    #[test]
    fn hot_group_is_split_by_directory_and_hot_directory_by_name() {
        for (hot_share, directory_count) in [(0.25, 256), (0.6, 1)] {
            let (host_ids, keys) = (list_hosts(0..16), generate_keys(1, hot_share, directory_count));
            let map = create_even_map(&host_ids);
            assert!(compute_imbalance(&map, &host_ids, &keys) > 4.0);
            let (next, later_keys) =
                (apply_plan(&map, &host_ids, &keys), generate_keys(2, hot_share, directory_count));
            assert!(compute_imbalance(&next, &host_ids, &later_keys) < OVERLOAD_RATIO);
            let splits_names =
                next.shards.iter().any(|shard| shard.start.key.kind() == Some(KeyKind::DirectoryEntry));
            assert_eq!(splits_names, directory_count == 1);
            assert_eq!(apply_plan(&next, &host_ids, &later_keys), next, "a balanced map is stable");
        }
    }

    #[test]
    fn host_with_a_handicap_gets_less_load() {
        let (mut host_ids, keys) = (list_hosts(0..4), generate_keys(1, 0.0, 1));
        host_ids[0].incarnation = SLOW_INCARNATION;
        let map = apply_plan(&create_even_map(&host_ids[1..]), &host_ids, &keys);
        let share = compute_imbalance(&map, &host_ids[..1], &keys);
        assert!((0.08..0.18).contains(&share), "share={share}");
    }

    #[test]
    fn single_hot_key_does_not_move() {
        let (host_ids, keys) = (list_hosts(0..4), vec![Key::for_inode(InodeNumber(1 << 20)); 100]);
        let map = create_even_map(&host_ids);
        assert_eq!(apply_plan(&map, &host_ids, &keys), map);
    }

    #[test]
    fn shard_count_stays_bounded_under_a_moving_hot_spot() {
        let host_ids = list_hosts(0..3);
        let mut map = create_even_map(&host_ids);
        for group in 1..50 {
            let directory = InodeNumber::new(InodeGroup(group), 1);
            let keys = Vec::from_iter((1..=255).map(|name| Key::for_entry(directory, &[name])));
            map = apply_plan(&map, &host_ids, &keys);
            assert!(map.shards.len() <= MAX_SHARDS_PER_HOST * host_ids.len());
            assert!(compute_imbalance(&map, &host_ids, &keys) < OVERLOAD_RATIO);
        }
    }
}
