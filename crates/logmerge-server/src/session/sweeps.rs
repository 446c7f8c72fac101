//! When the leader asks for a sweep of the orphans.
//!
//! A fenced client's open files count as closed until it has rejoined. Its [holdings](super::fenced_holdings) protect them. Clients
//! of an earlier cluster version do not ask for those, so sweeps then pause for as long as it could have stayed silent without a fence.
//! A sweep that is already running loses its [`SweepPermit`] before the fence is proposed.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_rpc::messages::SweepPermit;

use super::lease::SILENT_LEASE_LIMIT;

/// However many fences follow each other, a sweep is due after this many leases.
const MAX_PAUSE_LEASES: u32 = 2 * SILENT_LEASE_LIMIT;
/// Short, since a change that lacks space waits for a sweep during a pause.
const FAILOVER_PAUSE_LEASES: u32 = 3;

pub(super) struct SweepSchedule {
    lease_duration: Duration,
    permit: SweepPermit,
    last_sweeper_id: ClientId,
    last_sweep_time: Duration,
    /// The end of the pause for each fenced client.
    pauses: BTreeMap<ClientId, Duration>,
    /// The cluster version has holdings, so no sweep pauses.
    pub has_holdings: bool,
}

impl SweepSchedule {
    /// `permit` differs from those of every other leader.
    pub fn new(lease_duration: Duration, permit: SweepPermit, now: Duration) -> Self {
        Self {
            lease_duration,
            permit,
            last_sweeper_id: ClientId::default(),
            last_sweep_time: now,
            pauses: BTreeMap::new(),
            has_holdings: false,
        }
    }

    /// A new leader does not know which fenced clients have yet to rejoin.
    pub fn record_failover(&mut self, now: Duration) {
        self.pauses.insert(ClientId::default(), now + self.lease_duration * FAILOVER_PAUSE_LEASES);
    }

    pub fn permit(&self) -> SweepPermit {
        self.permit
    }

    pub fn end_permits(&mut self) {
        self.permit.fence_count += 1;
    }

    pub fn record_fence(&mut self, client_id: ClientId, last_renewal_time: Duration) {
        self.end_permits();
        self.pauses.insert(client_id, last_renewal_time + self.lease_duration * SILENT_LEASE_LIMIT);
    }

    /// The client has a lease in which to report its open files to the shards.
    pub fn record_rejoin(&mut self, fenced_client_id: ClientId, now: Duration) {
        self.pauses.entry(fenced_client_id).and_modify(|end_time| *end_time = now + self.lease_duration);
    }

    /// Call it when a change lacks space.
    pub fn end_pauses(&mut self) {
        self.pauses.clear();
    }

    pub fn is_paused(&mut self, now: Duration) -> bool {
        self.pauses.retain(|_, end_time| now < *end_time);
        !self.has_holdings
            && !self.pauses.is_empty()
            && now < self.last_sweep_time + self.lease_duration * MAX_PAUSE_LEASES
    }

    /// Ignores pauses.
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.last_sweep_time + self.lease_duration / 4
    }

    /// Clients take turns, from the returned id on. A client that waits for space gets every other turn, since any number of
    /// idle ones may be cut off from the stores.
    pub fn get_next_sweeper_id(&self, waiting_client_id: Option<ClientId>) -> ClientId {
        waiting_client_id
            .filter(|id| *id != self.last_sweeper_id)
            .unwrap_or(ClientId(self.last_sweeper_id.0 + 1))
    }

    pub fn record_sweep(&mut self, sweeper_id: ClientId, now: Duration) {
        (self.last_sweeper_id, self.last_sweep_time) = (sweeper_id, now);
    }
}
