use std::collections::{BTreeMap, BTreeSet};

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
    state.apply_next_command(Command::plan_initial_map(vec![build_store(0, 1)]));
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

fn run_planner(state: &mut ClusterState, down_indexes: &[u32]) -> usize {
    run_planner_with_sizes(state, down_indexes, &vec![0; state.cluster_map().groups.len()])
}

/// Applies plans until there is none, while the stores that are up reconcile at once. Returns the number of moves.
fn run_planner_with_sizes(state: &mut ClusterState, down_indexes: &[u32], group_sizes: &[u64]) -> usize {
    let mut move_count = 0;
    for _ in 0..20 {
        let map = state.cluster_map();
        let up_stores = map.store_addresses.keys().filter(|store_id| !down_indexes.contains(&store_id.0));
        let epochs =
            up_stores.map(|&store_id| (store_id, PlacementProgress::from_epoch(map.epoch))).collect();
        let changes = state.create_placement_planner(0).plan_changes(&epochs, group_sizes);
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
    let changes = state.create_placement_planner(0).plan_changes(&epochs, &[0; 256]);
    change_placement(&mut state, changes);
    assert!(state.cluster_map().groups.iter().all(|group| group.leaving_stores.len() == 1));
    assert_eq!(state.create_placement_planner(0).plan_changes(&epochs, &[0; 256]), []);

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
    let changes = state.create_placement_planner(0).plan_changes(&epochs, &[0; 256]);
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

/// Each character of `hosts` is the host of one store.
fn build_stores_on_hosts(hosts: &str) -> Vec<StoreSpec> {
    let build =
        |(index, host)| StoreSpec { address: format!("{host}:{}", index + 1), ..build_store(index, 1000) };
    (0..).zip(hosts.chars()).map(build).collect()
}

fn initialize_on_hosts(hosts: &str) -> ClusterState {
    let mut state = ClusterState::default();
    state.apply_next_command(Command::plan_initial_map(build_stores_on_hosts(hosts)));
    state
}

/// Returns the least number of distinct labels in one group. Each character of `labels` is that of one store.
fn count_distinct_labels(state: &ClusterState, labels: &str) -> usize {
    let get_label = |store_id: &StoreId| labels.as_bytes()[store_id.0 as usize].to_ascii_lowercase();
    let groups = state.cluster_map().groups.iter();
    groups.map(|group| BTreeSet::from_iter(group.stores.iter().map(get_label)).len()).min().unwrap()
}

#[test]
fn replicas_are_on_as_many_hosts_as_possible() {
    for (hosts, expected_count) in
        [("aaaa", 1), ("aaab", 2), ("aAbBcC", 3), ("aaaaaabc", 3), ("aaabbbcccddd", 3)]
    {
        let mut state = initialize_on_hosts(hosts);
        assert_eq!(count_distinct_labels(&state, hosts), expected_count, "hosts={hosts}");
        assert!(run_planner(&mut state, &[]) <= 3, "hosts={hosts}");
        assert_eq!(
            (count_distinct_labels(&state, hosts), state.count_colocated_groups()),
            (expected_count, 0)
        );
    }
}

#[test]
fn map_of_format_version_1_is_spread_over_the_hosts() {
    const HOSTS: &str = "aaabbbccc";
    let convert_store = |StoreSpec { store_id, address, capacity_bytes, has_blocks, .. }| {
        crate::placement::version_1::StoreSpec { store_id, address, capacity_bytes, has_blocks }
    };
    let mut state = ClusterState::default();
    let stores = build_stores_on_hosts(HOSTS).into_iter().map(convert_store).collect();
    state.apply_next_command(Command::InitializeMapVersion1 { stores });
    assert!(count_distinct_labels(&state, HOSTS) == 1 && state.count_colocated_groups() > 100);
    run_planner(&mut state, &[]);
    assert_eq!((count_distinct_labels(&state, HOSTS), state.count_colocated_groups()), (3, 0));
    assert!(count_groups(&state).iter().all(|count| (85..=86).contains(count)));
}

#[test]
fn replacement_shares_a_host_only_while_fewer_than_three_hosts_are_active() {
    const HOSTS: &str = "aabbcc";
    let mut state = initialize_on_hosts(HOSTS);
    assert!(drain_store(&mut state, 5, 1001).unwrap_err().contains("would not fit"));
    drain_store(&mut state, 5, 0).unwrap();
    assert_eq!(run_planner(&mut state, &[4, 5]), 0);
    run_planner(&mut state, &[5]);
    assert_eq!(count_groups(&state), [128, 128, 128, 128, 256, 0]);
    drain_store(&mut state, 4, 0).unwrap();
    run_planner(&mut state, &[4, 5]);
    assert_eq!(count_groups(&state), [192, 192, 192, 192, 0, 0]);
    let (store_id, membership) = (StoreId(5), StoreMembership::Active);
    change_placement(&mut state, vec![PlacementChange::SetMembership { store_id, membership }]);
    run_planner(&mut state, &[4]);
    assert_eq!(count_distinct_labels(&state, HOSTS), 3);
}

#[test]
fn failure_domains_that_are_named_later_separate_the_replicas() {
    const HOSTS: &str = "aabcdef";
    for (racks, expected_count) in [("1112233", 3), ("1111222", 2)] {
        let mut state = initialize_on_hosts(HOSTS);
        for (store, rack) in build_stores_on_hosts(HOSTS).into_iter().zip(racks.chars()) {
            state.apply_next_command(Command::RegisterStore(StoreSpec {
                failure_domain: Some(rack.into()),
                ..store
            }));
        }
        assert!(state.count_colocated_groups() > 0);
        run_planner(&mut state, &[]);
        assert_eq!([HOSTS, racks].map(|labels| count_distinct_labels(&state, labels)), [3, expected_count]);
    }
}

#[test]
fn large_groups_leave_an_overfull_store_and_do_not_return() {
    for (capacities, large_group_bytes, large_group_count) in
        [(&[1000, 8000, 8000, 8000][..], 1500, 1), (&[8000; 12], 500, 15)]
    {
        let mut state = ClusterState::with_stores(capacities);
        let list_groups = |state: &ClusterState| {
            Vec::from_iter(
                (0..256).filter(|&index| state.cluster_map().groups[index].stores.contains(&StoreId(0))),
            )
        };
        let (mut group_sizes, expected_counts) = ([1; 256], count_groups(&state));
        list_groups(&state)[..large_group_count]
            .iter()
            .for_each(|&index| group_sizes[index] = large_group_bytes);
        assert!(run_planner_with_sizes(&mut state, &[], &group_sizes) <= 2 * large_group_count);
        assert!(
            list_groups(&state).iter().map(|&index| group_sizes[index]).sum::<u64>()
                <= capacities[0] * 6 / 10
        );
        assert_eq!(count_groups(&state), expected_counts);
    }
}

#[test]
fn overfull_store_sheds_evenly_growing_groups_but_none_with_only_new_data() {
    let state = ClusterState::with_stores(&[8000; 12]);
    let map = state.cluster_map();
    let epochs = (map.store_addresses.keys())
        .map(|&store_id| (store_id, PlacementProgress::from_epoch(map.epoch)))
        .collect();
    let group_indexes =
        Vec::from_iter((0..256).filter(|&index| map.groups[index].stores.contains(&StoreId(0))));
    let (mut group_sizes, mut lasting_sizes) = ([1; 256], vec![1; 256]);
    for &index in &group_indexes {
        (group_sizes[index], lasting_sizes[index]) = (100, 90);
    }
    let new_index = group_indexes[0];
    (group_sizes[new_index], lasting_sizes[new_index]) = (300, 0);

    let planner = state.create_placement_planner(0).with_lasting_sizes(lasting_sizes);
    let changes = planner.plan_changes(&epochs, &group_sizes);
    assert!(!changes.is_empty());
    for change in changes {
        assert!(
            matches!(change, PlacementChange::StartMove { group_index, old_store: Some(StoreId(0)), .. } if group_index != new_index),
            "change={change:?}"
        );
    }
}

const LARGE_CAPACITY_BYTES: u64 = 14 << 40;

/// Each host has 12 stores.
fn build_large_cluster(store_count: u32, rack_count: u32) -> Vec<StoreSpec> {
    let build = |index| StoreSpec {
        address: format!("host-{}:{}", index / 12, index % 12 + 1),
        failure_domain: Some(format!("rack-{}", index / 12 % rack_count)),
        ..build_store(index, LARGE_CAPACITY_BYTES)
    };
    (0..store_count).map(build).collect()
}

fn assert_capacity_near_raw_third(state: &ClusterState) {
    let store_count = state.cluster_map().store_addresses.len() as u64;
    let share = state.get_capacity_bytes() as f64 / (store_count * LARGE_CAPACITY_BYTES / 3) as f64;
    println!("store_count={store_count}, share={share:.3}");
    assert!((0.95..1.0).contains(&share), "store_count={store_count}, share={share}");
}

#[test]
fn new_large_cluster_offers_a_third_of_its_space_and_many_stores_share_a_repair() {
    for (store_count, rack_count) in [(48, 4), (252, 3), (576, 8), (1024, 16)] {
        let mut state = ClusterState::default();
        state.apply_next_command(Command::plan_initial_map(build_large_cluster(store_count, rack_count)));
        run_planner(&mut state, &[]);
        assert_capacity_near_raw_third(&state);
        assert_eq!(state.find_tolerated_failure(), Some(FailureScope::FailureDomain));

        let old_groups = state.cluster_map().groups.clone();
        drain_store(&mut state, 0, 0).unwrap();
        run_planner(&mut state, &[0]);
        let groups = old_groups.iter().zip(&state.cluster_map().groups);
        let repaired_groups = groups.filter(|(old_group, _)| old_group.stores.contains(&StoreId(0)));
        let mut replica_counts = BTreeMap::<StoreId, usize>::new();
        for &store_id in repaired_groups.flat_map(|(_, group)| &group.stores) {
            *replica_counts.entry(store_id).or_default() += 1;
        }
        println!("participant_count={}", replica_counts.len());
        assert!(replica_counts.len() >= (store_count as usize / 4 * 3).min(90), "{replica_counts:?}");
    }
}

#[test]
fn large_map_of_format_version_3_is_split_and_rebalanced() {
    let mut state = ClusterState::default();
    state.apply_next_command(Command::InitializeMapVersion3 { stores: build_large_cluster(576, 8) });
    let old_map = state.cluster_map().clone();
    assert!(state.get_capacity_bytes() < 576 * LARGE_CAPACITY_BYTES / 3 * 2 / 3);

    let changes = state.create_placement_planner(0).plan_changes(&Default::default(), &[0; 256]);
    change_placement(&mut state, changes);
    for segment_id in (0..100_000).map(SegmentId) {
        let [old_group, group] = [&old_map, state.cluster_map()].map(|map| map.get_group(segment_id));
        assert!(group.stores == old_group.stores && group.epoch > old_map.epoch);
    }
    let move_count = run_planner(&mut state, &[]);
    println!("move_count={move_count}");
    assert!(move_count < 3 * state.cluster_map().groups.len() / 5, "move_count={move_count}");
    assert_capacity_near_raw_third(&state);
    assert_eq!(state.find_tolerated_failure(), Some(FailureScope::FailureDomain));
}

#[test]
fn segments_fill_no_large_store_before_the_capacity_is_used() {
    let mut state = ClusterState::default();
    state.apply_next_command(Command::plan_initial_map(build_large_cluster(144, 3)));
    // Merge attempts use one segment of each batch, and clients all.
    for id_interval in [1, BATCH_SEGMENTS] {
        let mut segment_counts = [0; 144];
        for index in 0..state.get_capacity_bytes() >> 26 {
            let group = state.cluster_map().get_group(SegmentId(index * id_interval));
            group.stores.iter().for_each(|store_id| segment_counts[store_id.0 as usize] += 1);
        }
        assert!(
            segment_counts.iter().all(|count| *count <= LARGE_CAPACITY_BYTES >> 26),
            "{segment_counts:?}"
        );
    }
}

#[test]
fn group_count_is_limited() {
    let mut state = ClusterState::with_stores(&[1000; 3]);
    change_placement(&mut state, vec![PlacementChange::SplitGroups; 8]);
    let (map_epoch, changes) = (state.cluster_map().epoch, vec![PlacementChange::SplitGroups]);
    assert!(matches!(
        state.apply_next_command(Command::ChangePlacement { map_epoch, changes }),
        Output::Invalid(_)
    ));
}

#[test]
fn tolerated_failure_is_the_widest_that_leaves_every_majority() {
    use FailureScope::*;
    for (hosts, racks, expected) in [
        ("ab", "12", None),
        ("aaaa", "1234", Some(Store)),
        ("aabb", "1122", Some(Store)),
        ("abcd", "1122", Some(Host)),
        ("abcd", "1123", Some(FailureDomain)),
    ] {
        let set_rack = |(store, rack): (_, char)| StoreSpec { failure_domain: Some(rack.into()), ..store };
        let stores = build_stores_on_hosts(hosts).into_iter().zip(racks.chars()).map(set_rack);
        let mut state = ClusterState::default();
        state.apply_next_command(Command::plan_initial_map(stores.collect()));
        assert_eq!(state.find_tolerated_failure(), expected, "hosts={hosts}, racks={racks}");
    }
}

fn count_critical_pairs(state: &ClusterState) -> usize {
    crate::SharedGroups::new(state.cluster_map()).list_critical_pairs().len()
}

/// Returns a cluster with the map that is assigned by capacity alone.
fn initialize_by_capacity(capacities: &[u64]) -> ClusterState {
    let stores = (0..).zip(capacities).map(|(index, capacity)| build_store(index, *capacity)).collect();
    let mut state = ClusterState::default();
    state.apply_next_command(Command::InitializeMapVersion3 { stores });
    state
}

#[test]
fn quarter_of_the_groups_has_a_majority_without_any_two_stores() {
    for capacities in [
        &[8000, 8000, 4000, 4000][..],
        &[3000, 3000, 2000, 2000],
        &[9000, 9000, 4000, 2000],
        &[8000, 8000, 8000, 3000],
        &[90_000, 50_000, 1000, 1000, 1000],
    ] {
        let mut upgraded_state = initialize_by_capacity(capacities);
        let full_bytes = upgraded_state.get_capacity_bytes();
        assert_ne!(count_critical_pairs(&upgraded_state), 0, "capacities={capacities:?}");
        run_planner(&mut upgraded_state, &[]);

        let mut new_state = ClusterState::with_stores(capacities);
        assert_eq!(count_critical_pairs(&new_state), 0, "capacities={capacities:?}");
        run_planner(&mut new_state, &[]);

        let mut grown_state = ClusterState::with_stores(&capacities[1..]);
        let added_store = build_store(capacities.len() as u32 - 1, capacities[0]);
        grown_state.apply_next_command(Command::RegisterStore(added_store));
        run_planner(&mut grown_state, &[]);

        for state in [upgraded_state, new_state, grown_state] {
            let percent = 100 * state.get_capacity_bytes() / full_bytes;
            println!("capacities={capacities:?}, percent={percent}");
            assert!(count_critical_pairs(&state) == 0 && percent >= 75, "capacities={capacities:?}");
        }
    }
}

#[test]
fn planner_converges_and_keeps_three_quarters_of_the_capacity_for_any_capacities() {
    const CAPACITIES: [u64; 4] = [1000, 3000, 4000, 9000];
    for number in 0..4_usize.pow(5) {
        let mut capacities = Vec::from_iter((0..5).map(|index| CAPACITIES[number >> (2 * index) & 3]));
        if capacities.is_sorted() {
            capacities.truncate(4 + number % 2);
            let mut state = initialize_by_capacity(&capacities);
            let full_bytes = state.get_capacity_bytes();
            run_planner(&mut state, &[]);
            assert!(100 * state.get_capacity_bytes() >= 74 * full_bytes, "capacities={capacities:?}");
        }
    }
}

#[test]
fn no_replica_moves_for_the_pair_limit_if_the_capacity_or_the_hosts_forbid_it() {
    for mut state in [ClusterState::with_stores(&[8000, 8000, 8000, 1000]), initialize_on_hosts("abcc")] {
        assert!(run_planner(&mut state, &[]) <= 3 && count_critical_pairs(&state) > 0);
    }
    let state = initialize_by_capacity(&[8000, 8000, 4000, 4000]);
    let epochs = (0..4).map(|index| (StoreId(index), PlacementProgress::from_epoch(u64::MAX))).collect();
    let count_moves = |required_bytes| {
        state.create_placement_planner(required_bytes).plan_changes(&epochs, &[0; 256]).len()
    };
    assert_eq!((count_moves(5000), count_moves(5500)), (64, 0));
}
