//! The components of one mount.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use async_trait::async_trait;
use logmerge_fs::{FileSystem, InodeNumber};

use super::commits::MountCommits;
use crate::attributes::{KernelAttributes, PendingAssignments};
use crate::lease::KernelTtls;
use crate::load::LoadMonitor;
use crate::names::KernelNames;
use crate::names::directories::KernelDirectories;
use crate::names::directories::moved_directories::DirectoryLocations;
use crate::pages::OpenFiles;
use crate::port::Port;

#[derive(Clone, Copy, Default)]
pub struct AdapterOptions {
    pub is_read_only: bool,
    /// Whether the kernel keeps `fcntl` locks itself.
    pub has_local_locks: bool,
    /// Whether the kernel sends a FLUSH for every handle.
    pub is_legacy_kernel: bool,
}

/// A `caller` argument of its methods acts for the thread that sent the request.
pub struct MountState {
    pub file_system: FileSystem,
    pub options: AdapterOptions,
    pub is_closing: AtomicBool,
    pub port: Arc<dyn Port>,
    pub ttls: Arc<KernelTtls>,
    pub files: Arc<OpenFiles>,
    pub(super) attributes: KernelAttributes,
    pub directories: Arc<KernelDirectories>,
    pub(super) names: KernelNames,
    pub commits: MountCommits,
    pub load: LoadMonitor,
    /// Whether the kernel counts a page as written back only once its WRITE has been answered.
    pub waits_for_writebacks: AtomicBool,
}

impl MountState {
    /// `port` finds the cached paths of directories in `locations`. Pass the result to [`FileSystem::set_kernel`].
    pub fn new(
        file_system: FileSystem,
        port: Arc<dyn Port>,
        locations: DirectoryLocations,
        options: AdapterOptions,
    ) -> Self {
        let ttls = Arc::new(KernelTtls::new(file_system.environment(), port.clone()));
        file_system.set_external_cache(ttls.clone());
        let load = LoadMonitor::new(file_system.clone());
        let files =
            Arc::new(OpenFiles::new(file_system.clone(), port.clone(), ttls.clone(), load.recorder.clone()));
        let attributes = KernelAttributes::new(file_system.clone(), files.clone(), port.clone());
        let directories =
            Arc::new(KernelDirectories::new(file_system.clone(), port.clone(), ttls.clone(), locations));
        Self {
            is_closing: AtomicBool::new(false),
            names: KernelNames::default(),
            commits: MountCommits::new(file_system.clone(), files.clone(), port.clone()),
            waits_for_writebacks: AtomicBool::new(false),
            load,
            options,
            port,
            ttls,
            files,
            attributes,
            directories,
            file_system,
        }
    }
}

#[async_trait]
impl PendingAssignments for OpenFiles {
    async fn wait_for_assignments(&self, inode: InodeNumber) {
        self.caches.wait_for_assignments(inode).await
    }

    async fn probe_assignment(&self, inode: InodeNumber, thread_id: u32) -> bool {
        self.caches.probe_assignment(inode, thread_id).await
    }
}
