use std::collections::BTreeMap;

use logmerge_format::InodeGroup;
use proptest::prelude::*;

use super::*;

/// The last inodes of a group, over three rounds of the four shards.
const INODE_COUNT: u16 = 12;

fn create_items(capacity_bytes: u64) -> Items {
    let mut settings = Settings::default();
    settings.item_cache_size.0 = capacity_bytes;
    Items::new(&settings)
}

fn get_inode(index: u16) -> InodeNumber {
    InodeNumber::new(InodeGroup(1), u16::MAX - (INODE_COUNT - 1) + index)
}

fn list_keys() -> Vec<Key> {
    let list_inode_keys =
        |inode| [Key::for_inode(inode), Key::for_entry(inode, b"name"), Key::for_data(inode, 0)];
    (0..INODE_COUNT).map(get_inode).flat_map(list_inode_keys).collect()
}

#[derive(Clone, Debug)]
enum Action {
    Commit(Key, bool),
    Load(KeyRange),
    Release(KeyRange),
    Copy(KeyRange),
}

fn generate_action() -> impl Strategy<Value = Action> {
    let mut bounds = Vec::from_iter(list_keys().into_iter().filter(|key| key.kind() != Some(KeyKind::Data)));
    bounds.push(KeyRange::for_group(InodeGroup(1)).end);
    let ranges = prop::sample::subsequence(bounds, 2)
        .prop_map(|bounds| KeyRange::new(bounds[0].clone(), bounds[1].clone()));
    prop_oneof![
        (prop::sample::select(list_keys()), any::<bool>())
            .prop_map(|(key, is_put)| Action::Commit(key, is_put)),
        ranges.clone().prop_map(Action::Load),
        ranges.clone().prop_map(Action::Release),
        ranges.prop_map(Action::Copy),
    ]
}

proptest! {
    #[test]
    fn ranges_over_several_shards_match_a_model(actions in prop::collection::vec(generate_action(), 1..60)) {
        let (mut items, mut model) = (create_items((MIN_SHARD_COUNT * MIN_SHARD_BYTES) as u64), BTreeMap::new());
        let list_items = |model: &BTreeMap<Key, Bytes>, keys: &KeyRange| {
            Vec::from_iter(model.range(keys.to_std_range()).map(|(key, value)| (key.clone(), value.clone())))
        };
        for (tick, action) in (1u64..).zip(actions) {
            let value = Bytes::from(tick.to_string());
            match action {
                Action::Commit(key, is_put) => {
                    let item = Item { key: key.clone(), sequence: tick, value: is_put.then_some(value) };
                    items.insert_committed_item(&item, tick);
                    model.remove(&key);
                    model.extend(item.value.map(|value| (key, value)));
                }
                Action::Load(range) => {
                    for keys in iter_protected_ranges(&range) {
                        items.insert_loaded_range(&keys, list_items(&model, &keys), tick);
                        let prefix = items.copy_committed_prefix(&keys, usize::MAX, tick);
                        prop_assert_eq!(prefix.map(|prefix| prefix.keys), Some(keys));
                    }
                }
                Action::Release(range) => {
                    items.discard_range(&range);
                    let released_keys = list_keys().into_iter().filter(|key| range.contains(&key.to_lock_key()));
                    model.extend(released_keys.map(|key| (key, value.clone())));
                }
                Action::Copy(range) => {
                    for prefix in iter_protected_ranges(&range).filter_map(|keys| items.copy_committed_prefix(&keys, 200, tick)) {
                        prop_assert_eq!(prefix.items, list_items(&model, &prefix.keys));
                    }
                }
            }
            for key in list_keys() {
                let cached = items.get_shard(&key).get_committed(&key, tick);
                prop_assert!(cached.is_none_or(|value| value.as_ref() == model.get(&key)), "key={key}");
            }
        }
    }
}

#[test]
fn size_stays_near_capacity_under_continuous_insertion() {
    for directory_count in [1, 1000] {
        let (mut items, hot_key) = (create_items(1 << 20), Key::for_inode(InodeNumber::ROOT));
        items.insert_loaded_item(hot_key.clone(), None, 0);
        items.insert_loaded_range(&KeyRange::for_group(InodeGroup(1)), Vec::new(), 0);
        for tick in 1..50_000u64 {
            let directory = InodeNumber::new(InodeGroup(1), (tick % directory_count) as u16);
            let key = Key::for_entry(directory, &tick.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
            items.insert_committed_item(
                &Item { key, sequence: tick, value: Some(Bytes::from_static(&[0; 80])) },
                tick,
            );
            assert!(items.get_shard(&hot_key).get_committed(&hot_key, tick).is_some(), "tick={tick}");
            items.evict_committed_items(items.take_eviction_budget(), || tick + 1, || false);
            let excess_bytes = items.eviction.get_excess_bytes();
            assert!(excess_bytes < (1 << 20) / 12, "tick={tick}, excess_bytes={excess_bytes}");
        }
    }
}
