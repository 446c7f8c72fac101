//! Implements the adapter's traits with Linux's interfaces.

mod callers;
mod notifier;
mod own_mount;

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use logmerge_adapter::DirectoryLocations;
use logmerge_fs::InodeNumber;
use logmerge_runtime::Environment;

use crate::callers::{SharedMappings, ThreadScans};
use crate::linux::process::ThreadFiles;
use crate::options::MountOptions;
use crate::own_mount::OwnMount;
use crate::own_mount::tlb_barrier::BarrierProcesses;
use crate::threads::RequestThreads;
use crate::watchdog::Watchdog;

pub struct LinuxPort {
    pub options: MountOptions,
    pub own_mount: Arc<OwnMount>,
    pub threads: RequestThreads,
    pub watchdog: Arc<Watchdog>,
    /// A duplicate of the descriptor from which requests are read.
    pub reply_device: OnceLock<OwnedFd>,
    pub can_expire_entries: AtomicBool,
    can_prune: AtomicBool,
    notifier: OnceLock<fuser::Notifier>,
    barrier_processes: Arc<BarrierProcesses>,
    shared_mappings: SharedMappings,
    stack_files: ThreadFiles,
    thread_scans: ThreadScans,
}

impl LinuxPort {
    /// `root` is the directory that appears at `mount_point`.
    pub fn new(
        environment: &Environment,
        root: InodeNumber,
        mount_point: PathBuf,
        options: MountOptions,
        locations: DirectoryLocations,
    ) -> io::Result<Self> {
        let lease = environment.settings.lease;
        Ok(Self {
            own_mount: Arc::new(OwnMount::new(mount_point, root, lease, locations)),
            watchdog: Arc::new(Watchdog::new(lease)?),
            threads: RequestThreads::new(
                environment,
                options.get_thread_count()?,
                !options.no_thread_placement,
            )?,
            reply_device: OnceLock::new(),
            can_expire_entries: AtomicBool::default(),
            can_prune: AtomicBool::default(),
            notifier: OnceLock::new(),
            barrier_processes: Arc::default(),
            shared_mappings: SharedMappings::default(),
            stack_files: ThreadFiles::new("stack"),
            thread_scans: ThreadScans::new(environment),
            options,
        })
    }

    pub fn set_notifier(&self, notifier: fuser::Notifier) {
        self.can_prune.store(!self.options.legacy_kernel && notifier.prune(&[]).is_ok(), Ordering::Relaxed);
        self.notifier.get_or_init(|| notifier);
    }
}
