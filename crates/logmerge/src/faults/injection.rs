//! Starts and ends each kind of fault.

use logmerge_admin::POLL_INTERVAL;
use rand::RngExt;
use rustix::process::Signal;
use tokio::time::sleep;

use super::disks;
use super::harness::Harness;
use super::network::set_packet_drops;
use super::schedule::{Fault, FaultKind};
use crate::local_cluster::NodeRole;

/// Each of these cuts adds up to one tree per mount to the backlog.
const PAUSED_CUT_COUNT: u32 = 12;

impl Harness {
    pub(super) async fn start_fault(&mut self, fault: &Fault) -> anyhow::Result<()> {
        use FaultKind::*;
        let Some(&node) = fault.nodes.first() else {
            if fault.kind == MergePause {
                self.admin.set_merge_paused(true).await?;
                for _ in 0..PAUSED_CUT_COUNT {
                    self.admin.make_cut().await?;
                    sleep(POLL_INTERVAL).await;
                }
            }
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
            _ => self.nodes.kill_nodes(&fault.nodes),
        }
    }

    /// Merging is resumed at the end of the episode, and a clock keeps its offset.
    pub(super) fn end_fault(&mut self, fault: &Fault) -> anyhow::Result<()> {
        if !fault.packet_drops.is_empty() {
            self.packet_drops.retain(|drop| !fault.packet_drops.contains(drop));
            set_packet_drops(&self.packet_drops)?;
        }
        for &node in &fault.nodes {
            match fault.kind {
                FaultKind::Pause => self.nodes.send_signal(node, Signal::CONT)?,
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
