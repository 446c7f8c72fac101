//! The leader's side of the shards: it chooses their hosts, writes the map, and learns which clients they wait for.
//!
//! Only the leader stops a client's renewals. It moves the shards off a host that any client cannot reach, and restarts the
//! deadlines, so a half-connected host gets no healthy client fenced. The leader itself is the host of last resort.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{
    ContendedDirectory, HostId, HostSpec, MAX_CONTENDED_DIRECTORIES, ServerCondition, ServerId, ShardId,
    ShardMap, UnreachableHost,
};
use logmerge_runtime::{HashMap, Settings};
use logmerge_state::{ClusterState, Command, ShardLayout};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::control::{ControlResponse, LeaderRequest, REPORTS_PER_LEASE, ShardReport, ViewRequest};
use super::host::ShardHost;
use super::load::LoadWindow;
use super::openable_inodes::{OpenableInodes, fetch_openable_inodes};
use super::planner::plan_shards;
use crate::server::{Member, Roster, Witnesses};

const FAILURE_MEMORY_LEASES: u32 = 30;
/// A host with this multiple of the mean load is relieved however recently the map has changed.
const LARGE_IMBALANCE_RATIO: f64 = 1.7;

/// A client that a shard waits for.
#[derive(Clone, Copy)]
pub(crate) struct AwaitedClient {
    pub start_time: Duration,
    pub host_id: HostId,
}

struct HostState {
    id: HostId,
    report_time: Duration,
    /// An index that the host has not reported yet, and when the leader had it.
    lag_marker: (u64, Duration),
    /// The last time at which it was not slow, or was recovering a shard.
    timely_time: Duration,
    /// The host gets no shard before this time.
    usable_time: Duration,
    /// When each client last said that it cannot reach the host.
    complaint_times: BTreeMap<ClientId, Duration>,
    /// Until this time the host has no shard because of such complaints.
    exclusion_end_time: Duration,
    exclusion_count: u32,
    /// A client whose complaint caused the last exclusion.
    excluding_client_id: ClientId,
    /// How often the host has lost its shards since it last kept them for `FAILURE_MEMORY_LEASES`, and when it last did.
    failure_count: u32,
    failure_time: Duration,
}

impl HostState {
    fn new(id: HostId, now: Duration, lease: Duration) -> Self {
        Self {
            id,
            report_time: now,
            lag_marker: (0, now),
            timely_time: now,
            usable_time: now + lease / 10,
            complaint_times: BTreeMap::new(),
            exclusion_end_time: Duration::ZERO,
            exclusion_count: 0,
            excluding_client_id: ClientId::default(),
            failure_count: 0,
            failure_time: now,
        }
    }

    /// Returns whether the host had no complaint.
    fn record_complaint(&mut self, client_id: ClientId, now: Duration) -> bool {
        self.complaint_times.insert(client_id, now).is_none() && self.complaint_times.len() == 1
    }
}

#[derive(Default)]
struct ShardState {
    report_time: Duration,
    is_recovering: bool,
    load: LoadWindow,
    awaited_clients: Vec<(ClientId, AwaitedClient)>,
    background_awaited_clients: Vec<(ClientId, AwaitedClient)>,
    evicted_ids: Vec<ClientId>,
    contended_directories: Vec<ContendedDirectory>,
}

#[derive(Default)]
struct Reports {
    hosts: BTreeMap<ServerId, HostState>,
    /// The host that last lost its shards for being slow, and when.
    slow_eviction: Option<(ServerId, Duration)>,
    /// Only of the current map.
    shards: BTreeMap<ShardId, ShardState>,
}

pub(crate) struct ShardCoordinator {
    host: Arc<ShardHost>,
    leadership: Leadership<ClusterState>,
    witnesses: Arc<Witnesses>,
    roster: Arc<Roster>,
    map: watch::Sender<Arc<ShardMap>>,
    reports: Mutex<Reports>,
    /// Whether a client is late with its renewals and cannot be fenced yet. A failed handover would then stall a new shard.
    pub has_silent_client: AtomicBool,
}

