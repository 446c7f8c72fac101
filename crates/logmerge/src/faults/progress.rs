//! Checks that a dead, paused or cut-off mount delays no call that needs none of its keys, and blocks no other forever.
//!
//! It runs before the random workload, whose requests would make every mount wait for the faulty one.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tokio::process::Command;
use tokio::time::Instant;

use super::harness::{Harness, print_step};
use super::network::PacketDrop;
use super::schedule::{Fault, FaultKind};
use crate::local_cluster::NodeRole;

const DIRECTORY_NAME: &str = "progress";
/// An overloaded host can slow one attempt. A wait for the faulty mount slows all of them.
const ATTEMPT_COUNT: u32 = 3;

/// The faulty mount reads inodes of the writer's group.
const SETUP_SCRIPT: &str = r#"mkdir -p "$WRITER/old/child"; touch "$WRITER/old/child/file"; du "$FAULTY/old"
    mkdir "$WRITER/work" "$WRITER/results"; touch "$WRITER/old/file"; stat "$OBSERVER/work" "$OBSERVER/results""#;
const UNRELATED_SCRIPT: &str = r#"cd "$WRITER/work"; mkdir task; echo data >task/output
    ls -l "$OBSERVER/work/task"; mv task ../results; chown 1 ../results/task; rm "$OBSERVER/results/task/output""#;
const CONFLICTING_SCRIPT: &str = r#"cd "$WRITER"; mv old renamed; mv renamed results; rm -r results work"#;

impl Harness {
    /// Runs `script` in another process, with the paths of `DIRECTORY_NAME` on the faulty mount and on two others.
    async fn run_script(&self, script: &str) -> anyhow::Result<()> {
        let paths: Vec<PathBuf> =
            self.list_mount_points().iter().map(|path| path.join(DIRECTORY_NAME)).collect();
        let variables = [("FAULTY", &paths[0]), ("WRITER", &paths[1]), ("OBSERVER", &paths[paths.len() - 1])];
        let output = Command::new("sh").args(["-ec", script]).envs(variables).kill_on_drop(true).output();
        let output = tokio::time::timeout(self.get_timeout(), output).await;
        let output = output.with_context(|| format!("calls timed out (script={script:?})"))??;
        ensure!(output.status.success(), "a call failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    /// Returns whether the unrelated calls finished before the faulty mount's lease could have ended.
    async fn attempt_progress(&mut self, fault: &Fault) -> anyhow::Result<bool> {
        self.run_script(SETUP_SCRIPT).await?;
        let start_time = Instant::now();
        self.start_fault(fault).await?;
        self.run_script(UNRELATED_SCRIPT).await?;
        let duration = start_time.elapsed();
        print_step(format_args!("unrelated calls took {duration:.2?} during {fault}"))?;
        self.run_script(CONFLICTING_SCRIPT).await?;
        self.run_script(r#"rmdir "$WRITER""#).await?;
        self.end_fault(fault)?;
        self.wait_until_healthy().await?;
        Ok(duration < self.transport.config().settings.lease * 9 / 10)
    }

    pub(super) async fn check_progress(&mut self) -> anyhow::Result<()> {
        let mounts = self.nodes.list_role(NodeRole::Mount)[..1].to_vec();
        let packet_drop = PacketDrop {
            sources: mounts.clone(),
            destinations: self.nodes.list_role(NodeRole::Store),
            is_replies_only: false,
        };
        let faults = [
            Fault { kind: FaultKind::Kill, nodes: mounts.clone(), packet_drops: Vec::new() },
            Fault { kind: FaultKind::Pause, nodes: mounts, packet_drops: Vec::new() },
            Fault { kind: FaultKind::Partition, nodes: Vec::new(), packet_drops: vec![packet_drop] },
        ];
        'faults: for fault in &faults {
            for _ in 0..ATTEMPT_COUNT {
                if self.attempt_progress(fault).await? {
                    continue 'faults;
                }
            }
            bail!("calls that need no key of a faulty mount waited for its lease (fault={fault})");
        }
        Ok(())
    }
}
