//! Decodes a leaf from any bytes.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::name_templates::{NameTemplates, ParsedName};
use super::*;
use crate::node::column::{ColumnReader, DecodeResult, format_hex_digits};
use crate::node::compression::decompress_bytes;
use crate::node::leaf::Slot;
use crate::node::packed_column::PackedColumnReader;
use crate::{DirectoryTimeValue, EntryValue, Leaf, MAX_KEY_BYTES, MAX_VALUE_BYTES, compare_keys};

const NO_INODE: &str = "previous key has no inode number";

struct Decoder<'a> {
    columns: [ColumnReader<'a>; COLUMN_COUNT],
    packed: [PackedColumnReader<'a>; PACKED_COLUMN_COUNT],
    raw: ColumnReader<'a>,
    templates: NameTemplates,
    previous: PreviousFields,
    /// The last decoded key, as indexes into the leaf's bytes.
    key_indexes: Range<usize>,
    /// Its first `ZONE_PREFIX_BYTES` and the low 16 bits of its inode number, if it is that long.
    key_prefix: Option<(u64, u16)>,
    leaf: Leaf,
}

pub(crate) fn decode_leaf(mut input: ColumnReader<'_>) -> DecodeResult<Leaf> {
    const SIZE_MISMATCH: &str = "items do not have the stated size";
    let item_bytes = input.read_length(MAX_LEAF_ITEM_BYTES)?;
    let (mut column_lengths, mut column_bytes) = ([0; COLUMN_COUNT], 0);
    for length in &mut column_lengths {
        *length = input.read_length(MAX_COLUMN_BYTES - column_bytes)?;
        column_bytes += *length;
    }
    let raw_bytes = input.read_length(MAX_COLUMN_BYTES)?;
    let raw = ColumnReader(input.read_bytes(raw_bytes)?);
    let mut packed = [PackedColumnReader::default(); PACKED_COLUMN_COUNT];
    let packed_mask = input.read_byte()?;
    for (_, column) in packed.iter_mut().enumerate().filter(|(index, _)| packed_mask & 1 << index != 0) {
        *column = PackedColumnReader::read_column(&mut input)?;
    }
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
    let headers = columns[HEADERS].read_bytes(column_lengths[HEADERS])?;
    let leaf = Leaf { bytes: Vec::with_capacity(buffer_bytes), slots: Vec::with_capacity(item_count) };
    let mut decoder = Decoder {
        columns,
        packed,
        raw,
        templates: NameTemplates::default(),
        previous: PreviousFields::default(),
        key_indexes: 0..0,
        key_prefix: None,
        leaf,
    };
    for &header in headers {
        decoder.read_item(header)?;
        if decoder.leaf.bytes.len() > buffer_bytes {
            return Err(SIZE_MISMATCH);
        }
    }
    decoder.packed.iter().try_for_each(PackedColumnReader::check_consumed)?;
    decoder.columns.iter().chain([&decoder.raw]).try_for_each(ColumnReader::check_consumed)?;
    let keys = decoder.leaf.slots.iter().map(|slot| slot.get_key(&decoder.leaf.bytes));
    if !keys.is_sorted_by(|left, right| compare_keys(left, right).is_lt()) {
        return Err("keys are not strictly ascending");
    }
    if decoder.leaf.item_bytes() == item_bytes { Ok(decoder.leaf) } else { Err(SIZE_MISMATCH) }
}

impl Decoder<'_> {
    #[inline(always)]
    fn read_item(&mut self, header: u8) -> DecodeResult<()> {
        let (format, offset) = (header & FORMAT_MASK, self.leaf.bytes.len());
        let template_index = match format {
            FORMAT_TEMPLATE_ENTRY => Some(self.read_template_key()?),
            _ if has_hex_key(header) => self.read_hash_key().map(|()| None)?,
            _ => self.read_key(header).map(|()| None)?,
        };
        self.key_indexes = offset..self.leaf.bytes.len();
        if header & HAS_SEQUENCE != 0 {
            self.previous.sequence = self.columns[SEQUENCES].read_delta(self.previous.sequence)?;
        }
        let mut sequence = self.previous.sequence;
        match format {
            FORMAT_DELETED => {}
            FORMAT_BYTES | FORMAT_RAW_BYTES => {
                let length = self.columns[VALUES].read_length(MAX_VALUE_BYTES)?;
                let column = if format == FORMAT_BYTES { &mut self.columns[VALUES] } else { &mut self.raw };
                self.leaf.bytes.extend_from_slice(column.read_bytes(length)?);
            }
            FORMAT_INODE | FORMAT_DIRECTORY_INODE => {
                let inode = build_inode(self.read_attributes(header)?, self.read_times(header));
                self.leaf.bytes.extend_from_slice(inode.as_bytes());
            }
            FORMAT_ENTRY | FORMAT_TEMPLATE_ENTRY => {
                let entry = self.read_entry(header, template_index)?;
                self.leaf.bytes.extend_from_slice(entry.as_bytes());
            }
            FORMAT_DIRECTORY_TIME => {
                let [ctime, mtime, _] = self.read_times(header);
                self.leaf
                    .bytes
                    .extend_from_slice(DirectoryTimeValue { ctime, mtime: mtime.into() }.as_bytes());
                sequence = ctime;
            }
            _ => unreachable!("FORMAT_MASK has three bits"),
        }
        let value_length = (format != FORMAT_DELETED).then_some(self.leaf.bytes.len() - self.key_indexes.end);
        self.leaf.slots.push(Slot::new(sequence, offset, self.key_indexes.len(), value_length));
        Ok(())
    }

    /// Appends a key of `kind`, without a suffix, for the inode of `key_prefix`.
    #[inline(always)]
    fn push_key_prefix(&mut self, kind: KeyKind) -> DecodeResult<()> {
        let (zone_prefix, index) = self.key_prefix.ok_or(NO_INODE)?;
        self.leaf.bytes.extend_from_slice(&(zone_prefix << 8 | u64::from(index >> 8)).to_be_bytes());
        self.leaf.bytes.extend_from_slice(&[index as u8, kind as u8]);
        Ok(())
    }

    #[inline(always)]
    fn get_key_inode(&self) -> DecodeResult<InodeNumber> {
        let (zone_prefix, index) = self.key_prefix.ok_or(NO_INODE)?;
        Ok(InodeNumber(zone_prefix >> 8 << 16 | u64::from(index)))
    }

    fn read_hash_key(&mut self) -> DecodeResult<()> {
        self.push_key_prefix(KeyKind::DirectoryEntry)?;
        let (Range { start, end }, bytes) = (self.key_indexes.clone(), &mut self.leaf.bytes);
        let name_start = end.min(start + KEY_PREFIX_BYTES);
        let shared_bytes = self.columns[KEYS].read_length(end - name_start)?;
        bytes.extend_from_within(name_start..name_start + shared_bytes);
        let digit_count = self.columns[KEYS].read_length(MAX_KEY_BYTES - KEY_PREFIX_BYTES - shared_bytes)?;
        let hash_start = bytes.len();
        bytes.resize(hash_start + digit_count, 0);
        let (first_digits, other_digits) = bytes[hash_start..]
            .split_at_mut_checked(MIN_HEX_DIGIT_COUNT)
            .ok_or("hash has fewer than 16 digits")?;
        self.previous.hash = self.previous.hash.wrapping_add(self.packed[HASHES].read_value());
        format_hex_digits(self.previous.hash, first_digits);
        self.raw.read_hex_digits(other_digits)
    }

    #[inline(always)]
    fn read_template_key(&mut self) -> DecodeResult<u8> {
        self.push_key_prefix(KeyKind::DirectoryEntry)?;
        let (directory, index) = (self.get_key_inode()?, self.columns[KEYS].read_byte()?);
        let read_number = || {
            let (column, base) = self.previous.predict_name_number(directory);
            let number = base.wrapping_add(self.packed[column].read_value());
            self.previous.record_name_number(directory, Some(number));
            number
        };
        self.templates.push_name(index, &mut self.leaf.bytes, read_number).map(|()| index)
    }

    #[inline(always)]
    fn read_key(&mut self, header: u8) -> DecodeResult<()> {
        let is_predicted = header & PREDICTED_KEY != 0;
        if let Some(kind) = get_implied_kind(header) {
            let gap = if is_predicted { 0 } else { self.columns[KEYS].read_length(u16::MAX.into())? as u16 };
            if is_predicted || gap > 0 {
                let (_, index) = self.key_prefix.as_mut().ok_or(NO_INODE)?;
                *index = if is_predicted {
                    self.previous.predict_inode(kind, *index)
                } else {
                    index.wrapping_add(gap)
                };
                return self.push_key_prefix(kind);
            }
        }
        self.read_untyped_key(is_predicted)
    }

    fn read_untyped_key(&mut self, is_predicted: bool) -> DecodeResult<()> {
        let (bytes, column) = (&mut self.leaf.bytes, &mut self.columns[KEYS]);
        let (offset, Range { start, end }) = (bytes.len(), self.key_indexes.clone());
        if is_predicted {
            bytes.extend_from_within(start..end);
            let byte = bytes.get_mut(offset + INODE_LOW_BYTE_INDEX).ok_or(NO_INODE)?;
            *byte = byte.wrapping_add(1);
        } else {
            let shared_bytes = column.read_length(end - start)?;
            let suffix_bytes = column.read_length(MAX_KEY_BYTES - shared_bytes)?;
            bytes.extend_from_within(start..start + shared_bytes);
            bytes.extend_from_slice(column.read_bytes(suffix_bytes)?);
        }
        let zone_prefix = bytes[offset..].first_chunk().map(|&chunk| u64::from_be_bytes(chunk) >> 8);
        self.key_prefix = zone_prefix.zip(get_inode_index(&bytes[offset..]));
        Ok(())
    }

    #[inline(always)]
    fn read_times(&mut self, header: u8) -> [HybridTime; 3] {
        let mut read_time =
            |column: usize, base: HybridTime| base.wrapping_add(self.packed[column].read_value());
        let ctime = if header & FORMAT_MASK == FORMAT_DIRECTORY_TIME {
            read_time(DIRECTORY_TIMES, self.previous.ctime)
        } else {
            self.previous.ctime = read_time(CTIMES, self.previous.ctime);
            self.previous.ctime
        };
        let mtime = if header & HAS_MTIME != 0 { read_time(MTIMES, ctime) } else { ctime };
        let atime = if header & HAS_ATIME != 0 { read_time(ATIMES, mtime) } else { mtime };
        [ctime, mtime, atime]
    }

    #[inline(always)]
    fn read_attributes(&mut self, header: u8) -> DecodeResult<InodeAttributes> {
        let attributes = self.previous.select_attributes(header & FORMAT_MASK);
        let mut mask = if header & HAS_ATTRIBUTES != 0 { self.columns[INODES].read_byte()? } else { 0 };
        while mask != 0 {
            let attribute = &mut attributes[mask.trailing_zeros() as usize];
            *attribute = self.columns[INODES].read_delta(*attribute)?;
            mask &= mask - 1;
        }
        Ok(*attributes)
    }

    #[inline(always)]
    fn read_entry(&mut self, header: u8, template_index: Option<u8>) -> DecodeResult<EntryValue> {
        let directory = self.get_key_inode()?;
        let column = &mut self.columns[ENTRIES];
        let inode = if let Some(index) = template_index {
            let inode_offset = self.templates.select_inode_offset(index);
            if header & HAS_ENTRY_INODE != 0 {
                *inode_offset = column.read_delta(self.previous.entry_inode)?.wrapping_sub(directory.0);
            }
            directory.0.wrapping_add(*inode_offset)
        } else if header & HEX_KEY != 0 {
            directory.0.wrapping_add(self.packed[HASH_INODES].read_value())
        } else {
            let base = if header & RELATIVE_TO_DIRECTORY_INODE != 0 {
                directory.0
            } else {
                self.previous.entry_inode
            };
            let inode = column.read_delta(base)?;
            let key = &self.leaf.bytes[self.key_indexes.clone()];
            let name = ParsedName::new(key.get(KEY_PREFIX_BYTES..).ok_or("entry key has no kind")?);
            self.templates.add_template(&name, inode.wrapping_sub(directory.0));
            self.previous.record_name_number(directory, name.number);
            inode
        };
        self.previous.record_entry(directory, InodeNumber(inode));
        if header & HAS_FILE_TYPE != 0 {
            self.previous.file_type = self.columns[ENTRIES].read_byte()?;
        }
        Ok(EntryValue { inode: self.previous.entry_inode, file_type: self.previous.file_type })
    }
}