impl ShardCoordinator {
    pub fn new(host: Arc<ShardHost>, witnesses: Arc<Witnesses>, roster: Arc<Roster>) -> Arc<Self> {
        let leadership = witnesses.leadership.clone();
        let map = watch::Sender::new(leadership.read(|state| state.shard_map().clone()));
        let coordinator = Arc::new(Self {
            host,
            leadership,
            witnesses,
            roster,
            map,
            reports: Mutex::default(),
            has_silent_client: false.into(),
        });
        *coordinator.host.leader.local_coordinator.lock() = Arc::downgrade(&coordinator);
        coordinator
    }

    fn settings(&self) -> &Settings {
        &self.host.environment().settings
    }

    fn get_time(&self) -> Duration {
        self.host.environment().clock.get_monotonic_time()
    }

    pub(super) fn has_ended(&self) -> bool {
        self.leadership.has_ended()
    }

    pub fn get_map(&self) -> Arc<ShardMap> {
        self.map.borrow().clone()
    }

    /// The current map counts as a change.
    pub fn subscribe_to_map(&self) -> watch::Receiver<Arc<ShardMap>> {
        let mut changes = self.map.subscribe();
        changes.mark_changed();
        changes
    }

    pub(super) async fn handle_request(&self, request: LeaderRequest) -> ControlResponse {
        match request {
            LeaderRequest::Report { host_id, applied_index, shards } => {
                self.record_report(host_id, applied_index, shards);
                ControlResponse::Done
            }
            LeaderRequest::GetReadIndex => match self.leadership.check_leader_lease().await {
                Ok(()) => ControlResponse::ReadIndex(self.host.context.state.applied_index()),
                Err(NotLeader) => ControlResponse::Unavailable,
            },
            LeaderRequest::GetView(ViewRequest { shard_id, host_id, min_index, ranges, max_name_count }) => {
                // The view scans the queued commits, which must not delay the next ones.
                let state = self.leadership.state().read_at(min_index, ClusterState::clone).await;
                let shard = state.shard_map().get_shard(shard_id).filter(|shard| shard.host.id == host_id);
                shard.map_or(ControlResponse::Unavailable, |_| {
                    ControlResponse::View(state.build_view(&ranges, max_name_count))
                })
            }
            LeaderRequest::WaitForWitnesses((raft_index, position)) => {
                let wait = async {
                    self.leadership.state().wait_for_index(raft_index).await;
                    self.witnesses.wait_for_recorded_position(Some(position)).await
                };
                match tokio::time::timeout(self.settings().lease / 8, wait).await {
                    Ok(Ok(position)) => ControlResponse::WitnessedPosition(position),
                    _ => ControlResponse::Unavailable,
                }
            }
            LeaderRequest::GetIndexPage(request) => {
                let state = self.leadership.state().read_at(request.min_index, ClusterState::clone).await;
                let page =
                    self.host.environment().executor.run_blocking(move || state.read_index_page(request));
                page.await.map_or(ControlResponse::Unavailable, ControlResponse::IndexPage)
            }
        }
    }

    fn record_report(&self, host_id: HostId, applied_index: u64, shards: Vec<ShardReport>) {
        let reports = &mut *self.reports.lock();
        let (now, map) = (self.get_time(), self.get_map());
        let host = reports
            .hosts
            .entry(host_id.server_id)
            .or_insert_with(|| HostState::new(host_id, now, self.settings().lease));
        if host.id != host_id {
            host.complaint_times.clear();
            host.exclusion_end_time = Duration::ZERO;
        }
        (host.id, host.report_time) = (host_id, now);
        if applied_index >= host.lag_marker.0 {
            host.lag_marker = (self.host.context.state.applied_index(), now);
        }
        for report in shards.into_iter().filter(|report| map.get_shard(report.shard_id).is_some()) {
            let shard = reports.shards.entry(report.shard_id).or_default();
            let to_awaited = |(client_id, age)| {
                (client_id, AwaitedClient { start_time: now.saturating_sub(age), host_id })
            };
            shard.awaited_clients = report.awaited_clients.into_iter().map(to_awaited).collect();
            shard.background_awaited_clients =
                report.background_awaited_clients.into_iter().map(to_awaited).collect();
            shard.load.add_report(report.load);
            (shard.report_time, shard.is_recovering) = (now, report.is_recovering);
            (shard.evicted_ids, shard.contended_directories) =
                (report.evicted_ids, report.contended_directories);
        }
    }

