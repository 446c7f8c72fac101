//! Requests to a mount on this machine. They need no credentials, and no answer from the cluster.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow};
use logmerge_fuse::{MountStatus, RESUME_XATTR_NAME, STATUS_XATTR_NAME};
use rustix::fs::XattrFlags;
use rustix::io::Errno;

const MAX_XATTR_BYTES: usize = 1 << 16;

/// Runs `call` on a thread that stays blocked after the `timeout`.
async fn call_mount<T: Send + 'static>(
    path: &Path,
    timeout: Duration,
    call: impl FnOnce(&Path) -> rustix::io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let owned_path = path.to_owned();
    let task = tokio::task::spawn_blocking(move || call(&owned_path));
    let result = tokio::time::timeout(timeout, task).await;
    result.map_err(|_| anyhow!("the mount did not answer (timeout={timeout:?})"))??.map_err(|errno| {
        match errno {
            Errno::OPNOTSUPP | Errno::NODATA => {
                anyhow!("the path is not in a logmerge mount of version 0.4.0 or later")
            }
            Errno::NOTCONN => anyhow!("the mount's process has exited; unmount it and mount again"),
            Errno::PERM => anyhow!("only root can resume another user"),
            errno => errno.into(),
        }
    })
}

/// Only a `path` below the mount point can wait for the cluster.
pub async fn read_mount_status(path: &Path, timeout: Duration) -> anyhow::Result<MountStatus> {
    let read_value = |path: &Path| {
        let mut value = vec![0; MAX_XATTR_BYTES];
        let length = rustix::fs::getxattr(path, STATUS_XATTR_NAME, &mut value[..])?;
        value.truncate(length);
        Ok(value)
    };
    let value = call_mount(path, timeout, read_value).await;
    value
        .and_then(|value| Ok(serde_json::from_slice(&value)?))
        .with_context(|| format!("read mount status failed (path={path:?})"))
}

/// Without a `uid`, resumes every uid that this user may resume.
pub async fn resume_mount(path: &Path, uid: Option<u32>, timeout: Duration) -> anyhow::Result<()> {
    let value = uid.map(|uid| uid.to_string()).unwrap_or_default();
    let set_value = move |path: &Path| {
        rustix::fs::setxattr(path, RESUME_XATTR_NAME, value.as_bytes(), XattrFlags::empty())
    };
    call_mount(path, timeout, set_value).await.with_context(|| format!("resume failed (path={path:?})"))
}

pub fn describe_refusal(logmerge_fs::Refusal { uid, reason }: &logmerge_fs::Refusal) -> String {
    format!("The changes of uid {uid} are refused ({reason}). {}", reason.describe_remedy())
}
