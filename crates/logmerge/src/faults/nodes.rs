//! The processes of the cluster under test.

use std::collections::BTreeMap;
use std::fmt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::Child;

use anyhow::ensure;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::hooks::FaultFile;
use crate::local_cluster::{LocalCluster, Node, NodeRole};

const FAULT_FILE_NAME: &str = "faults";
pub const PORT_RANGE: std::ops::Range<u32> = 10_000..10_000 + NodeRole::ALL.len() as u32 * MAX_NODES_PER_ROLE;
pub const MAX_NODES_PER_ROLE: u32 = 100;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId {
    pub role: NodeRole,
    pub index: u32,
}

impl NodeId {
    pub fn get_port(self) -> u32 {
        PORT_RANGE.start + self.role as u32 * MAX_NODES_PER_ROLE + self.index
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.get_command_name(), self.index)
    }
}

struct NodeProcess {
    child: Child,
    /// A fault allows the process to exit, but not to panic.
    may_exit: bool,
}

pub struct Nodes {
    pub cluster: LocalCluster,
    pub ids: Vec<NodeId>,
    processes: BTreeMap<NodeId, NodeProcess>,
}

impl Nodes {
    pub fn new(cluster: LocalCluster, ids: Vec<NodeId>) -> Self {
        Self { cluster, ids, processes: BTreeMap::new() }
    }

    pub fn get_node(&self, id: NodeId) -> Node<'_> {
        self.cluster.get_node(id.role, id.index)
    }

    pub fn list_role(&self, role: NodeRole) -> Vec<NodeId> {
        self.ids.iter().copied().filter(|id| id.role == role).collect()
    }

    pub fn open_fault_file(&self, id: NodeId) -> anyhow::Result<FaultFile> {
        FaultFile::open(&self.get_node(id).get_path(FAULT_FILE_NAME))
    }

    /// Does nothing if the node is running.
    pub fn start_node(&mut self, id: NodeId) -> anyhow::Result<()> {
        if self.processes.contains_key(&id) {
            return Ok(());
        }
        let log_filter = std::env::var("RUST_LOG").unwrap_or_else(|_| crate::process::NODE_LOG_FILTER.into());
        let node = self.get_node(id);
        let child = node.start_process(|command| {
            command.arg("--fault-file").arg(node.get_path(FAULT_FILE_NAME)).args(["--runtime-threads", "2"]);
            command.gid(id.get_port()).env("RUST_LOG", format!("{log_filter},logmerge::event=debug"));
        })?;
        let may_exit = self.open_fault_file(id)?.read_faults().is_disk_full;
        self.processes.insert(id, NodeProcess { child, may_exit });
        Ok(())
    }

    pub fn start_all_nodes(&mut self) -> anyhow::Result<()> {
        self.ids.clone().into_iter().try_for_each(|id| self.start_node(id))
    }

    pub fn send_signal(&self, id: NodeId, signal: Signal) -> anyhow::Result<()> {
        self.processes
            .get(&id)
            .map_or(Ok(()), |process| Ok(kill_process(Pid::from_child(&process.child), signal)?))
    }

    /// Returns when every thread of a process that was sent SIGSTOP has stopped, or the process has exited.
    pub fn wait_until_paused(&self, id: NodeId) -> anyhow::Result<()> {
        if let Some(process) = self.processes.get(&id) {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&process.child)), options)?;
        }
        Ok(())
    }

    pub fn allow_exit(&mut self, id: NodeId) {
        self.processes.entry(id).and_modify(|process| process.may_exit = true);
    }

    /// Stops a mount and kills its watchdog, so that nothing reports its exit, as when its host crashes.
    fn kill_watchdog(&self, id: NodeId) -> anyhow::Result<()> {
        let Some(process) = self.processes.get(&id) else { return Ok(()) };
        self.send_signal(id, Signal::STOP)?;
        for thread in std::fs::read_dir(format!("/proc/{}/task", process.child.id()))? {
            let path = thread?.path();
            if std::fs::read(path.join("comm")).is_ok_and(|name| name == b"watchdog-parent\n") {
                for child_id in std::fs::read_to_string(path.join("children"))?.split_whitespace() {
                    Pid::from_raw(child_id.parse()?).map(|id| kill_process(id, Signal::KILL)).transpose()?;
                }
            }
        }
        Ok(())
    }

    /// Returns when the processes have exited. A mount with an even index keeps its locks until its lease ends.
    pub fn kill_nodes(&mut self, ids: &[NodeId]) -> anyhow::Result<()> {
        self.collect_exits()?;
        let mut crashed_mounts =
            ids.iter().filter(|id| id.role == NodeRole::Mount && id.index.is_multiple_of(2));
        crashed_mounts.try_for_each(|id| self.kill_watchdog(*id))?;
        ids.iter().try_for_each(|id| self.send_signal(*id, Signal::KILL))?;
        for id in ids {
            self.processes.remove(id).map(|mut process| process.child.wait()).transpose()?;
        }
        Ok(())
    }

    /// Fails if a process has panicked, or has exited without a cause.
    pub fn collect_exits(&mut self) -> anyhow::Result<()> {
        for &id in &self.ids {
            let Some(process) = self.processes.get_mut(&id) else { continue };
            let Some(status) = process.child.try_wait()? else { continue };
            ensure!(
                process.may_exit && status.signal().is_none_or(|signal| signal == Signal::TERM.as_raw()),
                "{id:?} ended with {status} (log={}): {}",
                self.get_node(id).get_log_path().display(),
                self.get_node(id).read_last_log_line()?
            );
            self.processes.remove(&id);
        }
        Ok(())
    }
}