    /// The server indexes of the followers that are neither slow nor down.
    pub fn list_ready_followers(&self) -> Vec<u32> {
        let others =
            self.roster.list_members().into_iter().filter(|member| member.id != self.host.id.server_id);
        others
            .filter(|member| member.condition == ServerCondition::Ready)
            .filter_map(|member| member.id.voter_index())
            .collect()
    }

    /// The servers that have no shard because a client could not reach them, without the clients' names.
    pub fn list_unreachable_hosts(&self) -> Vec<UnreachableHost> {
        let (now, members) = (self.get_time(), self.roster.list_members());
        let hosts = &self.reports.lock().hosts;
        let to_status = |member: Member| {
            let host = hosts.get(&member.id).filter(|host| now < host.exclusion_end_time)?;
            Some(UnreachableHost {
                server_id: member.id,
                address: member.address,
                client_id: host.excluding_client_id,
                client_name: String::new(),
            })
        };
        members.into_iter().filter_map(to_status).collect()
    }

    /// Call it when the leases of `client_ids` have expired, and before their fences.
    pub async fn fetch_openable_inodes(&self, client_ids: &[ClientId]) -> OpenableInodes {
        fetch_openable_inodes(&self.host, &self.get_map(), client_ids, self.settings().lease / 20).await
    }

    /// Call it when a fence has applied.
    pub fn notify_fence(&self) {
        self.host.state_change_awaited.notify_one();
    }

    /// If the shards of `host_id` can move to another host, returns whether this is the first complaint that has yet to move them.
    pub fn record_unreachable_host(&self, client_id: ClientId, host_id: HostId) -> Option<bool> {
        let hosts = &mut self.reports.lock().hosts;
        let host =
            hosts.get_mut(&host_id.server_id).filter(|host| host.id == host_id && host_id != self.host.id);
        Some(host?.record_complaint(client_id, self.get_time()))
    }

    pub fn list_awaited_clients(&self) -> HashMap<ClientId, AwaitedClient> {
        self.list_oldest_waits(|shard| &shard.awaited_clients)
    }

    pub fn list_background_awaited_clients(&self) -> HashMap<ClientId, AwaitedClient> {
        self.list_oldest_waits(|shard| &shard.background_awaited_clients)
    }

    /// The oldest wait for each client, in the shards that are still reporting.
    fn list_oldest_waits(
        &self,
        get_waits: fn(&ShardState) -> &[(ClientId, AwaitedClient)],
    ) -> HashMap<ClientId, AwaitedClient> {
        let (now, mut oldest_waits) = (self.get_time(), HashMap::<ClientId, AwaitedClient>::default());
        for shard in self
            .reports
            .lock()
            .shards
            .values()
            .filter(|shard| now < shard.report_time + self.settings().lease / 5)
        {
            for &(client_id, wait) in get_waits(shard) {
                let oldest = oldest_waits.entry(client_id).or_insert(wait);
                *oldest = std::cmp::min_by_key(*oldest, wait, |wait| wait.start_time);
            }
        }
        oldest_waits
    }

    pub fn list_evicted_clients(&self) -> Vec<ClientId> {
        self.reports.lock().shards.values().flat_map(|shard| &shard.evicted_ids).copied().collect()
    }

    pub fn list_contended_directories(&self) -> Vec<ContendedDirectory> {
        let reports = self.reports.lock();
        let mut directories =
            Vec::from_iter(reports.shards.values().flat_map(|shard| &shard.contended_directories).cloned());
        // Each shard that has names of a directory lists it.
        directories.sort_by_key(|directory| (directory.inode, std::cmp::Reverse(directory.writer_changes)));
        directories.dedup_by_key(|directory| directory.inode);
        directories.sort_by_key(|directory| std::cmp::Reverse(directory.writer_changes));
        directories.truncate(MAX_CONTENDED_DIRECTORIES);
        directories
    }

