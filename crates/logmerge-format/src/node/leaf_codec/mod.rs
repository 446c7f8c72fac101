//! The columnar encoding of a leaf. `journal/leaf-encoding.md` gives the layout.
//!
//! Each item is encoded against the items before it. A typed value format is used only where it reproduces the
//! value exactly, so any key and value round-trip. Times and other numbers go to packed columns, and
//! high-entropy bytes to the raw column. Both bypass compression.

mod decoder;
mod encoder;
mod name_templates;
mod named_inodes;

pub(super) use self::decoder::decode_leaf;
pub(super) use self::encoder::encode_leaf;
use self::named_inodes::NamedInodes;
use crate::{
    HybridTime, InodeNumber, InodeValue, KEY_PREFIX_BYTES, KeyKind, MAX_BLOCK_BYTES, MAX_LEAF_ITEM_BYTES,
    Sequence,
};

// Indexes of the compressed columns.
const HEADERS: usize = 0;
const KEYS: usize = 1;
const SEQUENCES: usize = 2;
const INODES: usize = 3;
const ENTRIES: usize = 4;
const VALUES: usize = 5;
const COLUMN_COUNT: usize = 6;

// Indexes of the packed columns.
const CTIMES: usize = 0;
const MTIMES: usize = 1;
const ATIMES: usize = 2;
const DIRECTORY_TIMES: usize = 3;
const FIRST_NAME_NUMBERS: usize = 4;
const LATER_NAME_NUMBERS: usize = 5;
const HASHES: usize = 6;
const HASH_INODES: usize = 7;
/// One byte has a bit for each that is not empty.
const PACKED_COLUMN_COUNT: usize = 8;

/// No item's encoding is twice its size: at worst a 9-byte item takes 15 bytes.
const MAX_COLUMN_BYTES: usize = 2 * MAX_LEAF_ITEM_BYTES;
const _: () = assert!(MAX_COLUMN_BYTES + 64 <= MAX_BLOCK_BYTES);

// The low bits of an item's header byte are its value format.
const FORMAT_MASK: u8 = 0b111;
const FORMAT_DELETED: u8 = 0;
const FORMAT_BYTES: u8 = 1;
const FORMAT_RAW_BYTES: u8 = 2;
const FORMAT_INODE: u8 = 3;
const FORMAT_ENTRY: u8 = 4;
const FORMAT_DIRECTORY_TIME: u8 = 5;
/// Like `FORMAT_INODE`, but the attributes are predicted from the previous item of this format.
const FORMAT_DIRECTORY_INODE: u8 = 6;
/// An entry of the previous key's inode, whose name is given by one of the [`NameTemplates`](name_templates).
const FORMAT_TEMPLATE_ENTRY: u8 = 7;

/// The key is not stored. That of an inode is given by [`PreviousFields::predict_inode`], that of a directory time has
/// the previous key's inode, and any other is the previous key with the byte at `INODE_LOW_BYTE_INDEX` incremented.
const PREDICTED_KEY: u8 = 1 << 3;
// Each of these bits marks a field that differs from its prediction, and is therefore stored.
const HAS_SEQUENCE: u8 = 1 << 4;
const HAS_MTIME: u8 = 1 << 5;
const HAS_ATIME: u8 = 1 << 6;
const HAS_ATTRIBUTES: u8 = 1 << 7;
// Entries reuse the bits of the fields that they lack.
const HAS_FILE_TYPE: u8 = HAS_ATTRIBUTES;
/// `FORMAT_ENTRY`: the key ends in a hexadecimal hash, which is in `HASHES` and the raw column.
const HEX_KEY: u8 = HAS_MTIME;
/// `FORMAT_ENTRY`: the inode number is predicted from that of the directory.
const RELATIVE_TO_DIRECTORY_INODE: u8 = HAS_ATIME;
// `FORMAT_TEMPLATE_ENTRY`.
const HAS_ENTRY_INODE: u8 = HAS_ATIME;

