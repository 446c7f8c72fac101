//! Encodes a leaf.

use std::cell::RefCell;

use zerocopy::FromBytes;

use super::name_templates::{NameTemplates, ParsedName};
use super::*;
use crate::node::column::{ColumnWriter, count_shared_bytes, is_lowercase_hex, parse_hex_digits};
use crate::node::compression::{NodeLifetime, compress_bytes};
use crate::node::packed_column::write_packed_column;
use crate::{DirectoryTimeValue, EntryValue, ItemRef, KeyFields, Leaf};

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

/// Returns the index at which a hash starts in the entry key `key`, if the previous key gives all bytes before it.
fn find_hash_start(key: &[u8], shared_bytes: usize) -> Option<usize> {
    let known_bytes = shared_bytes.max(KEY_PREFIX_BYTES);
    let has_hash = shared_bytes >= KIND_INDEX
        && key.len() >= known_bytes + MIN_HEX_DIGIT_COUNT
        && key[known_bytes..].iter().all(|&byte| is_lowercase_hex(byte));
    // Sorted hashes share their first digits. Including those gives a small delta and a constant length.
    let known_digits =
        key[KEY_PREFIX_BYTES..known_bytes].iter().rev().take_while(|&&byte| is_lowercase_hex(byte));
    has_hash.then(|| known_bytes - known_digits.take(MIN_HEX_DIGIT_COUNT / 2).count())
}

#[derive(Default)]
struct Encoder {
    columns: [Vec<u8>; COLUMN_COUNT],
    packed: [Vec<u64>; PACKED_COLUMN_COUNT],
    raw: Vec<u8>,
    templates: NameTemplates,
    previous: PreviousFields,
}

pub(crate) fn encode_leaf(leaf: &Leaf, lifetime: NodeLifetime, block: &mut Vec<u8>) {
    thread_local! {
        /// Kept for the capacity of its buffers.
        static ENCODER: RefCell<Encoder> = RefCell::default();
    }
    let item_bytes = leaf.item_bytes();
    assert!((1..=MAX_LEAF_ITEM_BYTES).contains(&item_bytes), "invalid leaf size (item_bytes={item_bytes})");
    ENCODER.with_borrow_mut(|encoder| encoder.write_leaf(leaf, lifetime, block));
}

/// The methods that return a `u8` return the bits to set in the item's header.
impl Encoder {
    fn write_leaf(&mut self, leaf: &Leaf, lifetime: NodeLifetime, block: &mut Vec<u8>) {
        self.columns.iter_mut().for_each(Vec::clear);
        self.packed.iter_mut().for_each(Vec::clear);
        self.raw.clear();
        self.templates.clear();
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
        let compressed = compress_bytes(&columns, lifetime);
        let raw_bytes = self.raw.len();
        self.raw.push(0);
        for (index, values) in self.packed.iter().enumerate().filter(|(_, values)| !values.is_empty()) {
            self.raw[raw_bytes] |= 1 << index;
            write_packed_column(values, &mut self.raw);
        }
        const MAX_LENGTH_FIELD_BYTES: usize = 3 * (COLUMN_COUNT + 2);
        block.reserve_exact(MAX_LENGTH_FIELD_BYTES + self.raw.len() + compressed.len());
        block.write_length(leaf.item_bytes());
        self.columns.iter().for_each(|column| block.write_length(column.len()));
        block.write_length(raw_bytes);
        block.extend_from_slice(&self.raw);
        block.extend_from_slice(&compressed);
    }

