//! The registered shard servers: servers without a vote or a disk, which join and leave online.

use std::sync::Arc;

use imbl::OrdMap;
use logmerge_rpc::messages::ServerId;
use serde::{Deserialize, Serialize};

use super::Limits;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Registration {
    address: Arc<str>,
    /// Identifies a repeated request of the same process.
    process_nonce: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardServers {
    registered: OrdMap<ServerId, Registration>,
    next_id: ServerId,
}

impl ShardServers {
    /// Replaces the registration of an earlier process at `address`.
    pub(crate) fn register_server(
        &mut self,
        address: &str,
        process_nonce: u64,
        limits: &Limits,
    ) -> Result<ServerId, String> {
        let Limits { max_address_bytes, max_shard_servers, .. } = *limits;
        if address.len() > max_address_bytes as usize {
            return Err(format!(
                "address is too long (length_bytes={}, limit_bytes={max_address_bytes})",
                address.len()
            ));
        }
        match self.registered.iter().find(|(_, registration)| *registration.address == *address) {
            Some((&server_id, registration)) if registration.process_nonce == process_nonce => {
                return Ok(server_id);
            }
            Some((&server_id, _)) => self.remove_server(server_id),
            None if self.registered.len() >= max_shard_servers as usize => {
                return Err(format!("too many shard servers (limit={max_shard_servers})"));
            }
            None => {}
        }
        let server_id = self.next_id.max(ServerId::FIRST_SHARD_SERVER);
        self.next_id = ServerId(server_id.0 + 1);
        self.registered.insert(server_id, Registration { address: address.into(), process_nonce });
        Ok(server_id)
    }

    pub(crate) fn remove_server(&mut self, server_id: ServerId) {
        self.registered.remove(&server_id);
    }

    /// A shard server may have applied lost commands. It discards its state when it registers again.
    pub(crate) fn remove_all_servers(&mut self, id_floor: u64) {
        *self = Self { registered: OrdMap::new(), next_id: self.next_id.max(ServerId(id_floor)) };
    }

    /// Changes with each registration and removal.
    pub(crate) fn get_version(&self) -> (u64, usize) {
        (self.next_id.0, self.registered.len())
    }

    /// Returns the id and address of each registered shard server, oldest first.
    pub fn iter_servers(&self) -> impl Iterator<Item = (ServerId, &str)> {
        self.registered.iter().map(|(server_id, registration)| (*server_id, &*registration.address))
    }

    pub fn is_registered(&self, server_id: ServerId) -> bool {
        self.registered.contains_key(&server_id)
    }

    /// False in a state that precedes the registration.
    pub fn is_removed(&self, server_id: ServerId) -> bool {
        server_id < self.next_id && !self.is_registered(server_id)
    }
}
