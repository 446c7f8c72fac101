//! Inode and directory entry items, within one operation.
//!
//! Invariant: an orphan item lists an inode exactly while it has no links or has a pending truncation.
//! [`Inode::store`] and [`Inode::delete`] are the only writers of either item.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use logmerge_client::{LockMode, Operation};
use logmerge_format::{
    DirectoryTimeValue, EntryValue, FixedValue, FormatError, InodeNumber, InodeValue, Key, MAX_NAME_BYTES,
    Timestamp,
};

use crate::error::ensure;
use crate::types::PERMISSION_MASK;
use crate::{Attributes, Error, FileType, Owner, Result};

/// A smaller file is read again with one request, and its contents time would double the size of its stored inode.
const MIN_CONTENTS_TIME_BYTES: u64 = 64 << 10;

fn parse_file_type(inode: InodeNumber, code: u8) -> Result<FileType> {
    FileType::from_code(code)
        .ok_or_else(|| FormatError(format!("unknown file type (inode={inode}, file_type={code})")).into())
}

/// A decoded inode item.
pub(crate) struct Inode {
    pub number: InodeNumber,
    pub file_type: FileType,
    pub value: InodeValue,
    /// Whether this operation has cleared the set-id bits as a side effect.
    pub has_cleared_setid: bool,
    has_orphan_item: bool,
}

impl Inode {
    pub fn new(
        operation: &mut Operation<'_>,
        number: InodeNumber,
        file_type: FileType,
        permissions: u32,
        owner: Owner,
    ) -> Self {
        let now = Timestamp::from(operation.read_clock());
        let value = InodeValue {
            mode: (file_type as u32) << 12 | permissions & PERMISSION_MASK,
            uid: owner.uid,
            gid: owner.gid,
            link_count: 1,
            atime: now,
            mtime: now,
            ctime: now,
            ..InodeValue::default()
        };
        Self { number, file_type, value, has_cleared_setid: false, has_orphan_item: false }
    }

    /// Returns the stored inode, even if its deletion has begun.
    pub fn find(operation: &mut Operation<'_>, number: InodeNumber, mode: LockMode) -> Result<Option<Self>> {
        operation.get(&Key::for_inode(number), mode)?.map(|bytes| Self::decode(number, &bytes)).transpose()
    }

    pub fn decode(number: InodeNumber, bytes: &[u8]) -> Result<Self> {
        let value = InodeValue::decode(bytes)?;
        let file_type = parse_file_type(number, (value.mode >> 12) as u8)?;
        let mut inode = Self { number, file_type, value, has_cleared_setid: false, has_orphan_item: false };
        inode.has_orphan_item = inode.needs_orphan_item();
        Ok(inode)
    }

    /// Fails with `ESTALE` if the inode has been deleted. The errors of different inodes are unequal.
    pub fn load(operation: &mut Operation<'_>, number: InodeNumber, mode: LockMode) -> Result<Self> {
        Self::find(operation, number, mode)?
            .filter(|inode| !inode.has_flag(InodeValue::DELETION_PENDING))
            .ok_or_else(|| Error::for_deleted_inode(number))
    }

    /// Fails with `ENOENT` if the directory has been removed. The shared lock excludes `rmdir`, so an entry is
    /// never added to a removed directory.
    pub fn load_directory(operation: &mut Operation<'_>, number: InodeNumber) -> Result<Self> {
        let inode =
            Self::find(operation, number, LockMode::Shared)?.ok_or(Error::from_errno(libc::ENOENT))?;
        ensure(inode.is_directory(), libc::ENOTDIR)?;
        ensure(inode.value.link_count > 0, libc::ENOENT)?;
        Ok(inode)
    }

    pub fn store(&mut self, operation: &mut Operation<'_>) -> Result<()> {
        operation.put(Key::for_inode(self.number), self.value.encode())?;
        self.set_orphan_item(operation, self.needs_orphan_item())
    }

    /// Deletes the inode's metadata items. It must have no chunks and no entries.
    pub fn delete(&mut self, operation: &mut Operation<'_>) -> Result<()> {
        for (key, _) in self.scan_xattrs(operation)? {
            operation.delete(key)?;
        }
        self.delete_append_receipts(operation)?;
        match self.file_type {
            FileType::Directory => operation.delete(Key::for_directory_time(self.number))?,
            FileType::Symlink => operation.delete(Key::for_symlink(self.number))?,
            _ => {}
        }
        operation.delete(Key::for_inode(self.number))?;
        self.set_orphan_item(operation, false)
    }

    fn needs_orphan_item(&self) -> bool {
        self.value.link_count == 0 || self.has_flag(InodeValue::TRUNCATION_PENDING)
    }

    fn set_orphan_item(&mut self, operation: &mut Operation<'_>, is_present: bool) -> Result<()> {
        match (std::mem::replace(&mut self.has_orphan_item, is_present), is_present) {
            (false, true) => operation.put(Key::for_orphan(self.number), Bytes::new())?,
            (true, false) => operation.delete(Key::for_orphan(self.number))?,
            _ => {}
        }
        Ok(())
    }

    pub fn has_flag(&self, flag: u32) -> bool {
        self.value.flags & flag != 0
    }