    /// Keeps the shards on usable hosts, and their load even, until the term ends.
    pub async fn maintain_map(&self) -> Result<(), NotLeader> {
        let lease = self.settings().lease;
        let [mut tick_time, mut resume_time, mut change_time] = [self.get_time(); 3];
        let (mut rebalance_time, mut majority_time) = (change_time + lease / 2, change_time);
        let (mut small_gain_interval, mut is_postponed) = (lease / 2, false);
        loop {
            let (now, map) = (self.get_time(), self.get_map());
            if now > std::mem::replace(&mut tick_time, now) + lease / 20 {
                resume_time = now;
            }
            let assigned_ids = BTreeSet::from_iter(map.shards.iter().map(|shard| shard.host.id));
            let is_settled = !self.has_silent_client.load(Ordering::Relaxed)
                && !self.reports.lock().shards.values().any(|shard| shard.is_recovering);
            // The hosts need time to find a new leader, and a leader that was paused to read their reports.
            let hosts = self.choose_hosts(
                &map,
                now < resume_time + lease / 5,
                is_settled && now >= change_time + lease / 5,
            );
            let chosen_ids = BTreeSet::from_iter(hosts.iter().map(|host| host.id));
            // If most hosts seem to fail at once, this leader may be at fault, and the move would overload the others.
            // An exclusion is not this leader's observation, and its client has already waited for half a lease.
            let is_excluded = |id: &HostId| {
                self.reports.lock().hosts.get(&id.server_id).is_some_and(|host| now < host.exclusion_end_time)
            };
            // The reports of hosts that fail or return together differ by up to one interval.
            let is_late = |id: &HostId| {
                self.reports
                    .lock()
                    .hosts
                    .get(&id.server_id)
                    .is_some_and(|host| now > host.report_time + lease / 20)
            };
            let failing_count =
                assigned_ids.iter().filter(|id| !chosen_ids.contains(id) || is_late(id)).count();
            let tolerated_count = if is_postponed { 0 } else { (assigned_ids.len() / 2).max(2) };
            if failing_count <= tolerated_count
                || chosen_ids.is_superset(&assigned_ids)
                || assigned_ids.iter().any(is_excluded)
            {
                majority_time = now;
            }
            is_postponed = now > majority_time && now < majority_time + lease / 5;
            if !is_postponed && (chosen_ids != assigned_ids || is_settled && now >= rebalance_time) {
                rebalance_time = now + lease / 10;
                let corrects_small_imbalance = now >= change_time + small_gain_interval;
                if let Some(layout) = self.plan_layout(&map, &hosts, corrects_small_imbalance) {
                    let was_stable = now > change_time + small_gain_interval + lease * 3;
                    small_gain_interval =
                        if was_stable { lease / 2 } else { (small_gain_interval * 2).min(lease * 12) };
                    self.write_map(layout).await?;
                    change_time = self.get_time();
                    rebalance_time = change_time + lease / 2;
                }
            }
            tokio::time::sleep(self.settings().get_retry_base() / 100).await;
        }
    }

    async fn write_map(&self, layout: ShardLayout) -> Result<(), NotLeader> {
        self.leadership.propose(Command::SetShardLayout(layout)).await?;
        let map = self.leadership.read_async(|state| state.shard_map().clone()).await;
        self.host.metrics.map_change_count.inc();
        let mut reports = self.reports.lock();
        reports.shards.retain(|shard_id, _| map.get_shard(*shard_id).is_some());
        self.map.send_replace(map);
        Ok(())
    }

