//! Maps each FUSE request to an operation and a reply.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Instant;

use fuser::*;
use logmerge_adapter::RequestKind::{
    Background, Interruptible, Mutation, Ordinary, Removal, Uninterruptible, Unrestricted,
};
use logmerge_adapter::port::{self, LOCK_XATTR_NAME, OpenMode, SeekTarget, WriteRequest};
use logmerge_adapter::{Context, LockChange, RESUME_XATTR_NAME, WaitingChange};
use logmerge_fs::{Bytes, Error, FileLock, InodeNumber, RenameMode, XattrMode};
use tokio_util::sync::CancellationToken;

use super::RequestHandler;
use super::replies::*;
use crate::linux::convert::{
    from_fuse_file_type, from_fuse_handle, to_attribute_changes, to_create_options, to_owner, to_posix_lock,
};
use crate::linux::request_buffer::RequestBuffer;
use crate::mount_process::{PROCESS_XATTR_NAME, describe_own_process};
use crate::own_mount::send_alias_directory;
use crate::session::negotiate::negotiate_features;

impl RequestHandler {
    /// Called for a request other than a WRITE, whose sender holds the kernel's lock of the inode. Keep the second part while it waits.
    fn record_inode_lock(&self, node_id: INodeNo) -> (InodeNumber, Option<WaitingChange>) {
        let inode = self.to_inode(node_id);
        (inode, self.state.files.caches.confirm_earlier_requests(inode))
    }

    fn forget_inodes(&self, lookup_counts: impl IntoIterator<Item = (INodeNo, u64)>) {
        let running_request = self.port.threads.begin_request(0);
        for (node_id, lookup_count) in lookup_counts {
            self.state.forget_inode(self.to_inode(node_id), lookup_count);
        }
        self.port.threads.finish_request(running_request, Instant::now());
    }

    fn remove_entry(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        is_directory: bool,
        reply: ReplyEmpty,
    ) {
        let (parent, name) = (self.to_inode(parent), name.to_owned());
        self.respond(Removal, request, reply, send_empty, |context| async move {
            context.remove_entry(&context.caller, parent, &name, is_directory).await
        });
    }

    fn change_lock(
        &self,
        request: &Request,
        handle: FileHandle,
        lock: FileLock,
        lock_type: LockType,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let signal = CancellationToken::new();
        let change = match lock_type {
            LockType::Unlock => LockChange::Unlock,
            _ if waits => LockChange::Lock(signal.clone()),
            _ => LockChange::TryLock,
        };
        self.respond(Interruptible(signal), request, reply, send_empty, |context| async move {
            context.change_lock(from_fuse_handle(handle), lock, change).await
        });
    }
}

