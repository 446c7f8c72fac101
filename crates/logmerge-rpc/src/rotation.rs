//! Replaces a running node's credentials without cutting off the nodes that get their files later.
//!
//! 1. A node **switches** when it loads new credentials. It ends its connections, and keeps those of its earlier credentials
//!    that the new ones name as replaced. Those of a forced rotation name none.
//! 2. It connects with its newest credentials that the peer has, and accepts all that it has kept. So a connection that uses
//!    earlier ones shows that its peer has not switched.
//! 3. Every node has a connection with a voter. Each node asks the voters, and drops its earlier credentials once they have had
//!    no such connection for [`RETIREMENT_DELAY_LEASES`].
//! 4. It drops them in any case when their **grace period** ends, which the new file states.
//!
//! A node that starts within the grace period gets its earlier credentials from [that file](crate::replaced_credentials). It drops them as
//! soon as most voters have.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use logmerge_runtime::Clock;
use tokio::time::sleep;

use crate::messages::{RotationState, ServerError, ServerRequest, ServerResponse, UnswitchedPeer};
use crate::revocable_stream::Revocation;
use crate::{Credentials, Role, RpcClient, RpcError, Service, Transport};

/// Longer than a node takes to reconnect after a switch or a failover.
const RETIREMENT_DELAY_LEASES: u32 = 3;
const POLLS_PER_LEASE: u32 = 2;
const EXPIRY_CHECKS_PER_LEASE: u32 = 10;
const MAX_LISTED_PEERS: usize = 100;

#[derive(Clone)]
pub(crate) struct KeyringEntry {
    pub credentials: Credentials,
    /// Ends the connections that use `credentials`.
    pub revocation: Revocation,
}

impl From<Credentials> for KeyringEntry {
    fn from(credentials: Credentials) -> Self {
        Self { credentials, revocation: Revocation::default() }
    }
}

pub(crate) struct Keyring {
    /// The current credentials, and then the earlier ones from newest to oldest.
    entries: Vec<KeyringEntry>,
    /// One for each connection that uses earlier credentials.
    unswitched_peers: Vec<Weak<UnswitchedPeer>>,
}

impl Keyring {
    pub fn new(credentials: Credentials) -> Self {
        let earlier =
            credentials.replaced_authorities.iter().filter_map(|replaced| replaced.credentials.clone());
        let entries = std::iter::once(credentials.clone()).chain(earlier).map(Into::into).collect();
        Self { entries, unswitched_peers: Vec::new() }
    }

    /// Ends the connections of the earlier credentials whose grace period is over.
    pub fn drop_expired_entries(&mut self, clock: &dyn Clock) {
        if self.entries.len() == 1 {
            return;
        }
        let now = Duration::from_nanos(clock.get_wall_time_nanos()).as_secs();
        let authorities = self.get_current().replaced_authorities.clone();
        let has_expired = |entry: &mut KeyringEntry| {
            (authorities.iter())
                .any(|replaced| replaced.authority == entry.credentials.authority && replaced.end_time <= now)
        };
        self.entries.extract_if(1.., has_expired).for_each(|entry| entry.revocation.revoke());
    }

    pub fn get_current(&self) -> &Credentials {
        &self.entries[0].credentials
    }

    pub fn list_entries(&self) -> Vec<KeyringEntry> {
        self.entries.clone()
    }

    /// Returns the entry of the authority that a connecting peer has named, or else the current one.
    pub fn select_entry(&self, authority_id: Option<&[u8]>) -> KeyringEntry {
        let is_named = |entry: &&KeyringEntry| Some(entry.credentials.get_authority_id()) == authority_id;
        self.entries.iter().find(is_named).unwrap_or(&self.entries[0]).clone()
    }

    /// Unless `credentials` are the current ones, lists the peer for as long as the result exists.
    pub fn record_peer(
        &mut self,
        credentials: &Credentials,
        role: Role,
        host: &str,
    ) -> Option<Arc<UnswitchedPeer>> {
        if credentials.authority == self.get_current().authority {
            return None;
        }
        if self.unswitched_peers.len() == self.unswitched_peers.capacity() {
            self.unswitched_peers.retain(|peer| peer.strong_count() > 0);
        }
        let peer = Arc::new(UnswitchedPeer { role, host: host.to_owned() });
        self.unswitched_peers.push(Arc::downgrade(&peer));
        Some(peer)
    }
}

