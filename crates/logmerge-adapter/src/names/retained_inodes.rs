//! Keeps `fstat` working after the removal of inodes that a process uses without an OPEN request.
//!
//! - A FIFO is pinned from its lookup until the kernel forgets it.
//! - A directory that this mount removes may be a working directory. If the removal deletes it, its attributes are final
//!   and are kept here. Otherwise they can still change, so it is pinned.

use logmerge_fs::{
    Attributes, Error, FileSystem, FileType, InodeNumber, InodePin, Result, UnlinkedInode, run_in_background,
};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use crate::port::Port;

/// Limits each table (I12).
const MAX_INODE_COUNT: usize = 1 << 16;

struct Fifo {
    _pin: InodePin,
    /// The kernel can drop some references and keep the inode.
    lookup_count: u64,
    /// A process had it open after the removal of its last name.
    is_open_orphan: bool,
}

enum RemovedDirectory {
    Orphan {
        _pin: InodePin,
    },
    /// A fence after `fence_count` may have discarded the removal.
    Deleted {
        attributes: Attributes,
        fence_count: u64,
    },
}

#[derive(Default)]
struct Tables {
    fifos: HashMap<InodeNumber, Fifo>,
    directories: HashMap<InodeNumber, RemovedDirectory>,
}

#[derive(Default)]
pub struct RetainedInodes(Mutex<Tables>);

impl RetainedInodes {
    /// Called for each reply that gives the kernel a reference to the FIFO of `pin`.
    pub fn add_fifo_reference(&self, pin: InodePin) {
        let fifos = &mut self.0.lock().fifos;
        if let Some(fifo) = fifos.get_mut(&pin.inode()) {
            fifo.lookup_count += 1;
        } else if fifos.len() < MAX_INODE_COUNT {
            fifos.insert(pin.inode(), Fifo { _pin: pin, lookup_count: 1, is_open_orphan: false });
        }
    }

    pub fn forget_inode(&self, inode: InodeNumber, forgotten_count: u64) {
        let Tables { fifos, directories } = &mut *self.0.lock();
        directories.remove(&inode);
        match fifos.get_mut(&inode) {
            Some(fifo) if fifo.lookup_count > forgotten_count => fifo.lookup_count -= forgotten_count,
            _ => drop(fifos.remove(&inode)),
        }
    }

    /// Unpins the FIFOs that have neither a name nor a descriptor. After a removal by another node, the kernel would forget
    /// them only under memory pressure.
    pub async fn release_unused_fifos(&self, file_system: &FileSystem, port: &dyn Port) {
        loop {
            let unlinked_fifos = run_in_background(self.list_unlinked_fifos(file_system)).await;
            // Also lets an `open` that overlapped the removal install its descriptor.
            tokio::time::sleep(file_system.environment().settings.lease).await;
            if unlinked_fifos.is_empty() {
                continue;
            }
            let Some(open_inodes) = port.list_descriptor_inodes().await else { return };
            let fifos = &mut self.0.lock().fifos;
            for inode in unlinked_fifos {
                match fifos.get_mut(&inode) {
                    Some(fifo) if open_inodes.contains(&inode) => fifo.is_open_orphan = true,
                    _ => drop(fifos.remove(&inode)),
                }
            }
        }
    }

    async fn list_unlinked_fifos(&self, file_system: &FileSystem) -> Vec<InodeNumber> {
        let inodes: Vec<_> = (self.0.lock().fifos.iter())
            .filter_map(|(inode, fifo)| (!fifo.is_open_orphan).then_some(*inode))
            .collect();
        let mut unlinked_fifos = Vec::new();
        for inode in inodes {
            let result = file_system.get_attributes(inode).await;
            if result
                .map_or_else(|error| error.errno() == libc::ESTALE, |attributes| attributes.link_count == 0)
            {
                unlinked_fifos.push(inode);
            }
            tokio::task::consume_budget().await;
        }
        unlinked_fifos
    }

    /// Called before the reply to a MKNOD, a LINK or the LOOKUP of an alias.
    pub async fn retain_if_fifo(&self, file_system: &FileSystem, attributes: &Attributes) {
        if attributes.file_type == FileType::Fifo
            && let Ok(pin) = Box::pin(file_system.pin_inode(attributes.inode)).await
        {
            self.add_fifo_reference(pin);
        }
    }

    /// Called after a removal that started at `fence_count`. `cached_directory` is the kernel's directory of that name.
    pub async fn retain_if_directory(
        &self,
        file_system: &FileSystem,
        unlinked: UnlinkedInode,
        cached_directory: Option<InodeNumber>,
        fence_count: u64,
    ) {
        let UnlinkedInode { attributes, is_deleted } = unlinked;
        // The kernel may never send a FORGET for another directory.
        if cached_directory != Some(attributes.inode) {
            return;
        }
        let directory = if is_deleted {
            RemovedDirectory::Deleted { attributes, fence_count }
        } else {
            let Ok(pin) = Box::pin(file_system.pin_inode(attributes.inode)).await else { return };
            RemovedDirectory::Orphan { _pin: pin }
        };
        let directories = &mut self.0.lock().directories;
        if directories.len() < MAX_INODE_COUNT {
            directories.insert(attributes.inode, directory);
        }
    }

    /// Returns the final attributes of `inode` if `error` is due to its deletion by this mount, and otherwise `error`.
    pub fn find_deleted_directory(
        &self,
        file_system: &FileSystem,
        inode: InodeNumber,
        error: Error,
    ) -> Result<Attributes> {
        match self.0.lock().directories.get(&inode) {
            Some(&RemovedDirectory::Deleted { attributes, fence_count })
                if error.errno() == libc::ESTALE && fence_count == file_system.fence_count() =>
            {
                Ok(attributes)
            }
            _ => Err(error),
        }
    }
}
