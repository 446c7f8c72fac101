//! The columnar encoding of a leaf. `docs/format.md` gives the layout.
//!
//! Each item is encoded against the items before it. A typed value format is used only where it reproduces the
//! value exactly, so any key and value round-trip. Time deltas, hashes in names and high-entropy values go to the
//! raw column, which bypasses compression.

use std::cell::RefCell;

use zerocopy::{FromBytes, IntoBytes};

use super::column::{ColumnReader, ColumnWriter, DecodeResult, count_shared_bytes, is_lowercase_hex};
use super::compression::{compress_bytes, decompress_bytes};
use super::leaf::{Leaf, Slot};
use crate::{
    DirectoryTimeValue, EntryValue, HybridTime, InodeValue, ItemRef, KEY_PREFIX_BYTES, KeyFields, KeyKind,
    MAX_BLOCK_BYTES, MAX_KEY_BYTES, MAX_LEAF_ITEM_BYTES, MAX_VALUE_BYTES, Sequence,
};

// Indexes of the compressed columns.
const HEADERS: usize = 0;
const KEYS: usize = 1;
const SEQUENCES: usize = 2;
const INODES: usize = 3;
const ENTRIES: usize = 4;
const VALUES: usize = 5;
const COLUMN_COUNT: usize = 6;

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

/// The key is the previous key with the byte at `INODE_LOW_BYTE_INDEX` incremented.
const NEXT_INODE_KEY: u8 = 1 << 3;
// Each of these bits marks a field that differs from its prediction, and is therefore stored.
const HAS_SEQUENCE: u8 = 1 << 4;
const HAS_MTIME: u8 = 1 << 5;
const HAS_ATIME: u8 = 1 << 6;
const HAS_FILE_TYPE: u8 = 1 << 7;
// Formats that lack one of those fields reuse its bit.
/// Inodes and directory times: the key is stored as the increase of the byte at `INODE_LOW_BYTE_INDEX`.
const INODE_GAP_KEY: u8 = HAS_FILE_TYPE;
/// Directory times: the ctime is predicted from the previous directory time, and predicts no inode's ctime.
const RELATIVE_TO_DIRECTORY_TIME: u8 = HAS_ATIME;
/// Entries: the unshared part of the key is in the raw column, as two hexadecimal digits per byte.
const HEX_KEY: u8 = HAS_MTIME;
/// Entries: the inode number is predicted from that of the directory.
const RELATIVE_TO_DIRECTORY_INODE: u8 = HAS_ATIME;

const INODE_LOW_BYTE_INDEX: usize = KEY_PREFIX_BYTES - 2;
/// Fewer digits are more likely a counter or a date, which zstd compresses, than a hash.
const MIN_HEX_DIGIT_COUNT: usize = 16;

/// The kind of the key of an item with `header`, if its format has the bit `INODE_GAP_KEY`.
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
    directory_time: Option<HybridTime>,
    attributes: InodeAttributes,
    directory_attributes: InodeAttributes,
    entry_inode: u64,
    file_type: u8,
}

impl PreviousFields {
    fn select_attributes(&mut self, format: u8) -> &mut InodeAttributes {
        if format == FORMAT_DIRECTORY_INODE { &mut self.directory_attributes } else { &mut self.attributes }
    }