    /// The hosts that are to have shards. A small cluster has one shard, on the leader, which learns of commits first.
    fn choose_hosts(&self, map: &ShardMap, tolerates_silence: bool, may_add_hosts: bool) -> Vec<HostSpec> {
        let (now, Settings { lease, direct_session_limit, .. }) = (self.get_time(), self.settings());
        let (members, client_count) =
            (self.roster.list_members(), self.leadership.read(|state| state.get_clients().len()));
        let Reports { hosts, slow_eviction, shards } = &mut *self.reports.lock();
        hosts.retain(|server_id, _| members.iter().any(|member| member.id == *server_id));
        exclude_unreachable_hosts(hosts, &members, client_count, now, *lease);

        let (mut current, mut candidates) = (Vec::new(), Vec::new());
        for member in members.iter().filter(|member| member.id != self.host.id.server_id) {
            let assigned =
                map.shards.iter().map(|shard| &shard.host).find(|host| host.id.server_id == member.id);
            let Some(host) = hosts.get_mut(&member.id) else {
                // An only shard was probably on the previous leader.
                let may_be_usable =
                    tolerates_silence && map.shards.len() > 1 && member.condition == ServerCondition::Ready;
                current.extend(assigned.filter(|_| may_be_usable).cloned());
                continue;
            };
            let is_silent = now > host.report_time + *lease / 10 || now > host.lag_marker.1 + *lease / 4;
            let is_failed = is_silent && !tolerates_silence
                || member.condition == ServerCondition::Draining
                || now < host.exclusion_end_time;
            let mut own_shards = map.shards.iter().filter(|shard| shard.host.id == host.id);
            let is_recovering =
                own_shards.any(|spec| shards.get(&spec.id).is_none_or(|shard| shard.is_recovering));
            if member.condition == ServerCondition::Ready || is_recovering {
                host.timely_time = now;
            }
            // Under a high load, hosts are slow by turns, and each move makes others slower. So they keep their shards unless it lasts.
            let has_shards = assigned.is_some_and(|assigned| assigned.id == host.id);
            if has_shards
                && !is_failed
                && now > host.timely_time + *lease / 4
                && slow_eviction.is_none_or(|(_, time)| now > time + *lease * 3)
            {
                *slow_eviction = Some((member.id, now));
            }
            let is_evicted =
                slow_eviction.is_some_and(|(id, time)| id == member.id && time > host.timely_time);
            if is_failed || is_evicted || !has_shards && member.condition != ServerCondition::Ready {
                // A host that is slow only while it has shards would otherwise get and lose them every few seconds.
                if assigned.is_some() && now >= host.usable_time {
                    let is_repeated =
                        now < std::mem::replace(&mut host.failure_time, now) + *lease * FAILURE_MEMORY_LEASES;
                    host.failure_count = if is_repeated { host.failure_count + 1 } else { 1 };
                }
                host.usable_time = now + *lease / 2 * 2u32.pow(host.failure_count.clamp(1, 4) - 1);
            } else if let Some(assigned) = assigned.filter(|assigned| assigned.id == host.id) {
                current.push(assigned.clone());
            } else if now >= host.usable_time && !is_silent && may_add_hosts {
                candidates.push(HostSpec { id: host.id, address: member.address.clone() });
            }
        }
        let client_limit =
            if map.shards.len() > 1 { direct_session_limit / 2 } else { *direct_session_limit };
        current.append(&mut candidates);
        let is_voter = |host: &HostSpec| host.id.server_id.voter_index().is_some();
        let shard_server_count = current.iter().filter(|host| !is_voter(host)).count();
        // Every commit waits for followers, so they are spared when that costs at most a quarter of the hosts.
        let follower_count = self.host.context.transport.server_addresses().len() - 1;
        let min_ratio = if map.shards.iter().any(|shard| is_voter(&shard.host)) { 3 } else { 2 };
        current.retain(|host| !is_voter(host) || shard_server_count < min_ratio * follower_count);
        if current.is_empty() || client_count < client_limit && shard_server_count == 0 {
            let own = members.into_iter().find(|member| member.id == self.host.id.server_id);
            return vec![HostSpec {
                id: self.host.id,
                address: own.expect("the leader is a member").address,
            }];
        }
        current
    }

