//! Answers requests about projects, and recounts usage whenever the table needs it.
//!
//! A recount sums the inodes of a [held view](super::held_views) while commits continue. It is soft state:
//! the next leader starts it again.

use logmerge_format::Version;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{HeldViewRequest, ProjectRequest, ServerError, ServerResponse};
use logmerge_state::{ClusterState, Command, UsageCommand, UsageCorrection};
use tokio::time::{Instant, sleep};

use super::Leader;
use super::usage_count::{CountError, count_usage};

/// The state is polled this often in a lease.
const POLL_DIVISOR: u32 = 10;
/// An overflowed table is examined once in this many leases, since that reads all of it.
const OVERFLOW_POLL_LEASES: u32 = 6;

/// Until the fence that ends a discard, clients can commit deltas that are relative to discarded items.
fn is_recount_due(state: &ClusterState) -> bool {
    (!state.is_usage_exact() || !state.uncounted_owners().is_empty()) && !state.needs_discard_fence
}

impl Leader {
    pub(super) async fn handle_project_request(
        &self,
        request: ProjectRequest,
    ) -> Result<ServerResponse, ServerError> {
        let command = match request {
            ProjectRequest::List | ProjectRequest::Find(_) => None,
            ProjectRequest::Add(directory) => Some(UsageCommand::AddProject(directory)),
            ProjectRequest::SetAssigned(project_id, is_assigned) => {
                Some(UsageCommand::SetProjectAssigned(project_id, is_assigned))
            }
            ProjectRequest::Remove(project_id) => Some(UsageCommand::RemoveProject(project_id)),
        };
        if let Some(command) = command {
            if self.leadership.version() < Version::USAGE {
                return Err(ServerError::NotLeader { leader: None });
            }
            self.propose_command(Command::Usage(command)).await?;
        }
        let state = self.read_confirmed_state().await?;
        Ok(ServerResponse::Projects(match request {
            ProjectRequest::List => state.iter_projects().collect(),
            ProjectRequest::Find(directory) | ProjectRequest::Add(directory) => Vec::from_iter(
                state.find_project_id(directory).and_then(|id| Some((id, state.get_project(id)?))),
            ),
            ProjectRequest::SetAssigned(..) | ProjectRequest::Remove(_) => Vec::new(),
        }))
    }

    pub(super) async fn maintain_usage(&self) -> Result<(), NotLeader> {
        let mut overflow_poll_time = Instant::now();
        while self.leadership.version() >= Version::USAGE {
            sleep(self.lease() / POLL_DIVISOR).await;
            if self.leadership.read_async(is_recount_due).await {
                self.recount_usage().await?;
            } else if overflow_poll_time.elapsed() >= self.lease() * OVERFLOW_POLL_LEASES {
                overflow_poll_time = Instant::now();
                let totals = self.leadership.read_async(|state| state.get_usage_totals().cloned()).await;
                if totals.is_some_and(|totals| totals.would_gain_from_recount()) {
                    self.leadership.propose(Command::Usage(UsageCommand::Reset)).await?;
                }
            }
        }
        Ok(())
    }

    async fn recount_usage(&self) -> Result<(), NotLeader> {
        let (view_id, start_time) = (self.transport.environment().random.generate_u64(), Instant::now());
        tracing::info!("counting usage");
        let result = self.compute_correction(view_id).await;
        self.handle_held_view_request(view_id, HeldViewRequest::Release).await.ok();
        match result {
            Ok(Some(correction)) => {
                self.leadership.propose(Command::Usage(UsageCommand::Correct(correction))).await?;
                self.sessions.check_quota_credit();
                tracing::info!(duration = ?start_time.elapsed(), "counted usage");
            }
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(%error, "count usage failed; retrying");
                sleep(start_time.elapsed().max(self.lease())).await;
            }
        }
        Ok(())
    }

    /// Returns `None` if the table was reset meanwhile, or the view was lost at once.
    async fn compute_correction(&self, view_id: u64) -> Result<Option<UsageCorrection>, CountError> {
        self.handle_held_view_request(view_id, HeldViewRequest::Create).await?;
        let Some(state) = self.held_views.lock().get_state(view_id) else { return Ok(None) };
        let epoch = state.usage_epoch();
        let hold_view = async {
            while self.leadership.read_async(ClusterState::usage_epoch).await == epoch {
                // If the view is lost, a read fails or the count is still right.
                self.handle_held_view_request(view_id, HeldViewRequest::Renew).await.ok();
                sleep(self.lease() / POLL_DIVISOR).await;
            }
        };
        let count = count_usage(&self.transport, self.leadership.generation_nonce(), &state);
        let totals = tokio::select! {
            biased;
            () = hold_view => return Ok(None),
            result = count => result?,
        };
        let executor = self.transport.environment().executor;
        Ok(Some(executor.run_blocking(move || state.compute_usage_correction(&totals)).await))
    }
}
