//! Each check fails for the corruption that it covers, and no other check does.

use libc::{DT_DIR, DT_LNK, DT_REG};
use logmerge_format::{BlockId, InodeValue, Key, TreeId};
use logmerge_rpc::messages::SegmentKind;

use super::image::*;
use crate::fsck::ProblemKind::{self, *};
use crate::fsck::{FsckReport, FsckTotals};

type Case<'a, Target> = (&'a str, fn(&mut Target), &'a [ProblemKind]);

pub fn assert_problem_kinds(name: &str, report: &FsckReport, expected: &[ProblemKind]) {
    assert_eq!(Vec::from_iter(report.problem_counts.keys().copied()), expected, "{name}:\n{report}");
}

/// Applies each edit once to the main tree and once as a log tree.
async fn run_item_cases(cases: &[Case<'_, Items>]) {
    for (name, edit, expected) in cases {
        for is_unmerged in [false, true] {
            assert_problem_kinds(name, &Image::build(edit, is_unmerged).await.run_check().await.0, expected);
        }
    }
}

fn rename_file(items: &mut Items) {
    items.remove_item(Key::for_entry(ROOT, b"file"));
    items.put_entry(OUTER, "renamed", FILE, DT_REG);
}

#[tokio::test]
async fn valid_namespace_is_clean_and_each_item_is_read_once() {
    assert!(Image::default().run_check().await.0.is_clean());
    let (report, progress) = Image::build(rename_file, true).await.run_check().await;
    assert!(report.is_clean(), "{report}");
    let expected = FsckTotals {
        item_count: 2417,
        inode_count: 1206,
        directory_count: 3,
        orphan_count: 1,
        data_bytes: FILE_BYTES,
    };
    assert_eq!(report.totals, expected);
    assert_eq!((progress.pass_number, progress.checked_items, progress.total_items), (1, 2419, 2419));
}

#[tokio::test]
async fn second_pass_names_the_dangling_entry() {
    let (report, progress) = Image::build(|items| items.put_entry(ROOT, "dangling", UNUSED, DT_REG), false)
        .await
        .run_check()
        .await;
    assert_eq!((progress.pass_number, report.problems.len()), (2, 1));
    let expected =
        format!("(inode={UNUSED}, file_type=8, key=1.DirectoryEntry.dangling, expected=0, actual=1)");
    assert!(report.problems[0].detail.ends_with(&expected), "{report}");
}

#[tokio::test]
async fn wrong_links_and_orphans_are_found() {
    run_item_cases(&[
        ("lost entry", |items| items.remove_item(Key::for_entry(INNER, b"link")), &[LinkMismatch]),
        ("link count", |items| items.edit_inode(FILE, |value| value.link_count = 1), &[LinkMismatch]),
        ("entry type", |items| items.put_entry(ROOT, "file", FILE, DT_LNK), &[LinkMismatch]),
        ("parent", |items| items.edit_inode(INNER, |value| value.parent_or_device = ROOT.0), &[LinkMismatch]),
        ("entry for the root", |items| items.put_entry(ROOT, "root", ROOT, DT_DIR), &[LinkMismatch]),
        ("lost directory", |items| items.remove_item(Key::for_inode(INNER)), &[MissingInode, LinkMismatch]),
        ("lost root", |items| items.remove_item(Key::for_inode(ROOT)), &[MissingRoot, MissingInode]),
        ("lost orphan item", |items| items.remove_item(Key::for_orphan(ORPHAN)), &[OrphanMismatch]),
        ("linked orphan", |items| items.put_item(Key::for_orphan(FILE), ""), &[OrphanMismatch]),
        ("deleted orphan", |items| items.remove_item(Key::for_inode(ORPHAN)), &[OrphanMismatch]),
        ("own parent", |items| items.create_file(UNUSED, "self", UNUSED, DT_DIR), &[DirectoryCycle]),
        (
            "directory moved into its child",
            |items| {
                items.remove_item(Key::for_entry(ROOT, b"outer"));
                items.create_file(INNER, "outer", OUTER, DT_DIR);
            },
            &[DirectoryCycle],
        ),
        (
            "unlinked directory with entries",
            |items| {
                items.remove_item(Key::for_entry(OUTER, b"inner"));
                items.edit_inode(INNER, |value| value.link_count = 0);
                items.put_item(Key::for_orphan(INNER), "");
            },
            &[InvalidItem],
        ),
    ])
    .await;
}

#[tokio::test]
async fn only_a_linked_inode_without_any_entry_is_nameless() {
    let remove_entries = |items: &mut Items| {
        // `FILE` keeps one of its two names, and `OUTER` has a wrong parent.
        items.remove_item(Key::for_entry(ROOT, b"file"));
        items.edit_inode(OUTER, |value| value.parent_or_device = INNER.0);
        items.remove_item(Key::for_entry(OUTER, b"inner"));
    };
    let (report, _) = Image::build(remove_entries, false).await.run_check().await;
    assert_eq!(report.nameless_inodes, [(INNER, 1)].into());
}

#[tokio::test]
async fn invalid_items_and_items_of_missing_inodes_are_found() {
    run_item_cases(&[
        ("short key", |items| items.put_item(Key::from_bytes(&[0, 0, 1]), ""), &[InvalidItem]),
        ("short value", |items| items.put_item(Key::for_directory_time(OUTER), "x"), &[InvalidItem]),
        ("name with a slash", |items| items.create_file(ROOT, "a/b", UNUSED, DT_REG), &[InvalidItem]),
        ("unknown type", |items| items.create_file(ROOT, "new", UNUSED, 3), &[InvalidItem]),
        ("entry in a file", |items| items.create_file(FILE, "new", UNUSED, DT_REG), &[InvalidItem]),
        (
            "ACL without its flag",
            |items| items.put_item(Key::for_xattr(FILE, b"system.posix_acl_access"), ""),
            &[InvalidItem],
        ),
        ("xattr without its flag", |items| items.edit_inode(FILE, |value| value.flags = 0), &[InvalidItem]),
        (
            "wrong inline flag",
            |items| {
                items.edit_inode(FILE, |value| {
                    value.flags |= logmerge_format::InodeValue::HAS_ONLY_INLINE_DATA
                })
            },
            &[InvalidItem],
        ),
        ("xattr", |items| items.put_item(Key::for_xattr(UNUSED, b"user.a"), ""), &[MissingInode]),
        ("chunk", |items| items.put_inline_chunk(UNUSED, 0, 5), &[MissingInode]),
        ("target of a file", |items| items.put_item(Key::for_symlink(FILE), "x"), &[MissingInode]),
    ])
    .await;
}

#[tokio::test]
async fn wrong_contents_are_found() {
    run_item_cases(&[
        ("short chunk", |items| items.put_inline_chunk(FILE, 1, 9), &[ContentLength]),
        ("lost target", |items| items.remove_item(Key::for_symlink(SYMLINK)), &[ContentLength]),
        ("lost extent", |items| items.remove_item(Key::for_data(FILE, 0)), &[LeakedBlocks, ContentLength]),
        ("size", |items| items.edit_inode(FILE, |value| value.size_bytes -= 1), &[ChunkPastSize]),
        (
            "pending truncation",
            |items| {
                items.edit_inode(FILE, |value| value.size_bytes = 0);
                items.edit_inode(FILE, |value| value.flags |= InodeValue::TRUNCATION_PENDING);
                items.put_item(Key::for_orphan(FILE), "");
            },
            &[],
        ),
        (
            "shared extent",
            |items| items.put_item(Key::for_data(ORPHAN, 0), items.get_value(Key::for_data(FILE, 0))),
            &[SharedBlock, ContentLength, ChunkPastSize],
        ),
    ])
    .await;
}

#[tokio::test]
async fn corrupt_trees_and_ledgers_are_found() {
    fn remove_first_block(image: &mut Image, segment_id: logmerge_format::SegmentId) {
        image.store.blocks.remove(&BlockId { segment_id, block_index: 0 });
    }
    fn add_unreferenced_block(image: &mut Image, kind: SegmentKind) {
        image.store.start_segment(kind);
        image.store.append_block("block".into());
    }
    let cases: &[Case<'_, Image>] = &[
        ("lost leaf", |image| remove_first_block(image, MAIN_SEGMENT), &[UnreadableNode]),
        ("lost data", |image| remove_first_block(image, DATA_SEGMENT), &[UnreadableData]),
        ("totals", |image| image.roots.main_root.as_mut().unwrap().item_count += 1, &[UnreadableNode]),
        (
            "first key",
            |image| image.edit_main_root(|children| children[0].first_key = Key::from_bytes(&[0])),
            &[KeyOrder],
        ),
        ("freed extent", |image| drop(image.store.segments.remove(0)), &[DeadBlock]),
        ("freed log tree", |image| drop(image.store.segments.pop()), &[DeadBlock]),
        (
            "foreign segment",
            |image| image.store.segments[2].0 = SegmentKind::Log(TreeId(9)),
            &[WrongSegmentOwner],
        ),
        ("leaked node", |image| add_unreferenced_block(image, SegmentKind::Merge), &[LeakedBlocks]),
        (
            "leaked log tree",
            |image| add_unreferenced_block(image, SegmentKind::Log(TreeId(9))),
            &[LeakedBlocks],
        ),
        ("superseded log node", |image| add_unreferenced_block(image, SegmentKind::Log(TreeId(2))), &[]),
        ("live bytes", |image| image.store.get_segment(MAIN_SEGMENT).live_bytes += 1, &[SegmentBytes]),
    ];
    for (name, edit, expected) in cases {
        let mut image = Image::build(rename_file, true).await;
        edit(&mut image);
        let (report, _) = image.run_check().await;
        assert_problem_kinds(name, &report, expected);
    }
}

#[tokio::test]
async fn delete_marker_is_valid_only_in_a_log_tree() {
    let add_marker = |items: &mut Items| drop(items.0.insert(Key::for_inode(UNUSED), None));
    assert_problem_kinds("log", &Image::build(add_marker, true).await.run_check().await.0, &[]);
    assert_problem_kinds(
        "main",
        &Image::build(add_marker, false).await.run_check().await.0,
        &[DeleteMarkerInMainTree],
    );
}

#[tokio::test]
async fn highest_sequence_wins_and_equal_sequences_conflict() {
    let mut old_entry = Items::default();
    old_entry.put_entry(ROOT, "file", FILE, DT_REG);
    for (sequence, expected) in [(0, &[][..]), (1, &[SequenceConflict, LinkMismatch]), (2, &[LinkMismatch])] {
        let mut image = Image::build(rename_file, true).await;
        image.add_log_tree(&old_entry, sequence).await;
        assert_problem_kinds(&format!("sequence {sequence}"), &image.run_check().await.0, expected);
    }
}
