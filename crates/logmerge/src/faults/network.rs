//! The harness's own namespaces, and packet loss within them.
//!
//! All nodes share the namespace's loopback interface. A node's process has its port number as its group id, and
//! each connection is marked with the group id of the process that opened it. So the mark and the listening port
//! identify both ends of a packet.

use std::fmt::Write as _;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};

use super::nodes::{NodeId, PORT_RANGE};

const NAMESPACE_VARIABLE: &str = "LOGMERGE_FAULTS_IN_NAMESPACES";

fn run_tool(program: &str, arguments: &[&str]) -> anyhow::Result<String> {
    let output =
        Command::new(program).args(arguments).output().with_context(|| format!("run {program} failed"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Runs this command again in new network, mount and PID namespaces, and returns only there. The kernel then ends
/// every node and removes every mount and packet filter when the command exits, for any reason.
pub fn enter_namespaces() -> anyhow::Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "`faults run` needs root, to create namespaces");
    if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
        let error = Command::new("unshare")
            .args(["--net", "--pid", "--mount-proc", "--kill-child"])
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(NAMESPACE_VARIABLE, "1")
            .exec();
        return Err(error).context("run unshare failed");
    }
    ensure!(
        run_tool("ip", &["link", "show", "up"])?.trim().is_empty(),
        "the network namespace is not new; unset {NAMESPACE_VARIABLE}"
    );
    run_tool("ip", &["link", "set", "lo", "up"])?;
    set_packet_drops(&[])
}

#[derive(Clone, Debug, PartialEq)]
pub struct PacketDrop {
    pub sources: Vec<NodeId>,
    pub destinations: Vec<NodeId>,
    /// Drops only data, and only on connections that a destination opened. Its requests are still acknowledged
    /// by TCP and executed.
    pub is_replies_only: bool,
}

/// Replaces the packet filter atomically.
pub fn set_packet_drops(drops: &[PacketDrop]) -> anyhow::Result<()> {
    /// The IP and TCP headers, with the timestamp option and two selective acknowledgements.
    const MAX_HEADER_BYTES: u32 = 72;
    const ADD_RULE: &str = "add rule ip faults";
    let marks: String = PORT_RANGE.map(|port| format!("{port} : {port},")).collect();
    let mut script = format!(
        "add table ip faults; flush table ip faults; \
         add chain ip faults output {{ type filter hook output priority 0; }}; \
         add chain ip faults input {{ type filter hook input priority 0; }}; \
         {ADD_RULE} output ct state new ct mark set meta skgid map {{ {marks} }};"
    );
    for PacketDrop { sources, destinations, is_replies_only } in drops {
        let [sources, destinations] = [sources, destinations]
            .map(|nodes| nodes.iter().map(|node| format!("{},", node.get_port())).collect::<String>());
        let replies = format!("ct direction reply tcp sport {{ {sources} }} ct mark {{ {destinations} }}");
        let requests =
            format!("ct direction original ct mark {{ {sources} }} tcp dport {{ {destinations} }}");
        if *is_replies_only {
            write!(script, "{ADD_RULE} input {replies} ip length > {MAX_HEADER_BYTES} drop;")?;
        } else {
            write!(script, "{ADD_RULE} input {replies} drop; {ADD_RULE} input {requests} drop;")?;
        }
    }
    run_tool("nft", &[&script]).map(drop)
}
