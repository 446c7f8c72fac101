//! Conversions between FUSE's types and the library's.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, INodeNo, LockType, Mode, SetAttr, TimeOrNow};
use logmerge_adapter::port::FileHandle;
use logmerge_fs::{
    AttributeChanges, Attributes, CHUNK_BYTES, CreateOptions, FileLock, FileType, InodeNumber, LockOwner,
    Owner, TimeChange, Timestamp,
};

pub const PAGE_BYTES: u32 = 4096;
const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

const FILE_TYPES: [(FileType, fuser::FileType); 7] = [
    (FileType::Regular, fuser::FileType::RegularFile),
    (FileType::Directory, fuser::FileType::Directory),
    (FileType::Symlink, fuser::FileType::Symlink),
    (FileType::Fifo, fuser::FileType::NamedPipe),
    (FileType::Socket, fuser::FileType::Socket),
    (FileType::CharacterDevice, fuser::FileType::CharDevice),
    (FileType::BlockDevice, fuser::FileType::BlockDevice),
];

/// A node id is the inode number, except for `root`, the mounted directory.
pub fn to_node_id(inode: InodeNumber, root: InodeNumber) -> INodeNo {
    if inode == root { INodeNo::ROOT } else { INodeNo(inode.0) }
}

pub fn from_node_id(node_id: INodeNo, root: InodeNumber) -> InodeNumber {
    if node_id == INodeNo::ROOT { root } else { InodeNumber(node_id.0) }
}

pub fn to_fuse_file_type(file_type: FileType) -> fuser::FileType {
    FILE_TYPES.iter().find(|pair| pair.0 == file_type).expect("the table lists every type").1
}

pub fn from_fuse_file_type(file_type: fuser::FileType) -> FileType {
    FILE_TYPES.iter().find(|pair| pair.1 == file_type).expect("the table lists every type").0
}

fn to_system_time(Timestamp { seconds, nanoseconds }: Timestamp) -> SystemTime {
    let distance = Duration::from_secs(seconds.unsigned_abs());
    let whole_seconds = if seconds < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance };
    whole_seconds.checked_add(Duration::from_nanos(nanoseconds.into())).unwrap_or(whole_seconds)
}

fn from_system_time(time: SystemTime) -> Timestamp {
    let nanoseconds = match time.duration_since(UNIX_EPOCH) {
        Ok(duration) => duration.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    };
    Timestamp {
        seconds: nanoseconds.div_euclid(NANOSECONDS_PER_SECOND) as i64,
        nanoseconds: nanoseconds.rem_euclid(NANOSECONDS_PER_SECOND) as u32,
    }
}

pub fn to_fuse_attributes(attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino: fuser::INodeNo(attributes.inode.0),
        size: attributes.size_bytes,
        blocks: attributes.count_sectors(),
        atime: to_system_time(attributes.atime),
        mtime: to_system_time(attributes.mtime),
        ctime: to_system_time(attributes.ctime),
        crtime: UNIX_EPOCH,
        kind: to_fuse_file_type(attributes.file_type),
        perm: attributes.permissions as u16,
        nlink: attributes.link_count,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device as u32,
        // Buffered writers size their writes by this, and a whole chunk is written without a copy.
        blksize: if attributes.file_type == FileType::Regular { CHUNK_BYTES as u32 } else { PAGE_BYTES },
        flags: 0,
    }
}

pub fn to_attribute_changes(changes: SetAttr, clear_setid: bool) -> AttributeChanges {
    let to_time_change = |time| match time {
        TimeOrNow::Now => TimeChange::Now,
        TimeOrNow::SpecificTime(time) => TimeChange::At(from_system_time(time)),
    };
    AttributeChanges {
        permissions: changes.mode.map(|mode| mode.bits().into()),
        uid: changes.uid,
        gid: changes.gid,
        size_bytes: changes.size,
        atime: changes.atime.map(to_time_change),
        mtime: changes.mtime.map(to_time_change),
        clear_setid,
    }
}

pub fn from_fuse_handle(handle: fuser::FileHandle) -> FileHandle {
    FileHandle(handle.0)
}

pub fn to_owner(owner: fuser::Owner) -> Owner {
    Owner { uid: owner.uid, gid: owner.gid }
}

pub fn to_create_options(mode: Mode, umask: Mode, owner: fuser::Owner) -> CreateOptions {
    CreateOptions {
        permissions: mode.bits().into(),
        umask: umask.bits().into(),
        owner: Some(to_owner(owner)),
    }
}

pub fn to_posix_lock(
    owner: fuser::LockOwner,
    first_byte: u64,
    last_byte: u64,
    lock_type: LockType,
) -> FileLock {
    let lock = FileLock::for_whole_file(LockOwner::Posix(owner.0), lock_type == LockType::Write);
    FileLock { first_byte, last_byte, ..lock }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_round_trip_on_both_sides_of_the_epoch() {
        for seconds in [i64::MIN, -1, 0, 1_800_000_000, i64::MAX] {
            for nanoseconds in [0, 1, 999_999_999] {
                let timestamp = Timestamp { seconds, nanoseconds };
                assert_eq!(from_system_time(to_system_time(timestamp)), timestamp);
            }
        }
    }
}
