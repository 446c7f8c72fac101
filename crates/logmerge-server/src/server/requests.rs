//! Authorizes and answers the requests of [`Service::Server`](logmerge_rpc::Service::Server).
//!
//! A read first confirms the leadership with a quorum. Otherwise a deposed leader could give a store the
//! ledger of a time at which a group was not placed on it, and the store would drop that group's blocks (I7).

use logmerge_format::StoreId;
use logmerge_raft::{NotLeader, ReplicaError};
use logmerge_rpc::Role;
use logmerge_rpc::messages::{
    NodeKind, QuotaRequest, ServerError, ServerRequest, ServerResponse, SnapshotRequest, WitnessRecord,
};
use logmerge_state::{ClusterState, Command, MergeCommand, Output, QuotaCommand, StoreSpec};

use super::digests::wait_for_digest;
use super::limits::update_limits;
use super::quota_status::{get_quota_status, list_quotas};
use super::slow_leader::measure_quorum_round_trip;
use super::store_probe::probe_stores;
use super::{Leader, Node};

pub(super) fn authorize_request(role: Role, request: &ServerRequest) -> Result<(), ServerError> {
    use ServerRequest::*;
    let allowed_roles: &[Role] = match request {
        GetClusterMap | GetStatus | GetUnverifiedStatus | GetRotationState | GetServerAddresses(()) => {
            return Ok(());
        }
        RegisterStore { .. } | ReportStore(_) | ExchangePosition { .. } => &[Role::Store],
        ReadLedger { .. } | ReadLedgerChanges { .. } => &[Role::Store, Role::Admin],
        Worker(_) => &[Role::Worker, Role::Client, Role::Admin, Role::Server],
        GetDigest { .. }
        | ProbeStores
        | Ping
        | MeasureQuorumRoundTrip
        | ProbeServer(_)
        | RegisterShardServer { .. } => &[Role::Server],
        ReportNode(report) => match report.node.kind {
            NodeKind::Server | NodeKind::ShardServer => &[Role::Server],
            NodeKind::Store => &[Role::Store],
            NodeKind::Worker => &[Role::Worker],
            NodeKind::Client => &[Role::Client, Role::Admin],
        },
        ReportLoad(_) => &[Role::Client, Role::Admin],
        GetLoad(_) => &[Role::Admin],
        ReportClientExit(_) | Quota(QuotaRequest::Get(_)) | Snapshot(SnapshotRequest::List) => {
            &[Role::Client, Role::Admin]
        }
        Quota(_) | Snapshot(_) | CommitAllClients(()) => &[Role::Admin],
        GetUpgradeStatus | FinalizeUpgrade(_) => &[Role::Admin],
        SetMergePaused(_)
        | Finalize
        | EvictClient(_)
        | EvictStoppedClient(_)
        | HeldView { .. }
        | AssessRecovery { .. }
        | Recover { .. }
        | SetStoreMembership { .. }
        | ConfirmDisks(())
        | ListClients
        | ListTreeKeyRanges(_)
        | DiscardNodes(_)
        | FreeLeakedBlocks(_)
        | FenceAllClients
        | Project(_)
        | ListContendedDirectories => &[Role::Admin],
    };
    if allowed_roles.contains(&role) {
        return Ok(());
    }
    Err(ServerError::Rejected(format!("permission denied (role={role:?}, allowed_roles={allowed_roles:?})")))
}

/// `Node::handle_request` fills in the leader hint.
fn convert_not_leader(_: NotLeader) -> ServerError {
    ServerError::NotLeader { leader: None }
}

fn convert_replica_error(error: ReplicaError) -> ServerError {
    ServerError::Rejected(error.to_string())
}

fn build_map_response(state: &ClusterState) -> ServerResponse {
    let map = state.cluster_map().clone();
    let capacities =
        map.store_addresses.keys().filter_map(|store_id| state.get_store_capacity_bytes(*store_id).ok());
    ServerResponse::ClusterMap { min_capacity_bytes: capacities.min(), map }
}

fn check_store(state: &ClusterState, store_id: StoreId) -> Result<(), ServerError> {
    state.get_store_capacity_bytes(store_id).map(drop).map_err(ServerError::Rejected)
}