type VoterClient = RpcClient<ServerRequest, Result<ServerResponse, ServerError>>;

impl Transport {
    /// If `credentials` are of another authority, switches to them and returns true. The caller then runs
    /// [`retire_earlier_credentials`](Self::retire_earlier_credentials).
    pub fn replace_credentials(&self, credentials: Credentials) -> bool {
        let mut keyring = self.lock_keyring();
        if keyring.get_current().authority == credentials.authority {
            return false;
        }
        // Credentials that this node has dropped stay dropped, although the file has them.
        let authorities = credentials.replaced_authorities.clone();
        let switched = Keyring { entries: vec![credentials.into()], unswitched_peers: Vec::new() };
        for entry in std::mem::replace(&mut *keyring, switched).entries {
            entry.revocation.revoke();
            if authorities.iter().any(|replaced| replaced.authority == entry.credentials.authority) {
                keyring.entries.push(entry.credentials.into());
            }
        }
        true
    }

    pub fn get_rotation_state(&self) -> RotationState {
        let keyring = self.lock_keyring();
        let peers = BTreeSet::from_iter(keyring.unswitched_peers.iter().filter_map(Weak::upgrade));
        RotationState {
            authority_id: keyring.get_current().get_authority_id().to_vec(),
            accepts_earlier_credentials: keyring.entries.len() > 1,
            unswitched_peers: peers.iter().take(MAX_LISTED_PEERS).map(|peer| (**peer).clone()).collect(),
        }
    }

    /// Returns the state of each voter, by server index.
    pub async fn fetch_rotation_states(&self) -> Vec<Result<RotationState, RpcError>> {
        self.poll_voters(&self.create_voter_clients()).await
    }

    fn create_voter_clients(&self) -> Vec<VoterClient> {
        let create_client = |address| RpcClient::new(self.clone(), address, Service::Server);
        self.server_addresses().iter().map(create_client).collect()
    }

    async fn poll_voters(&self, voters: &[VoterClient]) -> Vec<Result<RotationState, RpcError>> {
        let timeout = self.environment().settings.lease / 2;
        join_all(voters.iter().map(|voter| async move {
            match voter.call(&ServerRequest::GetRotationState, timeout).await? {
                Ok(ServerResponse::RotationState(state)) => Ok(state),
                response => {
                    Err(RpcError::InvalidMessage(format!("unexpected response (response={response:?})")))
                }
            }
        }))
        .await
    }

    /// Returns when this node has no earlier credentials, or has switched again.
    pub async fn retire_earlier_credentials(self) {
        let (revocation, voters) =
            (self.lock_keyring().entries[0].revocation.clone(), self.create_voter_clients());
        let RotationState { authority_id, accepts_earlier_credentials, .. } = self.get_rotation_state();
        if !accepts_earlier_credentials {
            return;
        }
        let wait_for_all_switches = async {
            // Polls are counted, so that a pause of this process does not shorten the observation.
            let mut complete_poll_count = 0;
            while complete_poll_count < RETIREMENT_DELAY_LEASES * POLLS_PER_LEASE {
                sleep(self.environment().settings.lease / POLLS_PER_LEASE).await;
                let states = Vec::from_iter(self.poll_voters(&voters).await.into_iter().flatten());
                let has_retired = |state: &&RotationState| {
                    state.authority_id == authority_id && !state.accepts_earlier_credentials
                };
                if states.iter().filter(has_retired).count() > voters.len() / 2 {
                    break;
                }
                let is_complete = states.len() > voters.len() / 2
                    && states
                        .iter()
                        .all(|state| state.authority_id == authority_id && state.unswitched_peers.is_empty());
                complete_poll_count = if is_complete { complete_poll_count + 1 } else { 0 };
            }
        };
        let wait_for_expiry = async {
            while self.lock_keyring().entries.len() > 1 {
                sleep(self.environment().settings.lease / EXPIRY_CHECKS_PER_LEASE).await;
            }
        };
        let wait_for_end = async {
            tokio::select! {
                biased;
                () = wait_for_expiry => "the grace period has ended",
                () = wait_for_all_switches => "every connected node has switched",
            }
        };
        let Some(reason) = revocation.run_until_revoked(wait_for_end).await else { return };
        let mut keyring = self.lock_keyring();
        if !revocation.is_revoked() {
            keyring.entries.drain(1..).for_each(|entry| entry.revocation.revoke());
            tracing::info!("{reason}; the earlier credentials are now refused");
        }
    }
}
