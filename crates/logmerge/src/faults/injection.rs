//! Starts and ends each kind of fault.

use std::time::Duration;

use logmerge_admin::POLL_INTERVAL;
use logmerge_format::StoreId;
use logmerge_rpc::messages::StoreMembership;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::time::sleep;

use super::disks;
use super::harness::{Harness, print_step};
use super::network::set_packet_drops;
use super::nodes::NodeId;
use super::schedule::{Fault, FaultKind};
use crate::local_cluster::NodeRole;

/// Each of these cuts adds up to one tree per mount to the backlog.
const PAUSED_CUT_COUNT: u32 = 12;
/// From the end of a pause to the end of the replay, on one machine.
const TYPICAL_REJOIN_DURATION: Duration = Duration::from_millis(60);

impl Harness {
    async fn send_fault_request(&mut self, fault: &Fault) -> anyhow::Result<()> {
        if fault.kind == FaultKind::MergePause {
            self.admin.set_merge_paused(true).await?;
            for _ in 0..PAUSED_CUT_COUNT {
                self.admin.make_cut().await?;
                sleep(POLL_INTERVAL).await;
            }
        } else if fault.kind == FaultKind::DrainStore {
            self.admin.set_store_membership(StoreId(fault.nodes[0].index), StoreMembership::Draining).await?;
        } else if let Some(client) = self.admin.list_clients().await?.choose(&mut self.random) {
            // The client may have been fenced since it was listed.
            if let Err(error) = self.admin.evict_client(client.id).await {
                print_step(format_args!("eviction refused: {error:#}"))?;
            }
        }
        Ok(())
    }

    /// Ends the faults that need a leader, once no other fault is left.
    pub(super) async fn revert_fault_requests(&mut self, faults: &[Fault]) -> anyhow::Result<()> {
        let admin = self.admin.clone();
        self.run_step("a leader", async {
            for fault in faults.iter().filter(|fault| fault.kind == FaultKind::DrainStore) {
                admin.set_store_membership(StoreId(fault.nodes[0].index), StoreMembership::Active).await?;
            }
            admin.set_merge_paused(false).await
        })
        .await
    }

    pub(super) async fn choose_two_witnesses(&mut self) -> anyhow::Result<Vec<NodeId>> {
        let witnesses = Vec::from_iter(self.admin.get_status().await?.witnesses);
        Ok(witnesses
            .sample(&mut self.random, 2)
            .map(|id| NodeId { role: NodeRole::Store, index: id.0 })
            .collect())
    }

    async fn restart_outdated_majority(&mut self, nodes: &[NodeId]) -> anyhow::Result<()> {
        let outdated_count = (nodes.len() - 1) / 2;
        self.nodes.kill_nodes(&nodes[..outdated_count])?;
        sleep(self.transport.config().settings.lease).await;
        self.nodes.kill_nodes(nodes)?;
        disks::empty_directory(&self.nodes.get_node(nodes[outdated_count]).get_data_directory())?;
        nodes[..=outdated_count].iter().try_for_each(|node| self.nodes.start_node(*node))
    }

    pub(super) async fn start_fault(&mut self, fault: &Fault) -> anyhow::Result<()> {
        use FaultKind::*;
        if fault.kind.needs_leader() {
            return self.send_fault_request(fault).await;
        }
        let Some(&node) = fault.nodes.first() else {
            self.packet_drops.extend_from_slice(&fault.packet_drops);
            return set_packet_drops(&self.packet_drops);
        };
        let directory = self.nodes.get_node(node).get_data_directory();
        match fault.kind {
            Terminate => {
                self.nodes.allow_exit(node);
                self.nodes.send_signal(node, Signal::TERM)
            }
            Pause => self.nodes.send_signal(node, Signal::STOP),
            InterruptedReplay => {
                self.nodes.send_signal(node, Signal::STOP)?;
                sleep(self.transport.config().settings.lease * 3 / 2).await;
                self.nodes.send_signal(node, Signal::CONT)?;
                sleep(self.random.random_range(Duration::ZERO..TYPICAL_REJOIN_DURATION)).await;
                self.nodes.send_signal(node, Signal::STOP)
            }
            ClockJump => {
                let offset_hours = self.random.random_range(-60..=60);
                self.nodes
                    .open_fault_file(node)?
                    .update_faults(|faults| faults.clock_offset_hours = offset_hours)
            }
            FullDisk => {
                self.nodes.allow_exit(node);
                self.nodes.open_fault_file(node)?.update_faults(|faults| faults.is_disk_full = true)
            }
            // A server reads its files only when it starts.
            Corruption => {
                if node.role == NodeRole::Server || self.random.random_bool(0.5) {
                    self.nodes.kill_nodes(&[node])?;
                }
                Ok(disks::corrupt_files(&directory, &mut self.random)?)
            }
            OldDisk if self.random.random_bool(0.5) && disks::has_old_copy(&directory) => Ok(()),
            OldDisk => {
                self.nodes.send_signal(node, Signal::STOP)?;
                self.nodes.wait_until_paused(node)?;
                disks::save_old_copy(&directory)?;
                self.nodes.send_signal(node, Signal::CONT)
            }
            EmptyDisk => {
                self.nodes.kill_nodes(&[node])?;
                Ok(disks::empty_directory(&directory)?)
            }
            OutdatedMajority => self.restart_outdated_majority(&fault.nodes).await,
            RestartWithoutServer => {
                let servers = self.nodes.list_role(NodeRole::Server);
                self.nodes.kill_nodes(&servers)?;
                servers
                    .into_iter()
                    .filter(|other| *other != node)
                    .try_for_each(|other| self.nodes.start_node(other))
            }
            _ => self.nodes.kill_nodes(&fault.nodes),
        }
    }

    /// A clock keeps its offset.
    pub(super) fn end_fault(&mut self, fault: &Fault) -> anyhow::Result<()> {
        if !fault.packet_drops.is_empty() {
            self.packet_drops.retain(|drop| !fault.packet_drops.contains(drop));
            set_packet_drops(&self.packet_drops)?;
        }
        for &node in &fault.nodes {
            match fault.kind {
                FaultKind::Pause | FaultKind::InterruptedReplay => {
                    self.nodes.send_signal(node, Signal::CONT)?
                }
                FaultKind::Terminate => self.nodes.kill_nodes(&[node])?,
                FaultKind::OldDisk => {
                    self.nodes.kill_nodes(&[node])?;
                    disks::restore_old_copy(&self.nodes.get_node(node).get_data_directory())?;
                }
                _ => {}
            }
            self.nodes.open_fault_file(node)?.update_faults(|faults| faults.is_disk_full = false)?;
            self.nodes.collect_exits()?;
            self.nodes.start_node(node)?;
        }
        Ok(())
    }
}
