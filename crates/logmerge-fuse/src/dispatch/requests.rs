//! Maps each FUSE request to an operation and a reply.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use fuser::*;
use logmerge_fs::{Bytes, Error, FileLock, InodeNumber, RenameMode, XattrMode};
use tokio_util::sync::CancellationToken;

use crate::dispatch::replies::*;
use crate::dispatch::{Adapter, SignalPolicy};
use crate::files::WriteRequest;
use crate::linux::convert::{
    from_fuse_file_type, to_attribute_changes, to_create_options, to_owner, to_posix_lock,
};
use crate::names::resolved_names::ResolvedName;
use crate::own_mount::{ALIAS_DIRECTORY, send_alias_directory};

fn to_inode(inode: INodeNo) -> InodeNumber {
    InodeNumber(inode.0)
}

impl Adapter {
    fn remove_entry(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        is_directory: bool,
        reply: ReplyEmpty,
    ) {
        let name = name.to_owned();
        self.respond(request, reply, send_empty, |context| async move {
            context.remove_entry(to_inode(parent), &name, is_directory).await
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
        let policy = SignalPolicy::Notify(signal.clone());
        self.respond_with_policy(policy, request, reply, send_empty, |context| async move {
            let file = context.state.files.get_file(&context.file_system, handle)?;
            match lock_type {
                LockType::Unlock => return file.unlock(lock).await,
                _ if waits => file.lock(lock, signal.cancelled()).await?,
                _ => file.try_lock(lock).await?.then_some(()).ok_or(Error::from_errno(libc::EAGAIN))?,
            }
            context.state.files.prepare_appends(handle, context.thread_id()).await
        });
    }
}

impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.0.negotiate_features(config)
    }

