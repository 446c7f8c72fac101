//! Decodes a leaf from any bytes.

use zerocopy::IntoBytes;

use super::name_templates::{NameTemplates, ParsedName};
use super::*;
use crate::node::column::{ColumnReader, DecodeResult};
use crate::node::compression::decompress_bytes;
use crate::node::leaf::Slot;
use crate::{DirectoryTimeValue, EntryValue, KeyFields, Leaf, MAX_KEY_BYTES, MAX_VALUE_BYTES, compare_keys};

const UNSORTED: &str = "keys are not strictly ascending";
const NO_INODE: &str = "previous key has no inode number";

struct Decoder<'a> {
    columns: [ColumnReader<'a>; COLUMN_COUNT],
    raw: ColumnReader<'a>,
    templates: NameTemplates,
    previous: PreviousFields,
    /// The last decoded key is `key[..key_length]`.
    key: [u8; MAX_KEY_BYTES],
    key_length: usize,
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
        templates: NameTemplates::default(),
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
        let format = header & FORMAT_MASK;
        let template_index = match format {
            FORMAT_TEMPLATE_ENTRY => Some(self.read_template_key(header)?),
            _ => self.read_key(header).map(|()| None)?,
        };
        let offset = self.leaf.bytes.len();
        self.leaf.bytes.extend_from_slice(&self.key[..self.key_length]);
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
                let inode = build_inode(self.read_attributes(header)?, self.read_times(header)?);
                self.leaf.bytes.extend_from_slice(inode.as_bytes());
            }
            FORMAT_ENTRY | FORMAT_TEMPLATE_ENTRY => {
                let entry = self.read_entry(header, template_index)?;
                self.leaf.bytes.extend_from_slice(entry.as_bytes());
            }
            FORMAT_DIRECTORY_TIME => {
                let [ctime, mtime, _] = self.read_times(header)?;
                self.leaf
                    .bytes
                    .extend_from_slice(DirectoryTimeValue { ctime, mtime: mtime.into() }.as_bytes());
                sequence = ctime;
            }
            _ => unreachable!("FORMAT_MASK has three bits"),
        }
        let value_length =
            (format != FORMAT_DELETED).then_some(self.leaf.bytes.len() - offset - self.key_length);
        self.leaf.slots.push(Slot::new(sequence, offset, self.key_length, value_length));
        Ok(())
    }

    fn read_template_key(&mut self, header: u8) -> DecodeResult<u8> {
        get_inode_index(&self.key[..self.key_length]).ok_or(NO_INODE)?;
        let index = self.columns[KEYS].read_byte()?;
        if header & HAS_NAME_NUMBER != 0 {
            self.templates.number = self.raw.read_delta(self.templates.number)?;
        }
        self.key[KIND_INDEX] = KeyKind::DirectoryEntry as u8;
        self.key_length =
            KEY_PREFIX_BYTES + self.templates.build_name(index, &mut self.key[KEY_PREFIX_BYTES..])?;
        self.check_key_order().map(|()| index)
    }

    /// The leaf is not empty.
    fn check_key_order(&self) -> DecodeResult<()> {
        let previous_key = self.leaf.get_item(self.leaf.len() - 1).key;
        if compare_keys(previous_key, &self.key[..self.key_length]).is_lt() { Ok(()) } else { Err(UNSORTED) }
    }

    fn read_key(&mut self, header: u8) -> DecodeResult<()> {
        let (previous_key, column) = (&mut self.key[..self.key_length], &mut self.columns[KEYS]);
        let is_predicted = header & PREDICTED_KEY != 0;
        if let Some(kind) = get_implied_kind(header) {
            let gap = if is_predicted { 0 } else { column.read_length(u16::MAX.into())? as u16 };
            if is_predicted || gap > 0 {
                let previous_index = get_inode_index(previous_key).ok_or(NO_INODE)?;
                let predicted_index = self.previous.predict_inode(kind, previous_index);
                let index = if is_predicted { predicted_index } else { previous_index.wrapping_add(gap) };
                self.key[ZONE_PREFIX_BYTES..KIND_INDEX].copy_from_slice(&index.to_be_bytes());
                (self.key[KIND_INDEX], self.key_length) = (kind as u8, KEY_PREFIX_BYTES);
                return if index > previous_index { Ok(()) } else { self.check_key_order() };
            }
        } else if is_predicted {
            let byte = previous_key.get_mut(INODE_LOW_BYTE_INDEX).ok_or(NO_INODE)?;
            *byte = byte.checked_add(1).ok_or(UNSORTED)?;
            return Ok(());
        }
        let shared_bytes = column.read_length(previous_key.len())?;
        let suffix_bytes = column.read_length(MAX_KEY_BYTES - shared_bytes)?;
        let previous_byte = previous_key.get(shared_bytes).copied();
        self.key_length = shared_bytes + suffix_bytes;
        let suffix = &mut self.key[shared_bytes..self.key_length];
        if has_hex_key(header) {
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

    fn read_entry(&mut self, header: u8, template_index: Option<u8>) -> DecodeResult<EntryValue> {
        let KeyFields { inode: directory, suffix, .. } =
            KeyFields::parse(&self.key[..self.key_length]).ok_or("entry key has no inode number")?;
        let column = &mut self.columns[ENTRIES];
        let inode = if let Some(index) = template_index {
            let inode_offset = self.templates.select_inode_offset(index);
            if header & HAS_ENTRY_INODE != 0 {
                *inode_offset = column.read_delta(self.previous.entry_inode)?.wrapping_sub(directory.0);
            }
            directory.0.wrapping_add(*inode_offset)
        } else {
            let base = if header & RELATIVE_TO_DIRECTORY_INODE != 0 {
                directory.0
            } else {
                self.previous.entry_inode
            };
            let inode = column.read_delta(base)?;
            if header & HEX_KEY == 0 {
                self.templates.add_template(&ParsedName::new(suffix), inode.wrapping_sub(directory.0));
            }
            inode
        };
        self.previous.record_entry(directory, InodeNumber(inode));
        if header & HAS_FILE_TYPE != 0 {
            self.previous.file_type = self.columns[ENTRIES].read_byte()?;
        }
        Ok(EntryValue { inode: self.previous.entry_inode, file_type: self.previous.file_type })
    }
}