    /// Returns `None` if the map is to stay.
    fn plan_layout(
        &self,
        map: &ShardMap,
        hosts: &[HostSpec],
        corrects_small_imbalance: bool,
    ) -> Option<ShardLayout> {
        let (now, settings, Reports { shards, hosts: host_states, .. }) =
            (self.get_time(), self.settings(), &*self.reports.lock());
        let mut host_rates = BTreeMap::<HostId, f64>::new();
        let is_measured = map.shards.iter().all(|spec| {
            let shard = shards.get(&spec.id).filter(|shard| !shard.is_recovering);
            let rate = shard.and_then(|shard| shard.load.compute_rate(settings.lease / REPORTS_PER_LEASE));
            rate.inspect(|rate| *host_rates.entry(spec.host.id).or_default() += rate).is_some()
        });
        let is_busy =
            is_measured && host_rates.values().any(|rate| *rate > settings.rebalance_message_rate as f64);
        let get_samples = |shard_id| shards[&shard_id].load.list_samples();
        let host_ids = Vec::from_iter(hosts.iter().map(|host| host.id));
        let total_rate: f64 = host_rates.values().sum();
        let is_overloaded = |rate: &f64| rate * host_ids.len() as f64 > LARGE_IMBALANCE_RATIO * total_rate;
        let has_same_hosts = BTreeSet::from_iter(map.shards.iter().map(|shard| &shard.host.id))
            == BTreeSet::from_iter(&host_ids);
        if has_same_hosts && !corrects_small_imbalance && !host_rates.values().any(is_overloaded) {
            return None;
        }
        // A host that has recently lost its shards may have been overloaded.
        let get_handicap = |id: &HostId| {
            let host = host_states
                .get(&id.server_id)
                .filter(|host| now < host.failure_time + settings.lease * FAILURE_MEMORY_LEASES);
            host.map_or(0.0, |host| 0.25 * f64::from(host.failure_count.min(2)))
        };
        let plan = plan_shards(map, &host_ids, get_handicap, is_busy.then_some(&get_samples));
        if plan
            .iter()
            .map(|(start, id)| (start, id))
            .eq(map.shards.iter().map(|shard| (&shard.start, &shard.host.id)))
        {
            return None;
        }
        plan.into_iter()
            .map(|(start, id)| Some((start, hosts.iter().find(|host| host.id == id)?.clone())))
            .collect()
    }
}

/// One complaint excludes a host. A host that is not `Ready` may only be overloaded, and each move adds to the load of the others.
/// So once a third of the hosts are excluded, such a host needs the complaints of most clients.
fn exclude_unreachable_hosts(
    hosts: &mut BTreeMap<ServerId, HostState>,
    members: &[Member],
    client_count: usize,
    now: Duration,
    lease: Duration,
) {
    let limit = hosts.len().div_ceil(3);
    let mut excluded_count = hosts.values().filter(|host| now < host.exclusion_end_time).count();
    for member in members {
        let Some(host) = hosts.get_mut(&member.id) else { continue };
        host.complaint_times.retain(|_, time| now < *time + lease / 2 && now >= host.exclusion_end_time);
        let is_limited = excluded_count >= limit && member.condition != ServerCondition::Ready;
        if host.complaint_times.len() > if is_limited { client_count / 2 } else { 0 } {
            let client_ids = Vec::from_iter(std::mem::take(&mut host.complaint_times).into_keys());
            tracing::warn!(
                server_id = host.id.server_id.0,
                ?client_ids,
                "moving the shards off a server that clients cannot reach"
            );
            // Each return of a host that is still unreachable stalls its keys for half a lease.
            host.exclusion_end_time = now + lease * (30 << host.exclusion_count.min(6));
            host.exclusion_count += 1;
            host.excluding_client_id = client_ids[0];
            excluded_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complaints_that_exclude_no_host_count_as_the_first_only_once() {
        let lease = Duration::from_secs(10);
        let create_host = |server_id| {
            (server_id, HostState::new(HostId { server_id, incarnation: 0 }, Duration::ZERO, lease))
        };
        let [excluded_id, slow_id] = [1, 2].map(ServerId::for_voter);
        let mut hosts = BTreeMap::from([excluded_id, slow_id].map(create_host));
        hosts.get_mut(&excluded_id).unwrap().exclusion_end_time = Duration::MAX;
        let members = [Member {
            id: slow_id,
            address: String::new(),
            condition: ServerCondition::Slow,
            feed_source: None,
            delay: Duration::ZERO,
            load: Default::default(),
        }];
        for period_index in 0..30 {
            let now = lease / 10 * period_index;
            assert_eq!(
                hosts.get_mut(&slow_id).unwrap().record_complaint(ClientId(1), now),
                period_index == 0
            );
            exclude_unreachable_hosts(&mut hosts, &members, 10, now, lease);
        }
    }
}
