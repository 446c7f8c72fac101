//! The cluster status, and the gauges that export its figures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{StoreId, Version};
use logmerge_rpc::messages::{
    ClientStatus, ClusterStatus, MainTreeStatus, MergeStatus, REPLICA_COUNT, ServerCondition, ServerStatus,
    ShardServerStatus, SpaceStatus, StoreStatus, UnreachableHost,
};
use logmerge_runtime::{Environment, Gauge};
use logmerge_state::SharedGroups;
use tokio::time::Instant;

use super::health::StoreHealth;
use super::{Leader, Member, Node, Witnesses};
use crate::ClusterState;
use crate::session::compute_available_bytes;

/// Returns the figures that the replicated state holds.
fn build_replicated_status(state: &ClusterState, environment: &Environment) -> ClusterStatus {
    let mut backlog = state.get_backlog_status();
    let wall_time = environment.clock.get_wall_time_nanos();
    let current_time = wall_time.max(state.max_time());
    if let Some(commit_time) = state.get_oldest_commit_time() {
        backlog.oldest_commit_seconds = (current_time - commit_time) as f64 / 1e9;
    }
    let main_tree = state.main_root.map(|root| MainTreeStatus {
        items: root.item_count,
        bytes: root.stored_bytes,
        height: u32::from(root.level) + 1,
    });
    ClusterStatus {
        file_time_lead_seconds: Duration::from_nanos(current_time - wall_time).as_secs(),
        clients: state.get_clients().len() as u64,
        backlog,
        main_tree: main_tree.unwrap_or_default(),
        space: SpaceStatus {
            used_bytes: state.get_used_bytes(),
            capacity_bytes: state.get_capacity_bytes(),
            available_bytes: compute_available_bytes(state, &environment.settings),
        },
        merge: MergeStatus {
            progress: state.round.get_progress(),
            paused: state.is_merge_paused(),
            last_cut_number: state.last_cut_number(),
            retired_cut_number: state.retired_cut_number(),
            last_error: None,
            discarded_nodes: state.round.count_discarded_nodes(),
            needs_discard_fence: state.needs_discard_fence,
        },
        commit_count: state.commit_count(),
        placement_groups: state.cluster_map().groups.len() as u64,
        tolerated_failure: state.find_tolerated_failure(),
        moving_groups: state
            .cluster_map()
            .groups
            .iter()
            .filter(|group| !group.leaving_stores.is_empty())
            .count() as u64,
        witnesses: state.list_witness_sets().into_iter().flat_map(|set| set.witnesses).collect(),
        verifying_blocks: state.needs_block_verification,
        ledger_version: state.ledger.version(),
        last_rollback_time: state.get_last_rollback_time(),
        ..ClusterStatus::default()
    }
}

/// Returns the replicated figures of each store, with the highest epoch of its groups.
fn list_replicated_store_statuses(state: &ClusterState) -> impl Iterator<Item = (StoreStatus, u64)> {
    let map = state.cluster_map();
    let create_status = |(&store_id, address): (&StoreId, &String)| {
        let status = StoreStatus {
            index: store_id,
            address: address.clone(),
            failure_domain: state.get_store_failure_domain(store_id).unwrap_or_default(),
            membership: state.get_store_membership(store_id).unwrap_or_default(),
            capacity_bytes: state.get_store_capacity_bytes(store_id).unwrap_or_default(),
            ..StoreStatus::default()
        };
        (store_id, (status, 0))
    };
    let mut stores = BTreeMap::from_iter(map.store_addresses.iter().map(create_status));
    for group in &map.groups {
        for &store_id in &group.stores {
            stores.entry(store_id).and_modify(|(status, epoch)| {
                status.groups += 1;
                *epoch = group.epoch.max(*epoch);
            });
        }
        for &store_id in &group.leaving_stores {
            stores.entry(store_id).and_modify(|(status, _)| status.leaving_groups += 1);
        }
    }
    stores.into_values()
}

