//! `du`, `find` and `snapshot diff` on a simulated cluster, against a depth-first walk through a client.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logmerge_admin::AdminClient;
use logmerge_client::{BacklogPolicy, Client, ClientOptions};
use logmerge_format::{EntryValue, FixedValue, InodeNumber, Key, NodeRef};
use logmerge_fs::{
    AttributeChanges, Attributes, CreateOptions, FileSystem, FileType, Options, Owner, TimeChange, XattrMode,
};
use logmerge_rpc::{Role, Transport};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_scan::*;
use logmerge_testkit::{NodeId, TestCluster};
use parking_lot::Mutex;
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::time::sleep;

const ALL_FILES: FindOptions = FindOptions { min_depth: 0, max_depth: usize::MAX, needs_attributes: true };
const ONLY_NAMES: FindOptions = FindOptions { needs_attributes: false, ..ALL_FILES };

type Listing = Vec<(PathBuf, Attributes)>;
type UsageRows = Vec<(PathBuf, Option<u32>, DiskUsage)>;

/// Fills a task's queue with a few visits, and writes nearly every insertion to disk.
fn create_spill_options() -> ScanOptions {
    ScanOptions { buffer_size_bytes: 200, ..ScanOptions::default() }
}

struct Fixture {
    cluster: TestCluster,
    /// Each has its own inode group and log tree.
    clients: Vec<FileSystem>,
    transport: Transport,
}

impl Fixture {
    async fn start(client_count: usize) -> Self {
        let (leaf_size, main_parent_size) = (ByteSize::kib(1), ByteSize::b(256));
        let settings = Settings {
            main_leaf_size: leaf_size,
            log_node_size: leaf_size,
            main_parent_size,
            ..Settings::default()
        };
        let (cluster, mut clients) = (TestCluster::start(settings).await, Vec::new());
        for _ in 0..client_count {
            let transport = cluster.create_client_transport();
            clients.push(FileSystem::connect(transport, Options::for_mount("test")).await.unwrap());
        }
        Self { transport: cluster.create_transport("scan", Role::Admin), cluster, clients }
    }

    async fn commit_changes(&self) {
        for client in &self.clients {
            client.commit().await.unwrap();
        }
    }

    /// Merges `file_count` files in directories of 20, below `top_path`.
    async fn create_files(&self, top_path: &str, file_count: usize) {
        for index in 0..file_count {
            let directory = format!("{top_path}/{}", index / 20);
            self.clients[0].create_dir_all(&directory).await.unwrap();
            self.clients[0].write(format!("{directory}/{index}"), "contents").await.unwrap();
        }
        self.commit_changes().await;
        self.cluster.merge_and_wait().await;
    }

    /// Applies random changes on random clients. Those that the tree's shape forbids fail.
    async fn change_tree(&self, random: &mut impl Rng, change_count: usize) {
        let mut files = self.list_files("/").await;
        for _ in 0..change_count {
            let client = self.clients.choose(random).unwrap();
            let (path, file) = files.choose(random).unwrap().clone();
            let directories = files.iter().filter(|(_, file)| file.file_type == FileType::Directory);
            let (parent_path, parent) = directories.choose(random).unwrap().clone();
            // These sort on both sides of a slash.
            let name_bytes =
                Vec::from_iter((0..random.random_range(1..4)).map(|_| *b"a-\n\xff".choose(random).unwrap()));
            let (parent, name) = (parent.inode, OsStr::from_bytes(&name_bytes));
            let owner = Some(Owner { uid: random.random_range(0..3), gid: random.random_range(10..12) });
            let options = CreateOptions { owner, ..0o777.into() };
            let change = async {
                Ok::<_, logmerge_fs::Error>(match random.random_range(0..14) {
                    0..2 => Some(client.mkdir(parent, name, options).await?),
                    2..5 => Some(client.mknod(parent, name, FileType::Regular, 0, options).await?),
                    5 => Some(client.symlink(parent, name, "/missing", owner).await?),
                    6..8 => Some(client.link(file.inode, parent, name).await?),
                    8..10 => client.rename_path(&path, parent_path.join(name)).await.map(|()| None)?,
                    10 => client.remove_file(&path).await.map(|()| None)?,
                    11 => client
                        .set_xattr(file.inode, "user.a", &[1; 900], XattrMode::default())
                        .await
                        .map(|()| None)?,
                    _ => {
                        let (offset, length) =
                            (random.random_range(0..3) << 17, random.random_range(1..5000));
                        client
                            .open(file.inode)
                            .await?
                            .write_at(offset, &vec![1; length])
                            .await
                            .map(|()| None)?
                    }
                })
            };
            files.extend(change.await.ok().flatten().map(|file| (parent_path.join(name), file)));
        }
        self.commit_changes().await;
    }

