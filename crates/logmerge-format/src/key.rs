//! Keys and key ranges.
//!
//! A key is `inode_group (6 bytes) | zone | inode_index (2) | kind | suffix`, big-endian, and sorts as a byte
//! string. Range bounds are arbitrary byte strings and need not parse.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::{InodeGroup, InodeNumber};

/// The length of the inode group, which starts a key.
pub const KEY_GROUP_BYTES: usize = 6;
pub const KEY_PREFIX_BYTES: usize = 10;
pub const MAX_NAME_BYTES: usize = 255;
/// The longest item key, plus one byte for its successor.
pub const MAX_KEY_BYTES: usize = KEY_PREFIX_BYTES + MAX_NAME_BYTES + 1;

const METADATA_ZONE: u8 = 0;
const DATA_ZONE: u8 = 1;

/// The kinds below `DirectoryTime` are adjacent so that one lock range covers an inode's attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum KeyKind {
    Inode = 1,
    Symlink = 2,
    /// Suffix: the attribute name.
    Xattr = 3,
    DirectoryTime = 4,
    /// Suffix: the entry name.
    DirectoryEntry = 5,
    /// Under [`InodeNumber::ORPHAN_LIST`]. Suffix: the orphan's inode number.
    Orphan = 6,
    /// The only kind in the data zone. Suffix: the chunk index.
    Data = 7,
}

impl KeyKind {
    pub fn from_byte(byte: u8) -> Option<Self> {
        use KeyKind::*;
        [Inode, Symlink, Xattr, DirectoryTime, DirectoryEntry, Orphan, Data]
            .get(usize::from(byte).checked_sub(1)?)
            .copied()
    }
}

/// The fields of a well-formed key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyFields<'a> {
    pub inode: InodeNumber,
    pub kind: KeyKind,
    pub suffix: &'a [u8],
}

impl<'a> KeyFields<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (prefix, suffix) = bytes.split_first_chunk::<KEY_PREFIX_BYTES>()?;
        let [a, b, c, d, e, f, _zone, high, low, kind] = *prefix;
        let inode = InodeNumber(u64::from_be_bytes([a, b, c, d, e, f, high, low]));
        Some(Self { inode, kind: KeyKind::from_byte(kind)?, suffix })
    }

    /// The chunk index of a data key, or the inode number of an orphan key.
    pub fn parse_numeric_suffix(&self) -> Option<u64> {
        Some(u64::from_be_bytes(self.suffix.try_into().ok()?))
    }
}

/// The order of byte strings. Most keys differ in their prefixes, which this compares without calling `memcmp`.
#[inline]
pub fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let load_prefix = |&[a, b, c, d, e, f, g, h, i, j]: &[u8; KEY_PREFIX_BYTES]| {
        (u64::from_be_bytes([a, b, c, d, e, f, g, h]), u16::from_be_bytes([i, j]))
    };
    match (left.first_chunk().map(load_prefix), right.first_chunk().map(load_prefix)) {
        (Some(left_prefix), Some(right_prefix)) if left_prefix != right_prefix => {
            left_prefix.cmp(&right_prefix)
        }
        _ => left.cmp(right),
    }
}

/// The longest key that needs no allocation.
const INLINE_BYTES: usize = 23;

/// Cloning allocates nothing, and most comparisons read only `head`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Key {
    /// The first `INLINE_BYTES`, padded with zeros, and then the length, up to `INLINE_BYTES + 1`.
    head: [u8; INLINE_BYTES + 1],
    /// All bytes of a longer key.
    long_bytes: Option<Arc<[u8]>>,
}

impl Ord for Key {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        let (left_words, right_words) = (self.head.as_chunks::<8>().0, other.head.as_chunks::<8>().0);
        for index in 0..left_words.len() {
            let (left, right) = (&left_words[index], &right_words[index]);
            if left != right {
                return u64::from_be_bytes(*left).cmp(&u64::from_be_bytes(*right));
            }
        }
        self.long_bytes.cmp(&other.long_bytes)
    }
}