impl Leader {
    pub(super) fn build_status(&self, state: &ClusterState) -> ClusterStatus {
        let mut status = build_replicated_status(state, self.transport.environment());
        status.leader = Some(self.server_index);
        status.last_rollback_time = self.leadership.get_last_rollback_time().or(status.last_rollback_time);
        let age_seconds = &mut status.backlog.oldest_commit_seconds;
        *age_seconds = age_seconds.max(self.measure_merge_stall(state).as_secs_f64());
        status.lease_seconds = self.lease().as_secs_f64();
        status.space.available_bytes = self.sessions.get_available_bytes();
        status.throttled_count = self.sessions.get_throttled_count();
        status.merge.last_error = self.merge_scheduler.get_last_error();
        status.servers = self.list_servers();
        status.unreachable_hosts = self.shards.list_unreachable_hosts();
        status.shard_servers = self.list_shard_servers(state, &status.unreachable_hosts);
        status.stores = self.list_stores(state);
        let writable_stores = status.stores.iter().filter(|store| store.up && store.write_error.is_none());
        let writable_stores = writable_stores.map(|store| (store.index, ())).collect();
        status.waiting_for_witnesses = state
            .list_witness_sets()
            .iter()
            .any(|set| set.find_recorded_position(&writable_stores).is_none());
        status.refused_peers = self.transport.list_refused_peers();
        (status.outdated_file_count, status.outdated_files) = self.list_outdated_files(state);
        status.colocated_groups = state.count_colocated_groups();
        status.unwritable_groups = self.count_unwritable_groups(state.cluster_map()) as u64;
        status.blocking_clients = self.sessions.list_blocking_clients();
        let find_name =
            |client_id| state.get_clients().find(|(id, _)| *id == client_id).map(|(_, name)| name);
        for client in &mut status.blocking_clients {
            client.name.extend(find_name(client.id));
        }
        for host in &mut status.unreachable_hosts {
            host.client_name.extend(find_name(host.client_id));
        }
        if self.leadership.version() >= Version::LOAD_REPORTS {
            status.silent_clients = self.sessions.list_silent_clients(state);
        }
        if self.leadership.version() >= Version::CRITICAL_STORE_PAIRS && status.stores.len() > REPLICA_COUNT {
            status.critical_store_pairs = SharedGroups::new(state.cluster_map()).list_critical_pairs();
        }
        status.refusals = self.sessions.list_refusals();
        for refusal in &mut status.refusals {
            refusal.client_name.extend(find_name(refusal.client_id));
        }
        status.store_partitions = self.sessions.list_store_partitions();
        for partition in &mut status.store_partitions {
            partition.client_name.extend(find_name(partition.client_id));
        }
        status.pending_intent_logs = self.sessions.list_pending_intent_logs(state);
        status.healthy = status.pending_intent_logs.is_empty()
            && status.blocking_clients.iter().all(|client| !client.overdue)
            && status.servers.iter().all(|server| server.caught_up)
            && status.shard_servers.iter().all(|server| {
                matches!(server.condition, ServerCondition::Ready | ServerCondition::Unreachable)
            })
            && status.stores.iter().all(|store| store.caught_up);
        status
    }

    /// How long the oldest unmerged commit has been the same. It bounds the age of a commit whose time is ahead.
    fn measure_merge_stall(&self, state: &ClusterState) -> Duration {
        let mut oldest_commit = self.oldest_commit.lock();
        *oldest_commit = state.get_oldest_commit_time().map(|time| {
            oldest_commit.filter(|previous| previous.0 == time).unwrap_or((time, Instant::now()))
        });
        oldest_commit.map_or(Duration::ZERO, |(_, start_time)| start_time.elapsed())
    }

    pub(super) fn list_servers(&self) -> Vec<ServerStatus> {
        let servers = (0..).zip(self.transport.server_addresses()).zip(self.leadership.get_server_health());
        let statuses = servers.zip(self.roster.list_members()).map(|(((index, address), health), member)| {
            ServerStatus {
                index,
                address: self.transport.resolve_server_address(address),
                up: health.up,
                refusal: None,
                caught_up: health.up && health.caught_up && !self.is_server_lagging(index),
                slow: member.condition == ServerCondition::Slow,
                load: member.load,
            }
        });
        statuses.collect()
    }

