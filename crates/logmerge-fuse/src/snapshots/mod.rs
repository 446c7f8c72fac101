//! A read-only mount that shows each snapshot as a directory.
//!
//! Nothing in a snapshot changes, so the kernel keeps names, attributes and pages without a limit, and the mount needs no
//! lease, watchdog or loop device. It is no client of the cluster. See `journal/snapshot-mount.md`.

mod catalog;
mod handlers;
mod nodes;
mod positions;
mod tree;

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::{Config, Session, SessionACL};
use logmerge_fs::{MAX_ATOMIC_BYTES, SnapshotCache, Timestamp};
use logmerge_runtime::Environment;
use rustix::mount::UnmountFlags;
use tokio::sync::oneshot;

use self::catalog::Catalog;
pub use self::catalog::{ListedSnapshot, SNAPSHOT_NAME_TTL, SnapshotSource};
use self::handlers::SnapshotHandler;
use self::nodes::NodeTable;
use self::tree::SnapshotTree;
use crate::mount::describe_mount_error;
use crate::options::MountOptions;
use crate::own_mount::mount_paths::{find_mount_point, get_mount_id};
use crate::session::block_mount::{attach_mount, create_fuse_context, create_mount};
use crate::threads::RequestThreads;

/// The subtype in the mount table.
const SUBTYPE: &str = "logmerge-snapshots";

pub struct SnapshotMount {
    tree: Arc<SnapshotTree>,
    device: (u32, u32),
    mount_id: u64,
    session_result: oneshot::Receiver<io::Result<()>>,
}

/// Mounts the snapshots of `source` for every user, and serves them on background threads. Of `options`, only `thread_count`,
/// `no_thread_placement`, `noexec` and `nosymfollow` apply.
pub async fn mount_snapshots(
    environment: &Environment,
    source: Box<dyn SnapshotSource>,
    cache: SnapshotCache,
    mount_point: &Path,
    options: &MountOptions,
) -> io::Result<SnapshotMount> {
    let mount_time = std::time::UNIX_EPOCH.elapsed().map_or(0, |duration| duration.as_nanos() as u64);
    let nodes = NodeTable::new(environment.random.generate_u64());
    let tree =
        Arc::new(SnapshotTree::new(Catalog::load(source, cache).await?, nodes, Timestamp::from(mount_time)));
    let thread_count = options.get_thread_count()?;
    let threads = RequestThreads::new(environment, thread_count, !options.no_thread_placement)?;
    let (path, options) = (mount_point.to_owned(), MountOptions { read_only: true, ..options.clone() });
    let start_session = move || {
        let (fuse_device, context) = create_fuse_context("fuse", SUBTYPE, &options)?;
        rustix::mount::fsconfig_create(&context)?;
        let detached_mount = create_mount(&context, &options)?;
        let mut config = Config::default();
        config.n_threads = Some(thread_count);
        threads.set_device(fuse_device.try_clone()?);
        let handler = SnapshotHandler::new(tree.clone(), threads);
        let session = Session::from_fd(handler, fuse_device, SessionACL::All, config)?;
        let (sender, session_result) = oneshot::channel();
        std::thread::Builder::new().name("fuse-session".into()).spawn(move || sender.send(session.run()))?;

        let device = rustix::fs::fstat(&detached_mount)?.st_dev;
        let device = (rustix::fs::major(device), rustix::fs::minor(device));
        raise_readahead(device);
        let root_path = PathBuf::from(format!("/proc/self/fd/{}", detached_mount.as_raw_fd()));
        let mount_id = get_mount_id(&root_path).ok_or(io::ErrorKind::NotConnected)?;
        attach_mount(detached_mount, &path)?;
        Ok(SnapshotMount { tree, device, mount_id, session_result })
    };
    tokio::task::spawn_blocking(start_session)
        .await?
        .map_err(|error| describe_mount_error(error, mount_point))
}

/// The handshake can only lower the kernel's readahead of 128 KiB.
fn raise_readahead((major, minor): (u32, u32)) {
    let path = format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb");
    if let Err(error) = std::fs::write(&path, (MAX_ATOMIC_BYTES >> 10).to_string()) {
        tracing::info!(%error, path, "the kernel's readahead keeps its default");
    }
}

impl SnapshotMount {
    /// Waits for an external unmount, or unmounts when `shutdown` completes. Once the process has exited, calls on files that
    /// are still open fail with `ENOTCONN`.
    pub async fn serve_until(self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let Self { tree, device, mount_id, session_result } = self;
        tokio::select! {
            biased;
            result = session_result => {
                return result.unwrap_or_else(|_| Err(io::Error::other("the FUSE session thread panicked")));
            }
            () = shutdown => {}
            never = tree.catalog.refresh_periodically(|| tree.nodes.remove_deleted_snapshots()) => match never {},
        }
        let unmount = move || match find_mount_point(device, mount_id) {
            Some(path) => rustix::mount::unmount(&path, UnmountFlags::DETACH),
            None => Ok(()),
        };
        Ok(tokio::task::spawn_blocking(unmount).await??)
    }
}
