//! The upper bound for `logmerge bench private`: a FUSE file system that keeps everything in memory and shares
//! nothing. A file costs 8 requests: two LOOKUP, and one each of CREATE, WRITE, RELEASE, RENAME, UNLINK and FORGET.
//!
//! Usage: `memory_file_system MOUNT_POINT [--secondary]`. In a secondary instance every name in the root is a
//! directory, so independent instances can stand in for the mounts of one file system. Give the benchmark `--keep`.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::time::{Duration, UNIX_EPOCH};

use fuser::*;
use parking_lot::Mutex;

const TTL: &Duration = &Duration::from_secs(3600);
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_NOFLUSH);

#[derive(Default)]
struct Tree {
    entries: HashMap<(INodeNo, OsString), INodeNo>,
    /// Every other inode is a directory.
    files: HashMap<INodeNo, Vec<u8>>,
    inode_count: u64,
}

impl Tree {
    fn add_entry(&mut self, parent: INodeNo, name: &OsStr) -> INodeNo {
        self.inode_count += 1;
        *self.entries.entry((parent, name.into())).or_insert(INodeNo(INodeNo::ROOT.0 + self.inode_count))
    }

    fn get_attributes(&self, ino: INodeNo) -> FileAttr {
        let size = self.files.get(&ino).map(|contents| contents.len() as u64);
        let kind = if size.is_some() { FileType::RegularFile } else { FileType::Directory };
        let [atime, mtime, ctime, crtime] = [UNIX_EPOCH; 4];
        let size = size.unwrap_or(0);
        FileAttr {
            ino,
            size,
            blocks: 0,
            atime,
            mtime,
            ctime,
            crtime,
            kind,
            perm: 0o777,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }
}

struct MemoryFileSystem(Mutex<Tree>);

impl Filesystem for MemoryFileSystem {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut tree = self.0.lock();
        let inode = match tree.entries.get(&(parent, name.into())) {
            Some(inode) => *inode,
            None if parent == INodeNo::ROOT && std::env::args().any(|argument| argument == "--secondary") => {
                tree.add_entry(parent, name)
            }
            None => return reply.error(Errno::ENOENT),
        };
        reply.entry(TTL, &tree.get_attributes(inode), Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(TTL, &self.0.lock().get_attributes(inode));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let mut tree = self.0.lock();
        let inode = tree.add_entry(parent, name);
        reply.entry(TTL, &tree.get_attributes(inode), Generation(0));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let mut tree = self.0.lock();
        let inode = tree.add_entry(parent, name);
        tree.files.insert(inode, Vec::new());
        reply.created(TTL, &tree.get_attributes(inode), Generation(0), FileHandle(0), OPEN_FLAGS);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), OPEN_FLAGS);
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let tree = self.0.lock();
        let remainder =
            tree.files.get(&inode).and_then(|contents| contents.get(offset as usize..)).unwrap_or_default();
        reply.data(&remainder[..remainder.len().min(length as usize)]);
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.0.lock().files.get_mut(&inode) {
            Some(contents) if contents.len() as u64 == offset => contents.extend_from_slice(data),
            _ => return reply.error(Errno::EOPNOTSUPP),
        }
        reply.written(data.len() as u32);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        _: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let mut tree = self.0.lock();
        let Some(inode) = tree.entries.remove(&(parent, name.into())) else {
            return reply.error(Errno::ENOENT);
        };
        tree.entries.insert((new_parent, new_name.into()), inode);
        reply.ok();
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let mut tree = self.0.lock();
        let Some(inode) = tree.entries.remove(&(parent, name.into())) else {
            return reply.error(Errno::ENOENT);
        };
        tree.files.remove(&inode);
        reply.ok();
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }
}

fn main() -> io::Result<()> {
    let usage = || io::Error::other("usage: memory_file_system MOUNT_POINT [--secondary]");
    let mount_point = std::env::args_os().nth(1).ok_or_else(usage)?;
    Session::new(MemoryFileSystem(Mutex::default()), mount_point, &Config::default())?.run()
}