    fn write_key(&mut self, previous_key: &[u8], key: &[u8], value_header: u8) -> u8 {
        if value_header & FORMAT_MASK == FORMAT_TEMPLATE_ENTRY || has_hex_key(value_header) {
            return 0;
        }
        let shared_bytes = count_shared_bytes(previous_key, key);
        let suffix = &key[shared_bytes..];
        if let Some(kind) = get_implied_kind(value_header) {
            if shared_bytes >= ZONE_PREFIX_BYTES
                && key.len() == KEY_PREFIX_BYTES
                && let Some((previous_index, index)) = get_inode_index(previous_key).zip(get_inode_index(key))
                && (index > previous_index || kind == KeyKind::DirectoryTime)
            {
                if index == self.previous.predict_inode(kind, previous_index) {
                    return PREDICTED_KEY;
                }
                self.columns[KEYS].write_length((index - previous_index).into());
                return 0;
            }
            self.columns[KEYS].push(0);
        } else if shared_bytes == INODE_LOW_BYTE_INDEX
            && key.len() == previous_key.len()
            && suffix[0] - previous_key[shared_bytes] == 1
            && suffix[1..] == previous_key[shared_bytes + 1..]
        {
            return PREDICTED_KEY;
        }
        self.columns[KEYS].write_length(shared_bytes);
        self.columns[KEYS].write_length(suffix.len());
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
                Some(header | self.write_attributes(format, get_attributes(&inode)))
            }
            KeyKind::DirectoryEntry => Some(self.write_entry(
                previous_key,
                item.key,
                fields,
                EntryValue::read_from_bytes(value).ok()?,
            )),
            KeyKind::DirectoryTime => {
                let DirectoryTimeValue { ctime, mtime } = DirectoryTimeValue::read_from_bytes(value).ok()?;
                let mtime = mtime.to_hybrid_time()?;
                (ctime == item.sequence)
                    .then(|| self.write_times(FORMAT_DIRECTORY_TIME, [ctime, mtime, mtime]))
            }
            _ => None,
        }
    }

    fn write_times(&mut self, mut header: u8, [ctime, mtime, atime]: [HybridTime; 3]) -> u8 {
        let delta = ctime.wrapping_sub(self.previous.ctime);
        if header == FORMAT_DIRECTORY_TIME {
            self.packed[DIRECTORY_TIMES].push(delta);
        } else {
            self.packed[CTIMES].push(delta);
            self.previous.ctime = ctime;
        }
        for (flag, column, base, time) in
            [(HAS_MTIME, MTIMES, ctime, mtime), (HAS_ATIME, ATIMES, mtime, atime)]
        {
            if time != base {
                self.packed[column].push(time.wrapping_sub(base));
                header |= flag;
            }
        }
        header
    }

    fn write_attributes(&mut self, format: u8, attributes: InodeAttributes) -> u8 {
        let previous_attributes = std::mem::replace(self.previous.select_attributes(format), attributes);
        if attributes == previous_attributes {
            return 0;
        }
        let column = &mut self.columns[INODES];
        let mask_offset = column.len();
        column.push(0);
        for (index, (base, value)) in previous_attributes.into_iter().zip(attributes).enumerate() {
            if value != base {
                column[mask_offset] |= 1 << index;
                column.write_delta(base, value);
            }
        }
        HAS_ATTRIBUTES
    }

    /// Also writes the key, if it ends in a hash or a template gives it.
    fn write_entry(
        &mut self,
        previous_key: &[u8],
        key: &[u8],
        fields: KeyFields<'_>,
        entry: EntryValue,
    ) -> u8 {
        let EntryValue { inode, file_type } = entry;
        let (shared_bytes, inode_offset) =
            (count_shared_bytes(previous_key, key), inode.wrapping_sub(fields.inode.0));
        let mut header = FORMAT_ENTRY;
        if let Some(hash_start) = find_hash_start(key, shared_bytes) {
            self.write_hash(hash_start, &key[hash_start..]);
            self.packed[HASH_INODES].push(inode_offset);
            header |= HEX_KEY;
        } else {
            let name = ParsedName::new(fields.suffix);
            if shared_bytes >= KIND_INDEX
                && let Some(index) = self.templates.find_template(&name)
            {
                header = self.write_template(index, name.number, fields.inode, inode);
            } else {
                self.templates.add_searchable_template(&name, inode_offset);
                let mut base = self.previous.entry_inode;
                if shared_bytes < KEY_PREFIX_BYTES {
                    base = fields.inode.0;
                    header |= RELATIVE_TO_DIRECTORY_INODE;
                }
                self.columns[ENTRIES].write_delta(base, inode);
            }
            self.previous.record_name_number(fields.inode, name.number);
        }
        self.previous.record_entry(fields.inode, InodeNumber(inode));
        if std::mem::replace(&mut self.previous.file_type, file_type) != file_type {
            self.columns[ENTRIES].push(file_type);
            header |= HAS_FILE_TYPE;
        }
        header
    }

    fn write_hash(&mut self, hash_start: usize, digits: &[u8]) {
        self.columns[KEYS].write_length(hash_start - KEY_PREFIX_BYTES);
        self.columns[KEYS].write_length(digits.len());
        let (first_digits, other_digits) = digits.split_at(MIN_HEX_DIGIT_COUNT);
        let hash = parse_hex_digits(first_digits);
        self.packed[HASHES].push(hash.wrapping_sub(std::mem::replace(&mut self.previous.hash, hash)));
        self.raw.write_hex_digits(other_digits);
    }

    fn write_template(&mut self, index: u8, number: Option<u64>, directory: InodeNumber, inode: u64) -> u8 {
        let mut header = FORMAT_TEMPLATE_ENTRY;
        self.columns[KEYS].push(index);
        if let Some(number) = number {
            let (column, base) = self.previous.predict_name_number(directory);
            self.packed[column].push(number.wrapping_sub(base));
        }
        let inode_offset = inode.wrapping_sub(directory.0);
        if std::mem::replace(self.templates.select_inode_offset(index), inode_offset) != inode_offset {
            self.columns[ENTRIES].write_delta(self.previous.entry_inode, inode);
            header |= HAS_ENTRY_INODE;
        }
        header
    }
}
