//! Keys, key ranges, values and commit summaries.

use bytes::Bytes;
use logmerge_format::*;

const GROUP: InodeGroup = InodeGroup(0x0102_0304_0506);

fn create_inode(index: u16) -> InodeNumber {
    InodeNumber::new(GROUP, index)
}

#[test]
fn key_has_the_documented_layout() {
    let key = Key::for_data(create_inode(0x0708), 9);
    assert_eq!(key.as_bytes(), [1, 2, 3, 4, 5, 6, 1, 7, 8, 7, 0, 0, 0, 0, 0, 0, 0, 9]);
    let fields = key.parse_fields().unwrap();
    assert_eq!(
        (fields.inode, fields.kind, fields.parse_numeric_suffix()),
        (create_inode(0x0708), KeyKind::Data, Some(9))
    );
    assert_eq!((key.group(), key.to_lock_key()), (GROUP, Key::for_inode(fields.inode)));
    assert!((1..=7).all(|byte| KeyKind::from_byte(byte).map(|kind| kind as u8) == Some(byte)));
    assert_eq!([0, 8].map(KeyKind::from_byte), [None; 2]);
}

#[test]
fn keys_sort_by_group_zone_inode_kind_and_suffix() {
    let inode = create_inode(255);
    let keys = [
        Key::minimum(),
        Key::for_orphan(inode),
        Key::for_inode(inode),
        Key::for_symlink(inode),
        Key::for_xattr(inode, &[0xff]),
        Key::for_directory_time(inode),
        Key::for_entry(inode, b"a"),
        Key::for_entry(inode, b"a").to_successor(),
        Key::for_entry(inode, b"a\x01"),
        Key::for_inode(create_inode(256)),
        Key::for_data(inode, 255),
        Key::for_data(inode, 256),
        Key::for_inode(InodeNumber::new(InodeGroup(GROUP.0 + 1), 0)),
        Key::for_data(InodeNumber(u64::MAX), u64::MAX),
        Key::maximum(),
    ];
    assert!(keys.is_sorted_by(|left, right| left < right));
}

#[test]
fn key_displays_names_as_text_and_bounds_as_hex() {
    let keys = [
        Key::for_entry(InodeNumber::ROOT, b"a\nb"),
        Key::for_data(InodeNumber(5), 3),
        Key::from_bytes(&[0, 171]),
    ];
    assert_eq!(keys.map(|key| key.to_string()), ["1.DirectoryEntry.a\\nb", "5.Data.3", "0x00ab"]);
}

#[test]
fn ranges_are_half_open() {
    let create_range = |start, end| KeyRange::new(Key::from_bytes(&[start]), Key::from_bytes(&[end]));
    let range = create_range(2, 5);
    assert!(range.contains(&range.start) && !range.contains(&range.end));
    assert!(range.overlaps(&create_range(4, 9)) && !range.overlaps(&create_range(5, 9)));
    assert!(range.contains_range(&range) && !range.contains_range(&create_range(2, 6)));
    assert_eq!(range.intersect(&create_range(4, 9)), Some(create_range(4, 5)));
    assert_eq!(range.intersect(&create_range(5, 9)), None);
}

#[test]
fn empty_range_overlaps_nothing() {
    let key = Key::for_inode(InodeNumber::ROOT);
    let empty = KeyRange::new(key.clone(), key);
    assert!(!empty.overlaps(&KeyRange::for_all_keys()) && !KeyRange::for_all_keys().overlaps(&empty));
}

#[test]
fn lock_range_protects_the_data_of_exactly_the_inodes_that_it_contains() {
    let inodes = [0, 1, 2, 255, 256, 257, u16::MAX - 1, u16::MAX].map(create_inode);
    let mut bounds = vec![KeyRange::for_group(GROUP).end];
    for inode in inodes {
        let key = Key::for_inode(inode);
        bounds.extend((6..=KEY_PREFIX_BYTES).map(|length| Key::from_bytes(&key.as_bytes()[..length])));
        bounds.extend([key.to_successor(), Key::for_entry(inode, b"name")]);
    }
    let ranges =
        bounds.iter().flat_map(|start| bounds.iter().map(|end| KeyRange::new(start.clone(), end.clone())));
    let lock_ranges: Vec<_> = ranges.filter(KeyRange::is_lock_range).collect();
    assert!(lock_ranges.len() > 500);
    for range in lock_ranges {
        let data_range = range.get_locked_data_range();
        for key in inodes.iter().flat_map(|&inode| [Key::for_data(inode, 0), Key::for_data(inode, u64::MAX)])
        {
            let is_protected = data_range.as_ref().is_some_and(|data_range| data_range.contains(&key));
            assert_eq!(is_protected, range.contains(&key.to_lock_key()), "range={range:?}, key={key}");
        }
    }
    assert!(!KeyRange::for_kind(inodes[1], KeyKind::Data).is_lock_range());
    assert!(!KeyRange::for_all_keys().is_lock_range());
}

#[test]
fn sequence_decides_between_versions_before_the_value() {
    let versions = [(1, None), (1, Some("a")), (1, Some("b")), (2, None)].map(|(sequence, value)| Item {
        key: Key::minimum(),
        sequence,
        value: value.map(Bytes::from),
    });
    for (left_index, left) in versions.iter().enumerate() {
        for (right_index, right) in versions.iter().enumerate() {
            assert_eq!(left.supersedes(right), left_index > right_index);
        }
    }
}

