//! Runs the history workload on the mounts of one host, and continues when a mount is restarted.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::value_parser;
use futures::executor::block_on;
use logmerge_admin::POLL_INTERVAL;
use logmerge_check::history::{Record, ThreadId};
use logmerge_check::workload::{PosixBackend, Recorder, WorkloadOptions, WorkloadThread};
use logmerge_runtime::ByteSize;
use rustix::fs::{self, Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Uid, geteuid};
use rustix::thread::{CapabilitySets, capabilities, set_capabilities, set_keep_capabilities, set_thread_uid};

use super::history_file::HistoryWriter;
use crate::mount_table::{is_mounted, resolve_mount_point};
use crate::process::{format_node_name, watch_termination};

pub const DEFAULT_DIRECTORY_NAME: &str = "faults";
const FUSE_SUPER_MAGIC: fs::FsWord = 0x6573_5546;
const POLLING_THREAD_COUNT: u32 = 2;
/// Under root, every third thread has this uid, since a fence refuses changes by uid.
const OTHER_UID: u32 = 65_534;
const PHASE_MICROSECONDS: NonZeroU64 = NonZeroU64::new(3_000_000).unwrap();
const MAX_FILE_SIZE: ByteSize = ByteSize::gib(1);

#[derive(clap::Args)]
pub struct LoadOptions {
    /// Mount points of this host
    #[arg(required = true, value_name = "MOUNT")]
    mount_points: Vec<PathBuf>,
    /// The file to create; not on a mount under test
    #[arg(long = "history", value_name = "FILE")]
    history_path: PathBuf,
    /// How long to run [default: until SIGTERM or SIGINT]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Only read every object once. Do this last, so that the check sees every loss
    #[arg(long, conflicts_with_all = ["duration", "rate"])]
    read_all: bool,
    /// The most random requests per second on each mount. Two more threads each repeat reads as often [default: no limit]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Threads that send random requests on each mount
    #[arg(long = "threads", value_name = "COUNT", default_value_t = 3, value_parser = value_parser!(u32).range(1..=256))]
    thread_count: u32,
    /// Directories that all hosts contend for. Use about one for each mount, and the same number on every host
    #[arg(long = "shared-groups", value_name = "COUNT", default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    shared_group_count: u32,
    /// File sizes are log-uniform up to this
    #[arg(long, value_name = "SIZE", default_value = "400KiB")]
    max_file_size: ByteSize,
    /// Only create one file in each shared group and race to rename it, as pipelines claim jobs. For runs without fences
    #[arg(long)]
    claim_files: bool,
    /// The directory below each mount point. The check needs every history that has used it
    #[arg(long = "directory", value_name = "NAME", default_value = DEFAULT_DIRECTORY_NAME)]
    directory_name: String,
    /// Seeds the requests, together with the host name and the paths [default: random]
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    seed: u64,
}

/// The thread keeps its capabilities, and thereby its access to the other threads' files.
fn switch_thread_uid(uid: Uid) -> rustix::io::Result<()> {
    set_keep_capabilities(true)?;
    set_thread_uid(uid)?;
    let sets = capabilities(None)?;
    set_capabilities(None, CapabilitySets { effective: sets.permitted, ..sets })
}

struct Load {
    options: LoadOptions,
    history: Arc<HistoryWriter>,
    is_stopped: AtomicBool,
}