impl PartialOrd for Key {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.as_bytes().hash(hasher);
    }
}

impl Key {
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (mut head, inline_count) = ([0; INLINE_BYTES + 1], bytes.len().min(INLINE_BYTES));
        head[..inline_count].copy_from_slice(&bytes[..inline_count]);
        head[INLINE_BYTES] = bytes.len().min(INLINE_BYTES + 1) as u8;
        Self { head, long_bytes: (bytes.len() > INLINE_BYTES).then(|| bytes.into()) }
    }

    #[inline]
    fn from_parts(prefix: &[u8], suffix: &[u8]) -> Self {
        if suffix.is_empty() {
            return Self::from_bytes(prefix);
        }
        let mut bytes = SmallVec::<[u8; 128]>::from_slice(prefix);
        bytes.extend_from_slice(suffix);
        Self::from_bytes(&bytes)
    }

    #[inline]
    pub fn new(inode: InodeNumber, kind: KeyKind, suffix: &[u8]) -> Self {
        let zone = if kind == KeyKind::Data { DATA_ZONE } else { METADATA_ZONE };
        let [a, b, c, d, e, f, high, low] = inode.0.to_be_bytes();
        Self::from_parts(&[a, b, c, d, e, f, zone, high, low, kind as u8], suffix)
    }

    /// The empty key, which is below every item key.
    pub fn minimum() -> Self {
        Self::default()
    }

    /// A bound above every item key.
    pub fn maximum() -> Self {
        Self::from_bytes(&[0xff; KEY_GROUP_BYTES + 1])
    }

    pub fn for_inode(inode: InodeNumber) -> Self {
        Self::new(inode, KeyKind::Inode, &[])
    }

    pub fn for_symlink(inode: InodeNumber) -> Self {
        Self::new(inode, KeyKind::Symlink, &[])
    }

    pub fn for_xattr(inode: InodeNumber, name: &[u8]) -> Self {
        Self::new(inode, KeyKind::Xattr, name)
    }

    pub fn for_directory_time(directory: InodeNumber) -> Self {
        Self::new(directory, KeyKind::DirectoryTime, &[])
    }

    pub fn for_entry(directory: InodeNumber, name: &[u8]) -> Self {
        Self::new(directory, KeyKind::DirectoryEntry, name)
    }

    pub fn for_orphan(inode: InodeNumber) -> Self {
        Self::new(InodeNumber::ORPHAN_LIST, KeyKind::Orphan, &inode.0.to_be_bytes())
    }

    pub fn for_data(inode: InodeNumber, chunk_index: u64) -> Self {
        Self::new(inode, KeyKind::Data, &chunk_index.to_be_bytes())
    }

    fn for_zone_start(group: InodeGroup, zone: u8) -> Self {
        Self::from_parts(&group.0.to_be_bytes()[8 - KEY_GROUP_BYTES..], &[zone])
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.long_bytes.as_deref().unwrap_or_else(|| &self.head[..self.head[INLINE_BYTES].into()])
    }

    pub fn parse_fields(&self) -> Option<KeyFields<'_>> {
        KeyFields::parse(self.as_bytes())
    }

    #[inline]
    pub fn kind(&self) -> Option<KeyKind> {
        KeyKind::from_byte(self.head[KEY_PREFIX_BYTES - 1])
    }

    /// The inode group, with missing bytes of a short bound read as zeros.
    pub fn group(&self) -> InodeGroup {
        InodeGroup(self.head[..KEY_GROUP_BYTES].iter().fold(0, |group, byte| group << 8 | u64::from(*byte)))
    }

    /// The smallest byte string above this key.
    pub fn to_successor(&self) -> Self {
        Self::from_parts(self.as_bytes(), &[0])
    }

    /// The key whose lock protects this item: the inode key for a data key, otherwise the key itself.
    pub fn to_lock_key(&self) -> Self {
        match self.parse_fields() {
            Some(KeyFields { inode, kind: KeyKind::Data, .. }) => Self::for_inode(inode),
            _ => self.clone(),
        }
    }
}

