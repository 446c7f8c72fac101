//! The nodes of this cluster that this node has recently refused, such as those of another release.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::messages::RefusedPeer;

const MAX_PEER_COUNT: usize = 32;
const RETENTION_LEASES: u32 = 6;

/// The values are expiry times.
#[derive(Default)]
pub(crate) struct RefusedPeers(Mutex<BTreeMap<RefusedPeer, Instant>>);

impl RefusedPeers {
    pub fn record_peer(&self, peer: RefusedPeer, lease: Duration) {
        let mut peers = self.0.lock();
        peers.retain(|other, expiry_time| *other != peer && Instant::now() < *expiry_time);
        if peers.len() < MAX_PEER_COUNT {
            peers.insert(peer, Instant::now() + lease * RETENTION_LEASES);
        }
    }

    pub fn list_peers(&self) -> Vec<RefusedPeer> {
        let peers = self.0.lock();
        peers
            .iter()
            .filter(|(_, expiry_time)| Instant::now() < **expiry_time)
            .map(|(peer, _)| peer.clone())
            .collect()
    }
}