    fn list_shard_servers(
        &self,
        state: &ClusterState,
        unreachable_hosts: &[UnreachableHost],
    ) -> Vec<ShardServerStatus> {
        let members = self
            .roster
            .list_members()
            .into_iter()
            .filter(|member| state.shard_servers.is_registered(member.id));
        let statuses =
            members.map(|Member { id, address, condition, feed_source, delay, load }| ShardServerStatus {
                id,
                address,
                condition: match condition {
                    ServerCondition::Ready if unreachable_hosts.iter().any(|host| host.server_id == id) => {
                        ServerCondition::Unreachable
                    }
                    condition => condition,
                },
                source: feed_source,
                delay_seconds: delay.as_secs_f64(),
                load,
            });
        statuses.collect()
    }

    pub(super) fn list_clients(&self, state: &ClusterState) -> Vec<ClientStatus> {
        let statuses = state.get_clients().map(|(id, name)| ClientStatus {
            id,
            name: name.to_owned(),
            lease_age_seconds: self.sessions.get_lease_age(id).unwrap_or_default().as_secs_f64(),
        });
        statuses.collect()
    }

    fn list_stores(&self, state: &ClusterState) -> Vec<StoreStatus> {
        let statuses = list_replicated_store_statuses(state).map(|(status, group_epoch)| {
            let (store_id, silent_seconds) =
                (status.index, self.get_store_silence(status.index).as_secs_f64());
            let stores = self.store_health.lock();
            let report = stores.get(&store_id).map(|health| health.report.clone()).unwrap_or_default();
            let health = stores.get(&store_id).filter(|health| health.is_up());
            let up = health.is_some();
            StoreStatus {
                missing_blocks: report.missing_block_count,
                up,
                silent_seconds,
                caught_up: health.is_some_and(|health| {
                    health.is_reachable() && !health.lacks_blocks() && !health.misses_writes()
                }) && report.write_error.is_none()
                    && !state.needs_block_verification
                    && group_epoch <= report.reconciled_epoch,
                used_bytes: report.used_bytes,
                reconciled_version: report.reconciled_version,
                freed_version: report.freed_version,
                lost_blocks: report.lost_blocks,
                refusal: None,
                write_error: report.write_error.filter(|_| up),
                unreachable: health.is_some_and(StoreHealth::is_unreachable),
                has_corrupt_blocks: report.has_corrupt_blocks,
                cannot_free_blocks: report.cannot_free_blocks && up,
                misses_writes: health.is_some_and(StoreHealth::misses_writes),
                ..status
            }
        });
        statuses.collect()
    }
}

impl Node {
    /// The status of a leader that serves nothing else until more stores have answered.
    pub(super) fn build_unverified_status(&self, witnesses: &Witnesses) -> ClusterStatus {
        let (leadership, environment) = (&witnesses.leadership, self.transport.environment());
        let state = leadership.read(ClusterState::clone);
        let mut status = build_replicated_status(&state, environment);
        status.leader = Some(self.server_index);
        status.last_rollback_time = leadership.get_last_rollback_time().or(status.last_rollback_time);
        status.lease_seconds = environment.settings.lease.as_secs_f64();
        status.waiting_for_stores = true;
        status.unwritable_groups = state.cluster_map().groups.len() as u64;
        let servers = (0..).zip(self.transport.server_addresses()).zip(leadership.get_server_health());
        status.servers.extend(servers.map(|((index, address), health)| ServerStatus {
            index,
            address: self.transport.resolve_server_address(address),
            up: health.up,
            caught_up: health.up && health.caught_up,
            ..ServerStatus::default()
        }));
        let stores = list_replicated_store_statuses(&state).map(|(store, _)| store);
        status.stores.extend(
            stores.map(|store| StoreStatus { up: witnesses.has_store_answered(store.index), ..store }),
        );
        status
    }

