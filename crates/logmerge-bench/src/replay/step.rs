//! One system call of a trace, and its execution.

use std::collections::HashMap;
use std::os::fd::OwnedFd;

use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;
use serde::{Deserialize, Deserializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::backend::close_descriptor;
use crate::statistics::Operation;

/// Longer reads and writes are shortened to this.
const MAX_TRANSFER_BYTES: usize = 64 << 20;

type Descriptor = u32;

/// A path that names no parent directory and is not absolute.
#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct RelativePath(String);

impl TryFrom<String> for RelativePath {
    type Error = String;

    fn try_from(path: String) -> Result<Self, String> {
        if path.starts_with('/') || path.split('/').any(|name| name == "..") {
            return Err(format!("a path must be relative and must not contain `..` (path={path:?})"));
        }
        Ok(Self(path))
    }
}

fn deserialize_flags<'de, D: Deserializer<'de>>(deserializer: D) -> Result<OFlags, D::Error> {
    bitflags::parser::from_str(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Step {
    Open(Descriptor, RelativePath, #[serde(deserialize_with = "deserialize_flags")] OFlags),
    Close(Descriptor),
    /// Requests one byte more than the recorded call returned.
    Read(Descriptor, usize),
    Write(Descriptor, usize),
    Seek(Descriptor, u64),
    Fsync(Descriptor),
    Fstat(Descriptor),
    Readdir(Descriptor),
    Stat(RelativePath),
    Lstat(RelativePath),
    Access(RelativePath),
    Readlink(RelativePath),
    Chmod(RelativePath),
    Utime(RelativePath),
    Mkdir(RelativePath),
    Rmdir(RelativePath),
    Unlink(RelativePath),
    Rename(RelativePath, RelativePath),
    Link(RelativePath, RelativePath),
    /// The target and the path.
    Symlink(String, RelativePath),
}

/// The part of a call's result that is equal on every POSIX file system.
#[derive(Debug, PartialEq)]
pub(super) enum Answer {
    Done,
    Directory,
    File { mode: u32, link_count: u64, size_bytes: i64 },
    Contents { length: usize, checksum: u64 },
}

impl From<Stat> for Answer {
    fn from(stat: Stat) -> Self {
        match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Self::Directory,
            _ => Self::File { mode: stat.st_mode, link_count: stat.st_nlink as _, size_bytes: stat.st_size },
        }
    }
}

impl From<&[u8]> for Answer {
    fn from(bytes: &[u8]) -> Self {
        Self::Contents { length: bytes.len(), checksum: xxh3_64(bytes) }
    }
}

impl Step {
    pub fn get_operation(&self) -> Operation {
        match self {
            Self::Open(_, _, flags) if flags.contains(OFlags::CREATE) => Operation::Create,
            Self::Open(..) => Operation::Open,
            Self::Close(_) => Operation::Close,
            Self::Read(..) | Self::Seek(..) => Operation::Read,
            Self::Write(..) => Operation::Write,
            Self::Fsync(_) => Operation::Fsync,
            Self::Fstat(_) | Self::Stat(_) | Self::Lstat(_) | Self::Access(_) => Operation::Stat,
            Self::Readdir(_) => Operation::Readdir,
            Self::Readlink(_) => Operation::Readlink,
            Self::Chmod(_) | Self::Utime(_) => Operation::SetAttributes,
            Self::Mkdir(_) => Operation::Mkdir,
            Self::Rmdir(_) => Operation::Rmdir,
            Self::Unlink(_) => Operation::Unlink,
            Self::Rename(..) => Operation::Rename,
            Self::Link(..) => Operation::Link,
            Self::Symlink(..) => Operation::Symlink,
        }
    }

    /// `content_seed` determines the bytes of a write.
    pub fn execute_call(
        &self,
        root: &OwnedFd,
        files: &mut HashMap<Descriptor, OwnedFd>,
        content_seed: u64,
    ) -> Result<Answer, Errno> {
        let get_file = |descriptor| files.get(descriptor).ok_or(Errno::BADF);
        let no_flags = AtFlags::empty();
        match self {
            Self::Open(descriptor, path, flags) => {
                files.insert(*descriptor, fs::openat(root, &path.0, *flags, Mode::from(0o644))?);
            }
            Self::Close(descriptor) => {
                let file = files.remove(descriptor).ok_or(Errno::BADF)?;
                close_descriptor(file).map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO))?;
            }
            Self::Read(descriptor, length) => {
                let mut contents = vec![0; MAX_TRANSFER_BYTES.min(*length) + 1];
                let read_bytes = rustix::io::read(get_file(descriptor)?, &mut contents[..])?;
                return Ok(contents[..read_bytes].into());
            }
            Self::Write(descriptor, length) => {
                let mut contents = vec![0; MAX_TRANSFER_BYTES.min(*length)];
                Xoshiro256PlusPlus::seed_from_u64(content_seed).fill_bytes(&mut contents);
                let length = rustix::io::write(get_file(descriptor)?, &contents)?;
                return Ok(Answer::Contents { length, checksum: 0 });
            }
            Self::Seek(descriptor, offset) => {
                _ = fs::seek(get_file(descriptor)?, fs::SeekFrom::Start(*offset))?
            }
            Self::Fsync(descriptor) => fs::fsync(get_file(descriptor)?)?,
            Self::Fstat(descriptor) => return Ok(fs::fstat(get_file(descriptor)?)?.into()),
            Self::Readdir(descriptor) => {
                let (mut buffer, mut names) = (Vec::with_capacity(32 << 10), Vec::new());
                let mut entries = fs::RawDir::new(get_file(descriptor)?, buffer.spare_capacity_mut());
                while let Some(entry) = entries.next() {
                    names.push(entry?.file_name().to_bytes_with_nul().to_owned());
                }
                names.sort_unstable();
                return Ok(names.concat()[..].into());
            }
            Self::Stat(path) => return Ok(fs::statat(root, &path.0, no_flags)?.into()),
            Self::Lstat(path) => return Ok(fs::statat(root, &path.0, AtFlags::SYMLINK_NOFOLLOW)?.into()),
            Self::Access(path) => fs::accessat(root, &path.0, fs::Access::READ_OK, no_flags)?,
            Self::Readlink(path) => return Ok(fs::readlinkat(root, &path.0, Vec::new())?.as_bytes().into()),
            Self::Chmod(path) => fs::chmodat(root, &path.0, Mode::from(0o755), no_flags)?,
            Self::Utime(path) => {
                let now = fs::Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
                fs::utimensat(
                    root,
                    &path.0,
                    &fs::Timestamps { last_access: now, last_modification: now },
                    no_flags,
                )?;
            }
            Self::Mkdir(path) => fs::mkdirat(root, &path.0, Mode::from(0o755))?,
            Self::Rmdir(path) => fs::unlinkat(root, &path.0, AtFlags::REMOVEDIR)?,
            Self::Unlink(path) => fs::unlinkat(root, &path.0, no_flags)?,
            Self::Rename(path, new_path) => fs::renameat(root, &path.0, root, &new_path.0)?,
            Self::Link(path, new_path) => fs::linkat(root, &path.0, root, &new_path.0, no_flags)?,
            Self::Symlink(target, path) => fs::symlinkat(target, root, &path.0)?,
        }
        Ok(Answer::Done)
    }
}