impl Node {
    async fn exchange_position(
        &self,
        store_id: StoreId,
        record: Option<WitnessRecord>,
        accepted_nonce: u64,
    ) -> Result<ServerResponse, NotLeader> {
        let witnesses = self.get_witnesses().ok_or(NotLeader)?;
        witnesses.check_record(store_id, record).await?;
        self.wait_for_leader().await.ok_or(NotLeader)?;
        let (record, witness_lists) = witnesses.create_store_record().await?;
        let generations = match record.generation_nonce == accepted_nonce {
            true => Vec::new(),
            false => witnesses.leadership.list_served_generations().await,
        };
        Ok(ServerResponse::CommittedPosition { record, generations, witness_lists })
    }

    pub(super) async fn handle_request(
        &self,
        role: Role,
        request: ServerRequest,
    ) -> Result<ServerResponse, ServerError> {
        authorize_request(role, &request)?;
        let result = match (request, self.get_leader()) {
            (ServerRequest::ProbeStores, _) => {
                let addresses = self.replica.read(|state| state.cluster_map().store_addresses.clone());
                let timeout = self.transport.environment().settings.lease / 10;
                Ok(ServerResponse::ReachableStores(probe_stores(&self.transport, &addresses, timeout).await))
            }
            (ServerRequest::GetRotationState, _) => {
                Ok(ServerResponse::RotationState(self.transport.get_rotation_state()))
            }
            (ServerRequest::GetDigest { raft_index }, _) => {
                let max_wait = self.transport.environment().settings.lease / 4;
                Ok(ServerResponse::Digest(
                    wait_for_digest(&self.replica.get_state_reader(), raft_index, max_wait).await,
                ))
            }
            (ServerRequest::GetServerAddresses(()), _) => {
                let state = self.replica.get_state_reader();
                let published = state.read_async(|state| state.server_addresses().to_vec()).await;
                Ok(ServerResponse::ServerAddresses(self.transport.select_confirmed_addresses(&published)))
            }
            (ServerRequest::Ping, _) => Ok(ServerResponse::Done),
            (ServerRequest::MeasureQuorumRoundTrip, _) => Ok(ServerResponse::QuorumRoundTrip(
                measure_quorum_round_trip(&self.transport, self.server_index).await,
            )),
            (ServerRequest::ProbeServer(probe), _) => {
                self.context.check_probe(&probe)?;
                Ok(ServerResponse::ProbeAnswer(self.context.answer_probe(&probe).await))
            }
            (ServerRequest::GetUnverifiedStatus, None)
                if let Some(witnesses) = self.get_witnesses()
                    && witnesses.leadership.needs_verification() =>
            {
                let result = witnesses.leadership.confirm_leadership().await.map_err(convert_not_leader);
                result.map(|()| ServerResponse::Status(Box::new(self.build_unverified_status(&witnesses))))
            }
            (ServerRequest::ExchangePosition { store_id, address, record, accepted_nonce }, _) => {
                self.replica.set_store_address(store_id, address);
                self.exchange_position(store_id, record, accepted_nonce).await.map_err(convert_not_leader)
            }
            (ServerRequest::AssessRecovery { lost_server_indexes }, _) => {
                let result = self.replica.assess_recovery(&lost_server_indexes).await;
                result.map(ServerResponse::RecoveryAssessment).map_err(convert_replica_error)
            }
            (ServerRequest::Recover { lost_server_indexes, confirmation_code }, _) => {
                let result = self.replica.recover(lost_server_indexes, confirmation_code).await;
                result.map(|()| ServerResponse::Done).map_err(convert_replica_error)
            }
            (request, Some(leader)) => tokio::select! {
                biased;
                result = leader.handle_request(request) => result,
                () = leader.leadership.wait_for_end() => Err(convert_not_leader(NotLeader)),
            },
            (_, None) => Err(convert_not_leader(NotLeader)),
        };
        result.map_err(|error| match error {
            ServerError::NotLeader { .. } => {
                ServerError::NotLeader { leader: self.replica.get_leader_hint() }
            }
            error => error,
        })
    }
}