    /// Returns each directory before its entries, and those in name order.
    async fn list_files(&self, top_path: impl AsRef<Path>) -> Listing {
        let (client, top_path) = (&self.clients[0], top_path.as_ref().to_owned());
        let (mut listing, mut unvisited) =
            (Vec::new(), vec![(client.resolve_path(&top_path).await.unwrap(), top_path)]);
        while let Some((inode, path)) = unvisited.pop() {
            let attributes = client.get_attributes(inode).await.unwrap();
            if attributes.file_type == FileType::Directory {
                let entries = client.read_dir(&path).await.unwrap().into_iter().rev();
                unvisited.extend(entries.map(|entry| (entry.inode, path.join(entry.name))));
            }
            listing.push((path, attributes));
        }
        listing
    }

    async fn create_query(&self, top_path: impl AsRef<Path>, filter: Filter) -> Query {
        let top_name = top_path.as_ref().file_name().unwrap_or_default().as_bytes().to_vec();
        Query {
            top: logmerge_scan::Top::Inode(self.clients[0].resolve_path(top_path).await.unwrap()),
            top_name,
            filter,
        }
    }

    /// Returns the matches in the order of `list_files`, even after an error.
    async fn find_matches(
        &self,
        query: &Query,
        find_options: FindOptions,
        options: &ScanOptions,
    ) -> (Vec<Match>, Result<SkippedNames, ScanError>) {
        let matches = Arc::new(Mutex::new(Vec::new()));
        let shared_matches = matches.clone();
        let write_matches = Arc::new(move |batch| {
            shared_matches.lock().extend(batch);
            Ok(())
        });
        let result = find_files(&self.transport, query, find_options, options, write_matches, &|_| {}).await;
        let mut matches: Vec<Match> = std::mem::take(&mut matches.lock());
        matches.sort_by(|left, right| left.path.cmp(&right.path));
        (matches, result)
    }

    async fn find_paths(&self, filter: Filter, find_options: FindOptions) -> Vec<PathBuf> {
        let query = self.create_query("/", filter).await;
        let (matches, result) = self.find_matches(&query, find_options, &ScanOptions::default()).await;
        assert_eq!(result.unwrap(), SkippedNames::default());
        matches.iter().map(|found| found.path.to_path("/".as_ref())).collect()
    }

    async fn measure_rows(
        &self,
        top_path: &Path,
        filter: Filter,
        max_depth: usize,
        owner_kind: Option<OwnerKind>,
        options: &ScanOptions,
    ) -> UsageRows {
        let (query, mut rows) = (self.create_query(top_path, filter).await, Vec::new());
        let table =
            measure_usage(&self.transport, &query, max_depth, owner_kind, options, &|_| {}).await.unwrap();
        assert_eq!(table.skipped_names, SkippedNames::default());
        let add_row = |row: UsageRow| {
            rows.push((row.path.to_path(top_path), row.owner_id, row.usage));
            Ok(())
        };
        table.write_rows(add_row).unwrap();
        rows
    }

    async fn count_root_inodes(&self) -> u64 {
        self.measure_rows("/".as_ref(), Filter::default(), 0, None, &ScanOptions::default()).await[0]
            .2
            .inode_count
    }

