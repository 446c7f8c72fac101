//! Requests to a mount on this machine. They need no credentials, and no answer from the cluster.
//!
//! A child process makes each system call. Once a mount has read a request, no signal ends the sender's wait, and a process with
//! such a thread neither exits nor closes its output.

use std::io::{self, Write};
use std::path::Path;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use logmerge_fuse::{MountStatus, RESUME_XATTR_NAME, STATUS_XATTR_NAME};
use rustix::fs::XattrFlags;
use rustix::io::Errno;

/// The first argument of the child process. The path follows, and for a resume the value to set.
pub const MOUNT_CALL_ARGUMENT: &str = "mount-call";
const MAX_XATTR_BYTES: usize = 1 << 16;

/// The main function of the child process. Prints the status, and exits with the call's errno.
pub fn run_mount_call() -> ExitCode {
    let mut arguments = std::env::args_os().skip(2);
    let (path, mut value) = (arguments.next().unwrap_or_default(), vec![0; MAX_XATTR_BYTES]);
    let result = match arguments.next() {
        Some(uid) => {
            rustix::fs::setxattr(&path, RESUME_XATTR_NAME, uid.as_encoded_bytes(), XattrFlags::empty())
                .map(|()| 0)
        }
        None => rustix::fs::getxattr(&path, STATUS_XATTR_NAME, &mut value[..]),
    };
    let result = result.and_then(|length| io::stdout().write_all(&value[..length]).map_err(|_| Errno::PIPE));
    result.map_or_else(|errno| ExitCode::from(errno.raw_os_error() as u8), |()| ExitCode::SUCCESS)
}

/// Returns the child's output. After the `timeout` the child is killed, and not awaited.
async fn call_mount(path: &Path, resumed_uid: Option<String>, timeout: Duration) -> anyhow::Result<Vec<u8>> {
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("logmerge").arg(MOUNT_CALL_ARGUMENT).arg(path).args(resumed_uid);
    command.stdin(Stdio::null()).kill_on_drop(true);
    let output = tokio::time::timeout(timeout, command.output()).await;
    let output = output.map_err(|_| anyhow!("the mount did not answer (timeout={timeout:?})"))??;
    if output.status.success() {
        return Ok(output.stdout);
    }
    let code = output.status.code().with_context(|| format!("the call ended with {}", output.status))?;
    match Errno::from_raw_os_error(code) {
        Errno::OPNOTSUPP | Errno::NODATA => {
            bail!("the path is not in a logmerge mount of version 0.4.0 or later, or is in a snapshot mount")
        }
        Errno::NOTCONN | Errno::CONNABORTED => {
            bail!("the mount's process has exited; unmount it and mount again")
        }
        Errno::PERM => bail!("only root can resume another user"),
        errno => Err(errno.into()),
    }
}

/// Only a `path` below the mount point can wait for the cluster.
pub async fn read_mount_status(path: &Path, timeout: Duration) -> anyhow::Result<MountStatus> {
    let value = call_mount(path, None, timeout).await;
    value
        .and_then(|value| Ok(serde_json::from_slice(&value)?))
        .with_context(|| format!("read mount status failed (path={path:?})"))
}

/// Without a `uid`, resumes every uid that this user may resume.
pub async fn resume_mount(path: &Path, uid: Option<u32>, timeout: Duration) -> anyhow::Result<()> {
    let value = uid.map(|uid| uid.to_string()).unwrap_or_default();
    call_mount(path, Some(value), timeout)
        .await
        .map(drop)
        .with_context(|| format!("resume failed (path={path:?})"))
}

pub fn describe_refusal(logmerge_fs::Refusal { uid, reason }: &logmerge_fs::Refusal) -> String {
    format!("The changes of uid {uid} are refused ({reason}). {}", reason.describe_remedy())
}
