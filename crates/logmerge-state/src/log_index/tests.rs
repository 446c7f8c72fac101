//! Compares the log index with a list of every committed item.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{
    AppendReceipt, IndexUnit, InodeGroup, InodeRun, KeyKind, KeyRange, NodeRef, SegmentId,
};
use logmerge_rpc::messages::{DirectorySources, LogSource, View};
use proptest::collection::vec;
use proptest::prelude::*;

use super::view::SCANNED_NAMES_FACTOR;
use super::*;
use crate::tests::{build_root, copy_through_checkpoint};

const MAX_VIEW_NAMES: usize = 4096;

/// The highest sequence of each unit in each tree.
type Sources = BTreeMap<(IndexUnit, u64), Sequence>;

#[derive(Default)]
struct Fixture {
    index: LogIndex,
    /// The tree id and item of every unretired change.
    items: Vec<(u64, Item)>,
    merged_items: Vec<Item>,
}

impl Fixture {
    fn commit_keys(&mut self, tree_id: u64, sequence: Sequence, keys: impl IntoIterator<Item = Key>) {
        let value = match sequence.wrapping_add(tree_id) % 5 {
            0 => None,
            1 | 2 => Some(Bytes::from(tree_id.to_string())),
            _ => TimeValue::Modified.to_item(InodeNumber::ROOT, sequence).value,
        };
        let items: Vec<Item> = BTreeSet::from_iter(keys)
            .into_iter()
            .map(|key| Item { key, sequence, value: value.clone() })
            .collect();
        let summary = copy_through_checkpoint(&CommitSummary::from_items(&items));
        check_summary(&summary, u64::MAX).unwrap();
        self.index.insert_summary(TreeId(tree_id), sequence, &summary);
        // Views must be right before and after a compaction.
        if !sequence.is_multiple_of(7) {
            self.index.run_compactions();
        }
        self.items.extend(items.into_iter().map(|item| (tree_id, item)));
    }

    fn retire_trees(&mut self, last_tree_id: u64) {
        self.index.retire_trees(TreeId(last_tree_id));
        let retired_items = self.items.extract_if(.., |(tree_id, _)| *tree_id <= last_tree_id);
        self.merged_items.extend(retired_items.map(|(_, item)| item));
    }

    fn finish_sweep(&mut self) {
        while self.index.needs_sweep() {
            self.index.request_sweep_step();
            self.index.run_compactions();
        }
    }

    /// The segment id of each root is its tree id.
    fn build_view(&self, ranges: &[KeyRange]) -> View {
        self.index.build_view(ranges, MAX_VIEW_NAMES, |tree_id| build_root(SegmentId(tree_id.0), 0))
    }

    fn check_view(&self, ranges: &[KeyRange]) {
        let is_in_view = |item: &Item| ranges.iter().any(|range| is_listed(range, &item.key));
        let mut expected_sources = Sources::new();
        for (tree_id, item) in self.items.iter().filter(|(_, item)| is_in_view(item) && !is_time(item)) {
            let sequence = expected_sources.entry((get_unit(&item.key).unwrap(), *tree_id)).or_default();
            *sequence = item.sequence.max(*sequence);
        }
        let view = self.build_view(ranges);
        assert_eq!(list_sources(&view), expected_sources, "ranges={ranges:?}");
        for (tree_id, Item { key, sequence, .. }) in self.items.iter().filter(|(_, item)| is_in_view(item)) {
            let Some(IndexUnit::Inode(inode)) = get_unit(key) else { continue };
            let is_matched = view.inodes.iter().any(|(run, filter, source)| {
                inode.0.wrapping_sub(run.first.0) < u64::from(run.inode_count)
                    && view.log_roots[source.root_index as usize].block.id.segment_id.0 == *tree_id
                    && source.max_sequence >= *sequence
                    && filter.matches_range(inode, key.kind().unwrap(), &KeyRange::for_key(key.clone()))
            });
            assert!(is_matched, "a filter hides an item (key={key}, tree_id={tree_id})");
        }

        let unmerged_items =
            Vec::from_iter(self.items.iter().map(|(_, item)| item.clone()).filter(is_in_view));
        assert!(view.directory_times.iter().all(|item| unmerged_items.contains(item)), "ranges={ranges:?}");
        assert_eq!(
            self.read_times(&view.directory_times),
            self.read_times(&unmerged_items),
            "ranges={ranges:?}"
        );
    }

