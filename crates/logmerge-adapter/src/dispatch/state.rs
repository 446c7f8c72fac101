//! The components of one mount.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use logmerge_fs::FileSystem;

use super::commits::MountCommits;
use crate::attributes::KernelAttributes;
use crate::directories::KernelDirectories;
use crate::directories::moved_directories::DirectoryLocations;
use crate::files::OpenFiles;
use crate::names::KernelNames;
use crate::port::Port;

#[derive(Clone, Copy, Default)]
pub struct AdapterOptions {
    pub is_read_only: bool,
    /// Whether the kernel keeps `fcntl` locks itself.
    pub has_local_locks: bool,
    /// Whether the kernel sends a FLUSH for every handle.
    pub is_legacy_kernel: bool,
}

pub struct MountState {
    pub file_system: FileSystem,
    pub options: AdapterOptions,
    pub is_closing: AtomicBool,
    pub port: Arc<dyn Port>,
    pub files: Arc<OpenFiles>,
    pub attributes: Arc<KernelAttributes>,
    pub directories: Arc<KernelDirectories>,
    pub names: KernelNames,
    pub commits: MountCommits,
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
        let files = Arc::new(OpenFiles::new(file_system.clone(), port.clone()));
        let attributes = Arc::new(KernelAttributes::new(file_system.clone(), files.clone(), port.clone()));
        let directories = Arc::new(KernelDirectories::new(
            file_system.clone(),
            attributes.clone(),
            port.clone(),
            locations,
        ));
        let needs_flush = !options.has_local_locks || options.is_legacy_kernel;
        Self {
            is_closing: AtomicBool::new(false),
            names: KernelNames::new(
                attributes.clone(),
                directories.clone(),
                files.clone(),
                port.clone(),
                needs_flush,
            ),
            commits: MountCommits::new(file_system.clone(), files.clone(), port.clone()),
            waits_for_writebacks: AtomicBool::new(false),
            options,
            port,
            files,
            attributes,
            directories,
            file_system,
        }
    }
}
