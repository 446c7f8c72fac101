//! The components of one mount.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use logmerge_fs::{FileSystem, InodeNumber};

use crate::attributes::KernelAttributes;
use crate::directories::KernelDirectories;
use crate::directories::moved_directories::DirectoryLocations;
use crate::files::OpenFiles;
use crate::names::KernelNames;
use crate::options::MountOptions;
use crate::own_mount::OwnMount;
use crate::session::commits::MountCommits;
use crate::session::device_commits::DeviceCommits;
use crate::threads::RequestThreads;
use crate::watchdog::Watchdog;

pub struct MountState {
    pub file_system: FileSystem,
    pub options: MountOptions,
    pub is_closing: AtomicBool,
    pub own_mount: Arc<OwnMount>,
    pub threads: Arc<RequestThreads>,
    pub watchdog: Arc<Watchdog>,
    pub files: Arc<OpenFiles>,
    pub attributes: Arc<KernelAttributes>,
    pub directories: Arc<KernelDirectories>,
    pub names: KernelNames,
    pub commits: MountCommits,
    pub device_commits: Arc<DeviceCommits>,
    /// Whether the kernel counts a page as written back only once its WRITE has been answered.
    pub waits_for_writebacks: AtomicBool,
}

impl MountState {
    /// `root` is the directory that appears at `mount_point`.
    pub fn new(
        file_system: FileSystem,
        root: InodeNumber,
        mount_point: PathBuf,
        options: MountOptions,
    ) -> io::Result<Self> {
        let environment = file_system.environment();
        let (lease, locations) = (environment.settings.lease, DirectoryLocations::default());
        let cached_paths = locations.clone();
        let get_cached_path = Box::new(move |start, target| cached_paths.get_relative_path(start, target));
        let own_mount = Arc::new(OwnMount::new(mount_point, root, lease, get_cached_path));
        let watchdog = Arc::new(Watchdog::new(lease)?);
        let files = Arc::new(OpenFiles::new(file_system.clone(), own_mount.clone(), watchdog.clone()));
        let attributes = Arc::new(KernelAttributes::new(
            file_system.clone(),
            files.clone(),
            own_mount.clone(),
            watchdog.clone(),
        ));
        let threads = Arc::new(RequestThreads::new(
            environment,
            options.get_thread_count()?,
            !options.no_thread_placement,
        )?);
        let directories = Arc::new(KernelDirectories::new(
            file_system.clone(),
            attributes.clone(),
            own_mount.clone(),
            threads.clone(),
            locations,
            options.read_only,
        ));
        let needs_flush = !options.local_posix_locks || options.legacy_kernel;
        Ok(Self {
            is_closing: AtomicBool::new(false),
            threads,
            names: KernelNames::new(
                attributes.clone(),
                directories.clone(),
                files.clone(),
                own_mount.clone(),
                needs_flush,
            ),
            commits: MountCommits::new(file_system.clone(), files.clone()),
            device_commits: Arc::default(),
            waits_for_writebacks: AtomicBool::new(false),
            options,
            own_mount,
            watchdog,
            files,
            attributes,
            directories,
            file_system,
        })
    }
}