const KIND_INDEX: usize = KEY_PREFIX_BYTES - 1;
const INODE_LOW_BYTE_INDEX: usize = KIND_INDEX - 1;
/// The length of a key's inode group and zone.
const ZONE_PREFIX_BYTES: usize = KIND_INDEX - 2;
/// Fewer digits are more likely a counter or a date, which zstd compresses, than a hash. This many
/// fill a value of `HASHES`.
const MIN_HEX_DIGIT_COUNT: usize = 16;

/// Returns the low 16 bits of the key's inode number.
fn get_inode_index(key: &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(*key.get(ZONE_PREFIX_BYTES..)?.first_chunk()?))
}

fn has_hex_key(header: u8) -> bool {
    header & FORMAT_MASK == FORMAT_ENTRY && header & HEX_KEY != 0
}

/// The kind of the key of an item with `header`, if that key can be stored as its inode number alone.
fn get_implied_kind(header: u8) -> Option<KeyKind> {
    match header & FORMAT_MASK {
        FORMAT_INODE | FORMAT_DIRECTORY_INODE => Some(KeyKind::Inode),
        FORMAT_DIRECTORY_TIME => Some(KeyKind::DirectoryTime),
        _ => None,
    }
}

/// The last value of each field, which predicts the next one.
#[derive(Default)]
struct PreviousFields {
    sequence: Sequence,
    ctime: HybridTime,
    /// The first [`MIN_HEX_DIGIT_COUNT`] digits.
    hash: u64,
    attributes: InodeAttributes,
    directory_attributes: InodeAttributes,
    /// The directory and the number of the last name that has a number.
    name_number: Option<(InodeNumber, u64)>,
    entry_inode: u64,
    file_type: u8,
    named_inodes: NamedInodes,
}

impl PreviousFields {
    #[inline]
    fn record_entry(&mut self, directory: InodeNumber, inode: InodeNumber) {
        self.entry_inode = inode.0;
        self.named_inodes.add_inode(directory, inode);
    }

    /// Returns the expected low 16 bits of the inode number of a key of `kind`, given those of the previous key.
    /// For an inode item that is the next inode that an entry has named, or else the next number.
    fn predict_inode(&self, kind: KeyKind, previous_index: u16) -> u16 {
        if kind != KeyKind::Inode {
            return previous_index;
        }
        self.named_inodes.find_next_index(previous_index).unwrap_or(previous_index.wrapping_add(1))
    }

    fn select_attributes(&mut self, format: u8) -> &mut InodeAttributes {
        if format == FORMAT_DIRECTORY_INODE { &mut self.directory_attributes } else { &mut self.attributes }
    }

    /// Returns the packed column of the number in a name in `directory`, and the base of its delta.
    fn predict_name_number(&self, directory: InodeNumber) -> (usize, u64) {
        match self.name_number {
            Some((previous_directory, number)) if previous_directory == directory => {
                (LATER_NAME_NUMBERS, number)
            }
            _ => (FIRST_NAME_NUMBERS, 0),
        }
    }

    fn record_name_number(&mut self, directory: InodeNumber, number: Option<u64>) {
        if let Some(number) = number {
            self.name_number = Some((directory, number));
        }
    }
}

/// The fields of an inode other than its times. The allocated size is relative to the size, so it is usually 0.
type InodeAttributes = [u64; 8];

fn get_attributes(inode: &InodeValue) -> InodeAttributes {
    let [mode, uid, gid, link_count, flags] =
        [inode.mode, inode.uid, inode.gid, inode.link_count, inode.flags].map(u64::from);
    let hole_bytes = inode.size_bytes.wrapping_sub(inode.allocated_bytes);
    [mode, uid, gid, link_count, flags, inode.size_bytes, hole_bytes, inode.parent_or_device]
}

fn build_inode(attributes: InodeAttributes, [ctime, mtime, atime]: [HybridTime; 3]) -> InodeValue {
    let [mode, uid, gid, link_count, flags, size_bytes, hole_bytes, parent_or_device] = attributes;
    InodeValue {
        mode: mode as u32,
        uid: uid as u32,
        gid: gid as u32,
        link_count: link_count as u32,
        flags: flags as u32,
        size_bytes,
        allocated_bytes: size_bytes.wrapping_sub(hole_bytes),
        parent_or_device,
        atime: atime.into(),
        mtime: mtime.into(),
        ctime: ctime.into(),
    }
}
