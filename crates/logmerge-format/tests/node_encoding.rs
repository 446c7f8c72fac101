//! Round trips of generated nodes, and decoding of mutated blocks.

use std::collections::BTreeSet;

use bytes::Bytes;
use logmerge_format::*;
use logmerge_fuzz::{limit_allocations, mutate_bytes, run_cases};
use rand::prelude::*;

fn generate_integer(random: &mut StdRng) -> u64 {
    let any_magnitude = random.random::<u64>() >> random.random_range(0..64);
    *[0, 1, u64::MAX, 1 << 63, any_magnitude, any_magnitude].choose(random).unwrap()
}

fn generate_bytes(random: &mut StdRng, max_length: usize) -> Vec<u8> {
    let max_byte = *[1, 15, u8::MAX].choose(random).unwrap();
    (0..random.random_range(0..=max_length)).map(|_| random.random_range(0..=max_byte)).collect()
}

fn generate_timestamp(random: &mut StdRng) -> Timestamp {
    if random.random_ratio(1, 10) {
        return Timestamp { seconds: generate_integer(random) as i64, nanoseconds: random.random() };
    }
    generate_integer(random).into()
}

fn generate_keys(random: &mut StdRng) -> BTreeSet<Key> {
    let key_count = 1 << random.random_range(0..7);
    let generate_key = |_| {
        let inode = InodeNumber(random.random_range(240..270));
        match random.random_range(0..12) {
            0 => Key::from_bytes(&generate_bytes(random, 12)),
            1 => Key::from_bytes(&generate_bytes(random, MAX_KEY_BYTES)),
            2 => Key::for_entry(inode, &generate_bytes(random, 30)),
            3 => Key::for_directory_time(inode),
            4 => Key::for_data(inode, 0),
            5 => {
                let hash = random.random::<u128>() >> random.random_range(0..80);
                Key::for_entry(
                    inode,
                    format!("{}{hash:x}", ["", "", "tmp-"].choose(random).unwrap()).as_bytes(),
                )
            }
            6..9 => {
                let (number, width) = (generate_integer(random), *[3, 4, 19, 20].choose(random).unwrap());
                let extension = ["", ".bam", "_00001"].choose(random).unwrap();
                Key::for_entry(inode, format!("S{number:0width$}{extension}").as_bytes())
            }
            _ => Key::for_inode(inode),
        }
    };
    (0..key_count).map(generate_key).collect()
}

fn generate_value(random: &mut StdRng, key: &Key, sequence: Sequence) -> Bytes {
    let [a, b, c, d, e, f, g, h] = [(); 8].map(|()| generate_integer(random));
    let [atime, mtime, ctime] = [(); 3].map(|()| generate_timestamp(random));
    match key.kind().filter(|_| random.random_ratio(9, 10)) {
        Some(KeyKind::Inode) => {
            let [mode, uid, gid, link_count, flags] = [a, b, c, d, e].map(|field| field as u32);
            let (size_bytes, allocated_bytes, parent_or_device) = (f, g, h);
            InodeValue {
                mode,
                uid,
                gid,
                link_count,
                flags,
                size_bytes,
                allocated_bytes,
                parent_or_device,
                atime,
                mtime,
                ctime,
            }
            .encode()
        }
        Some(KeyKind::DirectoryEntry) => {
            let inode = *[a, random.random_range(240..270)].choose(random).unwrap();
            EntryValue { inode, file_type: b as u8 }.encode()
        }
        Some(KeyKind::DirectoryTime) => {
            DirectoryTimeValue { ctime: *[sequence, a].choose(random).unwrap(), mtime }.encode()
        }
        _ => generate_bytes(random, 300).into(),
    }
}

