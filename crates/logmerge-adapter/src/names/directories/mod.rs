//! Directories that another node has moved, removed or given to another owner.

mod dentry_exchange;
pub mod lookup_barrier;
pub mod move_retries;
pub mod moved_directories;
mod pruning;
mod requested_moves;
mod stale;
pub mod submounts;
mod working_directories;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use logmerge_fs::{Directory, FileSystem, InodeUse};
use parking_lot::Mutex;

use self::dentry_exchange::DentryExchange;
use self::lookup_barrier::LookupBarrier;
use self::move_retries::MoveRetries;
use self::moved_directories::DirectoryLocations;
use self::pruning::DirectoryPruner;
use self::requested_moves::RequestedMoves;
use self::stale::Retries;
use crate::handles::HandleTable;
use crate::lease::KernelTtls;
use crate::port::Port;

pub struct KernelDirectories {
    pub locations: DirectoryLocations,
    pub lookup_barrier: LookupBarrier,
    pub pruner: DirectoryPruner,
    pub retries: Arc<Retries>,
    pub streams: HandleTable<Arc<Directory>>,
    move_retries: MoveRetries,
    requested_moves: RequestedMoves,
    dentry_exchange: DentryExchange,
    /// Locked while a directory with submounts is moved away from another directory's new name.
    displacement_lock: tokio::sync::Mutex<()>,
    /// The result of the last scan, for the whole mount.
    has_found_submounts: AtomicBool,
    /// Of `start_submount_scan`.
    last_scan_time: Mutex<Option<Instant>>,
    /// Shared by the events that access this process's own mount, and so make it busy.
    pub event_lock: Arc<tokio::sync::RwLock<()>>,
    /// The kernel has the root without a lookup.
    _root_use: InodeUse,
    file_system: FileSystem,
    port: Arc<dyn Port>,
    ttls: Arc<KernelTtls>,
}

impl KernelDirectories {
    pub fn new(
        file_system: FileSystem,
        port: Arc<dyn Port>,
        ttls: Arc<KernelTtls>,
        locations: DirectoryLocations,
    ) -> Self {
        Self {
            lookup_barrier: LookupBarrier::default(),
            pruner: DirectoryPruner::new(file_system.clone(), locations.clone(), port.clone()),
            retries: Arc::default(),
            streams: HandleTable::new(),
            move_retries: MoveRetries::default(),
            requested_moves: RequestedMoves::default(),
            dentry_exchange: DentryExchange::default(),
            displacement_lock: Default::default(),
            has_found_submounts: AtomicBool::default(),
            last_scan_time: Mutex::default(),
            event_lock: Arc::default(),
            _root_use: file_system.use_inode(port.root()),
            locations,
            file_system,
            port,
            ttls,
        }
    }
}
