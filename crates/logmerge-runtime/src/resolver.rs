//! Resolves host names outside the timeouts of connections.
//!
//! While a name server is down, a lookup takes seconds or fails. So it outlives the connection attempt that started it, and the
//! name's last addresses serve meanwhile.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::HashMap;

type Addresses = Arc<[SocketAddr]>;

/// The latest lookup of one name. It runs until the sender of `result` is dropped.
#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    /// The last addresses that any lookup has returned, or else the last error.
    result: watch::Receiver<Result<Addresses, String>>,
}

/// Has one entry for each address of a node of the cluster.
#[derive(Default)]
pub(crate) struct Resolver(Mutex<HashMap<String, Lookup>>);

impl Lookup {
    fn start(address: String, previous_result: Result<Addresses, String>) -> Self {
        let (sender, result) = watch::channel(previous_result);
        // A thread that cannot be created counts as a failed lookup.
        let _ = std::thread::Builder::new().name("resolver".into()).spawn(move || {
            match address.to_socket_addrs() {
                Ok(addresses) => drop(sender.send_replace(Ok(addresses.collect()))),
                Err(error) if sender.borrow().is_err() => drop(sender.send_replace(Err(error.to_string()))),
                Err(_) => {}
            }
        });
        Self { start_time: Instant::now(), result }
    }

    fn is_running(&self) -> bool {
        self.result.has_changed().is_ok()
    }

    async fn wait_for_end(&mut self) {
        while self.result.changed().await.is_ok() {}
    }
}

impl Resolver {
    /// Looks up `address`, which is `host:port`. Returns its previous addresses if the lookup fails, or has run for
    /// `fallback_delay`. Cancel-safe.
    pub async fn resolve_address(&self, address: &str, fallback_delay: Duration) -> io::Result<Addresses> {
        if let Ok(address) = address.parse::<SocketAddr>() {
            return Ok([address].into());
        }
        let mut lookup = self.join_lookup(address);
        if lookup.result.borrow().is_ok() {
            _ = timeout_at(lookup.start_time + fallback_delay, lookup.wait_for_end()).await;
        } else {
            lookup.wait_for_end().await;
        }
        lookup.result.borrow().clone().map_err(io::Error::other)
    }

    /// Starts a lookup unless one is running.
    fn join_lookup(&self, address: &str) -> Lookup {
        let mut lookups = self.0.lock();
        let previous_result = match lookups.get(address) {
            Some(lookup) if lookup.is_running() => return lookup.clone(),
            Some(lookup) => lookup.result.borrow().clone(),
            None => Err("the lookup of the host name was cancelled".to_owned()),
        };
        let lookup = Lookup::start(address.to_owned(), previous_result);
        lookups.insert(address.to_owned(), lookup.clone());
        lookup
    }
}
