//! Creates, reads and deletes snapshots during the faults.
//!
//! The first read of a snapshot joins the history. Each later one must give the same digest. Every round of reads has a new
//! `logmerge mount --snapshots`, so no cache answers.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::executor::block_on;
use logmerge_admin::{AdminClient, POLL_INTERVAL};
use logmerge_check::history::ThreadId;
use logmerge_check::workload::{PosixBackend, Recorder, SnapshotRecorder, WorkloadOptions, WorkloadThread};
use rustix::process::Signal;
use tokio::process::Command;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::harness::{print_step, signal_child};
use super::history_file::HistoryWriter;
use super::load::DEFAULT_DIRECTORY_NAME;
use crate::mount_table::is_mounted;

const MAX_KEPT_COUNT: usize = 4;
const CREATION_INTERVAL: Duration = Duration::from_millis(500);
/// Above the process ids of the workload.
const FIRST_READER_PROCESS_ID: u64 = 1 << 42;

/// Hashes the names, attributes and contents of `path` and of everything below it.
fn hash_tree(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    (path, metadata.mode(), metadata.uid(), metadata.nlink(), metadata.modified()?).hash(hasher);
    if !metadata.is_dir() {
        return fs::read(path).map(|contents| contents.hash(hasher));
    }
    fs::read_dir(path)?.try_for_each(|entry| hash_tree(&entry?.path(), hasher))
}

pub(super) struct SnapshotLoad {
    admin: Arc<AdminClient>,
    history: Arc<HistoryWriter>,
    config_path: PathBuf,
    mount_point: PathBuf,
    created_count: u64,
    /// The name and digest of each, oldest first.
    kept_snapshots: Vec<(String, u64)>,
}

impl SnapshotLoad {
    /// `directory` is the cluster's.
    pub fn new(
        admin: Arc<AdminClient>,
        history: HistoryWriter,
        config_path: PathBuf,
        directory: &Path,
    ) -> io::Result<Self> {
        let mount_point = std::path::absolute(directory.join("snapshots"))?;
        fs::create_dir(&mount_point)?;
        Ok(Self {
            admin,
            history: Arc::new(history),
            config_path,
            mount_point,
            created_count: 0,
            kept_snapshots: Vec::new(),
        })
    }

    async fn run_with_mount<T>(&self, read: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let log_file =
            File::options().append(true).create(true).open(self.mount_point.with_extension("log"))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["mount", "--snapshots", "--config"]).args([&self.config_path, &self.mount_point]);
        let mut child = command.stdout(log_file.try_clone()?).stderr(log_file).kill_on_drop(true).spawn()?;
        while !is_mounted(&self.mount_point)? {
            ensure!(child.try_wait()?.is_none(), "the mount of the snapshots has exited; see snapshots.log");
            sleep(POLL_INTERVAL).await;
        }
        let result = read.await;
        signal_child(&child, Signal::TERM)?;
        let status = child.wait().await?;
        ensure!(status.success(), "the mount of the snapshots ended with {status}; see snapshots.log");
        result
    }

    async fn compute_digest(&self, name: &str) -> anyhow::Result<u64> {
        let (path, mut hasher) = (self.mount_point.join(name), DefaultHasher::new());
        let result = spawn_blocking(move || hash_tree(&path, &mut hasher).map(|()| hasher.finish())).await?;
        result.with_context(|| format!("read of a snapshot failed (name={name})"))
    }

    async fn record_objects(&self, name: &str, creation_times: Range<u64>) -> anyhow::Result<()> {
        let process_id = FIRST_READER_PROCESS_ID + self.created_count;
        let recorder = Arc::new(SnapshotRecorder::new(self.history.clone(), process_id, creation_times));
        let path = self.mount_point.join(name).join(DEFAULT_DIRECTORY_NAME);
        let read_objects = move || {
            let backend = Box::new(PosixBackend::new(Arc::new(File::open(&path)?.into())));
            let thread_id = ThreadId { process_id, thread_index: 0, uid: 0 };
            let mut thread = WorkloadThread::new(backend, recorder, thread_id, WorkloadOptions::default());
            ensure!(block_on(thread.read_all_objects(0, 1)), "some objects were not read (path={path:?})");
            Ok(())
        };
        spawn_blocking(read_objects).await?
    }

    async fn create_snapshot(&mut self) -> anyhow::Result<()> {
        self.created_count += 1;
        let (name, start_time) = (format!("snapshot-{}", self.created_count), self.history.get_time());
        let snapshot = self.admin.create_snapshot(&name).await?;
        let creation_times = start_time..self.history.get_time();
        self.admin.wait_for_snapshot(snapshot.id).await?;
        let read = async {
            self.record_objects(&name, creation_times).await?;
            self.compute_digest(&name).await
        };
        let digest = self.run_with_mount(read).await?;
        self.kept_snapshots.push((name, digest));
        Ok(())
    }

    /// Reads a snapshot once more, and deletes it. Its index rotates.
    async fn delete_snapshot(&mut self) -> anyhow::Result<()> {
        let index = self.created_count as usize % self.kept_snapshots.len();
        let (name, expected) = self.kept_snapshots.remove(index);
        let actual = self.run_with_mount(self.compute_digest(&name)).await?;
        ensure!(actual == expected, "a snapshot has changed (name={name})");
        self.admin.delete_snapshot(&name).await.map(drop)
    }

    /// Returns after the sender of `stop` has been dropped.
    pub async fn run_until(mut self, mut stop: oneshot::Receiver<()>) -> anyhow::Result<Self> {
        loop {
            if self.kept_snapshots.len() == MAX_KEPT_COUNT {
                self.delete_snapshot().await?;
            }
            self.create_snapshot().await?;
            if timeout(CREATION_INTERVAL, &mut stop).await.is_ok() {
                return Ok(self);
            }
        }
    }

    pub async fn delete_all_snapshots(mut self) -> anyhow::Result<()> {
        while !self.kept_snapshots.is_empty() {
            self.delete_snapshot().await?;
        }
        print_step(format_args!("no snapshot has changed (snapshot_count={})", self.created_count))
    }
}