    fn get_block_read_count(&self) -> u64 {
        self.transport.environment().metrics.read_counter("block_reads").unwrap_or(0)
    }
}

/// Adds the first name of each inode in `listing` to every ancestor that is listed.
fn compute_rows(
    listing: &Listing,
    top_path: &Path,
    max_depth: usize,
    owner_kind: Option<OwnerKind>,
) -> UsageRows {
    let (mut sums, mut seen_inodes) = (BTreeMap::<_, DiskUsage>::new(), BTreeSet::new());
    for (path, file) in listing.iter().filter(|(_, file)| seen_inodes.insert(file.inode)) {
        let owner_id = owner_kind.map(|kind| if kind == OwnerKind::User { file.uid } else { file.gid });
        let allocated_bytes = file.allocated_bytes.next_multiple_of(512);
        for directory in path.ancestors().skip(usize::from(file.file_type != FileType::Directory)) {
            if directory.strip_prefix(top_path).is_ok_and(|names| names.iter().count() <= max_depth) {
                // The last name sorts a directory after its subdirectories.
                let sort_key = directory.join(OsStr::from_bytes(&[0xff; 4]));
                *sums.entry((sort_key, directory.to_owned(), owner_id)).or_default() +=
                    DiskUsage { allocated_bytes, size_bytes: file.size_bytes, inode_count: 1 };
            }
        }
    }
    sums.into_iter().map(|((_, path, owner_id), usage)| (path, owner_id, usage)).collect()
}

async fn assert_scans_equal_listing(fixture: &Fixture, top_path: &Path, options: &ScanOptions) {
    let (listing, query) =
        (fixture.list_files(top_path).await, fixture.create_query(top_path, Filter::default()).await);
    let (matches, result) = fixture.find_matches(&query, ALL_FILES, options).await;
    assert_eq!(result.unwrap(), SkippedNames::default());
    let files = matches.iter().map(|found| (found.path.to_path(top_path), found.attributes.unwrap()));
    assert_eq!(Vec::from_iter(files), listing);

    let (names, _) = fixture.find_matches(&query, ONLY_NAMES, options).await;
    assert!(names.iter().map(|found| &found.path).eq(matches.iter().map(|found| &found.path)));

    let cases = [(0, None), (1, Some(OwnerKind::User)), (2, Some(OwnerKind::Group)), (usize::MAX, None)];
    for (max_depth, owner_kind) in cases {
        let rows = fixture.measure_rows(top_path, Filter::default(), max_depth, owner_kind, options).await;
        assert_eq!(rows, compute_rows(&listing, top_path, max_depth, owner_kind), "max_depth={max_depth}");
    }
}

