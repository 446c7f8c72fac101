//! One process of a local cluster, and its directory `ROLE-INDEX`.
//!
//! The process inherits its locked `pid` file as standard input. The lock therefore lasts as long as the
//! process, and a stale file never names an unrelated process that reuses the id.

use std::fmt;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::Context;
use rustix::io::Errno;
use rustix::mount::UnmountFlags;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::io::unix::AsyncFd;

use super::LocalCluster;
use crate::mount_table::{is_mounted, unmount_file_system};
use crate::process::is_termination_record;

const ADDRESS_FILE_NAME: &str = "address";
const LOG_TAIL_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeRole {
    Server,
    Store,
    Worker,
    Mount,
    ShardServer,
}

impl NodeRole {
    pub const ALL: [Self; 5] = [Self::Server, Self::Store, Self::Worker, Self::Mount, Self::ShardServer];

    pub fn get_command_name(self) -> &'static str {
        match self {
            Self::Server => "server",
            Self::Store => "store",
            Self::Worker => "worker",
            Self::Mount => "mount",
            Self::ShardServer => "shard-server",
        }
    }
}

#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub(super) cluster: &'a LocalCluster,
    pub(super) role: NodeRole,
    pub(super) index: u32,
}

impl fmt::Display for Node<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.get_command_name(), self.index)
    }
}

impl Node<'_> {
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.directory.join(self.to_string()).join(name)
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.get_path("data")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.get_path("log")
    }

    pub fn get_mount_point(&self) -> PathBuf {
        self.cluster.directory.join("mnt").join(self.index.to_string())
    }

    /// Of a shard server, which the configuration file does not list.
    pub fn read_address(&self) -> anyhow::Result<String> {
        let path = self.get_path(ADDRESS_FILE_NAME);
        let text = fs::read_to_string(&path)
            .with_context(|| format!("read address failed (path={})", path.display()))?;
        Ok(text.trim().to_owned())
    }

    pub fn write_address(&self, address: &str) -> anyhow::Result<()> {
        self.create_directories()?;
        Ok(fs::write(self.get_path(ADDRESS_FILE_NAME), format!("{address}\n"))?)
    }

    pub(super) fn create_directories(&self) -> anyhow::Result<()> {
        let path = self.get_data_directory();
        fs::create_dir_all(&path)
            .with_context(|| format!("create directory failed (path={})", path.display()))
    }

    /// Removes the mount that this node's process left when it was killed.
    pub(super) fn detach_dead_mount(&self) -> anyhow::Result<()> {
        if self.role == NodeRole::Mount && is_mounted(&self.get_mount_point())? {
            // `FORCE` ends the connection even if a killed thread that waits for a page still has it open.
            unmount_file_system(&self.get_mount_point(), UnmountFlags::DETACH | UnmountFlags::FORCE)?;
        }
        Ok(())
    }

    /// The node's previous process must have exited.
    pub fn start_process(&self, configure_command: impl FnOnce(&mut Command)) -> anyhow::Result<Child> {
        self.create_directories()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(self.role.get_command_name()).arg("--config").arg(self.cluster.get_config_path());
        match self.role {
            NodeRole::Server | NodeRole::Store => {
                command
                    .args(["--index", &self.index.to_string(), "--data-directory"])
                    .arg(self.get_data_directory());
            }
            NodeRole::ShardServer => _ = command.args(["--listen", &self.read_address()?]),
            NodeRole::Worker => {}
            NodeRole::Mount => {
                self.detach_dead_mount()?;
                fs::create_dir_all(self.get_mount_point())?;
                command.arg(self.get_mount_point());
            }
        }
        configure_command(&mut command);

        let mut pid_file =
            OpenOptions::new().read(true).append(true).create(true).open(self.get_path("pid"))?;
        pid_file.try_lock()?;
        pid_file.set_len(0)?;
        let log_file = OpenOptions::new().append(true).create(true).open(self.get_log_path())?;
        command.stdin(pid_file.try_clone()?).stdout(log_file.try_clone()?).stderr(log_file).current_dir("/");
        // SAFETY: `setsid` is async-signal-safe, and the closure does not allocate.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        let child = command.spawn()?;
        pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
        Ok(child)
    }

    /// Returns this node's process, if it has not exited.
    pub(super) fn find_process(&self) -> anyhow::Result<Option<Process>> {
        let pid_file = match File::open(self.get_path("pid")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let process_id = io::read_to_string(&pid_file)?.trim().parse().ok().filter(|id| *id > 0);
        let Some(process_id) = process_id.and_then(Pid::from_raw) else { return Ok(None) };
        // The descriptor is opened first: if the lock is still held afterwards, it refers to the lock's holder.
        let process = match pidfd_open(process_id, PidfdFlags::empty()) {
            // The last two mean that the id now belongs to a thread.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            result => Process {
                // SAFETY: an `OwnedFd` stays open and keeps its number until it is dropped.
                descriptor: unsafe { AsyncFd::register(result?) }?,
                process_id,
                is_killed: has_pending_signal(process_id, Signal::KILL),
            },
        };
        match pid_file.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(Some(process)),
            Err(TryLockError::Error(error)) => Err(error.into()),
            // An exiting process may close this file before its sockets and its data directory.
            Ok(()) => Ok(process.is_killed.then_some(process)),
        }
    }

    /// Whether this node's `process` has been sent a signal that ends it.
    pub(super) fn is_stopping(&self, process: &Process) -> bool {
        let is_termination = |line: &str| is_termination_record(line, process.process_id.as_raw_pid());
        let has_signal = |signal| has_pending_signal(process.process_id, signal);
        process.is_killed
            || [Signal::TERM, Signal::INT].into_iter().any(has_signal)
            || self.read_log_tail().unwrap_or_default().lines().any(is_termination)
    }

    pub fn read_last_log_line(&self) -> io::Result<String> {
        Ok(self.read_log_tail()?.lines().last().unwrap_or_default().to_owned())
    }

    fn read_log_tail(&self) -> io::Result<String> {
        let file = File::open(self.get_log_path())?;
        let mut tail = [0; LOG_TAIL_BYTES];
        let length = file.read_at(&mut tail, file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES as u64))?;
        Ok(String::from_utf8_lossy(&tail[..length]).into_owned())
    }
}

fn has_pending_signal(process_id: Pid, signal: Signal) -> bool {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap_or_default();
    let pending_mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending_mask.is_some_and(|mask| mask & (1 << (signal.as_raw() - 1)) != 0)
}

pub(super) struct Process {
    descriptor: AsyncFd<OwnedFd>,
    process_id: Pid,
    /// The process has been sent SIGKILL, and may still be releasing its resources.
    is_killed: bool,
}

impl Process {
    pub(super) fn send_signal(&self, signal: Signal) -> io::Result<()> {
        match pidfd_send_signal(&self.descriptor, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(super) async fn wait_for_exit(&self) -> io::Result<()> {
        self.descriptor.readable().await.map(drop)
    }
}
