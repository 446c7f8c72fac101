use proptest::prelude::*;

use super::*;

const KEY_COUNT: u8 = 24;

fn create_key(index: u8) -> Key {
    Key::from_bytes(&[index])
}

#[derive(Clone, Debug)]
enum Action {
    Commit(Key, Option<u8>),
    LoadItem(Key),
    LoadRange(KeyRange),
    Release(KeyRange),
}

fn generate_action() -> impl Strategy<Value = Action> {
    let generate_key = || (0..KEY_COUNT).prop_map(create_key);
    let generate_range = || {
        (0..KEY_COUNT, 1..12u8)
            .prop_map(|(start, length)| KeyRange::new(create_key(start), create_key(start + length)))
    };
    prop_oneof![
        4 => (generate_key(), any::<Option<u8>>()).prop_map(|(key, value)| Action::Commit(key, value)),
        2 => generate_key().prop_map(Action::LoadItem),
        2 => generate_range().prop_map(Action::LoadRange),
        1 => generate_range().prop_map(Action::Release),
    ]
}

fn collect_range(items: &BTreeMap<Key, Bytes>, range: &KeyRange) -> Vec<(Key, Bytes)> {
    items.clone().into_iter().filter(|(key, _)| range.contains(key)).collect()
}

/// Returns the ranges in which older views are no longer usable.
fn evict_entries(cache: &mut CommittedCache, capacity_entries: usize, tick: u64) -> Vec<KeyRange> {
    let excess_bytes = cache.growth.size_bytes - (capacity_entries * ENTRY_OVERHEAD_BYTES) as isize;
    let mut stale_ranges = Vec::new();
    cache.evict_entries(EvictionTicks { metadata: tick, inline_data: tick }, 32, excess_bytes, |range| {
        stale_ranges.push(range)
    });
    stale_ranges
}

proptest! {
    /// The view is refreshed only where the cache says that it must be.
    #[test]
    fn loads_from_an_old_view_never_expose_replaced_items(
        capacity_entries in 0..30usize,
        actions in prop::collection::vec(generate_action(), 1..200),
    ) {
        let mut cache = CommittedCache::default();
        let mut model: BTreeMap<_, _> = (0..KEY_COUNT).step_by(2).map(|index| (create_key(index), Bytes::new())).collect();
        let mut view = model.clone();
        for (tick, action) in (1..).zip(actions) {
            let mut stale_ranges = Vec::new();
            match action {
                Action::Commit(key, value) => {
                    let value = value.map(|byte| Bytes::from(vec![byte]));
                    cache.insert_written_item(&key, value.clone(), tick);
                    model.remove(&key);
                    model.extend(value.map(|value| (key, value)));
                }
                Action::LoadItem(key) => cache.insert_loaded_item(key.clone(), view.get(&key).cloned(), tick),
                Action::LoadRange(range) => {
                    cache.insert_loaded_range(&range, collect_range(&view, &range), tick);
                    stale_ranges = evict_entries(&mut cache, capacity_entries, tick);
                    let items = cache.iter_range(&range, tick).map(|item| item.map(|(key, value)| (key.clone(), value.clone())));
                    prop_assert_eq!(items.collect::<Result<Vec<_>, _>>(), Ok(collect_range(&model, &range)));
                }
                Action::Release(range) => {
                    cache.remove_range(&range);
                    let mut keys = (0..KEY_COUNT).map(create_key).filter(|key| range.contains(key));
                    prop_assert!(keys.all(|key| cache.get(&key, tick).is_none()));
                    model.insert(range.start.clone(), Bytes::from(tick.to_string()));
                    stale_ranges.push(range);
                }
            }
            stale_ranges.extend(evict_entries(&mut cache, capacity_entries, tick));
            for range in stale_ranges {
                view.retain(|key, _| !range.contains(key));
                view.extend(collect_range(&model, &range));
            }
            // Reading a copy leaves the eviction order unchanged.
            let copy = CommittedCache { entries: cache.entries.clone(), ..CommittedCache::default() };
            for key in (0..KEY_COUNT).map(create_key) {
                prop_assert!(copy.get(&key, tick).is_none_or(|value| value == model.get(&key)), "key={key}");
            }
            let size_bytes: isize = cache.entries.iter().map(|(key, entry)| compute_entry_size(key, entry)).sum();
            prop_assert_eq!(cache.growth.size_bytes, size_bytes);
        }
    }
}

#[test]
fn deleted_items_of_a_complete_range_leave_no_entries() {
    let mut cache = CommittedCache::default();
    cache.insert_loaded_range(&KeyRange::for_all_keys(), Vec::new(), 0);
    for value in [Some(Bytes::new()), None] {
        (0..200).for_each(|index| cache.insert_written_item(&create_key(index), value.clone(), 1));
    }
    assert_eq!(cache.entries.len(), 2);
}
