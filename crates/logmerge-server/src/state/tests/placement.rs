use std::collections::BTreeSet;

use logmerge_rpc::messages::PlacementProgress;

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
    let duplicate_address = StoreSpec { store_id: StoreId(6), ..build_store(0, 1) };
    assert!(matches!(
        state.apply_next_command(Command::RegisterStore(duplicate_address)),
        Output::Invalid(_)
    ));
    for group in &state.cluster_map().groups {
        assert_eq!(group.epoch, if group.stores.contains(&StoreId(2)) { 2 } else { 1 });
    }
    assert_eq!((state.cluster_map().epoch, state.get_capacity_bytes()), (2, 900));
}

fn change_placement(state: &mut ClusterState, changes: Vec<PlacementChange>) {
    let map_epoch = state.cluster_map().epoch;
    assert_eq!(state.apply_next_command(Command::ChangePlacement { map_epoch, changes }), Output::Done);
}

fn drain_store(state: &mut ClusterState, store_index: u32, required_bytes: u64) -> Result<(), String> {
    let (store_id, membership) = (StoreId(store_index), StoreMembership::Draining);
    state.create_placement_planner(required_bytes).check_membership(store_id, membership)?;
    change_placement(state, vec![PlacementChange::SetMembership { store_id, membership }]);
    Ok(())
}

/// Applies plans until there is none, while the stores that are up reconcile at once. Returns the number of moves.
fn run_planner(state: &mut ClusterState, down_indexes: &[u32]) -> usize {
    let mut move_count = 0;
    for _ in 0..20 {
        let map = state.cluster_map();
        let up_stores = map.store_addresses.keys().filter(|store_id| !down_indexes.contains(&store_id.0));
        let epochs =
            up_stores.map(|&store_id| (store_id, PlacementProgress::from_epoch(map.epoch))).collect();
        let changes = state.create_placement_planner(0).plan_changes(&epochs);
        if changes.is_empty() {
            return move_count;
        }
        move_count +=
            changes.iter().filter(|change| matches!(change, PlacementChange::StartMove { .. })).count();
        change_placement(state, changes);
    }
    panic!("the planner does not converge (group_counts={:?})", count_groups(state));
}

#[test]
fn added_store_receives_its_share_and_no_other_replica_moves() {
    for store_count in [1, 2, 3, 5, 11] {
        let mut state = ClusterState::with_stores(&vec![1000; store_count]);
        assert_eq!(run_planner(&mut state, &[]), 0);
        state.apply_next_command(Command::RegisterStore(build_store(store_count as u32, 1000)));
        let expected_count = (768 / (store_count + 1)).min(256);
        assert_eq!(run_planner(&mut state, &[]), expected_count);
        assert_eq!(count_groups(&state), vec![expected_count; store_count + 1]);
    }
}

#[test]
fn replaced_store_leaves_only_after_its_replacement_has_reconciled() {
    let mut state = ClusterState::with_stores(&[1000; 3]);
    for index in [3, 4] {
        state.apply_next_command(Command::RegisterStore(build_store(index, 1000)));
        drain_store(&mut state, index - 3, 0).unwrap();
    }
    let epochs = (0..)
        .map(StoreId)
        .zip([u64::MAX, u64::MAX, u64::MAX, 0, 0].map(PlacementProgress::from_epoch))
        .collect();
    let changes = state.create_placement_planner(0).plan_changes(&epochs);
    change_placement(&mut state, changes);
    assert!(state.cluster_map().groups.iter().all(|group| group.leaving_stores.len() == 1));
    assert_eq!(state.create_placement_planner(0).plan_changes(&epochs), []);

    // A restart between a plan and its command may have emptied a disk.
    let (map_epoch, changes) =
        (state.cluster_map().epoch, vec![PlacementChange::FinishMove { group_index: 0 }]);
    state.apply_next_command(Command::RegisterStore(build_store(3, 1000)));
    assert!(matches!(
        state.apply_next_command(Command::ChangePlacement { map_epoch, changes }),
        Output::Invalid(_)
    ));
    run_planner(&mut state, &[]);
    assert_eq!(count_groups(&state), [0, 0, 256, 256, 256]);
}

#[test]
fn two_dead_stores_of_one_group_are_both_replaced() {
    let mut state = ClusterState::with_stores(&[1000; 6]);
    [0, 1].into_iter().try_for_each(|index| drain_store(&mut state, index, 0)).unwrap();
    run_planner(&mut state, &[0, 1]);
    assert_eq!(count_groups(&state), [0, 0, 192, 192, 192, 192]);
    assert_eq!(state.get_capacity_bytes(), 1199);
}

#[test]
fn groups_of_a_store_that_is_dead_at_a_recovery_are_spread_over_the_others() {
    let mut state = ClusterState::with_stores(&[1000; 12]);
    state.invalidate_lost_states(0);
    drain_store(&mut state, 11, 0).unwrap();
    let epoch = state.cluster_map().epoch;
    let epochs = (0..11).map(|index| (StoreId(index), PlacementProgress::from_epoch(epoch))).collect();
    let changes = state.create_placement_planner(0).plan_changes(&epochs);
    change_placement(&mut state, changes);
    let group_counts = count_groups(&state);
    assert!(group_counts[..11].iter().all(|count| (69..=71).contains(count)), "{group_counts:?}");
}

#[test]
fn drain_needs_room_and_three_remaining_stores() {
    let mut state = ClusterState::with_stores(&[1000; 4]);
    assert!(drain_store(&mut state, 0, 1001).unwrap_err().contains("would not fit"));
    drain_store(&mut state, 0, 1000).unwrap();
    assert!(drain_store(&mut state, 1, 0).unwrap_err().contains("too few active stores"));
}
