//! MKDIR and MKNOD, and the options of every new file.

use std::ffi::OsStr;

use logmerge_fs::{Attributes, CreateOptions, FileSystem, FileType, InodeNumber, Result};

use super::KernelNames;
use super::resolved_names::ResolvedName;
use crate::linux::process::ThreadStatus;

impl KernelNames {
    pub async fn create_directory(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        options: CreateOptions,
    ) -> Result<Attributes> {
        let attributes @ Attributes { inode, .. } = caller.mkdir(parent, name, options).await?;
        // overlayfs renames a new directory without a lookup.
        self.resolved_names.record_cached_name((parent, name), ResolvedName::Directory(inode));
        self.directories.locations.record_lookup(
            caller.caller().id,
            inode,
            parent,
            name,
            Some(caller.use_inode(inode)),
        );
        Ok(attributes)
    }

    pub async fn create_node(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        file_type: FileType,
        device: u32,
        options: CreateOptions,
    ) -> Result<Attributes> {
        let options = self.build_file_options(caller, parent, options).await?;
        let attributes = caller.mknod(parent, name, file_type, device.into(), options).await?;
        self.retained_inodes.retain_if_fifo(caller, &attributes).await;
        Ok(attributes)
    }

    /// A file that inherits a group that its creator is not in must not be setgid. Before Linux 6.0 the kernel
    /// leaves that rule to the file system.
    pub(super) async fn build_file_options(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        mut options: CreateOptions,
    ) -> Result<CreateOptions> {
        self.directories.yield_to_dentry_moves(caller.caller().id, [parent; 2]);
        let setgid_bits = libc::S_ISGID | libc::S_IXGRP;
        if options.permissions & setgid_bits == setgid_bits && caller.caller().uid != 0 {
            let directory = caller.get_attributes(parent).await?;
            if directory.permissions & libc::S_ISGID != 0
                && !ThreadStatus::read(caller.caller().id).is_in_group(directory.gid)
            {
                options.permissions &= !libc::S_ISGID;
            }
        }
        Ok(options)
    }
}
