//! Faults of one process or its disk.

use std::time::Duration;

use logmerge_runtime::Disk;
use logmerge_runtime::simulated::{DiskImage, SimulatedDisk};
use logmerge_testkit::NodeId;
use rand::prelude::*;
use tokio::time::sleep;

use super::{Fault, FaultInjector, FaultKind, Target};
use crate::options::choose_value;
use crate::{LEASE, Random};

/// Inverts a few nonzero bytes of one file. Of a store it takes `blocks`: with a corrupt `identity` it refuses to start.
fn corrupt_disk(disk: &SimulatedDisk, random: &mut Random) -> std::io::Result<()> {
    let names = disk.list_files()?;
    let Some(name) =
        names.iter().filter(|name| *name == "blocks" || name.starts_with("raft-")).choose(random)
    else {
        return Ok(());
    };
    let file = disk.open_file(name)?;
    let (length_bytes, mut remaining_count) = (file.get_length()?, choose_value(random, &[1, 30]));
    for _ in 0..length_bytes.min(1000) {
        let (offset, mut byte) = (random.random_range(0..length_bytes), [0]);
        file.read_exact_at(&mut byte, offset)?;
        if byte != [0] && remaining_count > 0 {
            disk.corrupt_byte(name, offset)?;
            remaining_count -= 1;
        }
    }
    Ok(())
}

impl FaultInjector<'_> {
    pub(super) async fn interrupt_process(&self, fault: Fault, random: &mut Random) {
        let Fault { kind, target, duration } = fault;
        match (kind, target) {
            (FaultKind::Pause, _) => {
                self.scheduler.set_paused(&target.to_host(), true);
                sleep(duration).await;
                self.scheduler.set_paused(&target.to_host(), false);
            }
            (FaultKind::FailingDisk | FaultKind::FailedWriteback, Target::Node(node)) => {
                let disk = self.cluster.get_disk(node);
                if kind == FaultKind::FailingDisk {
                    disk.inject_errors(random.random_range(0..20), u64::MAX);
                } else {
                    disk.fail_next_writeback();
                }
                self.wait_for_server_failure(node, duration).await;
                self.restart_process(Fault { duration: duration / 4, ..fault }, |disk| {
                    disk.inject_errors(0, 0)
                })
                .await;
            }
            (FaultKind::FullDisk, Target::Node(node)) => {
                let disk = self.cluster.get_disk(node);
                disk.set_capacity(Some(disk.get_allocated_bytes()));
                self.wait_for_server_failure(node, duration).await;
                disk.set_capacity(None);
                // A server exits after a failed write, and a store continues.
                if matches!(node, NodeId::Server(_)) {
                    self.restart_process(Fault { duration: duration / 4, ..fault }, |_| {}).await;
                }
            }
            (FaultKind::Corruption, Target::Node(node)) => {
                let is_restarted = matches!(node, NodeId::Server(_)) || random.random();
                let mut corrupt = |disk: &SimulatedDisk| corrupt_disk(disk, random).expect("corrupt disk");
                if is_restarted {
                    self.restart_process(fault, corrupt).await;
                } else {
                    corrupt(self.cluster.get_disk(node));
                }
            }
            (FaultKind::OldDisk, Target::Node(node)) => {
                self.restart_process(fault, |disk| disk.restore_image(&self.old_disks.borrow()[&node])).await;
            }
            (FaultKind::EmptyDisk, _) => {
                self.restart_process(fault, |disk| disk.restore_image(&DiskImage::default())).await;
            }
            _ => self.restart_process(fault, |_| {}).await,
        }
    }

    /// Stops the target for the fault's duration, and calls `modify_disk` before it starts again.
    pub(super) async fn restart_process(
        &self,
        Fault { kind, target, duration }: Fault,
        modify_disk: impl FnOnce(&SimulatedDisk),
    ) {
        let (host, network) = (target.to_host(), self.cluster.network());
        let is_power_loss =
            !matches!(kind, FaultKind::Kill | FaultKind::FailedWriteback | FaultKind::FullDisk);
        if is_power_loss {
            network.isolate_host(&host);
        } else {
            network.reset_connections(&host);
        }
        match target {
            Target::Client(index) => {
                self.clients.kill_client(index);
                if duration.subsec_nanos().is_multiple_of(2) {
                    self.report_exit(&host, is_power_loss).await;
                }
            }
            Target::Node(node) => {
                if !matches!(kind, FaultKind::FailingDisk | FaultKind::FailedWriteback | FaultKind::FullDisk)
                {
                    let failure = self.cluster.find_server_failure(node);
                    assert!(
                        failure.is_none(),
                        "server failed without a disk error (node={node:?}): {failure:?}"
                    );
                }
                self.cluster.kill_node(node);
                if is_power_loss {
                    self.cluster.get_disk(node).lose_power();
                }
            }
        }
        sleep(duration).await;
        if is_power_loss {
            network.reset_connections(&host);
            network.remove_partition(Some(&host), None);
            network.remove_partition(None, Some(&host));
        }
        tracing::info!(host, "restarting");
        match target {
            Target::Client(index) => self.clients.start_client(index),
            Target::Node(node) => {
                modify_disk(self.cluster.get_disk(node));
                self.cluster.start_node(node).await;
            }
        }
    }

    async fn wait_for_server_failure(&self, node: NodeId, max_duration: Duration) {
        let end_time = self.scheduler.get_time() + max_duration;
        while self.scheduler.get_time() < end_time && self.cluster.find_server_failure(node).is_none() {
            sleep(LEASE / 100).await;
        }
    }
}
