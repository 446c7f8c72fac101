//! `logmerge umount`

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::fs::inotify;
use rustix::io::Errno;
use rustix::mount::UnmountFlags;
use tokio::io::unix::AsyncFd;

use crate::mount_table::{check_topmost_mount, resolve_mount_point, unmount_file_system};

const MAX_LOSS_DESCRIPTION_BYTES: usize = 4096;
/// The mount's process briefly opens its own mount to apply other nodes' changes, so `EBUSY` is retried for this long.
const BUSY_TIMEOUT: Duration = Duration::from_secs(2);
const BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(2);

const EXAMPLES: &str =
    "Returns after the mount's last commit. Fails, and leaves the mount in service, if it is in use or cannot commit.
Also fails, after unmounting, if a fence has discarded changes and no fsync has reported that.

Examples:
  logmerge umount /mnt/shared";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The directory that was given to `logmerge mount`
    mount_point: PathBuf,
    /// How long to wait for the commit, and then for the exit of the mount's process
    #[arg(long, value_name = "DURATION", default_value = "1min", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(Arguments { mount_point, timeout }: Arguments) -> anyhow::Result<()> {
    let mount_point = resolve_mount_point(&mount_point)?;
    let path = mount_point.display();
    check_topmost_mount(&mount_point)?;
    // The daemon also commits when it exits, but only `fsync` can report a failure to this process.
    let outcome = match commit_changes(&mount_point, timeout).await {
        // A request that is queued when the connection ends fails with `ECONNABORTED`.
        Err(error) if matches!(error.kind(), ErrorKind::NotConnected | ErrorKind::ConnectionAborted) => {
            eprintln!(
                "warning: the mount's process had exited; uncommitted changes are lost (mount_point={path})"
            );
            return unmount_file_system(&mount_point, UnmountFlags::DETACH);
        }
        // The mounted subdirectory has been deleted, so it was empty.
        Err(error) if is_deleted(&error) => CommitOutcome::NoLossReported,
        result => result.with_context(|| format!("commit failed (mount_point={path})"))?,
    };
    let read_remaining_losses =
        || read_losses(&mount_point).with_context(|| format!("read losses failed (mount_point={path})"));
    let CommitOutcome::LossReported(earlier_losses) = outcome else {
        let losses = read_remaining_losses()?;
        unmount_and_wait(&mount_point, timeout).await?;
        return losses.map_or(Ok(()), |message| bail!("unmounted, but {message}"));
    };
    let message = earlier_losses
        .or_else(|| read_remaining_losses().ok()?)
        .unwrap_or_else(|| format!("an fsync reported a lost change (mount_point={path})"));
    // No later call may report this loss, so a failed unmount must.
    unmount_and_wait(&mount_point, timeout).await.with_context(|| message.clone())?;
    bail!("unmounted, but {message}")
}

enum CommitOutcome {
    NoLossReported,
    /// Has the result of [`read_losses`] before the `fsync`, which removes the mounted directory from that list.
    LossReported(Option<String>),
}

/// An `fsync` reports a lost change only once, so it is repeated after `EIO`.
async fn commit_changes(mount_point: &Path, timeout: Duration) -> io::Result<CommitOutcome> {
    let path = mount_point.to_owned();
    let commit = move |directory: &File| {
        let losses = read_losses(&path).ok().flatten();
        match directory.sync_all() {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                directory.sync_all().map(|()| CommitOutcome::LossReported(losses))
            }
            result => result.map(|()| CommitOutcome::NoLossReported),
        }
    };
    call_with_timeout(mount_point, commit, timeout).await
}

fn is_deleted(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

fn read_losses(mount_point: &Path) -> rustix::io::Result<Option<String>> {
    let mut buffer = [0; MAX_LOSS_DESCRIPTION_BYTES];
    match rustix::fs::getxattr(mount_point, logmerge_fuse::LOSSES_XATTR_NAME, &mut buffer) {
        // A mount of an earlier version does not support the name.
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(None),
        Err(errno) if is_deleted(&errno.into()) => Ok(None),
        length => Ok(Some(String::from_utf8_lossy(&buffer[..length?]).into_owned())),
    }
}

/// Waits for the exit of the mount's process, unless it still serves a copy of the mount.
async fn unmount_and_wait(mount_point: &Path, timeout: Duration) -> anyhow::Result<()> {
    let path = mount_point.display();
    let shutdown_events = match watch_shutdown(mount_point) {
        Err(errno) if is_deleted(&errno.into()) => None,
        result => Some(result.with_context(|| format!("inotify watch failed (mount_point={path})"))?),
    };
    let process = logmerge_fuse::open_mount_process(mount_point);
    unmount_when_idle(mount_point).await?;
    if shutdown_events.map(rustix::io::ioctl_fionread).transpose()? == Some(0) {
        eprintln!(
            "note: the mount's process still serves a bind mount or another mount namespace (mount_point={path})"
        );
        return Ok(());
    }
    match process {
        Some(process) => run_with_timeout(wait_for_exit(process), timeout).await,
        // A process of version 0.2.0 or older holds a shared lock on the uncovered directory until it exits.
        None => call_with_timeout(mount_point, File::lock, timeout).await,
    }
    .with_context(|| format!("wait for the mount's process failed (mount_point={path})"))
}

/// `process` is a pidfd.
async fn wait_for_exit(process: OwnedFd) -> io::Result<()> {
    // SAFETY: an `OwnedFd` stays open and keeps its number until it is dropped.
    unsafe { AsyncFd::register(process) }?.readable().await.map(drop)
}

async fn unmount_when_idle(mount_point: &Path) -> anyhow::Result<()> {
    let is_busy = |error: &anyhow::Error| error.downcast_ref() == Some(&Errno::BUSY);
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        match unmount_file_system(mount_point, UnmountFlags::empty()) {
            Err(error) if is_busy(&error) && Instant::now() < deadline => {
                tokio::time::sleep(BUSY_RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Opens `path` and calls `function`, on a thread that stays blocked after the `timeout`.
async fn call_with_timeout<T: Send + 'static>(
    path: &Path,
    function: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    timeout: Duration,
) -> io::Result<T> {
    let path = path.to_owned();
    let call = tokio::task::spawn_blocking(move || function(&File::open(path)?));
    run_with_timeout(async { call.await? }, timeout).await
}

async fn run_with_timeout<T>(call: impl Future<Output = io::Result<T>>, timeout: Duration) -> io::Result<T> {
    let create_error = |_| io::Error::new(ErrorKind::TimedOut, format!("timed out (timeout={timeout:?})"));
    tokio::time::timeout(timeout, call).await.map_err(create_error)?
}

/// Returns a descriptor that has an `IN_UNMOUNT` event once the last mount of the file system has been unmounted.
fn watch_shutdown(mount_point: &Path) -> rustix::io::Result<OwnedFd> {
    let events = inotify::init(inotify::CreateFlags::CLOEXEC)?;
    // Every watch reports `IN_UNMOUNT`. The mask must not be empty, and the root is never deleted.
    inotify::add_watch(&events, mount_point, inotify::WatchFlags::DELETE_SELF)?;
    Ok(events)
}