#[tokio::test(start_paused = true)]
async fn scans_equal_a_walk_of_random_trees_in_memory_and_on_disk() {
    let (fixture, mut random) = (Fixture::start(10).await, Xoshiro256PlusPlus::seed_from_u64(1));
    for _ in 0..3 {
        fixture.cluster.set_merge_paused(false).await;
        fixture.cluster.merge_and_wait().await;
        fixture.cluster.set_merge_paused(true).await;
        fixture.change_tree(&mut random, 400).await;
        let listing = fixture.list_files("/").await;
        assert!(listing.len() > 100 && listing.iter().any(|(_, file)| file.link_count > 2));
        let directories = listing.iter().filter(|(_, file)| file.file_type == FileType::Directory);
        let one_task = ScanOptions { concurrency: NonZeroUsize::MIN, ..ScanOptions::default() };
        for (top_path, _) in directories.step_by(15) {
            for options in [ScanOptions::default(), one_task.clone(), create_spill_options()] {
                assert_scans_equal_listing(&fixture, top_path, &options).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_filter_selects_the_files_that_meet_it() {
    let fixture = Fixture::start(3).await;
    fixture.change_tree(&mut Xoshiro256PlusPlus::seed_from_u64(2), 400).await;
    for (_, file) in fixture.list_files("/").await.iter().step_by(3) {
        let changes = AttributeChanges { permissions: Some(0o700), ..AttributeChanges::default() };
        _ = fixture.clients[0].set_attributes(file.inode, changes).await;
    }
    fixture.commit_changes().await;
    let listing = fixture.list_files("/").await;
    let time =
        listing.iter().map(|(_, file)| file.mtime).collect::<BTreeSet<_>>().into_iter().nth(50).unwrap();
    let size_bytes =
        listing.iter().map(|(_, file)| file.size_bytes).find(|size_bytes| *size_bytes > 100).unwrap();
    let assert_selection = async |filter: Filter, is_expected: &dyn Fn(&[u8], &Attributes) -> bool| {
        let mut expected = listing.clone();
        expected.retain(|(path, file)| is_expected(path.file_name().unwrap_or_default().as_bytes(), file));
        assert!((1..listing.len()).contains(&expected.len()), "{filter:?}");
        let paths = fixture.find_paths(filter.clone(), ONLY_NAMES).await;
        assert!(paths.iter().eq(expected.iter().map(|(path, _)| path)), "{filter:?}");
        let rows = fixture.measure_rows("/".as_ref(), filter.clone(), 2, None, &create_spill_options()).await;
        assert_eq!(rows, compute_rows(&expected, "/".as_ref(), 2, None), "{filter:?}");
    };
    let all = Filter::default;
    let name_patterns = vec![NamePattern::new(b"*-").unwrap(), NamePattern::new(b"A").unwrap().ignore_case()];
    assert_selection(Filter { name_patterns, ..all() }, &|name, _| name.ends_with(b"-") || name == b"a")
        .await;
    let file_types = vec![FileType::Directory, FileType::Symlink];
    assert_selection(Filter { file_types, ..all() }, &|_, file| file.file_type != FileType::Regular).await;
    assert_selection(Filter { uid: Some(1), gid: Some(11), ..all() }, &|_, file| {
        (file.uid, file.gid) == (1, 11)
    })
    .await;
    let size_bound = Some(size_bytes);
    assert_selection(Filter { min_size_bytes: size_bound, ..all() }, &|_, file| {
        file.size_bytes >= size_bytes
    })
    .await;
    assert_selection(Filter { max_size_bytes: size_bound, ..all() }, &|_, file| {
        file.size_bytes <= size_bytes
    })
    .await;
    assert_selection(Filter { before_time: Some(time), ..all() }, &|_, file| file.mtime < time).await;
    assert_selection(Filter { after_time: Some(time), ..all() }, &|_, file| file.mtime > time).await;
    let time_field = TimeField::Ctime;
    assert_selection(Filter { after_time: Some(time), time_field, ..all() }, &|_, file| file.ctime > time)
        .await;

    let paths = fixture.find_paths(all(), FindOptions { min_depth: 2, max_depth: 3, ..ALL_FILES }).await;
    assert!(
        paths
            .iter()
            .eq(listing.iter().map(|(path, _)| path).filter(|path| (3..=4).contains(&path.iter().count())))
    );
    let rows = fixture
        .measure_rows("/".as_ref(), Filter { uid: Some(9), ..all() }, 2, None, &ScanOptions::default())
        .await;
    assert_eq!(rows, [("/".into(), None, DiskUsage::default())]);
}

#[tokio::test(start_paused = true)]
async fn scan_reads_few_blocks_and_takes_few_passes() {
    let fixture = Fixture::start(1).await;
    fixture.create_files("large", 4000).await;
    let (query, pass_count) = (fixture.create_query("large", Filter::default()).await, AtomicU64::new(0));
    let report_progress = |progress: ScanProgress| pass_count.store(progress.pass_number, Relaxed);
    measure_usage(&fixture.transport, &query, 0, None, &ScanOptions::default(), &report_progress)
        .await
        .unwrap();
    let total_read_count = fixture.get_block_read_count();
    assert_eq!(pass_count.into_inner(), 1);
    assert!(total_read_count > 500, "total_read_count={total_read_count}");

    let rows =
        fixture.measure_rows("large/100".as_ref(), Filter::default(), 0, None, &ScanOptions::default()).await;
    assert_eq!(rows[0].2, DiskUsage { allocated_bytes: 20 * 512, size_bytes: 20 * 8, inode_count: 21 });
    let read_count = fixture.get_block_read_count() - total_read_count;
    assert!(read_count < 30, "read_count={read_count}");
}

#[tokio::test(start_paused = true)]
async fn failures_of_the_disk_and_of_the_output_end_the_scan() {
    let fixture = Fixture::start(1).await;
    fixture.create_files("top", 200).await;
    let query = fixture.create_query("top", Filter::default()).await;
    let directory = tempfile::tempdir().unwrap();
    let find_with_directory = async |options, name| {
        let options = ScanOptions { temporary_directory: directory.path().join(name), ..options };
        fixture.find_matches(&query, ALL_FILES, &options).await.1
    };
    find_with_directory(ScanOptions::default(), "missing").await.unwrap();
    let result = find_with_directory(create_spill_options(), "missing").await;
    assert!(matches!(result, Err(ScanError::TemporaryFile { .. })), "{result:?}");
    find_with_directory(create_spill_options(), "").await.unwrap();
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);

    // The leader holds at most eight views, so each failed scan must release its own.
    for _ in 0..10 {
        let (write_matches, options) =
            (Arc::new(|_| Err(io::ErrorKind::BrokenPipe.into())), ScanOptions::default());
        let result =
            find_files(&fixture.transport, &query, ALL_FILES, &options, write_matches, &|_| {}).await;
        assert!(matches!(result, Err(ScanError::Output(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn scan_keeps_its_view_while_the_tree_is_removed_and_merged() {
    let fixture = Fixture::start(1).await;
    fixture.create_files("top", 200).await;
    let (listing, query) =
        (fixture.list_files("top").await, fixture.create_query("top", Filter::default()).await);
    for store_index in 0..3 {
        fixture.cluster.network().partition_hosts("scan", &NodeId::Store(store_index).to_host());
    }
    let remove_tree = async {
        sleep(Duration::from_millis(500)).await;
        for (path, file) in listing.iter().rev() {
            match file.file_type {
                FileType::Directory => fixture.clients[0].remove_dir(path).await.unwrap(),
                _ => fixture.clients[0].remove_file(path).await.unwrap(),
            }
        }
        fixture.commit_changes().await;
        fixture.cluster.merge_and_wait().await;
        fixture.cluster.network().heal_partitions();
    };
    assert_eq!(tokio::join!(fixture.count_root_inodes(), remove_tree).0, 212);
    let (_, result) = fixture.find_matches(&query, ALL_FILES, &ScanOptions::default()).await;
    assert!(matches!(result, Err(ScanError::TopRemoved(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn failover_restarts_a_scan_unless_it_has_written_matches() {
    let fixture = Fixture::start(1).await;
    fixture.create_files("top", 2000).await;
    fixture.cluster.network().set_send_delay("scan", Duration::from_millis(100));
    let fail_over = async |new_path: &str| {
        sleep(Duration::from_secs(3)).await;
        fixture.clients[0].write(new_path, "").await.unwrap();
        fixture.commit_changes().await;
        fixture.cluster.restart_node(fixture.cluster.wait_for_leader().await).await;
    };
    assert_eq!(tokio::join!(fixture.count_root_inodes(), fail_over("first")).0, 2103);

    let filter = Filter { name_patterns: vec![NamePattern::new(b"second").unwrap()], ..Filter::default() };
    let (paths, ()) = tokio::join!(fixture.find_paths(filter, ALL_FILES), fail_over("second"));
    assert_eq!(paths, [Path::new("/second")]);

    let (query, options) = (fixture.create_query("/", Filter::default()).await, ScanOptions::default());
    let ((matches, result), ()) =
        tokio::join!(fixture.find_matches(&query, ALL_FILES, &options), fail_over("third"));
    assert!(matches!(result, Err(ScanError::IncompleteOutput)), "{result:?}");
    assert!(!matches.is_empty() && matches.windows(2).all(|pair| pair[0].path != pair[1].path));
}

#[tokio::test(start_paused = true)]
async fn orphans_are_omitted_and_corrupt_entries_are_skipped() {
    let fixture = Fixture::start(1).await;
    let client = &fixture.clients[0];
    let (inner, outer) =
        (client.create_dir_all("a/b").await.unwrap(), client.resolve_path("a").await.unwrap());
    let _orphan = client.create_path("a/orphan").await.unwrap();
    client.remove_file("a/orphan").await.unwrap();
    fixture.commit_changes().await;
    assert_eq!(fixture.count_root_inodes().await, 3);

    let options = ClientOptions { name: "corrupt".into(), backlog_policy: BacklogPolicy::Block };
    let raw_client = Client::connect(fixture.cluster.create_client_transport(), options).await.unwrap();
    let root = InodeNumber::ROOT;
    for (parent, name, inode) in
        [(inner, "cycle", outer), (inner, "dangling", InodeNumber(99)), (root, "self", root)]
    {
        let entry = EntryValue { inode: inode.0, file_type: EntryValue::DIRECTORY_FILE_TYPE };
        raw_client
            .run(|operation| {
                Ok::<_, logmerge_fs::Error>(
                    operation.put(Key::for_entry(parent, name.as_bytes()), entry.encode())?,
                )
            })
            .await
            .unwrap();
    }
    raw_client.commit().await.unwrap();
    let query = fixture.create_query("/", Filter::default()).await;
    let (matches, result) = fixture.find_matches(&query, ALL_FILES, &ScanOptions::default()).await;
    assert_eq!((matches.len(), result.unwrap().count), (3, 3));
}

/// What a client reads of each inode at the time of a snapshot.
struct SnapshotModel {
    root: Option<NodeRef>,
    /// By path.
    inodes: BTreeMap<PathBuf, InodeNumber>,
    /// The attributes that make a change, the contents, and an xattr.
    states: BTreeMap<InodeNumber, String>,
}

/// A directory, a name in it, and the inode of that name.
type Link = (InodeNumber, PathBuf, InodeNumber);

impl SnapshotModel {
    fn get_link(&self, path: &Path) -> Option<Link> {
        Some((self.inodes[path.parent()?], path.file_name()?.into(), self.inodes[path]))
    }

    fn list_links(&self) -> BTreeSet<Link> {
        self.inodes.keys().filter_map(|path| self.get_link(path)).collect()
    }
}

impl Fixture {
    async fn create_snapshot(&self, name: &str) -> SnapshotModel {
        let admin = AdminClient::new(self.transport.clone(), Duration::from_secs(60));
        let root = admin.wait_for_snapshot(admin.create_snapshot(name).await.unwrap().id).await.unwrap();
        let mut model = SnapshotModel { root, inodes: BTreeMap::new(), states: BTreeMap::new() };
        for (path, file) in self.list_files("/").await {
            let mut contents = Vec::new();
            if file.file_type == FileType::Regular {
                contents = self.clients[0].read(&path).await.unwrap();
            }
            let xattr = self.clients[0].get_xattr(file.inode, "user.a").await.ok();
            let attributes = (file.permissions, file.uid, file.gid, file.atime, file.mtime);
            let nonzero_count = contents.iter().filter(|byte| **byte != 0).count();
            model
                .states
                .insert(file.inode, format!("{attributes:?} {} {nonzero_count} {xattr:?}", contents.len()));
            model.inodes.insert(path, file.inode);
        }
        model
    }

    async fn list_changes(
        &self,
        old: &SnapshotModel,
        new: &SnapshotModel,
        options: &ScanOptions,
    ) -> Vec<Change> {
        let mut changes = Vec::new();
        let add_change = |change| {
            changes.push(change);
            Ok(())
        };
        diff_snapshots(&self.transport, old.root, new.root, options, add_change).await.unwrap();
        changes.sort();
        changes
    }
}

fn assert_changes_equal_models(changes: &[Change], old: &SnapshotModel, new: &SnapshotModel) {
    let get_link =
        |model: &SnapshotModel, path: &RelativePath| model.get_link(&path.to_path("/".as_ref())).unwrap();
    let (mut links, mut modified_inodes) = (old.list_links(), Vec::new());
    let (mut removed_inodes, mut added_inodes) = (BTreeSet::new(), BTreeSet::new());
    for change in changes {
        if let Change::Modified(path) = change {
            modified_inodes.push(new.inodes[&path.to_path("/".as_ref())]);
            continue;
        }
        let (old_path, new_path) = change.get_paths();
        let (old_link, new_link) =
            (old_path.map(|path| get_link(old, path)), new_path.map(|path| get_link(new, path)));
        assert!(old_link.as_ref().is_none_or(|link| links.remove(link)), "{change:?}");
        assert!(new_link.clone().is_none_or(|link| links.insert(link)), "{change:?}");
        match (old_link, new_link) {
            (Some(old_link), Some(new_link)) => assert!(old_link.2 == new_link.2 && old_link != new_link),
            (old_link, new_link) => {
                removed_inodes.extend(old_link.map(|link| link.2));
                added_inodes.extend(new_link.map(|link| link.2));
            }
        }
    }
    assert_eq!(links, new.list_links());
    assert!(removed_inodes.is_disjoint(&added_inodes), "a rename was not recognized");
    let is_modified =
        |inode: &InodeNumber| new.states.get(inode).is_some_and(|state| *state != old.states[inode]);
    modified_inodes.sort();
    assert_eq!(modified_inodes, Vec::from_iter(old.states.keys().copied().filter(is_modified)));
}

#[tokio::test(start_paused = true)]
async fn diff_equals_the_difference_of_random_trees_in_both_directions() {
    let (fixture, mut random) = (Fixture::start(3).await, Xoshiro256PlusPlus::seed_from_u64(3));
    let mut snapshots = vec![fixture.create_snapshot("empty").await];
    for change_count in [400, 100, 5] {
        fixture.change_tree(&mut random, change_count).await;
        snapshots.push(fixture.create_snapshot(&format!("after-{change_count}")).await);
    }
    for old in &snapshots {
        for new in &snapshots {
            let changes = fixture.list_changes(old, new, &ScanOptions::default()).await;
            assert_changes_equal_models(&changes, old, new);
            assert_eq!(fixture.list_changes(old, new, &create_spill_options()).await, changes);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn diff_reads_few_blocks_and_sees_a_write_that_keeps_the_mtime() {
    let fixture = Fixture::start(1).await;
    let client = &fixture.clients[0];
    fixture.create_files("top", 5000).await;
    let first = fixture.create_snapshot("first").await;
    client.remove_file("top/3/70").await.unwrap();
    client.rename_path("top/90/1800", "top/90/renamed").await.unwrap();
    let file = client.open_path("top/90/renamed").await.unwrap();
    let mtime = Some(TimeChange::At(client.metadata("top/90/renamed").await.unwrap().mtime));
    file.write_at(0, &[0]).await.unwrap();
    file.set_attributes(AttributeChanges { mtime, ..AttributeChanges::default() }).await.unwrap();
    let second = fixture.create_snapshot("second").await;

    let changes = fixture.list_changes(&first, &second, &ScanOptions::default()).await;
    assert_changes_equal_models(&changes, &first, &second);
    let read_count = fixture.get_block_read_count();
    assert_eq!(changes.len(), 5);
    assert!(fixture.list_changes(&second, &second, &ScanOptions::default()).await.is_empty());
    assert_eq!(fixture.get_block_read_count(), read_count);
    fixture.count_root_inodes().await;
    let scan_read_count = fixture.get_block_read_count() - read_count;
    assert!(read_count < scan_read_count / 4, "read_count={read_count}, scan_read_count={scan_read_count}");
}