#[test]
fn fixed_values_have_the_documented_sizes_and_reject_others() {
    assert_eq!([size_of::<InodeValue>(), size_of::<DirectoryTimeValue>()], [80, 20]);
    let entry = EntryValue { inode: 0x0102, file_type: 8 };
    assert_eq!(*entry.encode(), [2, 1, 0, 0, 0, 0, 0, 0, 8]);
    assert_eq!(EntryValue::decode(&entry.encode()), Ok(entry));
    assert!(EntryValue::decode(&[0; 10]).unwrap_err().0.contains("expected=9, actual=10"));
}

#[test]
fn data_values_round_trip_and_reject_bad_tags_and_lengths() {
    let create_block = |block_index, contents: &[u8]| {
        DataBlock::new(BlockRef::new(BlockId { segment_id: SegmentId(3), block_index }, contents), contents)
    };
    let (short_block, long_block) = (create_block(4, b"chunk"), create_block(5, &[7; 50_000]));
    let extents = [
        Extent::Block(long_block.clone(), 0..100),
        Extent::Inline("chunk".into()),
        Extent::Zeros(9),
        Extent::Block(short_block.clone(), 1..5),
        Extent::Block(long_block.clone(), 118..50_000),
    ];
    let list = Chunk { extents: extents.into_iter().collect() };
    for value in [
        Bytes::new().into(),
        Bytes::from("chunk").into(),
        short_block.clone().into(),
        long_block.clone().into(),
        list,
    ] {
        assert_eq!(Chunk::decode(&value.encode()), Ok(value));
    }
    for bytes in [&[][..], &[1, 0], &[2], &[2, 0], &[3]] {
        assert!(Chunk::decode(&Bytes::from_static(bytes)).is_err());
    }
    for extent in [Extent::Block(short_block, 2..6), Extent::Zeros(CHUNK_BYTES + 1)] {
        assert!(Chunk::decode(&Chunk { extents: [extent].into() }.encode()).is_err());
    }

    assert!(long_block.verify_sections(&(5..7), &[7; 50_000 - 5 * SECTION_BYTES]));
    assert!(!long_block.verify_sections(&(0..1), &[8; SECTION_BYTES]));
    let version_1 = Chunk::decode(&Chunk::from(long_block.clone()).encode().slice(..25)).unwrap();
    let blocks =
        Vec::from_iter(version_1.list_blocks().iter().map(|block| (block.reference, block.has_sections())));
    assert_eq!(blocks, [(long_block.reference, false)]);
}

#[test]
fn only_representable_timestamps_convert_to_hybrid_time() {
    for time in [0, 999_999_999, 1_000_000_000, u64::MAX] {
        assert_eq!(Timestamp::from(time).to_hybrid_time(), Some(time));
    }
    for (seconds, nanoseconds) in [(-1, 0), (i64::MAX, 0), (0, 1_000_000_000)] {
        assert_eq!(Timestamp { seconds, nanoseconds }.to_hybrid_time(), None);
    }
}

#[test]
fn summary_joins_metadata_and_data_into_runs_that_end_at_a_group_boundary() {
    let (directory, last) = (create_inode(1), create_inode(u16::MAX));
    let next_group = InodeNumber(last.0 + 1);
    let keys = [
        Key::for_directory_time(directory),
        Key::for_entry(directory, b"a"),
        Key::for_entry(directory, b"b"),
        Key::for_inode(create_inode(2)),
        Key::for_xattr(create_inode(4), b"user.x"),
        Key::for_inode(last),
        Key::for_data(create_inode(2), 0),
        Key::for_data(create_inode(3), 0),
        Key::for_inode(next_group),
    ];
    let items = keys.map(|key| Item { key, sequence: 1, value: None });
    let summary = CommitSummary::from_items(&items);
    let [xattr_filter, inode_filter, data_filter] =
        [4, 5, 6].map(|index| ItemFilter::for_key(&items[index].key));
    let expected_runs = [
        (create_inode(2), 3, xattr_filter.union(data_filter)),
        (last, 1, inode_filter),
        (next_group, 1, inode_filter),
    ];
    let mut expected = vec![SummaryEntry::Time { directory, sequence: 1, value: TimeValue::Deleted }];
    expected.extend(
        [b"a", b"b"].map(|name| SummaryEntry::Name { directory, fingerprint: compute_fingerprint(name) }),
    );
    expected.extend(expected_runs.map(|(first, inode_count, filter)| {
        SummaryEntry::FilteredInodes(InodeRun { first, inode_count }, filter)
    }));
    assert_eq!(summary.entries, expected);
}

#[test]
fn summary_samples_keys_in_proportion_to_item_bytes() {
    let value = Some(Bytes::from(vec![0; 998]));
    let create_item =
        |index| Item { key: Key::for_data(create_inode(index), 0), sequence: 1, value: value.clone() };
    let items: Vec<_> = (0..64_000).map(create_item).collect();
    assert_eq!((items.len() * items[0].size_bytes()) as u64, 1_000 * SAMPLE_INTERVAL_BYTES);
    assert!((900..1_100).contains(&CommitSummary::from_items(&items).sampled_keys.len()));
}

#[test]
fn keys_compare_like_their_bytes_around_the_inline_length() {
    let build_bytes =
        |(length, index): (usize, usize)| Vec::from_iter((0..length).map(|offset| u8::from(offset == index)));
    let byte_strings: Vec<_> =
        (0..27).flat_map(|length| (0..=length).map(move |index| (length, index))).map(build_bytes).collect();
    for left in &byte_strings {
        assert_eq!(Key::from_bytes(left).as_bytes(), left);
        for right in &byte_strings {
            assert_eq!(Key::from_bytes(left).cmp(&Key::from_bytes(right)), left.cmp(right));
        }
    }
}