    fn select_ctime(&mut self, header: u8) -> &mut HybridTime {
        if header & FORMAT_MASK == FORMAT_DIRECTORY_TIME && header & RELATIVE_TO_DIRECTORY_TIME != 0 {
            self.directory_time.get_or_insert(self.ctime)
        } else {
            &mut self.ctime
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

/// Estimates from 64 evenly spaced bytes. Random data has 57 distinct values among them (standard deviation 2.2),
/// base64 has 41 and text fewer.
fn is_incompressible(value: &[u8]) -> bool {
    const SAMPLE_COUNT: usize = 64;
    const MIN_DISTINCT_COUNT: u32 = 49;
    if value.len() < SAMPLE_COUNT {
        return false;
    }
    let mut is_seen = [0u8; 256];
    for &byte in value.iter().step_by(value.len() / SAMPLE_COUNT).take(SAMPLE_COUNT) {
        is_seen[usize::from(byte)] = 1;
    }
    is_seen.into_iter().map(u32::from).sum::<u32>() >= MIN_DISTINCT_COUNT
}

#[derive(Default)]
struct Encoder {
    columns: [Vec<u8>; COLUMN_COUNT],
    raw: Vec<u8>,
    previous: PreviousFields,
}

pub(super) fn encode_leaf(leaf: &Leaf, block: &mut Vec<u8>) {
    thread_local! {
        /// Kept for the capacity of its buffers.
        static ENCODER: RefCell<Encoder> = RefCell::default();
    }
    let item_bytes = leaf.item_bytes();
    assert!((1..=MAX_LEAF_ITEM_BYTES).contains(&item_bytes), "invalid leaf size (item_bytes={item_bytes})");
    ENCODER.with_borrow_mut(|encoder| encoder.write_leaf(leaf, block));
}

/// The methods that return a `u8` return the bits to set in the item's header.
impl Encoder {
    fn write_leaf(&mut self, leaf: &Leaf, block: &mut Vec<u8>) {
        self.columns.iter_mut().for_each(Vec::clear);
        self.raw.clear();
        self.previous = PreviousFields::default();
        let mut previous_key: &[u8] = &[];
        for item in leaf.iter() {
            let mut header = self.write_value(previous_key, item);
            header |= self.write_key(previous_key, item.key, header);
            if header & FORMAT_MASK != FORMAT_DIRECTORY_TIME && item.sequence != self.previous.sequence {
                self.columns[SEQUENCES].write_delta(self.previous.sequence, item.sequence);
                self.previous.sequence = item.sequence;
                header |= HAS_SEQUENCE;
            }
            self.columns[HEADERS].push(header);
            previous_key = item.key;
        }

        let columns = self.columns.concat();
        let compressed = compress_bytes(&columns);
        const MAX_LENGTH_FIELD_BYTES: usize = 3 * (COLUMN_COUNT + 2);
        block.reserve_exact(MAX_LENGTH_FIELD_BYTES + self.raw.len() + compressed.len());
        block.write_length(leaf.item_bytes());
        self.columns.iter().chain([&self.raw]).for_each(|column| block.write_length(column.len()));
        block.extend_from_slice(&self.raw);
        block.extend_from_slice(&compressed);
    }

    fn write_key(&mut self, previous_key: &[u8], key: &[u8], value_header: u8) -> u8 {
        let shared_bytes = count_shared_bytes(previous_key, key);
        let suffix = &key[shared_bytes..];
        if shared_bytes == INODE_LOW_BYTE_INDEX
            && key.len() == previous_key.len()
            && suffix[0] - previous_key[shared_bytes] == 1
            && suffix[1..] == previous_key[shared_bytes + 1..]
        {
            return NEXT_INODE_KEY;
        }
        if shared_bytes >= INODE_LOW_BYTE_INDEX
            && key.len() == KEY_PREFIX_BYTES
            && get_implied_kind(value_header).is_some()
            && let Some(previous_byte) = previous_key.get(INODE_LOW_BYTE_INDEX)
        {
            self.columns[KEYS].push(key[INODE_LOW_BYTE_INDEX] - previous_byte);
            return INODE_GAP_KEY;
        }
        self.columns[KEYS].write_length(shared_bytes);
        self.columns[KEYS].write_length(suffix.len());
        if value_header & FORMAT_MASK == FORMAT_ENTRY
            && suffix.len() >= MIN_HEX_DIGIT_COUNT
            && is_lowercase_hex(suffix)
        {
            self.raw.write_hex_digits(suffix);
            return HEX_KEY;
        }
        self.columns[KEYS].extend_from_slice(suffix);
        0
    }

    fn write_value(&mut self, previous_key: &[u8], item: ItemRef<'_>) -> u8 {
        let Some(value) = item.value else { return FORMAT_DELETED };
        if let Some(header) = self.try_write_typed_value(previous_key, item, value) {
            return header;
        }
        self.columns[VALUES].write_length(value.len());
        if is_incompressible(value) {
            self.raw.extend_from_slice(value);
            FORMAT_RAW_BYTES
        } else {
            self.columns[VALUES].extend_from_slice(value);
            FORMAT_BYTES
        }
    }

    /// Writes nothing and returns `None` if no typed format reproduces `value`.
    fn try_write_typed_value(&mut self, previous_key: &[u8], item: ItemRef<'_>, value: &[u8]) -> Option<u8> {
        let fields = KeyFields::parse(item.key)?;
        match fields.kind {
            KeyKind::Inode => {
                let inode = InodeValue::read_from_bytes(value).ok()?;
                let [ctime, mtime, atime] =
                    [inode.ctime, inode.mtime, inode.atime].map(|time| time.to_hybrid_time());
                // Device nodes also have this field, and the format suits any inode.
                let format = if inode.parent_or_device == 0 { FORMAT_INODE } else { FORMAT_DIRECTORY_INODE };
                let header = self.write_times(format, [ctime?, mtime?, atime?]);
                self.write_attributes(format, get_attributes(&inode));
                Some(header)
            }
            KeyKind::DirectoryEntry => {
                let entry = EntryValue::read_from_bytes(value).ok()?;
                if previous_key.first_chunk::<KEY_PREFIX_BYTES>() == item.key.first_chunk() {
                    return Some(self.write_entry(entry));
                }
                self.previous.entry_inode = fields.inode.0;
                Some(self.write_entry(entry) | RELATIVE_TO_DIRECTORY_INODE)
            }
            KeyKind::DirectoryTime => {
                let DirectoryTimeValue { ctime, mtime } = DirectoryTimeValue::read_from_bytes(value).ok()?;
                let mtime = mtime.to_hybrid_time()?;
                (ctime == item.sequence).then(|| {
                    self.write_times(
                        FORMAT_DIRECTORY_TIME | RELATIVE_TO_DIRECTORY_TIME,
                        [ctime, mtime, mtime],
                    )
                })
            }
            _ => None,
        }
    }

    fn write_times(&mut self, mut header: u8, [ctime, mtime, atime]: [HybridTime; 3]) -> u8 {
        self.raw.write_delta(std::mem::replace(self.previous.select_ctime(header), ctime), ctime);
        for (flag, base, time) in [(HAS_MTIME, ctime, mtime), (HAS_ATIME, mtime, atime)] {
            if time != base {
                self.raw.write_delta(base, time);
                header |= flag;
            }
        }
        header
    }

    fn write_attributes(&mut self, format: u8, attributes: InodeAttributes) {
        let previous_attributes = std::mem::replace(self.previous.select_attributes(format), attributes);
        let column = &mut self.columns[INODES];
        let mask_offset = column.len();
        column.push(0);
        for (index, (base, value)) in previous_attributes.into_iter().zip(attributes).enumerate() {
            if value != base {
                column[mask_offset] |= 1 << index;
                column.write_delta(base, value);
            }
        }
    }

    fn write_entry(&mut self, EntryValue { inode, file_type }: EntryValue) -> u8 {
        self.columns[ENTRIES].write_delta(self.previous.entry_inode, inode);
        self.previous.entry_inode = inode;
        if file_type == self.previous.file_type {
            return FORMAT_ENTRY;
        }
        self.columns[ENTRIES].push(file_type);
        self.previous.file_type = file_type;
        FORMAT_ENTRY | HAS_FILE_TYPE
    }
}

struct Decoder<'a> {
    columns: [ColumnReader<'a>; COLUMN_COUNT],
    raw: ColumnReader<'a>,
    previous: PreviousFields,
    /// The last decoded key is `key[..key_length]`.
    key: [u8; MAX_KEY_BYTES],
    key_length: usize,
    leaf: Leaf,
}

pub(super) fn decode_leaf(mut input: ColumnReader<'_>) -> DecodeResult<Leaf> {
    const SIZE_MISMATCH: &str = "items do not have the stated size";
    let item_bytes = input.read_length(MAX_LEAF_ITEM_BYTES)?;
    let (mut column_lengths, mut column_bytes) = ([0; COLUMN_COUNT], 0);
    for length in &mut column_lengths {
        *length = input.read_length(MAX_COLUMN_BYTES - column_bytes)?;
        column_bytes += *length;
    }
    let raw_bytes = input.read_length(MAX_COLUMN_BYTES)?;
    let raw = ColumnReader(input.read_bytes(raw_bytes)?);
    let item_count = column_lengths[HEADERS];
    if item_count == 0 {
        return Err("leaf is empty");
    }
    let buffer_bytes = item_bytes.checked_sub(item_count * size_of::<Sequence>()).ok_or(SIZE_MISMATCH)?;

    let decompressed = decompress_bytes(input.0, column_bytes)?;
    let mut unassigned = ColumnReader(&decompressed);
    let mut columns = [ColumnReader::default(); COLUMN_COUNT];
    for (column, length) in columns.iter_mut().zip(column_lengths) {
        column.0 = unassigned.read_bytes(length)?;
    }
    let headers = columns[HEADERS].read_bytes(item_count)?;
    let leaf = Leaf { bytes: Vec::with_capacity(buffer_bytes), slots: Vec::with_capacity(item_count) };
    let mut decoder = Decoder {
        columns,
        raw,
        previous: PreviousFields::default(),
        key: [0; MAX_KEY_BYTES],
        key_length: 0,
        leaf,
    };
    for &header in headers {
        decoder.read_item(header)?;
        if decoder.leaf.bytes.len() > buffer_bytes {
            return Err(SIZE_MISMATCH);
        }
    }
    decoder.columns.iter().chain([&decoder.raw]).try_for_each(ColumnReader::check_consumed)?;
    if decoder.leaf.item_bytes() == item_bytes { Ok(decoder.leaf) } else { Err(SIZE_MISMATCH) }
}

impl Decoder<'_> {
    fn read_item(&mut self, header: u8) -> DecodeResult<()> {
        self.read_key(header)?;
        let offset = self.leaf.bytes.len();
        self.leaf.bytes.extend_from_slice(&self.key[..self.key_length]);
        if header & HAS_SEQUENCE != 0 {
            self.previous.sequence = self.columns[SEQUENCES].read_delta(self.previous.sequence)?;
        }
        let mut sequence = self.previous.sequence;
        let format = header & FORMAT_MASK;
        match format {
            FORMAT_DELETED => {}
            FORMAT_BYTES | FORMAT_RAW_BYTES => {
                let length = self.columns[VALUES].read_length(MAX_VALUE_BYTES)?;
                let column = if format == FORMAT_BYTES { &mut self.columns[VALUES] } else { &mut self.raw };
                self.leaf.bytes.extend_from_slice(column.read_bytes(length)?);
            }
            FORMAT_INODE | FORMAT_DIRECTORY_INODE => {
                let inode = build_inode(self.read_attributes(format)?, self.read_times(header)?);
                self.leaf.bytes.extend_from_slice(inode.as_bytes());
            }
            FORMAT_ENTRY => {
                let entry = self.read_entry(header)?;
                self.leaf.bytes.extend_from_slice(entry.as_bytes());
            }
            FORMAT_DIRECTORY_TIME => {
                let [ctime, mtime, _] = self.read_times(header)?;
                self.leaf
                    .bytes
                    .extend_from_slice(DirectoryTimeValue { ctime, mtime: mtime.into() }.as_bytes());
                sequence = ctime;
            }
            _ => return Err("unknown value format"),
        }
        let value_length =
            (format != FORMAT_DELETED).then_some(self.leaf.bytes.len() - offset - self.key_length);
        self.leaf.slots.push(Slot::new(sequence, offset, self.key_length, value_length));
        Ok(())
    }

    fn read_key(&mut self, header: u8) -> DecodeResult<()> {
        const UNSORTED: &str = "keys are not strictly ascending";
        const NO_INODE: &str = "previous key has no inode number";
        let previous_key = &mut self.key[..self.key_length];
        if header & NEXT_INODE_KEY != 0 {
            let byte = previous_key.get_mut(INODE_LOW_BYTE_INDEX).ok_or(NO_INODE)?;
            *byte = byte.checked_add(1).ok_or(UNSORTED)?;
            return Ok(());
        }
        let column = &mut self.columns[KEYS];
        if header & INODE_GAP_KEY != 0
            && let Some(kind) = get_implied_kind(header)
        {
            let previous_byte = previous_key.get(INODE_LOW_BYTE_INDEX).ok_or(NO_INODE)?;
            let suffix = [previous_byte.checked_add(column.read_byte()?).ok_or(UNSORTED)?, kind as u8];
            if suffix[..] <= previous_key[INODE_LOW_BYTE_INDEX..] {
                return Err(UNSORTED);
            }
            self.key_length = KEY_PREFIX_BYTES;
            self.key[INODE_LOW_BYTE_INDEX..KEY_PREFIX_BYTES].copy_from_slice(&suffix);
            return Ok(());
        }
        let shared_bytes = column.read_length(previous_key.len())?;
        let suffix_bytes = column.read_length(MAX_KEY_BYTES - shared_bytes)?;
        let previous_byte = previous_key.get(shared_bytes).copied();
        self.key_length = shared_bytes + suffix_bytes;
        let suffix = &mut self.key[shared_bytes..self.key_length];
        if header & FORMAT_MASK == FORMAT_ENTRY && header & HEX_KEY != 0 {
            self.raw.read_hex_digits(suffix)?;
        } else {
            suffix.copy_from_slice(column.read_bytes(suffix_bytes)?);
        }
        // The shared prefix is the longest one, so the next byte decides the order.
        if suffix.first().copied() <= previous_byte && !self.leaf.is_empty() {
            return Err(UNSORTED);
        }
        Ok(())
    }

    #[inline]
    fn read_times(&mut self, header: u8) -> DecodeResult<[HybridTime; 3]> {
        let previous_ctime = self.previous.select_ctime(header);
        let ctime = self.raw.read_delta(*previous_ctime)?;
        *previous_ctime = ctime;
        let mtime = if header & HAS_MTIME != 0 { self.raw.read_delta(ctime)? } else { ctime };
        let has_atime = header & HAS_ATIME != 0 && header & FORMAT_MASK != FORMAT_DIRECTORY_TIME;
        let atime = if has_atime { self.raw.read_delta(mtime)? } else { mtime };
        Ok([ctime, mtime, atime])
    }

    fn read_attributes(&mut self, format: u8) -> DecodeResult<InodeAttributes> {
        let attributes = self.previous.select_attributes(format);
        let mut mask = self.columns[INODES].read_byte()?;
        while mask != 0 {
            let attribute = &mut attributes[mask.trailing_zeros() as usize];
            *attribute = self.columns[INODES].read_delta(*attribute)?;
            mask &= mask - 1;
        }
        Ok(*attributes)
    }

    fn read_entry(&mut self, header: u8) -> DecodeResult<EntryValue> {
        if header & RELATIVE_TO_DIRECTORY_INODE != 0 {
            let fields =
                KeyFields::parse(&self.key[..self.key_length]).ok_or("entry key has no inode number")?;
            self.previous.entry_inode = fields.inode.0;
        }
        self.previous.entry_inode = self.columns[ENTRIES].read_delta(self.previous.entry_inode)?;
        if header & HAS_FILE_TYPE != 0 {
            self.previous.file_type = self.columns[ENTRIES].read_byte()?;
        }
        Ok(EntryValue { inode: self.previous.entry_inode, file_type: self.previous.file_type })
    }
}