impl Filesystem for RequestHandler {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Linux 6.16 has this version.
        self.state.waits_for_writebacks.store(config.kernel_abi() >= Version(7, 44), Ordering::Relaxed);
        // If this process is killed during a blocked expiry, the watchdog must be able to take over the request that blocks it.
        let can_expire =
            config.capabilities().contains(InitFlags::FUSE_HAS_EXPIRE_ONLY | InitFlags::FUSE_HAS_RESEND);
        self.port.can_expire_entries.store(can_expire && !self.port.options.legacy_kernel, Ordering::Relaxed);
        let features = negotiate_features(&self.port.options, config)?;
        self.state.files.set_direct_io_mmap(features.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP));
        Ok(())
    }

    fn destroy(&self) {
        self.device_commits.session_end.cancel();
        // `fuser` also calls this when a session is dropped, which may be on a thread of the runtime.
        let _runtime_guard = self.runtime.enter();
        futures::executor::block_on(self.state.commits.commit_before_unmount());
        self.device_commits.stop();
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        self.interrupt_request(request_id)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (parent, name) = (self.to_inode(parent), name.to_owned());
        if self.port.own_mount.is_alias_directory_lookup(request.pid(), parent, &name) {
            return send_alias_directory(reply);
        }
        // After an error, the kernel would unhash the dentry and detach the mounts below it.
        self.respond(Unrestricted, request, reply, send_lookup, |context| async move {
            context.lookup_entry(&context.caller, parent, &name).await
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookup_count: u64) {
        self.forget_inodes([(inode, lookup_count)]);
    }

    fn batch_forget(&self, _: &Request, nodes: &[Forget]) {
        self.forget_inodes(nodes.iter().map(|node| (node.ino(), node.nlookup())));
    }

    /// `ENOSYS` makes the kernel use GETATTR from now on. The default method also logs a warning.
    fn statx(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx) {
        reply.error(Errno::ENOSYS);
    }

    /// Every `isatty` arrives here.
    fn ioctl(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: IoctlFlags,
        _: u32,
        _: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }

    fn getattr(&self, request: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        let inode = self.to_inode(inode);
        self.respond(Ordinary, request, reply, send_attributes, |context| async move {
            context.get_attributes(inode, handle.map(from_fuse_handle)).await
        });
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        clear_setid: bool,
        reply: ReplyAttr,
    ) {
        let (inode, lock_holder) = self.record_inode_lock(inode);
        let changes = to_attribute_changes(changes, clear_setid);
        self.respond(Mutation, request, reply, send_assignment, |context| async move {
            let _lock_holder = lock_holder;
            context
                .change_attributes(
                    &context.caller,
                    context.request_id,
                    inode,
                    handle.map(from_fuse_handle),
                    changes,
                )
                .await
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        let inode = self.to_inode(inode);
        self.respond(Ordinary, request, reply, send_slices, |context| async move {
            Ok(vec![context.caller.read_link(inode).await?.into_os_string().into_vec().into()])
        });
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        file_type: FileType,
        mode: Mode,
        umask: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (parent, name) = (self.to_inode(parent), name.to_owned());
        let (file_type, options) = (from_fuse_file_type(file_type), to_create_options(mode, umask, owner));
        self.respond(Mutation, request, reply, send_entry, |context| async move {
            context.create_node(&context.caller, (parent, &name), file_type, device, options).await
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (parent, name) = (self.to_inode(parent), name.to_owned());
        self.respond(Mutation, request, reply, send_entry, |context| async move {
            context
                .create_directory(&context.caller, (parent, &name), to_create_options(mode, umask, owner))
                .await
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, false, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, true, reply);
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (parent, name, target) = (self.to_inode(parent), name.to_owned(), target.to_owned());
        self.respond(Mutation, request, reply, send_entry, |context| async move {
            context.create_symlink(&context.caller, (parent, &name), &target, to_owner(owner)).await
        });
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _whiteout_owner: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            // Without `RENAME_WHITEOUT`, overlayfs refuses an upper layer on this mount.
            _ => return reply.error(Errno::EINVAL),
        };
        let (from, to) =
            ((self.to_inode(parent), name.to_owned()), (self.to_inode(new_parent), new_name.to_owned()));
        self.respond(Removal, request, reply, send_empty, |context| async move {
            context.rename_entry(&context.caller, from, to, mode).await
        });
    }

    fn link(&self, request: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (inode, lock_holder) = self.record_inode_lock(inode);
        let (parent, name) = (self.to_inode(parent), name.to_owned());
        self.respond(Mutation, request, reply, send_link, |context| async move {
            let _lock_holder = lock_holder;
            context.link_inode(&context.caller, context.request_id, inode, (parent, &name)).await
        });
    }

    fn open(
        &self,
        request: &Request,
        inode: INodeNo,
        flags: OpenFlags,
        _clear_setid: bool,
        reply: ReplyOpen,
    ) {
        let inode = self.to_inode(inode);
        let is_mutation = flags.acc_mode() != OpenAccMode::O_RDONLY || flags.0 & libc::O_TRUNC != 0;
        let kind = if is_mutation { Mutation } else { Ordinary };
        self.respond(kind, request, reply, send_opened, |context| async move {
            context.open_file(&context.caller, inode, port::OpenFlags(flags.0)).await
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        clear_setid: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (parent, name) = (self.to_inode(parent), name.to_owned());
        let options = to_create_options(mode, umask, owner);
        self.respond(Mutation, request, reply, send_created, |context| async move {
            context
                .create_file(&context.caller, (parent, &name), options, port::OpenFlags(flags.0), clear_setid)
                .await
        });
    }

    fn tmpfile(
        &self,
        request: &Request,
        parent: INodeNo,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _clear_setid: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (parent, options) = (self.to_inode(parent), to_create_options(mode, umask, owner));
        self.respond(Mutation, request, reply, send_created, |context| async move {
            context.create_unnamed_file(&context.caller, parent, options, port::OpenFlags(flags.0)).await
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        lock_owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // Only a direct read names a lock owner.
        if lock_owner.is_some() {
            return self.respond(Ordinary, request, reply, send_direct_read, |context| async move {
                context.read_file(from_fuse_handle(handle), offset, length).await
            });
        }
        self.respond(Background, request, reply, send_duplicate, |context| async move {
            context.fill_pages(from_fuse_handle(handle), offset, length).await
        });
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (length, data) = (data.len() as u32, Bytes::copy_from_slice(data));
        let write = WriteRequest {
            handle: from_fuse_handle(handle),
            offset,
            data,
            open_flags: flags.0,
            // Only a write that bypasses the page cache names a lock owner.
            is_buffered: !write_flags.contains(WriteFlags::FUSE_WRITE_LOCKOWNER),
            clears_setid: write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID),
        };
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return self.respond(Uninterruptible, request, reply, send_written, |context| async move {
                context.files.write_pages_back(&context.caller, write).await?;
                context.load.recorder.record_write(context.caller.caller(), length as usize);
                Ok((length, ()))
            });
        }
        let inode = self.to_inode(inode);
        self.respond(Mutation, request, reply, send_written, |context| async move {
            let guard = context.write_file(inode, write).await?;
            context.load.recorder.record_write(context.caller.caller(), length as usize);
            Ok((length, guard))
        });
    }

    fn flush(&self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        let owner = logmerge_fs::LockOwner::Posix(owner.0);
        // The locks of a killed process must be released too.
        self.respond(Uninterruptible, request, reply, send_empty, |context| async move {
            context.files.flush_file(&context.caller, from_fuse_handle(handle), owner).await
        });
    }

    fn release(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        self.respond(Uninterruptible, request, reply, send_empty, |context| {
            context.release_file(from_fuse_handle(handle))
        });
    }

    fn fsync(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _data_only: bool,
        reply: ReplyEmpty,
    ) {
        let (_, lock_holder) = self.record_inode_lock(inode);
        // The kernel thread of an AIO `fsync` may be outside this process's PID namespace.
        let kind = if self.state.is_closing.load(Ordering::SeqCst) { Ordinary } else { Unrestricted };
        self.respond(kind, request, reply, send_empty, |context| async move {
            let _lock_holder = lock_holder;
            context.files.sync_file(&context.caller, from_fuse_handle(handle)).await
        });
    }

    fn fsyncdir(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _data_only: bool,
        reply: ReplyEmpty,
    ) {
        let inode = self.to_inode(inode);
        self.respond(Ordinary, request, reply, send_empty, |context| async move {
            context.sync_directory(inode, from_fuse_handle(handle)).await
        });
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        // `OwnMount::drop_unused_dentries` must not consume the report of a lost change.
        if self.port.own_mount.is_own_thread(request.pid()) {
            return reply.ok();
        }
        self.respond(Unrestricted, request, reply, send_empty, |context| async move {
            context.sync_file_system().await
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (_, lock_holder) = self.record_inode_lock(inode);
        self.respond(Mutation, request, reply, send_empty, |context| async move {
            let _lock_holder = lock_holder;
            context
                .files
                .allocate_range(&context.caller, from_fuse_handle(handle), offset, length, mode.bits())
                .await
        });
    }

    fn lseek(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let (_, lock_holder) = self.record_inode_lock(inode);
        let target = if whence == Whence::Data { SeekTarget::Data } else { SeekTarget::Hole };
        self.respond(Ordinary, request, reply, send_offset, |context| async move {
            let _lock_holder = lock_holder;
            context.files.seek_file(&context.caller, from_fuse_handle(handle), offset, target).await
        });
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let inode = self.to_inode(inode);
        self.respond(Ordinary, request, reply, send_opened, |context| async move {
            Ok((context.open_directory(&context.caller, inode).await?, OpenMode::default()))
        });
    }

    fn readdir(&self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory) {
        let capacity_bytes = reply.remaining_capacity();
        self.respond(Ordinary, request, reply, send_listing, |context| async move {
            context.read_directory(&context.caller, from_fuse_handle(handle), offset, capacity_bytes).await
        });
    }

    fn releasedir(&self, request: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.respond(Uninterruptible, request, reply, send_empty, |context| async move {
            Ok(context.directories.streams.remove(from_fuse_handle(handle)))
        });
    }

    fn statfs(&self, request: &Request, inode: INodeNo, reply: ReplyStatfs) {
        let inode = self.to_inode(inode);
        let timeout = self.state.file_system.environment().settings.lease / 4;
        if self.port.threads.barrier.block_thread(
            request.pid(),
            Some(RequestBuffer::from_request(request)),
            timeout,
        ) {
            return reply.error(Errno::EAGAIN);
        }
        self.respond(Ordinary, request, reply, send_usage, |context| async move {
            context.report_usage(inode).await
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _position: u32,
        clears_setgid: bool,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ if flags.is_empty() => XattrMode::CreateOrReplace,
            _ => return reply.error(Errno::EINVAL),
        };
        let (name, value) = (name.to_owned(), value.to_owned());
        if name == RESUME_XATTR_NAME {
            let resume = |context: Context| async move { context.resume_uids(&value) };
            return self.respond(Unrestricted, request, reply, send_empty, resume);
        }
        let (inode, lock_holder) = self.record_inode_lock(inode);
        self.respond(Mutation, request, reply, send_empty, |context| async move {
            let _lock_holder = lock_holder;
            match logmerge_fs::AclKind::from_xattr_name(&name) {
                Some(kind) => context.caller.set_acl(inode, kind, &value, clears_setgid).await,
                None => context.caller.set_xattr(inode, &name, &value, mode).await,
            }
        });
    }

    fn getxattr(&self, request: &Request, inode: INodeNo, name: &OsStr, capacity: u32, reply: ReplyXattr) {
        let (inode, name) = (self.to_inode(inode), name.to_owned());
        self.respond(Ordinary, request, reply, send_xattr, |context| async move {
            if name == PROCESS_XATTR_NAME && inode == context.port.root() {
                return Ok((
                    capacity,
                    describe_own_process().ok_or(Error::from_errno(libc::ENODATA))?.into(),
                ));
            }
            Ok((capacity, context.get_xattr(inode, &name).await?))
        });
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, capacity: u32, reply: ReplyXattr) {
        let inode = self.to_inode(inode);
        self.respond(Ordinary, request, reply, send_xattr, |context| async move {
            Ok((capacity, context.list_xattrs(inode).await?))
        });
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if name == LOCK_XATTR_NAME {
            self.state.files.caches.handle_lock_request(self.to_inode(inode));
            return reply.error(Errno::EOPNOTSUPP);
        }
        let name = name.to_owned();
        let (inode, lock_holder) = self.record_inode_lock(inode);
        self.respond(Mutation, request, reply, send_empty, |context| async move {
            let _lock_holder = lock_holder;
            context.remove_xattr(&context.caller, inode, &name).await
        });
    }

    fn getlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first_byte: u64,
        last_byte: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let lock = to_posix_lock(owner, first_byte, last_byte, lock_type);
        self.respond(Ordinary, request, reply, send_conflict, |context| async move {
            let handle = from_fuse_handle(handle);
            let lock = Box::pin(context.files.resolve_lock(&context.caller, handle, lock)).await?;
            let file = context.files.get_file(&context.caller, handle)?;
            match lock_type {
                LockType::Unlock => file.find_own_lock(lock).await,
                _ => file.test_lock(lock).await,
            }
        });
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first_byte: u64,
        last_byte: u64,
        lock_type: LockType,
        process_id: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = FileLock { process_id, ..to_posix_lock(owner, first_byte, last_byte, lock_type) };
        self.change_lock(request, handle, lock, lock_type, waits, reply);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: LockOwner,
        lock_type: LockType,
        process_id: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        // The kernel's owner derives from an address, which a new file can reuse before RELEASE arrives.
        let lock =
            FileLock::for_whole_file(logmerge_fs::LockOwner::Flock(handle.0), lock_type == LockType::Write);
        self.change_lock(request, handle, FileLock { process_id, ..lock }, lock_type, waits, reply);
    }
}
