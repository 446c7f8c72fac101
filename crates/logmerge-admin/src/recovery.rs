//! Continuing without servers that are lost, and what that would lose.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::{join_all, try_join_all};
use logmerge_rpc::messages::{
    RecoveryAssessment, RecoveryRefusal, ServerError, ServerRequest, ServerResponse,
};
use logmerge_rpc::{RpcClient, RpcError, Service, Transport};
use tokio::time::{Instant, sleep};

/// An upper bound only: a server reports a failed recovery after about twelve leases.
const REQUEST_TIMEOUT: Duration = Duration::from_hours(24);

pub struct Recovery {
    pub transport: Transport,
    pub lost_server_indexes: Vec<u32>,
}

impl Recovery {
    /// Returns once the remaining servers have a quorum. If commits may be lost and `confirmed_code` is not the code for
    /// that loss, changes nothing and fails with both. Cancelling the call cancels a recovery that is still waiting.
    pub async fn run(
        &self,
        confirmed_code: Option<&str>,
        report_rollback: impl FnOnce(),
    ) -> anyhow::Result<()> {
        self.check_lost_servers().await?;
        let lease = self.transport.config().settings.lease;
        // A store counts a leader as serving for half a lease after its last answer.
        let deadline = Instant::now() + lease;
        let assessment =
            loop {
                match self.assess_loss().await? {
                    None
                    | Some(RecoveryAssessment {
                        refusal: Some(RecoveryRefusal::ServingLeader { .. }), ..
                    }) if Instant::now() < deadline => sleep(lease / 20).await,
                    assessment => {
                        break assessment.context("the servers disagree on the most recent log; retry")?;
                    }
                }
            };
        if let Some(refusal) = assessment.refusal {
            bail!("nothing was changed: {refusal}");
        }
        if let Some(code) = assessment.confirmation_code.map(|code| format!("{code:08x}")) {
            ensure!(
                confirmed_code == Some(&code),
                "nothing was changed: {}\n{}\nA rollback loses every commit after that log, and fences every client. Older \
                 files are damaged too if a merge or a deletion came after it.\nIf a server's data directory still exists, \
                 start that server on it instead. To roll back, repeat the command with --confirm {code}",
                if confirmed_code.is_some() {
                    "--confirm does not match this loss"
                } else {
                    "commits may be lost"
                },
                self.describe_loss(&assessment)
            );
        }
        let lost_server_indexes = self.lost_server_indexes.clone();
        let request =
            ServerRequest::Recover { lost_server_indexes, confirmation_code: assessment.confirmation_code };
        assessment.confirmation_code.inspect(|_| report_rollback());
        self.call_remaining_servers(request, REQUEST_TIMEOUT).await.map(drop)
    }

    /// The remaining servers may be cut off from one that this machine reaches.
    async fn check_lost_servers(&self) -> anyhow::Result<()> {
        let timeout = self.transport.config().settings.lease / 10;
        let probes = self.lost_server_indexes.iter().map(|&index| async move {
            let address = self.transport.server_addresses().get(index as usize)?;
            let result =
                self.transport.connect_with_timeout::<(), ()>(address, Service::Server, timeout).await;
            let is_own_refusal =
                |error: RpcError| matches!(error, RpcError::Refused(_)) && !error.is_foreign_peer();
            result.err().is_none_or(is_own_refusal).then_some(index)
        });
        let running_indexes = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        if !running_indexes.is_empty() {
            self.assess_loss().await?;
            bail!(
                "a lost server is running; repair the network, or stop it (server_indexes={running_indexes:?})"
            );
        }
        Ok(())
    }

    /// Returns `None` if no server finds its own log the most recent.
    pub(crate) async fn assess_loss(&self) -> anyhow::Result<Option<RecoveryAssessment>> {
        let request = ServerRequest::AssessRecovery { lost_server_indexes: self.lost_server_indexes.clone() };
        let timeout = self.transport.config().settings.lease.max(Duration::from_secs(3));
        Ok(self.call_remaining_servers(request, timeout).await?.into_iter().find_map(
            |response| match response {
                ServerResponse::RecoveryAssessment(assessment) => assessment,
                _ => None,
            },
        ))
    }

    pub(crate) fn describe_loss(&self, assessment: &RecoveryAssessment) -> String {
        let RecoveryAssessment { server_index, last_position, disk_count, .. } = assessment;
        let evidence = match assessment.missing_entry {
            Some(record) if record.position.index <= last_position.index => format!(
                "It is BEHIND: the stores saw another entry {} committed, or a rollback started there, by {}.",
                record.position.index,
                humantime::format_rfc3339_seconds(record.time)
            ),
            Some(record) => format!(
                "It is BEHIND: it lacks entry {}, which the stores saw committed by {}.",
                record.position.index,
                humantime::format_rfc3339_seconds(record.time)
            ),
            None => {
                "The stores that answer know of no later entry, but a store that does not answer may.".into()
            }
        };
        format!(
            "{disk_count} of {} servers have a log. The most recent, on server {server_index}, ends at entry {}. {evidence}",
            self.transport.server_addresses().len(),
            last_position.index
        )
    }

    async fn call_remaining_servers(
        &self,
        request: ServerRequest,
        timeout: Duration,
    ) -> anyhow::Result<Vec<ServerResponse>> {
        let request = &request;
        let servers = (0..).zip(self.transport.server_addresses());
        let calls = servers.filter(|(index, _)| !self.lost_server_indexes.contains(index)).map(|(index, address)| async move {
            let client: RpcClient<_, Result<ServerResponse, ServerError>> =
                RpcClient::new(self.transport.clone(), address, Service::Server);
            let result = client.call(request, timeout).await.with_context(|| {
                format!("a server does not answer; start it, or add it to --lost-servers (server_index={index})")
            })?;
            anyhow::Ok(result?)
        });
        let responses = try_join_all(calls).await?;
        ensure!(!responses.is_empty(), "--lost-servers must leave at least one server");
        Ok(responses)
    }
}