    /// Returns the newest time of each directory in the main tree and `unmerged_items`, as a reader does.
    fn read_times<'a>(&'a self, unmerged_items: &'a [Item]) -> BTreeMap<&'a Key, &'a Item> {
        let mut times = BTreeMap::<&Key, &Item>::new();
        for item in self.merged_items.iter().chain(unmerged_items).filter(|item| is_time(item)) {
            if times.get(&item.key).is_none_or(|newest_item| item.supersedes(newest_item)) {
                times.insert(&item.key, item);
            }
        }
        times
    }

    fn check_key_ranges(&self) {
        let first_tree_id = self.index.last_retired_tree_id.0 + 1;
        let ranges_by_tree = Vec::from_iter(self.index.compute_key_ranges(TreeId(first_tree_id + 300)));
        for ranges in &ranges_by_tree {
            assert!(
                ranges.is_sorted_by(|range, next_range| range.end <= next_range.start),
                "ranges={ranges:?}"
            );
        }
        for (tree_id, item) in &self.items {
            let ranges = &ranges_by_tree[(tree_id - first_tree_id) as usize];
            assert!(
                ranges.iter().any(|range| range.contains(&item.key)),
                "key={}, ranges={ranges:?}",
                item.key
            );
        }
    }
}

fn count_rows(index: &LogIndex) -> u64 {
    index.tables.iter().map(Table::count_rows).sum::<usize>() as u64
}

fn is_time(item: &Item) -> bool {
    item.key.kind() == Some(KeyKind::DirectoryTime)
}

fn get_unit(key: &Key) -> Option<IndexUnit> {
    key.parse_fields().map(IndexUnit::from)
}

/// Whether the view of `range` lists the unit of `key`.
fn is_listed(range: &KeyRange, key: &Key) -> bool {
    match get_unit(key).unwrap() {
        IndexUnit::Inode(inode) => range.overlaps(&KeyRange::for_attributes(inode)),
        IndexUnit::DirectoryTime(_) => range.contains(key),
        IndexUnit::Name(directory, _) => {
            range.overlaps(&KeyRange::for_kind(directory, key.kind().unwrap()))
                && (range.end != range.start.to_successor() || get_unit(&range.start) == get_unit(key))
        }
    }
}

fn list_sources(view: &View) -> Sources {
    let mut sources = Sources::new();
    let mut add_source = |unit, source: &LogSource| {
        let root: NodeRef = view.log_roots[source.root_index as usize];
        assert_eq!(
            sources.insert((unit, root.block.id.segment_id.0), source.max_sequence),
            None,
            "unit={unit:?}"
        );
    };
    // By inode and root index, an entry for each filter.
    let mut inode_sources = BTreeMap::<_, Vec<LogSource>>::new();
    for (run, _, source) in &view.inodes {
        let last = InodeNumber(run.first.0 + u64::from(run.inode_count - 1));
        assert_eq!(last.group(), run.first.group());
        for inode in run.first.0..=last.0 {
            inode_sources.entry((InodeNumber(inode), source.root_index)).or_default().push(*source);
        }
    }
    for ((inode, _), sources) in inode_sources {
        assert!(sources.len() <= 8, "inode={inode}, sources={sources:?}");
        add_source(IndexUnit::Inode(inode), sources.iter().max_by_key(|source| source.max_sequence).unwrap());
    }
    assert_eq!(BTreeMap::from_iter(view.directories.clone()).len(), view.directories.len());
    for (directory, directory_sources) in &view.directories {
        let DirectorySources::Names(names) = directory_sources else {
            panic!("names are not listed (directory={directory})")
        };
        assert!(names.is_sorted_by_key(|(fingerprint, _)| fingerprint));
        names
            .iter()
            .for_each(|(fingerprint, source)| add_source(IndexUnit::Name(*directory, *fingerprint), source));
    }
    sources
}

fn build_entry_key(directory: u64, name_index: usize) -> Key {
    Key::for_entry(InodeNumber(directory), name_index.to_string().as_bytes())
}

fn generate_group() -> impl Strategy<Value = InodeGroup> {
    prop::sample::select(&[InodeGroup(0), InodeGroup(1), InodeGroup((1 << 48) - 1)])
}

fn generate_key(group: InodeGroup) -> impl Strategy<Value = Key> {
    let inode_index = prop::sample::select(&[0, 1, 2, 3, 255, 256, 257, 9000, u16::MAX - 1, u16::MAX]);
    (inode_index, 0..10, 0..40u64, 0..64u32).prop_map(move |(inode_index, kind_index, suffix, shift)| {
        let inode = InodeNumber::new(group, inode_index);
        match kind_index {
            _ if inode == InodeNumber::ORPHAN_LIST => Key::for_orphan(InodeNumber(suffix)),
            0 => Key::for_inode(inode),
            1 => Key::for_xattr(inode, b"user.name"),
            2 => Key::for_data(inode, suffix),
            3 => Key::for_directory_time(inode),
            4 => Key::for_data(inode, (suffix << shift).wrapping_sub(suffix % 2)),
            5 => AppendReceipt::build_key_range(inode).start,
            _ => build_entry_key(inode.0, suffix as usize),
        }
    })
}