    /// A follower exports zero for the figures that only the leader has.
    pub(super) async fn update_gauges(self: Arc<Self>) {
        let environment = self.transport.environment();
        loop {
            let status = match self.get_leader() {
                Some(leader) => leader.build_status(&self.replica.read(ClusterState::clone)),
                None => self.replica.read(|state| build_replicated_status(state, environment)),
            };
            set_gauges(environment, &status);
            self.replica.read(|state| super::snapshots::set_snapshot_gauges(&environment.metrics, state));
            tokio::time::sleep(environment.settings.lease / 10).await;
        }
    }
}

fn set_gauges(environment: &Environment, status: &ClusterStatus) {
    let ClusterStatus { backlog, main_tree, space, merge, .. } = status;
    let server_count = status.servers.iter().filter(|server| server.caught_up).count() as u64;
    let store_count = status.stores.iter().filter(|store| store.caught_up).count() as u64;
    let degraded_store_count =
        status.stores.iter().filter(|store| store.up && !store.caught_up).count() as u64;
    let ready_count =
        status.shard_servers.iter().filter(|server| server.condition == ServerCondition::Ready).count()
            as u64;
    let settings = &environment.settings;
    let age_seconds = backlog.oldest_commit_seconds as u64;
    for (name, help, value) in [
        ("server_is_leader", "1 if this server is the leader", status.leader.is_some().into()),
        (
            "cluster_healthy",
            "1 if every server and store has caught up and no client is overdue",
            status.healthy.into(),
        ),
        ("cluster_healthy_servers", "Servers that are up and have caught up", server_count),
        ("cluster_shard_servers", "Registered shard servers", status.shard_servers.len() as u64),
        ("cluster_ready_shard_servers", "Shard servers that can hold lock shards", ready_count),
        ("cluster_healthy_stores", "Stores that are up and have caught up", store_count),
        ("cluster_degraded_stores", "Stores that are up but lack blocks or writes", degraded_store_count),
        ("cluster_moving_groups", "Placement groups with a replica that is moving", status.moving_groups),
        (
            "cluster_unwritable_groups",
            "Placement groups without a majority of writable stores",
            status.unwritable_groups,
        ),
        ("cluster_clients", "Registered clients", status.clients),
        ("cluster_blocking_clients", "Clients that delay others", status.blocking_clients.len() as u64),
        ("cluster_silent_clients", "Clients whose leases have expired", status.silent_clients.count),
        ("cluster_commits", "Commits applied since format", status.commit_count),
        ("cluster_throttled_requests", "Credit requests slowed in this term", status.throttled_count),
        ("backlog_trees", "Finalized, unmerged log trees", backlog.trees),
        ("backlog_bytes", "Bytes of finalized, unmerged log trees", backlog.bytes),
        ("backlog_hard_trees", "Unmerged trees at which changes stop", settings.backlog_hard_trees),
        ("backlog_hard_bytes", "Unmerged bytes at which changes stop", settings.backlog_hard_bytes.0),
        ("backlog_active_trees", "Log trees that accept commits", backlog.active_trees),
        ("backlog_active_bytes", "Bytes of log trees that accept commits", backlog.active_bytes),
        ("backlog_index_bytes", "Size of the log index", backlog.index_bytes),
        ("backlog_oldest_commit_seconds", "Age of the oldest unmerged commit", age_seconds),
        ("main_tree_items", "Items in the main tree", main_tree.items),
        ("main_tree_bytes", "Bytes of the main tree", main_tree.bytes),
        ("space_used_bytes", "Bytes of one replica of the live blocks", space.used_bytes),
        ("space_capacity_bytes", "Used bytes at which the first store is full", space.capacity_bytes),
        ("space_available_bytes", "Capacity less the used bytes and reserves", space.available_bytes),
        ("merge_paused", "1 if merging is paused", merge.paused.into()),
        ("merge_last_cut_number", "Number of the last cut", merge.last_cut_number),
        ("merge_retired_cut_number", "Number of the last retired cut", merge.retired_cut_number),
    ] {
        environment.metrics.register_metric::<Gauge>(name, help).set(value as i64);
    }
}