impl std::borrow::Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(fields) = self.parse_fields() else {
            formatter.write_str("0x")?;
            return self.as_bytes().iter().try_for_each(|byte| write!(formatter, "{byte:02x}"));
        };
        write!(formatter, "{}.{:?}", fields.inode, fields.kind)?;
        match (fields.kind, fields.parse_numeric_suffix()) {
            (KeyKind::Data | KeyKind::Orphan, Some(number)) => write!(formatter, ".{number}"),
            _ if fields.suffix.is_empty() => Ok(()),
            _ => write!(formatter, ".{}", String::from_utf8_lossy(fields.suffix).escape_debug()),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        if bytes.len() > MAX_KEY_BYTES {
            return Err(de::Error::invalid_length(bytes.len(), &"a key of at most MAX_KEY_BYTES"));
        }
        Ok(Self::from_bytes(bytes))
    }
}

/// The keys from `start` (inclusive) to `end` (exclusive).
///
/// A **lock range** is a non-empty range within the metadata zone of one inode group.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Key,
}

impl KeyRange {
    pub fn new(start: Key, end: Key) -> Self {
        Self { start, end }
    }

    pub fn to_std_range(&self) -> std::ops::Range<Key> {
        self.start.clone()..self.end.clone()
    }

    /// Returns the inodes that may have a key in this range, in order. A range that leaves a zone can omit the inodes between its bounds,
    /// and include others.
    pub fn list_inode_ranges(&self) -> Vec<RangeInclusive<u64>> {
        // Zones are numbered across groups.
        let locate_bound = |key: &Key| {
            let [zone, high, low] = [0, 1, 2].map(|offset| key.head[KEY_GROUP_BYTES + offset]);
            let index = if zone > DATA_ZONE { u16::MAX } else { u16::from_be_bytes([high, low]) };
            (2 * key.group().0 + u64::from(zone.min(DATA_ZONE)), index)
        };
        let to_inode = |(zone_number, index): (u64, u16)| ((zone_number / 2) << u16::BITS) | u64::from(index);
        let (start, end) = (locate_bound(&self.start), locate_bound(&self.end));
        let (mut first, mut last) = (to_inode(start), to_inode(end));
        if end.0 > start.0 + 1 {
            first = first.min(to_inode((start.0 + 1, 0)));
            last = last.max(to_inode((end.0 - 1, u16::MAX)));
        } else if end.0 > start.0 && self.start.group() == self.end.group() {
            let (group_first, group_last) = (to_inode((start.0, 0)), to_inode((start.0, u16::MAX)));
            if last < first {
                return vec![group_first..=last, first..=group_last];
            }
            (first, last) = (group_first, group_last);
        }
        vec![first..=last]
    }

    pub fn for_all_keys() -> Self {
        Self::new(Key::minimum(), Key::maximum())
    }

    pub fn for_key(key: Key) -> Self {
        Self { end: key.to_successor(), start: key }
    }

    /// Every key of one kind under `inode`, such as all entries of a directory.
    pub fn for_kind(inode: InodeNumber, kind: KeyKind) -> Self {
        let start = Key::new(inode, kind, &[]);
        let mut end = start.clone();
        end.head[KEY_PREFIX_BYTES - 1] += 1;
        Self { start, end }
    }

    /// The inode item, symlink target and xattrs: the smallest lock range taken on an inode.
    pub fn for_attributes(inode: InodeNumber) -> Self {
        Self::new(Key::for_inode(inode), Key::for_directory_time(inode))
    }

    /// The time item and all entries of `directory`.
    pub fn for_directory(directory: InodeNumber) -> Self {
        Self::new(Key::for_directory_time(directory), Self::for_kind(directory, KeyKind::DirectoryEntry).end)
    }

    /// All metadata of the inodes `first..=last`, which are in one group.
    pub fn for_inodes(first: InodeNumber, last: InodeNumber) -> Self {
        let end = match last.index() {
            u16::MAX => Key::for_zone_start(last.group(), DATA_ZONE),
            _ => Key::for_inode(InodeNumber(last.0 + 1)),
        };
        Self::new(Key::for_inode(first), end)
    }