fn generate_lock_range() -> impl Strategy<Value = KeyRange> {
    generate_group().prop_flat_map(|group| {
        let generate_bound = || {
            (generate_key(group), 7..20usize).prop_map(|(key, length)| {
                let successor = key.to_lock_key().to_successor();
                Key::from_bytes(&successor.as_bytes()[..length.min(successor.as_bytes().len())])
            })
        };
        let group_range = KeyRange::for_group(group);
        prop_oneof![
            1 => generate_key(group).prop_map(|key| KeyRange::for_key(key.to_lock_key())),
            2 => (generate_bound(), generate_bound()).prop_map(move |(bound, other_bound)| {
                let range = KeyRange::new(bound.clone().min(other_bound.clone()), bound.max(other_bound));
                range.intersect(&group_range).unwrap_or(group_range.clone())
            }),
        ]
    })
}

#[derive(Clone, Debug)]
enum Step {
    Commit { tree_offset: u64, sequence: Sequence, keys: Vec<Key> },
    Retire { tree_count: u64 },
    Sweep,
    Restore,
    View(Vec<KeyRange>),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let commit = (
        prop_oneof![9 => 1..6u64, 1 => 1..300u64],
        prop_oneof![9 => 0..20u64, 1 => any::<u64>()],
        prop_oneof![0..4usize, 0..120usize]
            .prop_flat_map(|key_count| vec(generate_group().prop_flat_map(generate_key), key_count)),
    );
    prop_oneof![
        6 => commit.prop_map(|(tree_offset, sequence, keys)| Step::Commit { tree_offset, sequence, keys }),
        1 => (1..3u64).prop_map(|tree_count| Step::Retire { tree_count }),
        3 => Just(Step::Sweep),
        1 => Just(Step::Restore),
        6 => vec(generate_lock_range(), 1..4).prop_map(Step::View),
    ]
}

proptest! {
    #[test]
    fn views_and_key_ranges_match_the_model(steps in vec(generate_step(), 1..120)) {
        let mut fixture = Fixture::default();
        for step in steps {
            let last_retired_tree_id = fixture.index.last_retired_tree_id.0;
            match step {
                Step::Commit { tree_offset, sequence, keys } => {
                    fixture.commit_keys(last_retired_tree_id + tree_offset, sequence, keys)
                }
                Step::Retire { tree_count } => fixture.retire_trees(last_retired_tree_id + tree_count),
                Step::Sweep => { fixture.index.request_sweep_step(); fixture.index.run_compactions(); }
                Step::Restore => fixture.index = copy_through_checkpoint(&fixture.index),
                Step::View(ranges) => fixture.check_view(&ranges),
            }
        }
        fixture.check_view(&[0, 1].map(InodeGroup).map(KeyRange::for_group));
        fixture.check_key_ranges();

        fixture.retire_trees(1 << 20);
        fixture.finish_sweep();
        prop_assert_eq!((count_rows(&fixture.index), fixture.index.size_bytes()), (0, 0));
    }
}

#[test]
#[should_panic(expected = "ranges=")]
fn model_check_detects_a_missing_tree() {
    let mut fixture = Fixture::default();
    fixture.commit_keys(1, 1, [build_entry_key(1, 0)]);
    fixture.index.retire_trees(TreeId(1));
    fixture.check_view(&[KeyRange::for_group(InodeGroup(0))]);
}

#[test]
fn name_view_lists_one_of_3000_trees_in_a_shared_directory() {
    let mut fixture = Fixture::default();
    for tree_id in 1..=3000 {
        fixture.commit_keys(
            tree_id,
            tree_id,
            (0..20).map(|index| build_entry_key(1, tree_id as usize * 20 + index)),
        );
    }
    let count_trees = |range| fixture.build_view(&[range]).log_roots.len();
    assert_eq!(count_trees(KeyRange::for_key(build_entry_key(1, 5000))), 1);
    assert_eq!(count_trees(KeyRange::for_key(build_entry_key(1, 0))), 0);
    assert_eq!(count_trees(KeyRange::for_kind(InodeNumber(1), KeyKind::DirectoryEntry)), 3000);
    assert!(fixture.index.size_bytes() < 60_000 * 10, "size_bytes={}", fixture.index.size_bytes());
}

