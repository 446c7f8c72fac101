//! Commits a request's changes before its reply, on a mount that gets no request for `syncfs` or `umount`, or that has a bind mount.
//!
//! See `journal/synchronous-commits.md`.

use fuser::Version;
use logmerge_fs::{FileSystem, Result, track_changes};
use tokio_util::sync::CancellationToken;

use crate::file_cache::delay_abort;
use crate::options::MountOptions;

/// How `syncfs` and `umount` come to find the mount's changes committed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CommitPolicy {
    /// The kernel forwards both, and their requests commit.
    OnRequest,
    /// The kernel forwards only `umount`. The loop device commits for `syncfs`: see [`super::device_commits`].
    OnDeviceWrite,
    /// The kernel forwards neither, so each change commits before its reply.
    EveryChange,
}

impl CommitPolicy {
    pub fn for_mount(options: &MountOptions, kernel_version: Version) -> std::io::Result<Self> {
        // Linux 6.18 has this version.
        Ok(match (options.uses_loop_device()?, kernel_version >= Version(7, 45)) {
            (true, true) => Self::OnRequest,
            (true, false) => Self::OnDeviceWrite,
            (false, _) => Self::EveryChange,
        })
    }
}

tokio::task_local! {
    static ABORT_TOKEN: CancellationToken;
}

/// Runs `request`, and then [`commit_request_changes`]. `abort_token` is cancelled if the caller gets a fatal signal.
/// If `opens_handle`, the request succeeds even if its change is lost: the kernel must release the handle, which reports the loss.
pub async fn run_and_commit<T>(
    caller: FileSystem,
    abort_token: CancellationToken,
    opens_handle: bool,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    let run = async {
        let output = request.await?;
        match commit_request_changes(&caller).await {
            Err(error) if !opens_handle => Err(error),
            _ => Ok(output),
        }
    };
    ABORT_TOKEN.scope(abort_token, track_changes(run)).await
}

/// A request calls this itself before it records or writes a reply that changes the kernel's size.
/// It has no effect outside [`run_and_commit`].
///
/// A fatal signal ends the wait without an error: the kernel must apply the change to its caches, and no program sees the result.
pub async fn commit_request_changes(caller: &FileSystem) -> Result<()> {
    let Ok(abort_token) = ABORT_TOKEN.try_with(CancellationToken::clone) else { return Ok(()) };
    Box::pin(delay_abort(abort_token.run_until_cancelled(caller.commit_tracked_changes())))
        .await
        .unwrap_or(Ok(()))
}