fn generate_node(random: &mut StdRng) -> Node {
    let keys = generate_keys(random);
    if random.random_ratio(3, 4) {
        let mut leaf = Leaf::default();
        for key in keys {
            let sequence = generate_integer(random);
            let value = random.random_ratio(9, 10).then(|| generate_value(random, &key, sequence));
            leaf.push_item(Item { key, sequence, value }.as_item_ref());
        }
        return leaf.into();
    }
    let level = if random.random() { 0 } else { random.random_range(0..u8::MAX) };
    let generate_child = |first_key| {
        let [segment_id, block_index, checksum, item_count, item_bytes, stored_bytes] =
            [(); 6].map(|()| generate_integer(random));
        let id = BlockId { segment_id: SegmentId(segment_id), block_index: block_index as u32 };
        let block = BlockRef { id, length_bytes: random.random_range(0..=MAX_BLOCK_BYTES as u32), checksum };
        let mut child = Child::new(first_key, NodeRef { block, level, item_count, item_bytes, stored_bytes });
        if level == 0 {
            child.node.stored_bytes = block.length_bytes.into();
            for item_index in
                [1, 2, 70, 9_000, 65_535].into_iter().filter(|&index| (index as u64) < item_count)
            {
                let edits = [LeafEdit::Remove, LeafEdit::SetTime(generate_integer(random))];
                child.delta = child.delta.with_edit(item_index, *edits.choose(random).unwrap());
            }
        }
        child
    };
    Parent { children: keys.into_iter().map(generate_child).collect() }.into()
}

/// Returns the length of the block.
fn check_round_trip(items: &[Item]) -> usize {
    let node = Node::from(Leaf::from_items(items.iter().map(Item::as_item_ref)));
    let block = node.encode();
    let decoded = Node::decode(&block).unwrap();
    assert_eq!(decoded, node);
    assert_eq!(decoded.memory_bytes(), node.memory_bytes());
    block.len()
}

#[test]
fn any_node_round_trips() {
    for seed in 0..5_000 {
        let node = generate_node(&mut StdRng::seed_from_u64(seed));
        assert_eq!(Node::decode(&node.encode()), Ok(node), "seed={seed}");
    }
}

#[test]
fn extreme_leaves_fit_a_block() {
    let random = &mut StdRng::seed_from_u64(0);
    let value = Some(random.random_iter::<u8>().take(MAX_VALUE_BYTES).collect());
    let largest_item = Item { key: Key::from_bytes(&[7; MAX_KEY_BYTES]), sequence: u64::MAX, value };
    assert!(check_round_trip(&[largest_item]) <= MAX_BLOCK_BYTES);

    let create_item = |index: u16| Item {
        key: Key::from_bytes(&index.to_be_bytes()),
        sequence: random.random(),
        value: Some(Bytes::new()),
    };
    let smallest_items: Vec<_> = (0..(MAX_LEAF_ITEM_BYTES / 10) as u16).map(create_item).collect();
    assert!(check_round_trip(&smallest_items) <= MAX_BLOCK_BYTES);
}

#[test]
fn text_is_compressed_and_random_data_has_little_overhead() {
    let random = &mut StdRng::seed_from_u64(0);
    for (max_byte, max_block_bytes) in [(3, 5_000), (u8::MAX, 15 * 1_025 + 80)] {
        let create_item = |inode| {
            let contents: Bytes = (0..1_024).map(|_| random.random_range(0..=max_byte)).collect();
            Item {
                key: Key::for_data(InodeNumber(inode), 0),
                sequence: 1,
                value: Some(Chunk::from(contents).encode()),
            }
        };
        let block_bytes = check_round_trip(&(0..15).map(create_item).collect::<Vec<_>>());
        assert!(block_bytes <= max_block_bytes, "block_bytes={block_bytes}");
    }
}

#[test]
fn consecutive_inodes_cost_only_their_time_deltas() {
    let random = &mut StdRng::seed_from_u64(0);
    let create_item = |inode| {
        let time =
            Timestamp::from(1_800_000_000_000_000_000 + inode * 500_000 + random.random_range(0..1 << 13));
        let value = InodeValue {
            mode: 0o100_644,
            link_count: 1,
            atime: time,
            mtime: time,
            ctime: time,
            ..Default::default()
        };
        Item { key: Key::for_inode(InodeNumber(inode)), sequence: 9, value: Some(value.encode()) }
    };
    assert!(check_round_trip(&(0..160).map(create_item).collect::<Vec<_>>()) <= 160 * 2 + 80);
}