    fn destroy(&self) {
        // `fuser` also calls this when a session is dropped, which may be on a thread of the runtime.
        let _runtime_guard = self.0.runtime.enter();
        futures::executor::block_on(self.0.commit_before_unmount());
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        self.0.interrupt_request(request_id)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if self.0.is_alias_directory_lookup(request.pid(), to_inode(parent), name) {
            return send_alias_directory(reply);
        }
        let name = name.to_owned();
        let (state, thread_id, request_id) = (self.0.clone(), request.pid(), request.request_id());
        let send = move |reply, (attributes, _guard)| {
            let generation = state.directory_locations.get_generation(&attributes);
            state.metadata_cache.send_entry(thread_id, request_id, reply, &attributes, generation)
        };
        // No caller is refused, since the kernel would unhash the dentry and detach the mounts below it.
        self.begin_synchronous_request(request);
        self.respond_with_policy(SignalPolicy::AbortIfFatal, request, reply, send, |context| async move {
            let (attributes, guard) = context.lookup_entry(to_inode(parent), &name).await?;
            Ok((context.protect_link_count(attributes, true).await, guard))
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookup_count: u64) {
        if to_inode(inode) == ALIAS_DIRECTORY {
            return self.0.cache_alias_directory();
        }
        self.0.retained_inodes.forget_inode(to_inode(inode), lookup_count);
        self.0.directory_locations.forget_inode(to_inode(inode), lookup_count);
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
        _command: u32,
        _input: &[u8],
        _output_bytes: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }

    /// With a `handle`, the caller is `lseek` or a cached read, and uses the kernel's size instead of the reply's.
    fn getattr(&self, request: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        let (cache, thread_id, request_id) =
            (self.0.metadata_cache.clone(), request.pid(), request.request_id());
        let send = move |reply, attributes| cache.send_attributes(thread_id, request_id, reply, &attributes);
        self.respond(request, reply, send_unless_answered(send_guarded(send)), |context| async move {
            if let Some(handle) = handle {
                return Box::pin(context.send_true_size(to_inode(inode), handle)).await.map(|()| None);
            }
            let (attributes, guard) = context.get_attributes(to_inode(inode)).await?;
            Ok(Some((context.protect_link_count(attributes, true).await, guard)))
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
        let changes = to_attribute_changes(changes, clear_setid);
        self.respond_under_inode_lock(
            request,
            inode,
            reply,
            send_unless_answered(send_guarded(send_attributes)),
            |context| async move { context.change_attributes(to_inode(inode), handle, changes).await },
        );
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        self.respond(request, reply, send_slices, |context| async move {
            Ok(vec![context.file_system.read_link(to_inode(inode)).await?.into_os_string().into_vec().into()])
        });
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        file_type: FileType,
        mode: Mode,
        _umask: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (parent, name, file_type) = (to_inode(parent), name.to_owned(), from_fuse_file_type(file_type));
        self.respond(request, reply, send_entry, |context| async move {
            let options = context.build_file_options(parent, mode, owner).await?;
            let attributes =
                context.file_system.mknod(parent, name, file_type, device.into(), options).await?;
            context.retain_if_fifo(&attributes).await;
            Ok(attributes)
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let name = name.to_owned();
        self.respond(request, reply, send_entry, |context| async move {
            let attributes =
                context.file_system.mkdir(to_inode(parent), &name, to_create_options(mode, owner)).await?;
            // overlayfs renames a new directory without a lookup.
            context
                .state
                .resolved_names
                .record_cached_name((to_inode(parent), &name), ResolvedName::Directory(attributes.inode));
            context.state.directory_locations.record_lookup(
                context.thread_id(),
                attributes.inode,
                to_inode(parent),
                &name,
                Some(context.file_system.use_inode(attributes.inode)),
            );
            Ok(attributes)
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
        let (name, target) = (name.to_owned(), target.to_owned());
        self.respond(request, reply, send_entry, |context| async move {
            context.file_system.symlink(to_inode(parent), name, target, Some(to_owner(owner))).await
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
        whiteout_owner: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (flags, whiteout_owner) = (flags - RenameFlags::RENAME_WHITEOUT, whiteout_owner.map(to_owner));
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return reply.error(Errno::EINVAL),
        };
        let (from, to) = ((to_inode(parent), name.to_owned()), (to_inode(new_parent), new_name.to_owned()));
        self.respond(request, reply, send_empty, |context| async move {
            context.rename_entry(from, to, mode, whiteout_owner).await
        });
    }

    fn link(&self, request: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name.to_owned();
        self.respond_under_inode_lock(
            request,
            inode,
            reply,
            send_unless_answered(send_guarded(send_entry)),
            |context| async move { context.link_inode(to_inode(inode), to_inode(parent), &name).await },
        );
    }

    fn open(
        &self,
        request: &Request,
        inode: INodeNo,
        flags: OpenFlags,
        _clear_setid: bool,
        reply: ReplyOpen,
    ) {
        self.respond(request, reply, send_opened, |context| async move {
            context.open_file(to_inode(inode), flags).await
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        clear_setid: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let name = name.to_owned();
        let (cache, thread_id, request_id) =
            (self.0.metadata_cache.clone(), request.pid(), request.request_id());
        let send = move |reply, (attributes, opened)| {
            cache.send_created(thread_id, request_id, reply, &attributes, opened)
        };
        self.respond(request, reply, send_guarded(send), |context| async move {
            let options = context.build_file_options(to_inode(parent), mode, owner).await?;
            let created = context.create_file(to_inode(parent), &name, options, flags, clear_setid).await?;
            context.state.permissions.record_reply(&created.0);
            context
                .state
                .resolved_names
                .record_cached_name((to_inode(parent), &name), ResolvedName::File(created.0.inode));
            Ok(((context.protect_link_count(created.0, false).await, created.1), created.2))
        });
    }

    fn tmpfile(
        &self,
        request: &Request,
        parent: INodeNo,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _clear_setid: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.respond(request, reply, send_guarded(send_created), |context| async move {
            let options = context.build_file_options(to_inode(parent), mode, owner).await?;
            let (file, attributes) = context.file_system.create_unnamed(to_inode(parent), options).await?;
            context.state.permissions.record_reply(&attributes);
            let (attributes, mut opened, change) = context
                .state
                .files
                .open_created_file(&context.file_system, (file, attributes), flags)
                .await?;
            context.finish_open(&mut opened);
            Ok(((attributes, opened), change))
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
            return self.respond(request, reply, send_slices, |context| async move {
                context.state.files.read_file(&context.file_system, handle, offset, length as usize).await
            });
        }
        let (request_id, send) = (request.request_id(), send_unless_answered(send_slices));
        self.respond_with_policy(SignalPolicy::AbortIfFatal, request, reply, send, |context| async move {
            context
                .state
                .files
                .fill_pages(&context.file_system, request_id, handle, offset, length as usize)
                .await
                .map(|()| None)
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
        let write = WriteRequest { handle, offset, data, open_flags: flags.0, write_flags };
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            let send = move |reply: ReplyWrite, ()| reply.written(length);
            return self.respond_with_policy(SignalPolicy::Ignore, request, reply, send, |context| async move {
                context.state.files.write_pages_back(&context.file_system, write).await
            });
        }
        let send = move |reply: ReplyWrite, _change| reply.written(length);
        self.respond(request, reply, send, |context| async move {
            context.state.permissions.wait_for_refresh(to_inode(inode)).await;
            context.state.files.write_file(&context.file_system, write).await
        });
    }

    fn flush(&self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        // The locks of a killed process must be released too.
        self.respond_with_policy(SignalPolicy::Ignore, request, reply, send_empty, |context| async move {
            context
                .state
                .files
                .flush_file(&context.file_system, handle, logmerge_fs::LockOwner::Posix(owner.0))
                .await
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
        self.respond_with_policy(SignalPolicy::Ignore, request, reply, send_empty, |context| async move {
            // Older kernels make `close` wait for this reply, and no signal ends that wait.
            let mut close = Box::pin(async move { context.state.files.close_file(handle).await });
            if futures::poll!(&mut close).is_pending() {
                tokio::spawn(close);
            }
            Ok(())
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
        self.respond_under_inode_lock(request, inode, reply, send_empty, |context| async move {
            context.state.files.sync_file(&context.file_system, handle).await
        });
    }

    fn fsyncdir(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        _data_only: bool,
        reply: ReplyEmpty,
    ) {
        self.respond(request, reply, send_empty, |context| async move {
            context.state.files.writebacks.wait_for_all_deferred_writes().await;
            context.state.files.report_process_loss(
                &context.file_system,
                context.file_system.sync_inode(to_inode(inode)).await,
            )
        });
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.respond_with_policy(
            SignalPolicy::AbortIfFatal,
            request,
            reply,
            send_empty,
            |context| async move { context.sync_file_system().await },
        );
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
        self.respond_under_inode_lock(request, inode, reply, send_empty, |context| async move {
            context.state.files.allocate_range(&context.file_system, handle, offset, length, mode).await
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
        self.respond_under_inode_lock(request, inode, reply, ReplyLseek::offset, |context| async move {
            context.state.files.seek_file(&context.file_system, handle, offset, whence).await
        });
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.respond(request, reply, send_opened, |context| async move {
            Ok((context.open_directory(to_inode(inode)).await?, FopenFlags::empty()))
        });
    }

    fn readdir(&self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory) {
        let limit = reply.remaining_capacity() / MIN_ENTRY_BYTES;
        self.respond(request, reply, send_listing, |context| async move {
            context.read_directory(handle, offset, limit).await
        });
    }

    /// The kernel sends this for the first entries of a listing, and for later ones if names are being looked up.
    fn readdirplus(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let limit = reply.remaining_capacity() / MIN_PLUS_ENTRY_BYTES;
        self.respond(request, reply, send_plus_listing, |context| async move {
            let entries = context.read_directory(handle, offset, limit).await?;
            let inodes: Vec<_> = entries.iter().map(|(entry, _)| entry.inode).collect();
            // An unreadable inode fails its own lookup, not the listing.
            let _ = context.file_system.prefetch_attributes(&inodes).await;
            Ok(entries)
        });
    }

    fn releasedir(&self, request: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.respond_with_policy(SignalPolicy::Ignore, request, reply, send_empty, |context| async move {
            Ok(context.state.directories.remove(handle))
        });
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        if self
            .0
            .request_barrier
            .block_thread(request.pid(), self.0.file_system.environment().settings.lease / 4)
        {
            return reply.error(Errno::EAGAIN);
        }
        self.respond(
            request,
            reply,
            send_usage,
            |context| async move { context.file_system.get_usage().await },
        );
    }

    fn setxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _position: u32,
        _clear_setgid: bool,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ if flags.is_empty() => XattrMode::CreateOrReplace,
            _ => return reply.error(Errno::EINVAL),
        };
        let (name, value) = (name.to_owned(), value.to_owned());
        self.respond_under_inode_lock(request, inode, reply, send_empty, |context| async move {
            context.file_system.set_xattr(to_inode(inode), &name, &value, mode).await
        });
    }

    fn getxattr(&self, request: &Request, inode: INodeNo, name: &OsStr, capacity: u32, reply: ReplyXattr) {
        let name = name.to_owned();
        self.respond(request, reply, send_xattr, |context| async move {
            if name == "security.capability" && !context.state.own_threads.contains(context.thread_id()) {
                context.state.files.prepare_buffered_write(to_inode(inode), context.thread_id()).await?;
            }
            Ok((capacity, context.get_xattr(to_inode(inode), &name).await?))
        });
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, capacity: u32, reply: ReplyXattr) {
        self.respond(request, reply, send_xattr, |context| async move {
            Ok((capacity, context.list_xattrs(to_inode(inode)).await?))
        });
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if name == crate::file_cache::LOCK_XATTR_NAME {
            self.0.files.caches.handle_lock_request(to_inode(inode));
            return reply.error(Errno::EOPNOTSUPP);
        }
        let name = name.to_owned();
        self.respond_under_inode_lock(request, inode, reply, send_empty, |context| async move {
            context.file_system.remove_xattr(to_inode(inode), &name).await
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
        self.respond(request, reply, send_conflict, |context| async move {
            context.state.files.get_file(&context.file_system, handle)?.test_lock(lock).await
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