    /// All metadata of the aligned run of `inode_count` inodes that contains `inode`. `inode_count` divides 65,536.
    pub fn for_aligned_inodes(inode: InodeNumber, inode_count: u64) -> Self {
        let first = inode.0 - inode.0 % inode_count;
        Self::for_inodes(InodeNumber(first), InodeNumber(first + inode_count - 1))
    }

    /// All metadata of `group`: the largest lock range.
    pub fn for_group(group: InodeGroup) -> Self {
        Self::for_inodes(InodeNumber::new(group, 0), InodeNumber::new(group, u16::MAX))
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    pub fn is_lock_range(&self) -> bool {
        !self.is_empty() && Self::for_group(self.start.group()).contains_range(self)
    }

    /// Whether the range has exactly one key, that of a directory entry.
    pub fn is_single_name(&self) -> bool {
        self.start.kind() == Some(KeyKind::DirectoryEntry)
            && self.end.as_bytes().strip_suffix(&[0]) == Some(self.start.as_bytes())
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && *key < self.end
    }

    pub fn contains_range(&self, other: &Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.start < other.end && other.start < self.end && !self.is_empty() && !other.is_empty()
    }

    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| Self::new(start.clone(), end.clone()))
    }

    /// The first and last inode whose inode key is in this lock range.
    pub fn get_locked_inodes(&self) -> Option<(InodeNumber, InodeNumber)> {
        let group = self.start.group();
        let count_inodes_below = |bound: &Key| -> u32 {
            let get_byte = |index| bound.as_bytes().get(KEY_GROUP_BYTES + index).copied().unwrap_or(0u8);
            if get_byte(0) != METADATA_ZONE {
                return 1 << 16;
            }
            let index = u16::from_be_bytes([get_byte(1), get_byte(2)]);
            u32::from(index) + u32::from(Key::for_inode(InodeNumber::new(group, index)) < *bound)
        };
        let (first, end) = (count_inodes_below(&self.start), count_inodes_below(&self.end));
        (first < end)
            .then(|| (InodeNumber::new(group, first as u16), InodeNumber::new(group, (end - 1) as u16)))
    }

    /// The metadata keys and the data keys that this lock range protects.
    pub fn iter_protected_ranges(&self) -> impl Iterator<Item = Self> + use<> {
        [self.clone()].into_iter().chain(self.get_locked_data_range())
    }

    /// The data keys that this lock range protects.
    pub fn get_locked_data_range(&self) -> Option<Self> {
        let (first, last) = self.get_locked_inodes()?;
        Some(Self::new(Key::new(first, KeyKind::Data, &[]), Self::for_kind(last, KeyKind::Data).end))
    }
}

impl fmt::Debug for KeyRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}, {})", self.start, self.end)
    }
}

#[test]
fn inode_ranges_hold_exactly_the_inodes_with_a_key_between_the_bounds() {
    let inodes = [0, 1, 2].into_iter().flat_map(|group| [0, 7, 9, 65_535].map(|index| (group << 16) | index));
    let keys =
        inodes.clone().map(InodeNumber).flat_map(|inode| [Key::for_inode(inode), Key::for_data(inode, 0)]);
    for start in keys.clone().chain([Key::minimum()]) {
        for end in keys.clone().chain([Key::maximum()]).filter(|end| *end > start) {
            let range = KeyRange::new(start.clone(), end.clone());
            let covered_keys = keys.clone().filter(|key| (&start..=&end).contains(&key));
            let expected = Vec::from_iter(covered_keys.map(|key| key.parse_fields().unwrap().inode.0));
            for inode in inodes.clone() {
                let is_listed = range.list_inode_ranges().iter().any(|range| range.contains(&inode));
                assert_eq!(is_listed, expected.contains(&inode), "range={range:?}, inode={inode}");
            }
        }
    }
}