impl Leader {
    async fn handle_request(&self, request: ServerRequest) -> Result<ServerResponse, ServerError> {
        Ok(match request {
            ServerRequest::GetClusterMap => build_map_response(&self.read_confirmed_state().await?),
            ServerRequest::RegisterStore {
                store_id,
                address,
                capacity_bytes,
                has_blocks,
                failure_domain,
            } => {
                self.check_store_address(store_id, &address, has_blocks).await?;
                let store = StoreSpec { store_id, address, capacity_bytes, has_blocks, failure_domain };
                self.node_reports.lock().remove_report(store_id.into());
                self.propose_command(Command::RegisterStore(store)).await?;
                update_limits(&self.leadership).await.map_err(convert_not_leader)?;
                let (epoch, response) =
                    self.leadership.read(|state| (state.cluster_map().epoch, build_map_response(state)));
                tracing::info!(store_id = store_id.0, capacity_bytes, epoch, "store registered");
                response
            }
            ServerRequest::ReportStore(report) => {
                let state = self.leadership.read_async(ClusterState::clone_without_log_index).await;
                check_store(&state, report.store_id)?;
                self.record_store_report(report, &state);
                if let Some(request_time) =
                    self.sessions.update_stored_bytes(self.compute_stored_bytes(&state))
                {
                    self.held_views.lock().release_outdated_views(&state, request_time);
                }
                ServerResponse::MapEpoch(self.leadership.read(|state| state.cluster_map().epoch))
            }
            ServerRequest::ReadLedger { store_id, first_segment_id } => {
                let state = self.read_confirmed_state().await?;
                check_store(&state, store_id)?;
                ServerResponse::LedgerPage(self.read_ledger_page(&state, store_id, first_segment_id).await?)
            }
            ServerRequest::ReadLedgerChanges { store_id, after_version } => {
                let state = self.read_confirmed_state().await?;
                check_store(&state, store_id)?;
                ServerResponse::LedgerChanges(
                    self.read_ledger_changes(&state, store_id, after_version).await?,
                )
            }
            ServerRequest::HeldView { view_id, request } => {
                self.leadership.confirm_leadership().await.map_err(convert_not_leader)?;
                ServerResponse::HeldView(self.handle_held_view_request(view_id, request).await?)
            }
            ServerRequest::Worker(request) => {
                ServerResponse::Worker(self.merge_scheduler.handle_request(request).await?)
            }
            ServerRequest::GetStatus | ServerRequest::GetUnverifiedStatus => {
                self.leadership.confirm_leadership().await.map_err(convert_not_leader)?;
                ServerResponse::Status(Box::new(
                    self.build_status(&self.leadership.read(ClusterState::clone)),
                ))
            }
            ServerRequest::SetMergePaused(is_paused) => {
                self.propose_command(Command::SetMergePaused(is_paused)).await?;
                ServerResponse::Done
            }
            ServerRequest::Finalize => {
                self.sessions.publish_intent_logs().await;
                self.propose_command(Command::MakeCut).await?;
                self.merge_request.notify_one();
                ServerResponse::Cut { cut_number: self.leadership.read(ClusterState::last_cut_number) }
            }
            ServerRequest::SetStoreMembership { store_id, membership } => {
                let result = self.set_store_membership(store_id, membership).await;
                result.map_err(convert_not_leader)?.map_err(ServerError::Rejected)?;
                ServerResponse::Done
            }
            ServerRequest::ConfirmDisks(()) => {
                self.leadership.confirm_leadership().await.map_err(convert_not_leader)?;
                self.sessions.confirm_disks().await;
                ServerResponse::Done
            }
            ServerRequest::ListTreeKeyRanges(tree_id) => {
                ServerResponse::KeyRanges(self.merge_scheduler.list_tree_key_ranges(tree_id).await)
            }
            ServerRequest::DiscardNodes(lost_nodes) => {
                self.propose_command(Command::SetNeedsDiscardFence(true)).await?;
                self.propose_command(Command::Merge(MergeCommand::DiscardNodes(lost_nodes))).await?;
                ServerResponse::Done
            }
            ServerRequest::FreeLeakedBlocks(leaks) => {
                self.propose_command(Command::Merge(MergeCommand::FreeLeakedBlocks(leaks))).await?;
                ServerResponse::Done
            }
            ServerRequest::FenceAllClients => {
                let has_discarded_nodes =
                    self.leadership.read(|state| state.round.count_discarded_nodes() > 0);
                self.sessions.fence_all_clients().await.map_err(convert_not_leader)?;
                self.propose_command(Command::SetNeedsDiscardFence(has_discarded_nodes)).await?;
                ServerResponse::Done
            }
            ServerRequest::Project(request) => self.handle_project_request(request).await?,
            ServerRequest::ListClients => {
                ServerResponse::Clients(self.list_clients(&self.read_confirmed_state().await?))
            }
            ServerRequest::ListContendedDirectories => {
                ServerResponse::ContendedDirectories(self.sessions.list_contended_directories())
            }
            ServerRequest::ReportClientExit(registration) => {
                self.sessions.fence_exited_client(registration).await.map_err(convert_not_leader)?;
                ServerResponse::Done
            }
            ServerRequest::EvictClient(client_id) | ServerRequest::EvictStoppedClient(client_id) => {
                if !self.leadership.read(|state| state.was_registered(client_id)) {
                    return Err(ServerError::Rejected(format!(
                        "no client has had this id (client_id={client_id})"
                    )));
                }
                self.sessions.evict_client(client_id).await.map_err(convert_not_leader)?;
                if matches!(request, ServerRequest::EvictStoppedClient(_)) {
                    self.sessions.fence_stopped_client(client_id).await.map_err(convert_not_leader)?;
                }
                ServerResponse::Done
            }
            ServerRequest::RegisterShardServer { address, process_nonce } => {
                let output =
                    self.propose_command(Command::RegisterShardServer { address, process_nonce }).await?;
                let Output::ServerId(server_id) = output else {
                    unreachable!("RegisterShardServer returned {output:?}")
                };
                self.roster.add_registered_servers();
                ServerResponse::ShardServerRegistration {
                    server_id,
                    generation_nonce: self.leadership.generation_nonce(),
                }
            }
            ServerRequest::ReportNode(report) => {
                self.record_node_report(report)?;
                let published = self.leadership.read_async(|state| state.server_addresses().to_vec()).await;
                ServerResponse::NodeAccepted {
                    server_addresses: self.transport.select_confirmed_addresses(&published),
                }
            }
            ServerRequest::ReportLoad((client_id, report)) => {
                ServerResponse::LoadAccepted(self.record_load_report(client_id, *report).await?)
            }
            ServerRequest::GetLoad(query) => ServerResponse::Load(Box::new(
                self.summarize_load(self.read_confirmed_state().await?, query).await,
            )),
            ServerRequest::Quota(QuotaRequest::Get(id)) => {
                ServerResponse::Quotas(vec![get_quota_status(&self.read_confirmed_state().await?, id)])
            }
            ServerRequest::Quota(QuotaRequest::List { after_id }) => {
                ServerResponse::Quotas(list_quotas(&self.read_confirmed_state().await?, after_id))
            }
            ServerRequest::Quota(QuotaRequest::ChangeLimit { id, change }) => {
                self.propose_command(Command::Quota(QuotaCommand::ChangeLimit { id, change })).await?;
                self.sessions.announce_limit(id).await.map_err(convert_not_leader)?;
                ServerResponse::Done
            }
            ServerRequest::Snapshot(request) => {
                ServerResponse::Snapshot(self.handle_snapshot_request(request).await?)
            }
            ServerRequest::CommitAllClients(()) => {
                self.leadership.confirm_leadership().await.map_err(convert_not_leader)?;
                ServerResponse::UncommittedClients(self.sessions.commit_responsive_clients().await)
            }
            ServerRequest::GetUpgradeStatus => {
                ServerResponse::UpgradeStatus(self.build_upgrade_status(&self.read_confirmed_state().await?))
            }
            ServerRequest::FinalizeUpgrade(version) => {
                self.finalize_upgrade(version).await?;
                ServerResponse::Done
            }
            ServerRequest::ProbeStores
            | ServerRequest::ProbeServer(_)
            | ServerRequest::ExchangePosition { .. }
            | ServerRequest::AssessRecovery { .. }
            | ServerRequest::Ping
            | ServerRequest::GetServerAddresses(())
            | ServerRequest::GetDigest { .. }
            | ServerRequest::GetRotationState
            | ServerRequest::MeasureQuorumRoundTrip
            | ServerRequest::Recover { .. } => {
                unreachable!("Node::handle_request answers this request")
            }
        })
    }

    pub(super) async fn propose_command(&self, command: Command) -> Result<Output, ServerError> {
        match self.leadership.propose(command).await.map_err(convert_not_leader)? {
            Output::Invalid(reason) => Err(ServerError::Rejected(reason)),
            output => Ok(output),
        }
    }

    /// Returns a clone of the state, without the log index, that includes every command committed before the call.
    pub(super) async fn read_confirmed_state(&self) -> Result<ClusterState, ServerError> {
        self.leadership.confirm_leadership().await.map_err(convert_not_leader)?;
        Ok(self.leadership.read_async(ClusterState::clone_without_log_index).await)
    }
}