    pub fn is_directory(&self) -> bool {
        self.file_type == FileType::Directory
    }

    pub fn check_regular(&self) -> Result<()> {
        ensure(!self.is_directory(), libc::EISDIR)?;
        ensure(self.file_type == FileType::Regular, libc::EINVAL)
    }

    /// The parent of a directory. The root is its own parent.
    pub fn parent(&self) -> InodeNumber {
        InodeNumber(self.value.parent_or_device)
    }

    /// Whether `parent_or_device` is available for the contents time.
    fn can_store_contents_time(&self) -> bool {
        self.file_type == FileType::Regular && !self.has_flag(InodeValue::TRUNCATION_PENDING)
    }

    /// A ctime that the file has had with its current contents.
    pub fn get_contents_time(&self) -> Timestamp {
        let time = self.value.parent_or_device;
        if time != 0 && self.can_store_contents_time() { time.into() } else { self.value.ctime }
    }

    /// For a change that keeps the contents. A truncation must follow this call.
    pub fn update_ctime(&mut self, operation: &mut Operation<'_>) {
        if self.can_store_contents_time() && self.value.size_bytes >= MIN_CONTENTS_TIME_BYTES {
            self.value.parent_or_device = self.get_contents_time().to_hybrid_time().unwrap_or(0);
        }
        self.value.ctime = operation.read_clock().into();
    }

    pub fn update_mtime_and_ctime(&mut self, operation: &mut Operation<'_>) {
        if self.can_store_contents_time() {
            self.value.parent_or_device = 0;
        }
        self.value.ctime = operation.read_clock().into();
        self.value.mtime = self.value.ctime;
    }

    pub fn to_entry(&self) -> Entry {
        Entry { inode: self.number, file_type: self.file_type }
    }

    /// The attributes without a directory's time item.
    pub fn to_attributes(&self) -> Attributes {
        Attributes::new(self.number, self.file_type, &self.value)
    }

    /// The complete attributes. Reading the time of a directory that other clients write is a round trip.
    pub fn read_attributes(&self, operation: &mut Operation<'_>) -> Result<Attributes> {
        let time = if self.is_directory() { operation.get_directory_time(self.number)? } else { None };
        Ok(self.to_complete_attributes(time))
    }

    /// `time` is the time item, if this is a directory that has one.
    pub fn to_complete_attributes(&self, time: Option<DirectoryTimeValue>) -> Attributes {
        self.to_attributes().with_directory_time(time)
    }
}

/// A decoded directory entry item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Entry {
    pub inode: InodeNumber,
    pub file_type: FileType,
}

impl Entry {
    pub fn for_directory(inode: InodeNumber) -> Self {
        Self { inode, file_type: FileType::Directory }
    }

    /// Validates `name` and returns the key of its entry.
    pub fn build_key(parent: InodeNumber, name: &OsStr) -> Result<Key> {
        let name = name.as_bytes();
        ensure(name.len() <= MAX_NAME_BYTES, libc::ENAMETOOLONG)?;
        if matches!(name, b"" | b"." | b"..") || name.iter().any(|byte| matches!(byte, b'/' | 0)) {
            let name = String::from_utf8_lossy(name);
            return Err(Error::new(libc::EINVAL, format!("invalid file name (name={name:?})")));
        }
        Ok(Key::for_entry(parent, name))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let value = EntryValue::decode(bytes)?;
        let inode = InodeNumber(value.inode);
        Ok(Self { inode, file_type: parse_file_type(inode, value.file_type)? })
    }

    pub fn find(operation: &mut Operation<'_>, key: &Key, mode: LockMode) -> Result<Option<Self>> {
        operation.get(key, mode)?.map(|bytes| Self::decode(&bytes)).transpose()
    }

    pub fn load(operation: &mut Operation<'_>, key: &Key, mode: LockMode) -> Result<Self> {
        Self::find(operation, key, mode)?.ok_or(Error::from_errno(libc::ENOENT))
    }

    pub fn store(self, operation: &mut Operation<'_>, key: &Key) -> Result<()> {
        let value = EntryValue { inode: self.inode.0, file_type: self.file_type as u8 };
        Ok(operation.put(key.clone(), value.encode())?)
    }

    pub fn is_directory(self) -> bool {
        self.file_type == FileType::Directory
    }

    /// Declares the three locks of a change to the entry `key` of `parent`, so that one request obtains them all.
    pub fn declare_change(operation: &mut Operation<'_>, parent: InodeNumber, key: &Key) {
        operation.declare_read(&Key::for_inode(parent), LockMode::Shared);
        operation.declare_lock(&Key::for_directory_time(parent), LockMode::ConcurrentWrite);
        operation.declare_read(key, LockMode::Exclusive);
    }
}

pub(crate) fn read_symlink_target(operation: &mut Operation<'_>, inode: InodeNumber) -> Result<Bytes> {
    match operation.get(&Key::for_symlink(inode), LockMode::Shared)? {
        Some(target) => Ok(target),
        None => Inode::load(operation, inode, LockMode::Shared).and(Err(Error::from_errno(libc::EINVAL))),
    }
}
