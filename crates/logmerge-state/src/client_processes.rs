//! The client processes that may have uncommitted changes. A fenced one can return at any time and replay them, but only while
//! it supports the cluster's version.
//!
//! A process is recorded under its last client id, until it closes, exits or is evicted, or the record of its fence expires.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use logmerge_format::{ClientId, Version};
use logmerge_rpc::messages::ProcessIdentity;
use serde::{Deserialize, Serialize};

use crate::ClusterState;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientProcess {
    pub name: Arc<str>,
    /// The newest version that the process supports.
    pub max_version: Version,
}

pub(crate) type ClientProcesses = OrdMap<ClientId, ClientProcess>;

impl ClusterState {
    pub(crate) fn register_process(
        &mut self,
        name: &str,
        lease: Duration,
        ProcessIdentity { previous_client_id, max_version }: ProcessIdentity,
    ) -> Result<ClientId, String> {
        let client_id = self.register_client(name, lease)?;
        if let Some(previous_client_id) = previous_client_id {
            self.client_processes.remove(&previous_client_id);
        }
        let name = self.limits.truncate_client_name(name).into();
        self.client_processes.insert(client_id, ClientProcess { name, max_version });
        Ok(client_id)
    }

    /// Yields the fenced clients that may return with uncommitted changes.
    pub fn list_fenced_processes(&self) -> impl Iterator<Item = (ClientId, &ClientProcess)> {
        (self.client_processes.iter())
            .map(|(client_id, process)| (*client_id, process))
            .filter(|(client_id, _)| !self.is_registered(*client_id))
    }
}
