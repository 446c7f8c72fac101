//! Repeats what the kernel computes from its copy of a size before it sends a request. That copy may be outdated or unbounded.

use std::ops::RangeInclusive;
use std::sync::Arc;

use logmerge_fs::{Error, FileLock, FileSystem, InodeNumber, LockOwner, Result};

use super::OpenFiles;
use crate::port::{EndRelativeRange, FileHandle, LockRange, Port};

/// The bytes that `range` covers in a file of `size_bytes`, as in `fcntl(2)`.
fn resolve_range(range: EndRelativeRange, size_bytes: u64) -> Result<RangeInclusive<u64>> {
    let (start, length) = (i128::from(size_bytes) + i128::from(range.start), i128::from(range.length));
    let (first_byte, last_byte) = match length {
        ..0 => (start + length, start - 1),
        0 => (start, i64::MAX.into()),
        _ => (start, start + length - 1),
    };
    match first_byte {
        _ if start.max(last_byte) > i64::MAX.into() => Err(Error::from_errno(libc::EOVERFLOW)),
        ..0 => Err(Error::from_errno(libc::EINVAL)),
        _ => Ok(first_byte as u64..=last_byte as u64),
    }
}

impl OpenFiles {
    /// If the caller has given `lock` relative to `SEEK_END`, moves it to the true end of the file.
    pub async fn resolve_lock(
        &self,
        file_system: &FileSystem,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<FileLock> {
        let (open_file, thread_id) = (self.handles.inspect(handle, Arc::clone)?, file_system.caller().id);
        if !matches!(lock.owner, LockOwner::Posix(_)) || open_file.cache.had_true_size(lock.first_byte) {
            return Ok(lock);
        }
        let range = match self.port.read_lock_range(thread_id).await {
            LockRange::EndRelative(range) => Some(range),
            LockRange::Absolute => None,
            LockRange::Unknown => {
                open_file.cache.subtract_unbounded_size(lock.first_byte, thread_id).await.map(|start| {
                    let has_end = lock.last_byte < i64::MAX as u64;
                    EndRelativeRange {
                        start,
                        length: if has_end { (lock.last_byte - lock.first_byte + 1) as i64 } else { 0 },
                    }
                })
            }
        };
        let Some(range) = range else { return Ok(lock) };
        let size_bytes = self.get_current_file(file_system, handle).await?.1.get_size().await?;
        let (first_byte, last_byte) = resolve_range(range, size_bytes)?.into_inner();
        Ok(FileLock { first_byte, last_byte, ..lock })
    }
}

/// Enforces the caller's `RLIMIT_FSIZE` for a resize of `inode` to `size_bytes`. The kernel skips that below its own size.
pub async fn check_size_limit(
    port: &dyn Port,
    file_system: &FileSystem,
    inode: InodeNumber,
    size_bytes: u64,
) -> Result<()> {
    let thread_id = file_system.caller().id;
    if size_bytes > 0
        && port.read_file_size_limit(thread_id).is_some_and(|limit_bytes| size_bytes > limit_bytes)
        && size_bytes > file_system.get_attributes(inode).await?.size_bytes
    {
        port.send_signal(thread_id, libc::SIGXFSZ);
        return Err(Error::from_errno(libc::EFBIG));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_relative_to_the_end_resolves_as_in_fcntl() {
        for (start, length, expected) in [
            (-10, 5, Ok(90..=94)),
            (10, -20, Ok(90..=109)),
            (0, 0, Ok(100..=i64::MAX as u64)),
            (-101, 5, Err(libc::EINVAL)),
            (0, i64::MAX, Err(libc::EOVERFLOW)),
        ] {
            let result = resolve_range(EndRelativeRange { start, length }, 100);
            assert_eq!(result.map_err(|error| error.errno()), expected, "start={start}, length={length}");
        }
    }
}
