//! What one process knows of its cluster's version.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering};

use logmerge_format::Version;
use tokio::sync::Notify;

/// A lower bound of the cluster's version, which never falls. A process may store and send whatever that version has.
///
/// A server raises it when it applies a finalization. Every message carries its sender's, which raises the receiver's.
pub struct ClusterVersion {
    known_version: AtomicU8,
    max_version: Version,
    /// The cluster's version, once a peer has refused this process for not supporting it.
    unsupported_version: OnceLock<Version>,
    raised: Notify,
}

impl ClusterVersion {
    pub fn new(max_version: Version) -> Self {
        Self {
            known_version: Version::FIRST_GATED.0.into(),
            max_version,
            unsupported_version: OnceLock::new(),
            raised: Notify::new(),
        }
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

    /// Records that a peer has refused this process, since the cluster has `version`.
    pub fn record_unsupported_version(&self, version: Version) {
        if version > self.max_version && self.unsupported_version.set(version).is_ok() {
            self.raised.notify_waiters();
        }
    }

    /// Fails once the cluster is known to have a version that this process does not support. That is permanent.
    pub fn check_supported(&self) -> Result<(), String> {
        self.unsupported_version.get().map_or(Ok(()), |version| {
            Err(format!(
                "the cluster was upgraded to a version that this release does not support; install a newer release \
                 and restart this process (cluster_version={version}, max_version={})",
                self.max_version
            ))
        })
    }

    /// Returns the error of [`Self::check_supported`]. Cancel-safe.
    pub async fn wait_until_unsupported(&self) -> String {
        loop {
            let raised = self.raised.notified();
            match self.check_supported() {
                Err(reason) => return reason,
                Ok(()) => raised.await,
            }
        }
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