#[test]
fn filters_select_the_trees_of_a_chunk_and_those_of_older_format_versions() {
    let (mut fixture, inode, adjacent_inode) = (Fixture::default(), InodeNumber(5), InodeNumber(6));
    let entries = vec![SummaryEntry::Inodes(InodeRun { first: inode, inode_count: 1 })];
    fixture.index.insert_summary(TreeId(1), 1, &CommitSummary { entries, ..CommitSummary::default() });
    for tree_id in 1..=3000 {
        let keys = [Key::for_inode(inode), Key::for_data(inode, tree_id), Key::for_data(adjacent_inode, 0)];
        fixture.commit_keys(tree_id, tree_id, keys);
    }
    let view = fixture.build_view(&[KeyRange::for_attributes(inode)]);
    let list_tree_ids = |key: Key| {
        let (kind, range) = (key.kind().unwrap(), KeyRange::for_key(key));
        let entries = view.inodes.iter().filter(|(_, filter, _)| filter.matches_range(inode, kind, &range));
        Vec::from_iter(
            entries.map(|(.., source)| view.log_roots[source.root_index as usize].block.id.segment_id.0),
        )
    };
    assert_eq!(list_tree_ids(Key::for_data(inode, 0)), [1]);
    assert_eq!(list_tree_ids(Key::for_data(inode, 2001)), [1, 2001]);
    assert_eq!(list_tree_ids(Key::for_xattr(inode, b"user.name")), [1]);
    assert_eq!(list_tree_ids(Key::for_inode(inode)).len(), 3000);
}

#[test]
fn view_keeps_the_widest_gaps_between_the_chunks_of_a_tree() {
    let (mut fixture, inode) = (Fixture::default(), InodeNumber(5));
    let create_keys =
        |first_index: u64| (first_index..20).step_by(2).map(|index| Key::for_data(inode, index * index));
    fixture.commit_keys(1, 1, create_keys(0));
    fixture.commit_keys(1, 2, create_keys(1));
    let ranges = [KeyRange::for_attributes(inode)];
    fixture.check_view(&ranges);
    let (view, gap) =
        (fixture.build_view(&ranges), KeyRange::new(Key::for_data(inode, 290), Key::for_data(inode, 324)));
    assert!(view.inodes.iter().all(|(_, filter, _)| !filter.matches_range(inode, KeyKind::Data, &gap)));
}

#[test]
fn directory_over_the_name_limit_is_listed_by_its_trees() {
    let mut fixture = Fixture::default();
    let ranges = [KeyRange::for_kind(InodeNumber(1), KeyKind::DirectoryEntry)];
    fixture.commit_keys(2, 1, (0..MAX_VIEW_NAMES).map(|index| build_entry_key(1, index)));
    fixture.check_view(&ranges);

    fixture.commit_keys(1, 2, [build_entry_key(1, 0)]);
    assert_eq!(
        fixture.build_view(&ranges).directories,
        [(InodeNumber(1), DirectorySources::Trees(vec![0, 1]))]
    );

    fixture.retire_trees(1);
    fixture.check_view(&ranges);
}

#[test]
fn group_view_lists_a_bounded_number_of_names_and_every_directory() {
    let mut fixture = Fixture::default();
    fixture.commit_keys(1, 1, (0..100_000).map(|index| build_entry_key(1 + index as u64 % 100, index)));
    let view = fixture.build_view(&[KeyRange::for_group(InodeGroup(0))]);
    let by_tree_count =
        view.directories.iter().filter(|(_, sources)| *sources == DirectorySources::Trees(vec![0])).count();
    assert_eq!(
        (view.directories.len(), by_tree_count),
        (100, 100 - SCANNED_NAMES_FACTOR * MAX_VIEW_NAMES / 1000)
    );
}

#[test]
fn large_commits_keep_the_index_bounded_without_sweep_commands() {
    const COMMIT_ROWS: u64 = 4096;
    let mut index = LogIndex::default();
    for tree_id in 1..=100 {
        let run = InodeRun { first: InodeNumber(tree_id << 16), inode_count: COMMIT_ROWS as u32 };
        let summary = CommitSummary { entries: vec![SummaryEntry::Inodes(run)], ..CommitSummary::default() };
        index.insert_summary(TreeId(tree_id), tree_id, &summary);
        index.run_compactions();
        index.retire_trees(TreeId(tree_id));
        assert!(count_rows(&index) <= 3 * COMMIT_ROWS, "tree_id={tree_id}, row_count={}", count_rows(&index));
    }
}

#[test]
fn summary_of_seven_creates_and_seven_scattered_deletes_takes_under_200_bytes() {
    let mut items = Vec::new();
    for index in 0..14 {
        let directory = (1000 << 16) + index.min(7) * 1000;
        let time = 1_800_000_000_000_000_000 + index.min(7) * 7_000_000;
        items.push(TimeValue::Modified.to_item(InodeNumber(directory), time));
        let keys =
            [build_entry_key(directory, index as usize), Key::for_inode(InodeNumber(directory + 1 + index))];
        items.extend(keys.map(|key| Item { key, sequence: 1, value: None }));
    }
    items.sort_by(|item, other| item.key.cmp(&other.key));
    items.dedup();
    let length_bytes = postcard::to_vec(&CommitSummary::from_items(&items)).unwrap().len();
    assert!(length_bytes < 200, "length_bytes={length_bytes}");
}
