//! A second FUSE connection, whose root is the backing file of the loop device. It reads as zeros and stores nothing.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use fuser::*;
use logmerge_adapter::port::build_placeholder_attributes;
use logmerge_fs::InodeNumber;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};

use crate::linux::convert::to_fuse_attributes;

/// `losetup` and `mount -o loop` read the attributes of every backing file, and must not wait for this process.
const ATTRIBUTE_TTL: Duration = Duration::from_secs(u32::MAX as u64);

pub trait WriteHandler: Send + Sync + 'static {
    /// May block. Returns whether the write at `offset` succeeds.
    fn handle_write(&self, offset: u64) -> bool;

    /// Called when the connection has ended.
    fn handle_disconnect(&self);
}

struct BackingFile<H> {
    size_bytes: u64,
    handler: H,
}

/// Returns a detached mount, which one new thread serves until the file's last user has closed it.
pub fn mount_backing_file(size_bytes: u64, handler: impl WriteHandler) -> io::Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let context = rustix::mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let descriptor = device.as_raw_fd().to_string();
    for (key, value) in [("fd", &*descriptor), ("rootmode", "100000"), ("user_id", "0"), ("group_id", "0")] {
        rustix::mount::fsconfig_set_string(&context, key, value)?;
    }
    rustix::mount::fsconfig_set_flag(&context, "allow_other")?;
    rustix::mount::fsconfig_create(&context)?;
    let mount = rustix::mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    let file = BackingFile { size_bytes, handler };
    let session = Session::from_fd(file, device.into(), SessionACL::All, Config::default())?;
    std::thread::Builder::new().name("backing-file".into()).spawn(move || session.run())?;
    Ok(mount)
}

/// After `ENOSYS` the kernel sends no further request of that type. The default methods also log a warning.
impl<H: WriteHandler> Filesystem for BackingFile<H> {
    fn destroy(&self) {
        self.handler.handle_disconnect();
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (inode, file_type) = (InodeNumber(inode.0), logmerge_fs::FileType::Regular);
        let mut attributes = build_placeholder_attributes(inode, file_type, libc::S_IRUSR | libc::S_IWUSR);
        attributes.size_bytes = self.size_bytes;
        reply.attr(&ATTRIBUTE_TTL, &to_fuse_attributes(&attributes));
    }

    fn statx(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx) {
        reply.error(Errno::ENOSYS);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _clear_setid: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        reply.data(&vec![0; length as usize]);
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        if self.handler.handle_write(offset) {
            reply.written(data.len() as u32)
        } else {
            reply.error(Errno::EIO)
        }
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _capacity: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }
}
