use std::collections::BTreeSet;

use super::*;

fn count_groups(state: &ClusterState) -> Vec<usize> {
    let map = state.cluster_map();
    map.store_addresses
        .keys()
        .map(|store_id| map.groups.iter().filter(|group| group.stores.contains(store_id)).count())
        .collect()
}

#[test]
fn up_to_three_stores_hold_every_group_and_the_smallest_limits_capacity() {
    for capacities in [&[1000][..], &[2000, 1000], &[3000, 1000, 2000]] {
        let state = ClusterState::with_stores(capacities);
        assert_eq!(count_groups(&state), vec![256; capacities.len()]);
        assert_eq!(state.get_capacity_bytes(), 1000);
    }
}

#[test]
fn groups_are_placed_in_proportion_to_capacity() {
    let state = ClusterState::with_stores(&[1000, 1000, 1000, 1000, 2000, 2000]);
    assert_eq!(count_groups(&state), [96, 96, 96, 96, 192, 192]);
    assert_eq!(state.get_capacity_bytes(), 8000 / 3 * 9 / 10);
}

#[test]
fn oversized_store_adds_at_most_one_replica_of_capacity() {
    let state = ClusterState::with_stores(&[1000, 1000, 1000, 1000, u64::MAX]);
    assert_eq!(count_groups(&state), [128, 128, 128, 128, 256]);
    assert_eq!(state.get_capacity_bytes(), 1800);
}

#[test]
fn each_store_shares_groups_with_all_others() {
    let state = ClusterState::with_stores(&[1000; 12]);
    for store_id in state.cluster_map().store_addresses.keys() {
        let groups = state.cluster_map().groups.iter().filter(|group| group.stores.contains(store_id));
        assert_eq!(BTreeSet::from_iter(groups.flat_map(|group| &group.stores)).len(), 12);
    }
}

#[test]
fn store_start_raises_the_epoch_of_its_groups_only() {
    let mut state = ClusterState::with_stores(&[1000; 6]);
    assert_eq!(state.apply_next_command(Command::RegisterStore(build_store(2, 500))), Output::Done);
    state.apply_next_command(Command::InitializeMap { stores: vec![build_store(0, 1)] });
    assert!(matches!(
        state.apply_next_command(Command::RegisterStore(build_store(6, 1))),
        Output::Invalid(_)
    ));
    for group in &state.cluster_map().groups {
        assert_eq!(group.epoch, if group.stores.contains(&StoreId(2)) { 2 } else { 1 });
    }
    assert_eq!((state.cluster_map().epoch, state.get_capacity_bytes()), (2, 900));
}
