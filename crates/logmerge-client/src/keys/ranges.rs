//! Conversions between item keys and the lock ranges that protect them.

use std::ops::RangeInclusive;

use logmerge_format::{InodeNumber, KEY_PREFIX_BYTES, Key, KeyFields, KeyKind, KeyRange};

pub(crate) fn parse_item_key(key: &Key) -> KeyFields<'_> {
    key.parse_fields().unwrap_or_else(|| panic!("malformed item key (key={key})"))
}

/// The smallest lock range that protects `key`. No grant or release splits such a range.
pub(crate) fn get_required_range(key: &Key) -> KeyRange {
    let KeyFields { inode, kind, .. } = parse_item_key(key);
    match kind {
        KeyKind::DirectoryEntry | KeyKind::Orphan => KeyRange::for_key(key.clone()),
        KeyKind::DirectoryTime => KeyRange::for_kind(inode, kind),
        KeyKind::Inode | KeyKind::Symlink | KeyKind::Xattr | KeyKind::Data => KeyRange::for_attributes(inode),
    }
}

/// The smallest lock range that protects `keys`, which are of one inode and kind.
pub(crate) fn get_required_scan_range(keys: &KeyRange) -> KeyRange {
    let KeyFields { inode, kind, .. } = parse_item_key(&keys.start);
    assert!(
        KeyRange::for_kind(inode, kind).contains_range(keys),
        "scan of several key kinds (range={keys:?})"
    );
    match kind {
        KeyKind::DirectoryEntry | KeyKind::Orphan => keys.clone(),
        _ => get_required_range(&keys.start),
    }
}

/// The metadata keys and the data keys that a lock range protects.
pub(crate) fn iter_protected_ranges(lock_range: &KeyRange) -> impl Iterator<Item = KeyRange> {
    [lock_range.clone()].into_iter().chain(lock_range.get_locked_data_range())
}

/// A lock range that protects `keys`, which are in one zone of one inode group.
pub(crate) fn to_lock_range(keys: KeyRange) -> KeyRange {
    if keys.is_lock_range() {
        return keys;
    }
    let (first, last) = get_spanned_inodes(&keys).into_inner();
    KeyRange::for_inodes(first, last)
}

/// The inodes that may have a key in `keys`, which are in one zone of one inode group.
pub(crate) fn get_spanned_inodes(keys: &KeyRange) -> RangeInclusive<InodeNumber> {
    let get_inode = |bound: &Key, default_index| {
        let prefix = bound.as_bytes().first_chunk::<KEY_PREFIX_BYTES>();
        let index = prefix.map_or(default_index, |&[.., high, low, _kind]| u16::from_be_bytes([high, low]));
        InodeNumber::new(keys.start.group(), index)
    };
    let (first, end) = (get_inode(&keys.start, 0), get_inode(&keys.end, u16::MAX));
    first..=if end > first && keys.end == Key::for_inode(end) { InodeNumber(end.0 - 1) } else { end }
}

pub(crate) fn is_single_name(range: &KeyRange) -> bool {
    range.end.as_bytes().strip_suffix(&[0]) == Some(range.start.as_bytes())
}

/// Sorts `ranges`, and joins those that overlap or are adjacent.
pub(crate) fn join_ranges(ranges: &mut Vec<KeyRange>) {
    ranges.sort();
    ranges.dedup_by(|next, previous| {
        let is_joined = previous.end >= next.start;
        if is_joined && next.end > previous.end {
            previous.end = next.end.clone();
        }
        is_joined
    });
}

/// Neighbouring inodes are locked, and their views requested, in aligned blocks of this many.
pub(crate) const BLOCK_INODE_COUNT: u64 = u64::BITS as u64;

/// The largest range for which a view is requested in order to read the lock range `required`.
pub(crate) fn get_view_bounds(required: &KeyRange) -> KeyRange {
    match parse_item_key(&required.start) {
        KeyFields { inode, kind: KeyKind::Inode, .. } => {
            KeyRange::for_aligned_inodes(inode, BLOCK_INODE_COUNT)
        }
        // `rmdir` reads both.
        KeyFields { inode, kind: KeyKind::DirectoryTime | KeyKind::DirectoryEntry, .. } => {
            KeyRange::for_directory(inode)
        }
        KeyFields { inode, kind, .. } => KeyRange::for_kind(inode, kind),
    }
}
