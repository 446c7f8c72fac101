//! Runs operations as system calls. They block the calling thread.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use logmerge_fs::{FileType, RenameMode};
use rustix::fs::{self, CWD, FallocateFlags, Mode, OFlags, RenameFlags, Timespec, Timestamps, XattrFlags};
use rustix::io::{self, Errno, Result};

use crate::Target;
use crate::operation::*;

const INITIAL_MODE: Mode = Mode::from_raw_mode(INITIAL_PERMISSIONS);
const XATTR_BUFFER_BYTES: usize = 4096;

pub struct PosixTarget {
    roots: Vec<PathBuf>,
    files: BTreeMap<usize, OwnedFd>,
}

fn parse_file_type(mode: u32) -> Result<FileType> {
    FileType::from_code((mode >> 12) as u8).ok_or(Errno::BADMSG)
}

#[allow(clippy::useless_conversion, reason = "the width of st_nlink depends on the architecture")]
fn to_status(stat: fs::Stat) -> Result<Output> {
    let (file_type, permissions) = (parse_file_type(stat.st_mode)?, stat.st_mode & 0o7777);
    Ok(Output::Status(Status::new(
        file_type,
        permissions,
        stat.st_nlink.into(),
        stat.st_size as u64,
        stat.st_mtime,
    )))
}

fn list_directory(path: &Path) -> Result<Output> {
    let mut entries = Vec::new();
    for entry in fs::Dir::new(fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)? {
        let entry = entry?;
        let name = OsStr::from_bytes(entry.file_name().to_bytes());
        if name != "." && name != ".." {
            entries.push((name.to_owned(), parse_file_type(entry.file_type().as_raw_mode())?));
        }
    }
    entries.sort();
    Ok(Output::Entries(entries))
}

impl PosixTarget {
    /// `roots` are the paths of one directory through different mounts.
    pub fn new(roots: Vec<PathBuf>) -> Self {
        Self { roots, files: BTreeMap::new() }
    }

    fn open_file(&mut self, path: PathBuf, flags: OFlags, handle: usize) -> Result<()> {
        self.files.insert(handle, fs::open(path, flags | OFlags::RDWR | OFlags::CLOEXEC, INITIAL_MODE)?);
        Ok(())
    }

    fn run_operation(&mut self, root: &Path, operation: &Operation) -> Result<Output> {
        let mut buffer = [0; XATTR_BUFFER_BYTES];
        match operation {
            Operation::Create(path, handle) => {
                self.open_file(root.join(path), OFlags::CREATE | OFlags::EXCL, *handle)?
            }
            Operation::Open(path, handle) => self.open_file(root.join(path), OFlags::empty(), *handle)?,
            Operation::CreateUnnamed(path, handle) => {
                self.open_file(root.join(path), OFlags::TMPFILE, *handle)?
            }
            Operation::Close(handle) => _ = self.files.remove(handle),
            Operation::OnFile(handle, operation) => {
                return run_file_operation(self.files.get(handle).ok_or(Errno::BADF)?, operation);
            }
            Operation::LinkOpenFile(handle, path) => {
                let file = self.files.get(handle).ok_or(Errno::BADF)?;
                fs::linkat(file, "", CWD, root.join(path), fs::AtFlags::EMPTY_PATH)?
            }
            Operation::Mkdir(path) => fs::mkdir(root.join(path), INITIAL_MODE)?,
            Operation::Mkfifo(path) => {
                fs::mknodat(CWD, root.join(path), fs::FileType::Fifo, INITIAL_MODE, 0)?
            }
            Operation::Symlink { path, target } => fs::symlink(target, root.join(path))?,
            Operation::Link { from, to } => fs::link(root.join(from), root.join(to))?,
            Operation::Rename { from, to, mode } => {
                let flags = match mode {
                    RenameMode::Replace => RenameFlags::empty(),
                    RenameMode::NoReplace => RenameFlags::NOREPLACE,
                    RenameMode::Exchange => RenameFlags::EXCHANGE,
                };
                fs::renameat_with(CWD, root.join(from), CWD, root.join(to), flags)?;
            }
            Operation::Unlink(path) => fs::unlink(root.join(path))?,
            Operation::Rmdir(path) => fs::rmdir(root.join(path))?,
            Operation::Stat(path) => return to_status(fs::lstat(root.join(path))?),
            Operation::ReadLink(path) => {
                return Ok(Output::Target(
                    OsStr::from_bytes(fs::readlink(root.join(path), [])?.as_bytes()).into(),
                ));
            }
            Operation::List(path) => return list_directory(&root.join(path)),
            Operation::Chmod(path, permissions) => {
                fs::chmod(root.join(path), Mode::from_raw_mode(*permissions))?
            }
            Operation::SetXattr(path, name, value) => {
                fs::lsetxattr(root.join(path), name, &value.0, XattrFlags::empty())?
            }
            Operation::GetXattr(path, name) => {
                let length = fs::lgetxattr(root.join(path), name, &mut buffer)?;
                return Ok(Output::Contents(Contents(buffer[..length].to_vec())));
            }
            Operation::RemoveXattr(path, name) => fs::lremovexattr(root.join(path), name)?,
            Operation::ListXattrs(path) => {
                let length = fs::llistxattr(root.join(path), &mut buffer)?;
                let names =
                    buffer[..length].split(|byte| *byte == 0).filter(|name| name.starts_with(b"user."));
                let mut names: Vec<_> = names.map(|name| OsStr::from_bytes(name).to_owned()).collect();
                names.sort();
                return Ok(Output::XattrNames(names));
            }
        }
        Ok(Output::Done)
    }
}

fn run_file_operation(file: &OwnedFd, operation: &FileOperation) -> Result<Output> {
    let write_contents = |contents: &Contents, offset| {
        (io::pwrite(file, &contents.0, offset)? == contents.0.len()).then_some(()).ok_or(Errno::MSGSIZE)
    };
    match *operation {
        FileOperation::Read { offset, length } => {
            let mut bytes = vec![0; length];
            let length = io::pread(file, &mut bytes, offset)?;
            bytes.truncate(length);
            return Ok(Output::Contents(Contents(bytes)));
        }
        FileOperation::Write { offset, ref contents } => write_contents(contents, offset)?,
        FileOperation::Append(ref contents) => {
            // On Linux, `pwrite` ignores its offset under `O_APPEND`.
            fs::fcntl_setfl(file, OFlags::APPEND)?;
            write_contents(contents, 0)?;
            fs::fcntl_setfl(file, OFlags::empty())?;
        }
        FileOperation::Truncate { size_bytes } => fs::ftruncate(file, size_bytes)?,
        FileOperation::PunchHole { offset, length } => {
            fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?;
        }
        FileOperation::SetMtime { seconds } => {
            let time = Timespec { tv_sec: seconds, tv_nsec: 0 };
            fs::futimens(file, &Timestamps { last_access: time, last_modification: time })?;
        }
        FileOperation::Stat => return to_status(fs::fstat(file)?),
        FileOperation::Sync => fs::fsync(file)?,
    }
    Ok(Output::Done)
}

impl Target for PosixTarget {
    fn client_count(&self) -> usize {
        self.roots.len()
    }

    async fn apply_operation(&mut self, client_index: usize, operation: &Operation) -> Outcome {
        self.run_operation(&self.roots[client_index].clone(), operation).map_err(Errno::raw_os_error)
    }
}
