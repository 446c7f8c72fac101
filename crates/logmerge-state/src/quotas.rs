//! The limits on usage, and the credit that each client may hold against them.
//!
//! The credit is replicated so that a new leader waits for no report, and knows what the replay of a fenced client can add. The
//! leader decides every amount.

use imbl::OrdMap;
use logmerge_format::{ClientId, QuotaId};
use logmerge_rpc::messages::{LimitChange, QuotaAmount};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuotaCommand {
    /// An id whose limits both become unlimited loses its credit.
    ChangeLimit { id: QuotaId, change: LimitChange },
    /// Replaces the credit of each client for an id, if that has a limit.
    SetCredits(Vec<(QuotaId, ClientId, QuotaAmount)>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Quota {
    pub limit: QuotaAmount,
    /// None is zero. Includes fenced clients.
    pub credits: OrdMap<ClientId, QuotaAmount>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quotas(OrdMap<QuotaId, Quota>);

impl Quotas {
    pub fn by_id(&self) -> &OrdMap<QuotaId, Quota> {
        &self.0
    }

    pub fn get_limit(&self, id: QuotaId) -> QuotaAmount {
        self.0.get(&id).map_or(QuotaAmount::UNLIMITED, |quota| quota.limit)
    }

    pub(crate) fn remove_limit(&mut self, id: QuotaId) {
        self.0.remove(&id);
    }

    fn change_limit(&mut self, id: QuotaId, LimitChange { bytes, inodes }: LimitChange) {
        let previous = self.get_limit(id);
        let limit =
            QuotaAmount { bytes: bytes.unwrap_or(previous.bytes), inodes: inodes.unwrap_or(previous.inodes) };
        let credits = self.0.remove(&id).map(|quota| quota.credits).unwrap_or_default();
        if limit != QuotaAmount::UNLIMITED {
            self.0.insert(id, Quota { limit, credits });
        }
    }

    pub fn set_credit(&mut self, id: QuotaId, client_id: ClientId, credit: QuotaAmount) {
        let Some(Quota { credits, .. }) = self.0.get_mut(&id) else { return };
        if credit == QuotaAmount::ZERO {
            credits.remove(&client_id);
        } else {
            credits.insert(client_id, credit);
        }
    }
}

impl ClusterState {
    pub(crate) fn apply_quota_command(&mut self, command: QuotaCommand) -> Result<(), String> {
        match command {
            // The limit would apply to the next project with that id.
            QuotaCommand::ChangeLimit { id: QuotaId::Project(project_id), .. }
                if self.get_project(project_id).is_none() =>
            {
                return Err(format!("no such project (project_id={})", project_id.0));
            }
            QuotaCommand::ChangeLimit { id, change } => {
                self.quotas.change_limit(id, change);
                self.add_limited_owner(id, false);
            }
            QuotaCommand::SetCredits(credits) => credits
                .into_iter()
                .for_each(|(id, client_id, credit)| self.quotas.set_credit(id, client_id, credit)),
        }
        Ok(())
    }
}
