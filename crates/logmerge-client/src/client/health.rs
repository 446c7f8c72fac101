//! What the client knows of its own condition without asking the cluster, and its load reports.

use std::time::Duration;

use logmerge_format::Version;
use logmerge_rpc::messages::{LoadReport, Outage, ServerRequest, ServerResponse};

use super::Client;

impl Client {
    /// Call it only if the client's name identifies its host. The leader then evicts the clients of that name from other boots.
    pub fn set_boot_id(&self, boot_id: u128) {
        let mut state = self.shared.state.lock();
        state.process.boot_id = Some(boot_id);
        state.report_boot_id();
    }

    /// Returns why operations would wait for long, if they would.
    pub fn find_outage(&self) -> Option<Outage> {
        let (state, lease) = (self.shared.state.read(), self.shared.settings().lease);
        let is_commit_stalled = state.session.commit_duration >= lease;
        let is_load_stalled =
            state.session.blocked_load_time.is_some_and(|time| state.get_monotonic_time() < time + lease);
        if state.process.lease.expiry() <= state.get_monotonic_time() {
            Some(Outage::Disconnected)
        } else if state.process.replay_gate.is_closed() {
            Some(Outage::Replaying)
        } else if state.session.lacks_writable_stores
            || state.session.store_stall().is_some() && (is_commit_stalled || is_load_stalled)
        {
            Some(Outage::StoresUnreachable)
        } else {
            is_commit_stalled.then_some(Outage::CommitsStalled)
        }
    }

    /// Returns the time until the next report, if a leader has accepted this one.
    pub async fn report_load(&self, report: LoadReport) -> Option<Duration> {
        let known_version = self.shared.transport.environment().cluster_version.get_known_version();
        let client_id = self.get_client_id().filter(|_| known_version >= Version::LOAD_REPORTS)?;
        let timeout = self.shared.settings().compute_lock_timeouts().load_report_period;
        let request = ServerRequest::ReportLoad((client_id, Box::new(report)));
        match self.shared.server_client.call_with_timeout(request, timeout).await {
            Ok(ServerResponse::LoadAccepted(period)) => Some(period),
            result => {
                tracing::debug!(?result, "load report failed");
                None
            }
        }
    }
}
