//! A rolling upgrade under faults. At first each process that starts gets either version, so nodes also go back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_format::{ClientId, Version};
use logmerge_rpc::messages::{NodeKind, NodeVersion, ServerRequest};
use logmerge_runtime::Settings;
use rand::prelude::*;
use tokio::time::sleep;

use super::{Fault, FaultInjector, FaultKind, Target};
use crate::{LEASE, Random};

impl FaultInjector<'_> {
    /// Returns when the upgrade is finalized, which it attempts after `mixed_duration`.
    pub async fn run_upgrade(&self, mixed_duration: Duration, random: &mut Random) {
        let (configured, is_mixed) =
            (self.cluster.config().settings.clone(), Arc::new(AtomicBool::new(true)));
        let (is_still_mixed, mut version_random) = (is_mixed.clone(), Random::from_rng(random));
        self.cluster.override_settings(move || {
            let is_old = is_still_mixed.load(Ordering::Relaxed) && version_random.random_bool(0.3);
            Settings {
                max_version: if is_old { configured.max_version } else { Version::LATEST },
                ..configured.clone()
            }
        });
        let end_time = self.scheduler.get_time() + mixed_duration;
        while self.scheduler.get_time() < end_time {
            self.restart_target(*self.targets.choose(random).expect("a target"), random).await;
            sleep(LEASE / 4).await;
        }
        is_mixed.store(false, Ordering::Relaxed);
        while self.cluster.finalize_upgrade().await.is_err() {
            for node in self.cluster.get_upgrade_status().await.list_blocking_nodes(Version::LATEST) {
                self.upgrade_node(node, random).await;
            }
            sleep(LEASE / 2).await;
        }
    }

    async fn restart_target(&self, target: Target, random: &mut Random) {
        self.inject_fault(Fault { kind: FaultKind::Kill, target, duration: LEASE / 50 }, random).await;
    }

    /// Does what the manual advises for a node that blocks the finalization.
    async fn upgrade_node(&self, node: &NodeVersion, random: &mut Random) {
        let host = node.name.split([':', '/']).next().expect("a split has a first part");
        if node.version.is_some()
            && let Some(target) = self.targets.iter().find(|target| target.to_host() == host)
        {
            self.restart_target(*target, random).await;
        }
        if node.kind == NodeKind::Client {
            // A rollback may have removed the id.
            _ = self.cluster.try_call_leader(ServerRequest::EvictClient(ClientId(node.id))).await;
        }
    }
}
