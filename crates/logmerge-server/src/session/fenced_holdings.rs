//! Records what a client keeps through its fence, and ends that.
//!
//! A fenced client's open files count as closed at the shards. So its [`FencedHoldings`] are replicated before the fence, and every
//! [`SweepPermit`] ends between the two. A permit is issued with the inodes that the holdings protect at that time.
//!
//! [`FencedHoldings`]: logmerge_state::FencedHoldings

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use logmerge_format::{ClientId, InodeNumber, Version};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{OrphanPermit, RejoinDecision, WitnessRecord};
use logmerge_state::{Command, ProcessCommand};

use super::Context;
use super::lease::SILENT_LEASE_LIMIT;

const TICKS_PER_LEASE: u32 = 20;

impl Context {
    fn has_holdings(&self) -> bool {
        self.leadership.version() >= Version::FENCED_HOLDINGS
    }

    /// Fences clients whose leases have expired, and whose processes may rejoin. One request to each shard covers them all.
    pub(super) async fn fence_expired_clients(&self, client_ids: Vec<ClientId>) {
        let mut inodes = BTreeMap::new();
        if self.has_holdings() {
            inodes = self.shards.fetch_openable_inodes(&client_ids).await;
        }
        let fence_client = async |client_id, inodes| {
            if self.rebooted_ids.lock().remove(&client_id) {
                self.leadership.propose(Command::EvictClient(client_id)).await?;
            }
            self.record_holdings(client_id, inodes).await?;
            self.fence_expired_client(client_id).await
        };
        join_all(client_ids.into_iter().map(|id| fence_client(id, inodes.remove(&id)))).await;
    }

    /// They last for as long as the client could have stayed silent without a fence.
    async fn record_holdings(
        &self,
        client_id: ClientId,
        inodes: Option<Vec<RangeInclusive<u64>>>,
    ) -> Result<(), NotLeader> {
        let now = self.get_time();
        let silence = self.get_lease(client_id).map_or(Duration::MAX, |lease| lease.lock().get_age(now));
        let duration = (self.environment.settings.lease * SILENT_LEASE_LIMIT).saturating_sub(silence);
        if self.has_holdings() && !duration.is_zero() {
            let command = ProcessCommand::RecordHoldings { client_id, duration, inodes };
            self.leadership.propose(Command::Process(command)).await?;
            let mut state = self.state.lock();
            state.sweeps.end_permits();
            state.admission.record_blocked_deletion(now);
        }
        Ok(())
    }

    pub(super) async fn issue_orphan_permit(&self, mut inodes: Vec<InodeNumber>) -> OrphanPermit {
        // In this order, the state has the holdings of every fence that leaves the permit valid.
        let permit = self.state.lock().sweeps.permit();
        let state = self.leadership.read_async(|state| state.clone_without_log_index()).await;
        inodes.retain(|inode| !self.has_holdings() || state.is_inode_protected(*inode));
        OrphanPermit { permit, protected_inodes: inodes }
    }

    pub(super) async fn decide_rejoin(
        &self,
        fenced_id: ClientId,
        last_position: Option<WitnessRecord>,
    ) -> RejoinDecision {
        match last_position {
            Some(record) if self.leadership.is_rolled_back(record.position).await => {
                RejoinDecision::LostCommits
            }
            _ => self.leadership.read_async(move |state| state.decide_rejoin(fenced_id)).await,
        }
    }

    pub(super) async fn finish_rejoin(&self, client_id: ClientId) {
        if self.leadership.read_async(move |state| state.is_rejoining(client_id)).await {
            // The client repeats its report to the next leader.
            drop(self.leadership.propose(Command::Process(ProcessCommand::FinishRejoin(client_id))));
        }
    }

    /// Evicts the processes that had the client's name before its host restarted: at once, or at their fence.
    pub(super) async fn record_boot_id(&self, client_id: ClientId, boot_id: u128) -> Result<(), NotLeader> {
        if self.has_holdings()
            && self.leadership.read_async(move |state| state.needs_boot_id(client_id)).await
        {
            self.leadership
                .propose(Command::Process(ProcessCommand::SetBootId { client_id, boot_id }))
                .await?;
            for rebooted_id in
                self.leadership.read_async(move |state| state.list_rebooted_clients(client_id)).await
            {
                self.rebooted_ids.lock().insert(rebooted_id);
                self.get_lease(rebooted_id).inspect(|lease| lease.lock().mark_awaited());
            }
        }
        Ok(())
    }

    /// Returns when this leadership has ended.
    pub(super) async fn expire_holdings(&self) {
        // By the `raft_index` and `fenced_id` of the holdings.
        let mut end_times = BTreeMap::new();
        loop {
            let table = self.leadership.read_async(|state| state.fenced_holdings().clone()).await;
            let (now, previous_times) = (self.get_time(), std::mem::take(&mut end_times));
            let mut commands = Vec::new();
            for (&client_id, holdings) in &table {
                let key = (holdings.raft_index, holdings.fenced_id);
                let end_time = previous_times.get(&key).copied().unwrap_or(now + holdings.duration);
                end_times.insert(key, end_time);
                if now >= end_time {
                    commands
                        .push(ProcessCommand::ExpireHoldings { client_id, raft_index: holdings.raft_index });
                }
            }
            if table.values().any(|holdings| !holdings.inodes.is_empty()) {
                let admission = &mut self.state.lock().admission;
                admission.record_blocked_deletion(now);
                commands.extend(admission.is_short_of_space.then_some(ProcessCommand::ReleaseInodes));
            }
            let outputs =
                commands.into_iter().map(|command| self.leadership.propose(Command::Process(command)));
            if try_join_all(outputs).await.is_err() {
                return;
            }
            tokio::time::sleep(self.environment.settings.lease / TICKS_PER_LEASE).await;
        }
    }
}
