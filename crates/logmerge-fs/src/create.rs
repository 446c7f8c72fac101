//! Operations that add a name or an inode.
//!
//! None of them writes the parent's inode, so any number of clients create in one directory in parallel.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, Key};

use crate::error::ensure;
use crate::inode::{Entry, Inode};
use crate::{Attributes, CreateOptions, Error, File, FileSystem, FileType, MAX_SYMLINK_BYTES, Owner, Result};

impl File {
    /// Like [`File::new`]. The handle fails if `creation` is lost.
    fn with_creation(
        file_system: &FileSystem,
        inode: InodeNumber,
        creation: Option<logmerge_client::TransactionHandle>,
    ) -> Self {
        let file = Self::new(file_system, inode);
        if let Some(transaction) = creation {
            file.description.status.record_change(transaction);
        }
        file
    }
}

impl FileSystem {
    /// Creates and opens a regular file, as `O_CREAT | O_EXCL` does.
    pub async fn create(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        options: impl Into<CreateOptions>,
    ) -> Result<(File, Attributes)> {
        let (key, options) = (Entry::build_key(parent, name.as_ref())?, options.into());
        let create = |operation: &mut Operation<'_>| {
            let mut inode = self.link_new_inode(operation, parent, &key, FileType::Regular, options)?;
            operation.open_inode(inode.number)?;
            inode.store(operation)?;
            Ok((inode.to_attributes(), operation.get_transaction()))
        };
        let (attributes, creation) = self.run_change(&[parent], create).await?;
        Ok((File::with_creation(self, attributes.inode, Some(creation)), attributes))
    }

    /// Atomically opens a regular file or creates it, and returns whether it was created. Fails with `EISDIR` if
    /// the name is a directory, and with `EEXIST` if it is of any other type.
    pub async fn open_or_create(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        options: impl Into<CreateOptions>,
    ) -> Result<(File, Attributes, bool)> {
        self.open_or_create_with_access(parent, name.as_ref(), options.into(), 0).await
    }

    /// Like [`open_or_create`](Self::open_or_create). A mount's caller needs `access`, a union of `R_OK` and `W_OK`, to an existing file.
    pub async fn open_or_create_with_access(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        options: CreateOptions,
        access: u32,
    ) -> Result<(File, Attributes, bool)> {
        let key = Entry::build_key(parent, name)?;
        let open_or_create = |operation: &mut Operation<'_>| {
            Entry::declare_change(operation, parent, &key);
            let existing = Entry::find(operation, &key, LockMode::Exclusive)?;
            let inode = if let Some(entry) = existing {
                ensure(!entry.is_directory(), libc::EISDIR)?;
                ensure(entry.file_type == FileType::Regular, libc::EEXIST)?;
                let inode = Inode::load(operation, entry.inode, LockMode::Shared)?;
                self.check_open(operation, &inode, access)?;
                inode
            } else {
                let mut inode = self.link_new_inode(operation, parent, &key, FileType::Regular, options)?;
                inode.store(operation)?;
                inode
            };
            operation.open_inode(inode.number)?;
            Ok((inode.to_attributes(), existing.is_none().then(|| operation.get_transaction())))
        };
        let (attributes, creation) = self.run_change(&[parent], open_or_create).await?;
        let is_created = creation.is_some();
        Ok((File::with_creation(self, attributes.inode, creation), attributes, is_created))
    }

    /// `O_TMPFILE`: creates and opens a file without a name. [`link`](Self::link) can give it one.
    pub async fn create_unnamed(
        &self,
        parent: InodeNumber,
        options: impl Into<CreateOptions>,
    ) -> Result<(File, Attributes)> {
        let options = options.into();
        let create = |operation: &mut Operation<'_>| {
            let directory = Inode::load_directory(operation, parent)?;
            self.check_entry_change(operation, &directory)?;
            let mut inode = self.allocate_inode(operation, &directory, FileType::Regular, options)?;
            inode.value.link_count = 0;
            inode.value.flags |= InodeValue::LINKABLE;
            inode.store(operation)?;
            operation.open_inode(inode.number)?;
            operation.watch_openers(inode.number)?;
            Ok((inode.to_attributes(), operation.get_transaction()))
        };
        let (attributes, creation) = self.run_change(&[], create).await?;
        self.shared.orphans.track_inode(attributes.inode);
        Ok((File::with_creation(self, attributes.inode, Some(creation)), attributes))
    }

    /// Creates the directory `name` in `parent`. Fails with `EEXIST` if the name exists.
    pub async fn mkdir(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        options: impl Into<CreateOptions>,
    ) -> Result<Attributes> {
        self.create_node(parent, name.as_ref(), FileType::Directory, options.into(), |_, inode| {
            inode.value.parent_or_device = parent.0;
            Ok(())
        })
        .await
    }

    /// Creates an empty regular file, a FIFO, a socket or a device. `device` applies only to devices.
    pub async fn mknod(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        file_type: FileType,
        device: u64,
        options: impl Into<CreateOptions>,
    ) -> Result<Attributes> {
        ensure(!matches!(file_type, FileType::Directory | FileType::Symlink), libc::EINVAL)?;
        self.create_node(parent, name.as_ref(), file_type, options.into(), |_, inode| {
            if file_type.is_device() {
                inode.value.parent_or_device = device;
            }
            Ok(())
        })
        .await
    }

    /// Creates a symlink. `owner: None` is [`Options::owner`](crate::Options::owner).
    pub async fn symlink(
        &self,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
        target: impl AsRef<Path>,
        owner: Option<Owner>,
    ) -> Result<Attributes> {
        let target = target.as_ref().as_os_str().as_bytes();
        ensure(!target.is_empty(), libc::ENOENT)?;
        ensure(target.len() <= MAX_SYMLINK_BYTES, libc::ENAMETOOLONG)?;
        ensure(!target.contains(&0), libc::EINVAL)?;
        let options = CreateOptions { permissions: 0o777, umask: 0, owner };
        self.create_node(parent, name.as_ref(), FileType::Symlink, options, |operation, inode| {
            inode.value.size_bytes = target.len() as u64;
            Ok(operation.put(Key::for_symlink(inode.number), Bytes::copy_from_slice(target))?)
        })
        .await
    }

    /// Adds a hard link to `inode`.
    pub async fn link(
        &self,
        inode: InodeNumber,
        parent: InodeNumber,
        name: impl AsRef<OsStr>,
    ) -> Result<Attributes> {
        let key = Entry::build_key(parent, name.as_ref())?;
        let link = |operation: &mut Operation<'_>| {
            operation.declare_read(&Key::for_inode(inode), LockMode::Exclusive);
            let directory = self.prepare_new_entry(operation, parent, &key)?;
            let mut inode = Inode::load(operation, inode, LockMode::Exclusive)?;
            ensure(!inode.is_directory(), libc::EPERM)?;
            ensure(inode.value.link_count > 0 || inode.has_flag(InodeValue::LINKABLE), libc::ENOENT)?;
            inode.update_project_for_link(operation, &directory)?;
            inode.value.link_count =
                inode.value.link_count.checked_add(1).ok_or(Error::from_errno(libc::EMLINK))?;
            inode.value.flags &= !InodeValue::LINKABLE;
            inode.update_ctime(operation);
            inode.store(operation)?;
            inode.to_entry().store(operation, &key)?;
            Ok(inode.to_attributes())
        };
        self.shared.losses.report_failed_writeback(inode)?;
        self.run_change(&[parent, inode], link).await
    }

    async fn create_node(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        file_type: FileType,
        options: CreateOptions,
        initialize: impl Fn(&mut Operation<'_>, &mut Inode) -> Result<()>,
    ) -> Result<Attributes> {
        let key = Entry::build_key(parent, name)?;
        self.run_change(&[parent], |operation| {
            let mut inode = self.link_new_inode(operation, parent, &key, file_type, options)?;
            initialize(operation, &mut inode)?;
            inode.store(operation)?;
            Ok(inode.to_attributes())
        })
        .await
    }

    /// Checks that the caller may add the entry `key`, and returns its directory.
    pub(crate) fn prepare_new_entry(
        &self,
        operation: &mut Operation<'_>,
        parent: InodeNumber,
        key: &Key,
    ) -> Result<Inode> {
        Entry::declare_change(operation, parent, key);
        let directory = Inode::load_directory(operation, parent)?;
        ensure(Entry::find(operation, key, LockMode::Exclusive)?.is_none(), libc::EEXIST)?;
        self.check_entry_change(operation, &directory)?;
        operation.touch_directory(parent)?;
        Ok(directory)
    }

    /// Writes the entry `key` for a new inode, which the caller stores.
    pub(crate) fn link_new_inode(
        &self,
        operation: &mut Operation<'_>,
        parent: InodeNumber,
        key: &Key,
        file_type: FileType,
        options: CreateOptions,
    ) -> Result<Inode> {
        let directory = self.prepare_new_entry(operation, parent, key)?;
        let inode = self.allocate_inode(operation, &directory, file_type, options)?;
        inode.to_entry().store(operation, key)?;
        Ok(inode)
    }

    fn allocate_inode(
        &self,
        operation: &mut Operation<'_>,
        directory: &Inode,
        file_type: FileType,
        CreateOptions { mut permissions, umask, owner }: CreateOptions,
    ) -> Result<Inode> {
        let mut owner = owner.unwrap_or(self.shared.default_owner);
        if directory.value.mode & libc::S_ISGID != 0 {
            owner.gid = directory.value.gid;
            if file_type == FileType::Directory {
                permissions |= libc::S_ISGID;
            }
        }
        let number = operation.allocate_inode()?;
        self.shared.get_kernel().inspect(|kernel| kernel.record_new_inode(self.caller.id, number));
        let mut inode = Inode::new(operation, number, file_type, permissions, owner);
        inode.value.set_project_id(directory.get_child_project_id());
        // A file that inherits a group that its creator is not in must not be setgid.
        let setgid_bits = libc::S_ISGID | libc::S_IXGRP;
        if !inode.is_directory()
            && permissions & setgid_bits == setgid_bits
            && directory.value.mode & libc::S_ISGID != 0
            && !self.may_keep_setgid(directory, owner.gid)
        {
            inode.value.mode &= !libc::S_ISGID;
        }
        inode.inherit_acls(operation, directory, umask).map(|()| inode)
    }
}
