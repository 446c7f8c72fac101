//! What one process knows of its cluster's version.

use std::sync::atomic::{AtomicU8, Ordering};

use logmerge_format::Version;
use tokio::sync::Notify;

/// A lower bound of the cluster's version, which never falls. A process may store and send whatever that version has.
///
/// A server raises it when it applies a finalization. Every message carries its sender's, which raises the receiver's.
pub struct ClusterVersion {
    known_version: AtomicU8,
    max_version: Version,
    raised: Notify,
}

impl ClusterVersion {
    pub fn new(max_version: Version) -> Self {
        Self { known_version: Version::FIRST_GATED.0.into(), max_version, raised: Notify::new() }
    }

    pub fn get_known_version(&self) -> Version {
        Version(self.known_version.load(Ordering::Acquire))
    }

    /// The newest version that this process supports.
    pub fn max_version(&self) -> Version {
        self.max_version
    }

    /// Records that the cluster has reached `version`, as `subject` shows. Fails if this process does not support it.
    pub fn observe_version(&self, version: Version, subject: &str) -> Result<(), String> {
        if version > self.get_known_version() {
            version.check_supported(self.max_version, subject)?;
            self.known_version.fetch_max(version.0, Ordering::AcqRel);
            self.raised.notify_waiters();
        }
        Ok(())
    }

    /// Returns the known version once it exceeds `version`. Cancel-safe.
    pub async fn wait_until_above(&self, version: Version) -> Version {
        loop {
            let raised = self.raised.notified();
            match self.get_known_version() {
                known_version if known_version > version => return known_version,
                _ => raised.await,
            }
        }
    }
}