impl Load {
    /// Returns the workload's directory once its creation is committed.
    fn open_directory(&self, mount_point: &Path) -> rustix::io::Result<OwnedFd> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let root = fs::open(mount_point, flags, Mode::empty())?;
        if fs::fstatfs(&root)?.f_type != FUSE_SUPER_MAGIC {
            return Err(Errno::NOTCONN);
        }
        match fs::mkdirat(&root, &self.options.directory_name, Mode::from(0o755)) {
            Ok(()) | Err(Errno::EXIST) => fs::fsync(&root)?,
            Err(errno) => return Err(errno),
        }
        fs::openat(&root, &self.options.directory_name, flags, Mode::empty())
    }

    fn run_on_mount(&self, mount_index: usize) -> anyhow::Result<()> {
        let LoadOptions { mount_points, seed, history_path, .. } = &self.options;
        let mount_point = &mount_points[mount_index];
        let client_name = format_node_name(mount_point.display());
        for attempt_number in (0_u64..).take_while(|_| !self.is_stopped.load(Ordering::Relaxed)) {
            let directory = match self.open_directory(mount_point) {
                Err(Errno::NOTCONN | Errno::CONNABORTED | Errno::CONNREFUSED | Errno::IO) => {
                    std::thread::sleep(POLL_INTERVAL);
                    continue;
                }
                result => result.with_context(|| {
                    format!("open workload directory failed (mount_point={mount_point:?})")
                })?,
            };
            let hasher = BuildHasherDefault::<DefaultHasher>::new();
            let process_id = hasher.hash_one((seed, &client_name, history_path, attempt_number)) >> 22;
            self.history.append_record(Record::Start {
                process_id,
                client_name: client_name.clone(),
                waits_for_admission: true,
                has_unrecorded_changes: false,
            });
            let is_complete = self.run_threads(mount_index, process_id, Arc::new(directory));
            if self.options.read_all {
                ensure!(is_complete, "some objects were not read (mount_point={mount_point:?})");
                break;
            }
        }
        Ok(())
    }

    /// Returns when the load is stopped or the mount process is gone, and whether `read_all` succeeded.
    fn run_threads(&self, mount_index: usize, process_id: u64, directory: Arc<OwnedFd>) -> bool {
        let LoadOptions { seed, thread_count, rate, .. } = self.options;
        let run_thread = &|thread_index| {
            let is_polling = thread_index >= thread_count;
            let rate_divisor = if is_polling { 1 } else { thread_count };
            let options = WorkloadOptions {
                seed,
                shared_group_count: self.options.shared_group_count.into(),
                claims_files: self.options.claim_files,
                max_file_bytes: self.options.max_file_size.as_u64() as usize,
                request_interval: rate
                    .map_or(Duration::ZERO, |rate| Duration::from_secs(rate_divisor.into()) / rate),
            };
            if thread_index % 3 == 2 && geteuid().is_root() {
                switch_thread_uid(Uid::from_raw(OTHER_UID)).expect("root may change a thread's uid");
            }
            let backend = Box::new(PosixBackend::new(directory.clone()));
            let mut thread = WorkloadThread::new(
                backend,
                self.history.clone(),
                ThreadId { process_id, thread_index, uid: geteuid().as_raw() },
                options,
            );
            if self.options.read_all {
                let mount_count = self.options.mount_points.len() as u64;
                let part_index = u64::from(thread_index) * mount_count + mount_index as u64;
                return block_on(thread.read_all_objects(part_index, u64::from(thread_count) * mount_count));
            }
            if is_polling {
                block_on(thread.poll_until(&self.is_stopped));
            } else {
                block_on(thread.with_private_phases(PHASE_MICROSECONDS).run_until(&self.is_stopped));
            }
            true
        };
        let total_count = thread_count + if self.options.read_all { 0 } else { POLLING_THREAD_COUNT };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..total_count).map(|index| scope.spawn(move || run_thread(index))).collect();
            threads.into_iter().all(|thread| thread.join().expect("a panic aborts the process"))
        })
    }
}

pub async fn run_load(mut options: LoadOptions) -> anyhow::Result<()> {
    let max_file_size = options.max_file_size;
    ensure!(
        max_file_size <= MAX_FILE_SIZE,
        "--max-file-size is too large (size={max_file_size}, limit={MAX_FILE_SIZE})"
    );
    for path in &mut options.mount_points {
        *path = resolve_mount_point(path)?;
        ensure!(is_mounted(path)?, "no logmerge file system is mounted (mount_point={})", path.display());
    }
    let termination = watch_termination()?;
    let history = Arc::new(HistoryWriter::create(&options.history_path)?);
    let load = Arc::new(Load { options, history, is_stopped: AtomicBool::new(false) });
    let mut mounts = futures::future::try_join_all((0..load.options.mount_points.len()).map(async |index| {
        let load = load.clone();
        tokio::task::spawn_blocking(move || load.run_on_mount(index)).await?
    }));
    tokio::select! {
        result = &mut mounts => return result.map(drop),
        _ = tokio::time::timeout(load.options.duration.unwrap_or(Duration::MAX), termination) => {}
    }
    load.is_stopped.store(true, Ordering::Relaxed);
    tokio::select! {
        result = mounts => result.map(drop),
        () = watch_termination()? => anyhow::bail!("stopped with unfinished requests"),
    }
}
