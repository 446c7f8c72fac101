//! The address at which this node reaches each voter: that of its configuration file, or one that the cluster has published.
//!
//! - A node keeps an address that works, so its file may name a server by another route than the leader's does.
//! - While the two differ and the published one has never worked, each failed connection attempt switches to the other.
//! - An edit of the file, or a change of the published address, takes effect at once.
//! - A voter passes on a published address only if its own file has it, since a restored copy has the original's.
//!
//! Voters use only their files. A leader publishes its own, so a voter that learned them could undo an operator's edit.

use logmerge_format::Version;
use logmerge_runtime::{ClusterConfig, ConfigError};
use parking_lot::Mutex;

use crate::Transport;

struct ServerAddress {
    configured: String,
    published: Option<String>,
    current: String,
    /// Tried when `current` fails.
    alternative: Option<String>,
}

struct Addresses {
    /// By server index.
    servers: Vec<ServerAddress>,
    is_voter: bool,
}

pub(crate) struct ServerAddresses(Mutex<Addresses>);

impl ServerAddresses {
    pub fn new(config: &ClusterConfig) -> Self {
        let servers = config.servers.iter().map(|address| ServerAddress {
            configured: address.clone(),
            published: None,
            current: address.clone(),
            alternative: None,
        });
        Self(Mutex::new(Addresses { servers: servers.collect(), is_voter: false }))
    }
}

impl ServerAddress {
    /// Returns whether the current address has changed.
    fn switch_to(&mut self, address: &str) -> bool {
        let has_changed = self.current != address;
        if has_changed {
            self.alternative = Some(std::mem::replace(&mut self.current, address.to_owned()));
        }
        has_changed
    }
}

impl Transport {
    /// Makes this node, a voter, ignore the published addresses.
    pub fn ignore_published_addresses(&self) {
        self.addresses().0.lock().is_voter = true;
    }

    fn find_server_index(&self, address: &str) -> Option<usize> {
        self.server_addresses().iter().position(|configured| configured == address)
    }

    /// Returns the current address of the server that has `address` in [`config`](Self::config).
    pub fn resolve_server_address(&self, address: &str) -> String {
        (self.find_server_index(address)).map_or_else(
            || address.to_owned(),
            |index| self.addresses().0.lock().servers[index].current.clone(),
        )
    }

    /// Returns `servers` as last read from the configuration file.
    pub fn list_configured_servers(&self) -> Vec<String> {
        self.addresses().0.lock().servers.iter().map(|server| server.configured.clone()).collect()
    }

    /// Returns those of `published` that this node's file has too. Each other one is empty, or ends the list in a cluster whose
    /// nodes may not know that form.
    pub fn select_confirmed_addresses(&self, published: &[String]) -> Vec<String> {
        let allows_empty =
            self.environment().cluster_version.get_known_version() >= Version::CONFIRMED_ADDRESSES;
        let addresses = self.list_configured_servers().into_iter().zip(published);
        addresses
            .map_while(|(configured, published)| match configured == *published {
                true => Some(configured),
                false => allows_empty.then(String::new),
            })
            .collect()
    }

    /// Switches to the addresses that `config` changes, and ends the connections to the previous ones. Returns whether there were any.
    pub(crate) fn set_configured_servers(&self, config: &ClusterConfig) -> Result<bool, ConfigError> {
        let addresses = self.list_configured_servers();
        // A server that answered under two indexes would count twice toward a quorum.
        let is_reordered =
            addresses.iter().zip(&config.servers).any(|(old, new)| old != new && addresses.contains(new));
        if config.cluster_id != self.config().cluster_id
            || config.servers.len() != addresses.len()
            || is_reordered
        {
            return Err(ConfigError(format!(
                "cluster_id and the number and order of servers cannot change (cluster_id={}, servers={addresses:?})",
                self.config().cluster_id
            )));
        }
        for (index, address) in
            config.servers.iter().enumerate().filter(|(index, new)| addresses[*index] != **new)
        {
            self.update_server(index, |server| {
                let has_changed = server.switch_to(address);
                server.configured = address.clone();
                server.alternative = server.published.clone().filter(|published| published != address);
                has_changed
            });
        }
        Ok(addresses != config.servers)
    }

    /// Ends the connections to the server if `update` returns true.
    fn update_server(&self, server_index: usize, update: impl FnOnce(&mut ServerAddress) -> bool) {
        if self.addresses().0.lock().servers.get_mut(server_index).is_some_and(update) {
            self.routes().end_connections(&self.server_addresses()[server_index]);
        }
    }

    /// With `is_current_wrong`, the server at the current address has not answered as the leader that it is said to be.
    pub(crate) fn record_published_address(
        &self,
        server_index: usize,
        address: &str,
        is_current_wrong: bool,
    ) {
        if address.is_empty() || self.addresses().0.lock().is_voter {
            return;
        }
        self.update_server(server_index, |server| {
            let previous = server.published.replace(address.to_owned());
            if is_current_wrong || previous.is_some_and(|previous| previous != address) {
                let has_changed = server.switch_to(address);
                if has_changed {
                    tracing::info!(
                        server_index,
                        address,
                        "switching to the address that the cluster has published"
                    );
                }
                return has_changed;
            }
            if server.current != address {
                server.alternative = Some(address.to_owned());
            }
            false
        });
    }

    /// Records the result of a direct connection to `used_address`, for the server that has `address` in [`config`](Self::config).
    pub(crate) fn record_address_result(&self, address: &str, used_address: &str, has_connected: bool) {
        let Some(index) = self.find_server_index(address) else { return };
        let server = &mut self.addresses().0.lock().servers[index];
        if server.current != used_address {
            return;
        }
        if has_connected && server.published.as_deref() == Some(used_address) {
            server.alternative = None;
        } else if !has_connected && let Some(alternative) = &mut server.alternative {
            std::mem::swap(&mut server.current, alternative);
        }
    }
}