#[test]
fn hexadecimal_names_cost_half_a_byte_per_digit() {
    let random = &mut StdRng::seed_from_u64(0);
    let names: BTreeSet<_> = (0..100).map(|_| format!("{:032x}", random.random::<u128>())).collect();
    let create_item = |(inode, name): (u64, String)| Item {
        key: Key::for_entry(InodeNumber::ROOT, name.as_bytes()),
        sequence: 0,
        value: Some(EntryValue { inode, file_type: 4 }.encode()),
    };
    let block_bytes = check_round_trip(&(2..).zip(names).map(create_item).collect::<Vec<_>>());
    assert!(block_bytes <= 100 * 16 + 150, "block_bytes={block_bytes}");
}

#[test]
fn nearly_empty_directories_cost_little_more_than_their_times_and_sample_numbers() {
    const YEAR_NANOS: u64 = 365 * 86_400_000_000_000;
    let random = &mut StdRng::seed_from_u64(0);
    let get_creation_time = |inode: u64| 50 * YEAR_NANOS + inode * 10_000;
    let create_inode = |inode, mode, parent_or_device| {
        let [atime, mtime, ctime] = [get_creation_time(inode).into(); 3];
        let value = InodeValue { mode, parent_or_device, atime, mtime, ctime, ..Default::default() };
        (Key::for_inode(InodeNumber(inode)), 0, value.encode())
    };
    let create_directory = |directory: u64| {
        let file = directory + random.random_range(1..20);
        let name = format!("SRR{:08}_L{:03}.bam", random.random_range(0..100_000_000), file - directory);
        let ctime = get_creation_time(directory) + YEAR_NANOS;
        let time_value = DirectoryTimeValue { ctime, mtime: ctime.into() }.encode();
        let entry_value = EntryValue { inode: file, file_type: 8 }.encode();
        [
            create_inode(directory, 0o040_755, 70_000),
            (Key::for_directory_time(InodeNumber(directory)), ctime, time_value),
            (Key::for_entry(InodeNumber(directory), name.as_bytes()), 0, entry_value),
            create_inode(file, 0o100_644, 0),
        ]
        .map(|(key, sequence, value)| Item { key, sequence, value: Some(value) })
    };
    let items: Vec<_> = (80_000..).step_by(20).take(100).flat_map(create_directory).collect();
    let block_bytes = check_round_trip(&items);
    // Each directory has two time deltas of under 3 bytes, and a sample number of under 4.
    assert!(block_bytes <= 100 * (6 + 4 + 4), "block_bytes={block_bytes}");
}

#[test]
fn other_format_version_is_reported() {
    let error = Node::decode(&[BLOCK_FORMAT_VERSION + 1, 0, 0]).unwrap_err();
    assert!(error.0.contains(&format!(
        "version (expected={BLOCK_FORMAT_VERSION}, actual={})",
        BLOCK_FORMAT_VERSION + 1
    )));
}

#[test]
fn mutated_block_gives_an_error_or_a_valid_node_without_a_large_allocation() {
    let originals: Vec<_> =
        (0..2_000).map(|seed| generate_node(&mut StdRng::seed_from_u64(seed)).encode()).collect();
    run_cases(200_000, |random| {
        let mut block = originals.choose(random).unwrap().to_vec();
        mutate_bytes(random, &mut block);
        let Ok(node) = limit_allocations(MAX_BLOCK_BYTES, || Node::decode(&block)) else { return false };
        if let Node::Leaf(leaf) = &node {
            assert!(leaf.iter().is_sorted_by(|left, right| left.key < right.key));
        }
        assert_eq!(Node::decode(&node.encode()), Ok(node));
        true
    });
}
