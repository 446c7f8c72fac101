//! The usage of users, groups and projects: what is charged, the recount, and projects that are made of busy trees.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use logmerge_check::fsck::{FsckOptions, FsckReport, ProblemKind, check_cluster};
use logmerge_format::{ProjectId, QuotaId, Usage, Version};
use logmerge_fs::{AttributeChanges, FileSystem, FileType, InodeNumber, Options, Owner, RenameMode};
use logmerge_rpc::{Role, ServerClient};
use logmerge_runtime::Settings;
use logmerge_state::{Command, UsageCommand, UsageTotals};
use logmerge_testkit::TestCluster;
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::time::{sleep, timeout};

const ROOT: InodeNumber = InodeNumber::ROOT;
const LEASE: Duration = Duration::from_secs(10);
const OWNER: Owner = Owner { uid: 1000, gid: 100 };
const USER: QuotaId = QuotaId::User(OWNER.uid);

struct Fixture {
    cluster: TestCluster,
    admin: ServerClient,
    /// `client-0`. It has not created the root directory, so `OWNER` starts without usage.
    client: FileSystem,
}

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    let options = Options { owner: OWNER, ..Options::for_mount("test") };
    FileSystem::connect(cluster.create_client_transport(), options).await.unwrap()
}

impl Fixture {
    async fn start(settings: Settings) -> Self {
        let cluster = TestCluster::start(settings).await;
        let transport = cluster.create_transport("admin", Role::Admin);
        FileSystem::connect(transport.clone(), Options::default()).await.unwrap().close().await.unwrap();
        Self { admin: ServerClient::new(transport), client: connect_client(&cluster).await, cluster }
    }

    async fn run_fsck(&self) -> FsckReport {
        let transport = self.cluster.create_transport("fsck", Role::Admin);
        check_cluster(transport, &FsckOptions::default(), &|_| {}).await.unwrap()
    }

    /// Commits, and checks the bytes and inodes of `id`, and the whole table.
    async fn assert_usage(&self, id: QuotaId, bytes: i64, inodes: i64) {
        self.client.commit().await.unwrap();
        assert_eq!(
            self.cluster.get_leader_state().await.get_usage(id),
            Some(Usage { bytes, inodes }),
            "{id}"
        );
        let report = self.run_fsck().await;
        assert!(report.is_clean(), "{report}");
    }

    async fn create_project(&self, path: &str) -> QuotaId {
        let directory = self.client.create_dir_all(path).await.unwrap();
        QuotaId::Project(self.client.create_project(&self.admin, directory).await.unwrap())
    }

    /// Returns the project of `top` and of each inode below it.
    async fn list_project_ids(&self, top: InodeNumber) -> BTreeMap<InodeNumber, Option<ProjectId>> {
        let (mut project_ids, mut unvisited) = (BTreeMap::new(), vec![(top, FileType::Directory)]);
        while let Some((inode, file_type)) = unvisited.pop() {
            project_ids.insert(inode, self.client.get_project_id(inode).await.unwrap());
            if file_type == FileType::Directory {
                let entries = self.client.list_entries(inode, None, usize::MAX).await.unwrap();
                unvisited.extend(entries.into_iter().map(|entry| (entry.inode, entry.file_type)));
            }
        }
        project_ids
    }
}

#[tokio::test(start_paused = true)]
async fn usage_follows_holes_links_truncations_owners_and_orphans() {
    let fixture = Fixture::start(Settings::default()).await;
    let client = &fixture.client;
    let file = client.create_path("file").await.unwrap();
    file.write_at(0, &[1; 1000]).await.unwrap();
    file.write_at(500, &[2; 1000]).await.unwrap();
    fixture.assert_usage(USER, 1500, 1).await;
    file.write_at(1 << 30, &[3; 200_000]).await.unwrap();
    file.set_size(1 << 40).await.unwrap();
    client.link(file.inode(), ROOT, "link").await.unwrap();
    client.symlink(ROOT, "symlink", "file", None).await.unwrap();
    assert_eq!(client.create_dir("symlink").await.unwrap_err().errno(), libc::EEXIST);
    fixture.assert_usage(USER, 201_500, 2).await;
    file.set_size(1200).await.unwrap();
    file.set_attributes(AttributeChanges { uid: Some(7), ..Default::default() }).await.unwrap();
    fixture.assert_usage(USER, 0, 1).await;
    fixture.assert_usage(QuotaId::Group(OWNER.gid), 1200, 2).await;

    let other = connect_client(&fixture.cluster).await;
    for name in ["file", "link"] {
        other.remove_file(name).await.unwrap();
    }
    other.commit().await.unwrap();
    fixture.assert_usage(QuotaId::User(7), 1200, 1).await;
    drop(file);
    client.sweep_orphans().await.unwrap();
    fixture.assert_usage(QuotaId::User(7), 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn replayed_changes_count_once_and_lost_ones_never() {
    let fixture = Fixture::start(Settings { commit_interval: LEASE * 60, ..Settings::default() }).await;
    let (client, other) = (&fixture.client, connect_client(&fixture.cluster).await);
    for (name, is_lost, expected_bytes, expected_inodes) in [("kept", false, 300, 2), ("lost", true, 300, 4)]
    {
        let directory = client.create_dir(name).await.unwrap();
        client.commit().await.unwrap();
        let (file, _) = client.create(directory, "file", 0o644).await.unwrap();
        file.write_at(0, &[1; 300]).await.unwrap();
        fixture.cluster.network().isolate_host("client-0");
        if is_lost {
            other.mkdir(directory, "file", 0o755).await.unwrap();
        } else {
            other.list_entries(directory, None, usize::MAX).await.unwrap();
        }
        other.commit().await.unwrap();
        fixture.cluster.network().heal_partitions();
        assert_eq!(client.commit().await.is_err(), is_lost);
        client.resume();
        fixture.assert_usage(USER, expected_bytes, expected_inodes).await;
    }
    assert_eq!(client.fence_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_a_wrong_table_and_a_recount_corrects_it() {
    let fixture = Fixture::start(Settings::default()).await;
    fixture.client.write("file", [1; 100]).await.unwrap();
    fixture.assert_usage(USER, 100, 1).await;
    let state = fixture.cluster.get_leader_state().await;
    let mut totals: UsageTotals = state.get_usage_totals().unwrap().clone();
    totals.add_delta(USER, Usage { bytes: 1, inodes: 0 });
    totals.add_delta(QuotaId::Group(OWNER.gid), Usage { bytes: -100, inodes: -1 });
    totals.add_delta(QuotaId::Project(ProjectId(5)), Usage { bytes: 0, inodes: 1 });
    let correction = UsageCommand::Correct(state.compute_usage_correction(&totals));
    fixture.cluster.propose_command(Command::Usage(correction)).await;
    sleep(LEASE).await;
    assert_eq!(fixture.run_fsck().await.problem_counts, [(ProblemKind::UsageMismatch, 3)].into());

    fixture.cluster.propose_command(Command::Usage(UsageCommand::Reset)).await;
    sleep(LEASE).await;
    fixture.assert_usage(USER, 100, 1).await;
}

#[tokio::test(start_paused = true)]
async fn upgraded_cluster_is_recounted_under_load_and_never_reports_a_wrong_figure() {
    const FILE_BYTES: i64 = 5000;
    const OLD_FILE_COUNT: i64 = 2000;
    let create_settings = |max_version| Settings { max_version, ..Settings::default() };
    let mut fixture = Fixture::start(create_settings(Version(Version::USAGE.0 - 1))).await;
    for index in 0..OLD_FILE_COUNT {
        fixture.client.write(format!("old-{index}"), [1; FILE_BYTES as usize]).await.unwrap();
        if index == OLD_FILE_COUNT / 2 {
            fixture.client.commit().await.unwrap();
            fixture.cluster.merge_and_wait().await;
        }
    }
    let error = fixture.client.create_project(&fixture.admin, ROOT).await.unwrap_err();
    assert!(error.to_string().contains("upgrade finalize"), "{error}");
    fixture.client.close().await.unwrap();
    fixture.cluster.override_settings(move || create_settings(Version::LATEST));
    join_all(fixture.cluster.list_nodes().into_iter().map(|node| fixture.cluster.restart_node(node))).await;
    fixture.cluster.wait_until_healthy().await;
    fixture.client = connect_client(&fixture.cluster).await;
    let Fixture { cluster, client, .. } = &fixture;
    set_latency(cluster);
    sleep(LEASE * 3 / 2).await;

    let (file_count, is_stopped) = (Cell::new(OLD_FILE_COUNT), Cell::new(false));
    let load = async {
        while !is_stopped.get() {
            client.write(format!("new-{}", file_count.get()), [2; FILE_BYTES as usize]).await.unwrap();
            client.commit().await.unwrap();
            file_count.set(file_count.get() + 1);
            let Some(leader) = cluster.find_leader() else { continue };
            if let Some(usage) = cluster.get_server_state(leader).get_usage(USER) {
                assert_eq!(usage, Usage { bytes: file_count.get() * FILE_BYTES, inodes: file_count.get() });
            }
        }
    };
    tokio::join!(load, async {
        cluster.finalize_upgrade().await.unwrap();
        assert_eq!(cluster.get_leader_state().await.get_usage(USER), None);
        cluster.restart_node(cluster.wait_for_leader().await).await;
        cluster.wait_for_exact_usage().await;
        sleep(LEASE / 10).await;
        is_stopped.set(true);
    });
    fixture.assert_usage(USER, file_count.get() * FILE_BYTES, file_count.get()).await;
}

#[tokio::test(start_paused = true)]
async fn files_are_recharged_across_projects_and_directories_and_links_are_refused() {
    let fixture = Fixture::start(Settings::default()).await;
    let client = &fixture.client;
    let subdirectory = client.create_dir_all("a/directory").await.unwrap();
    client.write("a/directory/old", [1; 10]).await.unwrap();
    let (unnamed, _) = client.create_unnamed(subdirectory, 0o644).await.unwrap();
    let (a, b) = (fixture.create_project("a").await, fixture.create_project("outer/b").await);
    assert_eq!(fixture.create_project("a").await, a);
    client.write("a/new", [1; 100]).await.unwrap();
    client.link(unnamed.inode(), subdirectory, "named").await.unwrap();
    fixture.assert_usage(a, 110, 5).await;

    client.write("outer/b/other", [1; 1000]).await.unwrap();
    let [top_a, top_b] =
        [client.resolve_path("a").await.unwrap(), client.resolve_path("outer/b").await.unwrap()];
    client.rename(top_a, "new", top_b, "other", RenameMode::Exchange).await.unwrap();
    client.rename_path("a/directory/old", "outside").await.unwrap();
    fixture.assert_usage(a, 1000, 4).await;
    fixture.assert_usage(b, 100, 2).await;

    client.link(unnamed.inode(), top_a, "link").await.unwrap();
    client.create_dir("plain").await.unwrap();
    for (from, to) in [
        ("a/directory", "outer/b/x"),
        ("a/directory", "x"),
        ("plain", "a/x"),
        ("a/link", "outer/b/x"),
        ("a/link", "x"),
        ("outer/b", "a/x"),
        ("outer", "a/x"),
    ] {
        assert_eq!(client.rename_path(from, to).await.unwrap_err().errno(), libc::EXDEV, "{from} to {to}");
    }
    let outside = client.resolve_path("outside").await.unwrap();
    for (inode, directory) in [(unnamed.inode(), top_b), (unnamed.inode(), ROOT), (outside, top_a)] {
        assert_eq!(client.link(inode, directory, "x").await.unwrap_err().errno(), libc::EXDEV);
    }
    client.rename_path("a/link", "a/directory/link").await.unwrap();
    client.rename_path("a", "plain/moved").await.unwrap();
    fixture.assert_usage(a, 1000, 4).await;
    let paths = client.find_directory_paths(&[top_a, top_b, ROOT, InodeNumber(999)]).await.unwrap();
    assert_eq!(
        paths,
        [(top_a, "/plain/moved".into()), (top_b, "/outer/b".into()), (ROOT, "/".into())].into()
    );

    client.remove_project(&fixture.admin, top_a).await.unwrap();
    assert!(fixture.list_project_ids(top_a).await.values().all(Option::is_none));
    assert_eq!(fixture.cluster.get_leader_state().await.get_usage(a), None);
    client.rename_path("plain/moved/directory", "x").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn nested_projects_and_files_are_refused_and_nothing_changes() {
    let fixture = Fixture::start(Settings::default()).await;
    let (client, admin) = (&fixture.client, &fixture.admin);
    client.create_dir_all("outer/project/inner").await.unwrap();
    client.write("file", "").await.unwrap();
    fixture.create_project("outer/project").await;
    let expected = fixture.list_project_ids(ROOT).await;
    for (path, errno) in [
        ("/", libc::EINVAL),
        ("outer", libc::EINVAL),
        ("outer/project/inner", libc::EINVAL),
        ("file", libc::ENOTDIR),
    ] {
        let inode = client.resolve_path(path).await.unwrap();
        assert_eq!(client.create_project(admin, inode).await.unwrap_err().errno(), errno, "{path}");
        client.remove_project(admin, inode).await.unwrap();
    }
    let unprivileged = ServerClient::new(fixture.cluster.create_client_transport());
    let top = client.resolve_path("outer/project").await.unwrap();
    assert!(
        client
            .remove_project(&unprivileged, top)
            .await
            .unwrap_err()
            .to_string()
            .contains("permission denied")
    );
    assert_eq!(fixture.list_project_ids(ROOT).await, expected);

    for path in ["outer/project/inner", "outer/project"] {
        client.remove_dir(path).await.unwrap();
    }
    fixture.create_project("/").await;
    client.remove_project(admin, top).await.unwrap();
    assert_eq!(fixture.cluster.get_leader_state().await.iter_projects().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn assignment_adopts_a_linked_file_and_is_undone_if_a_project_is_moved_into_its_tree() {
    let fixture = Fixture::start(Settings::default()).await;
    let Fixture { cluster, admin, client } = &fixture;
    let inner = fixture.create_project("outer/inner").await;
    let subdirectory = client.create_dir_all("tree/subdirectory").await.unwrap();
    let file = client.create_path("tree/subdirectory/file").await.unwrap().inode();
    let tree = client.resolve_path("tree").await.unwrap();
    // The walk cannot pass the first level while `client-1` is unreachable and has a lock there.
    let (lock_holder, walker) = (connect_client(cluster).await, connect_client(cluster).await);
    let (locked_file, _) = lock_holder.create(ROOT, "locked", 0o644).await.unwrap();
    client.rename_path("locked", "tree/locked").await.unwrap();
    locked_file.write_at(0, b"contents").await.unwrap();
    cluster.network().isolate_host("client-1");
    let mut assignment = Box::pin(walker.create_project(admin, tree));
    timeout(LEASE / 2, &mut assignment).await.expect_err("the walk has ended");
    cluster.network().heal_partitions();

    let project_id = client.get_project_id(tree).await.unwrap();
    assert!(project_id.is_some() && client.get_project_id(file).await.unwrap().is_none());
    assert_eq!(cluster.get_leader_state().await.get_usage(QuotaId::Project(project_id.unwrap())), None);
    assert_eq!(client.get_attributes(tree).await.unwrap().size_bytes, 0);
    client.rename(ROOT, "outer", subdirectory, "outer", RenameMode::default()).await.unwrap();
    client.link(file, tree, "link").await.unwrap();
    assert_eq!(client.get_project_id(file).await.unwrap(), project_id);

    assert!(assignment.await.unwrap_err().to_string().contains("contains a project"));
    assert_eq!(fixture.list_project_ids(tree).await.values().flatten().count(), 1);
    fixture.assert_usage(inner, 0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn replay_of_a_fenced_walk_keeps_the_marks_above_a_file_that_it_has_missed() {
    let fixture = Fixture::start(Settings { commit_interval: LEASE * 60, ..Settings::default() }).await;
    let Fixture { cluster, admin, client } = &fixture;
    let other = connect_client(cluster).await;
    let subdirectory = client.create_dir_all("tree/empty").await.unwrap();
    let tree = client.resolve_path("tree").await.unwrap();
    client.commit().await.unwrap();
    // The walk needs only cached locks, and waits at its commit.
    cluster.network().isolate_host("client-0");
    let (result, ()) = tokio::join!(client.create_project(admin, tree), async {
        sleep(LEASE / 10).await;
        other.create(subdirectory, "file", 0o644).await.unwrap();
        other.commit().await.unwrap();
        cluster.network().heal_partitions();
    });
    assert_eq!(result.unwrap_err().errno(), libc::EIO);
    client.resume();
    assert_eq!(fixture.list_project_ids(tree).await.values().flatten().count(), 2);
    let project_id = other.create_project(admin, tree).await.unwrap();
    fixture.assert_usage(QuotaId::Project(project_id), 0, 3).await;
}

/// Changes files and directories in `tree` and moves files across its boundary, without a commit.
async fn change_tree(client: &FileSystem) {
    client.create_dir_all("tree/new/inner").await.unwrap();
    client.write("tree/new/inner/file", [1; 1]).await.unwrap();
    client.write("tree/old/overwritten", [1; 10]).await.unwrap();
    client.write("outside/arriving", [1; 100]).await.unwrap();
    client.write("outside/linked", [1; 1000]).await.unwrap();
    client.remove_file("tree/old/removed").await.unwrap();
    client.rename_path("outside/arriving", "tree/arrived").await.unwrap();
    client.rename_path("tree/old/leaving", "outside/left").await.unwrap();
    client.rename_path("tree/old", "tree/new/old").await.unwrap();
    let tree = client.resolve_path("tree").await.unwrap();
    let (unnamed, _) = client.create_unnamed(tree, 0o644).await.unwrap();
    client.link(unnamed.inode(), tree, "named").await.unwrap();
    client.link(unnamed.inode(), tree, "second-link").await.unwrap();
    client.rename_path("tree/second-link", "tree/new/second-link").await.unwrap();
    client
        .set_attributes(tree, AttributeChanges { permissions: Some(0o700), ..Default::default() })
        .await
        .unwrap();
}

async fn start_fixture_with_tree() -> (Fixture, InodeNumber) {
    let fixture = Fixture::start(Settings { commit_interval: LEASE * 600, ..Settings::default() }).await;
    let client = &fixture.client;
    client.create_dir("outside").await.unwrap();
    client.create_dir_all("tree/old").await.unwrap();
    for name in ["overwritten", "removed", "leaving"] {
        client.write(format!("tree/old/{name}"), [2; 5]).await.unwrap();
    }
    client.commit().await.unwrap();
    let tree = client.resolve_path("tree").await.unwrap();
    (fixture, tree)
}

#[tokio::test(start_paused = true)]
async fn replay_is_clean_and_assigns_current_ids_after_a_project_was_created_or_removed() {
    for (was_project, is_project) in [(false, true), (true, false), (true, true)] {
        let (fixture, tree) = start_fixture_with_tree().await;
        let Fixture { cluster, admin, client } = &fixture;
        let walker = connect_client(cluster).await;
        if was_project {
            walker.create_project(admin, tree).await.unwrap();
        }
        change_tree(client).await;
        if !was_project {
            client.link(client.resolve_path("outside/linked").await.unwrap(), tree, "link").await.unwrap();
        }
        cluster.network().isolate_host("client-0");
        walker.remove_project(admin, tree).await.unwrap();
        if was_project && is_project {
            // It takes the id of the removed project.
            walker.create_project(admin, walker.create_dir("other").await.unwrap()).await.unwrap();
        }
        let expected_id = match is_project {
            true => Some(walker.create_project(admin, tree).await.unwrap()),
            false => None,
        };
        cluster.network().heal_partitions();

        client.commit().await.unwrap();
        assert_eq!(client.fence_count(), 1);
        client.write("outside/not-refused", "").await.unwrap();
        assert_eq!(walker.read("tree/new/old/overwritten").await.unwrap(), [1; 10][..]);
        assert_eq!(walker.get_attributes(tree).await.unwrap().permissions, 0o700);
        let project_ids = fixture.list_project_ids(ROOT).await;
        let tree_ids = fixture.list_project_ids(tree).await;
        assert!(tree_ids.values().all(|id| *id == expected_id), "tree_ids={tree_ids:?}");
        let left = client.resolve_path("outside/left").await.unwrap();
        assert_eq!(project_ids[&left], None);
        if let Some(id) = expected_id {
            let (bytes, inodes) = if was_project { (111, 8) } else { (1111, 9) };
            fixture.assert_usage(QuotaId::Project(id), bytes, inodes).await;
            // The top has kept its flag.
            walker.remove_project(admin, tree).await.unwrap();
            assert!(fixture.list_project_ids(tree).await.values().all(Option::is_none));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replay_at_any_point_of_an_interrupted_walk_leaves_no_stale_id() {
    for is_removal in [false, true] {
        let mut interrupted_count = 0;
        for step_count in 1.. {
            let (fixture, tree) = start_fixture_with_tree().await;
            let Fixture { cluster, admin, client } = &fixture;
            let walker = connect_client(cluster).await;
            if is_removal {
                walker.create_project(admin, tree).await.unwrap();
            }
            let walk_tree = async || match is_removal {
                false => Some(walker.create_project(admin, tree).await.unwrap()),
                true => walker.remove_project(admin, tree).await.map(|()| None).unwrap(),
            };
            change_tree(client).await;
            cluster.network().isolate_host("client-0");
            walker.resolve_path("tree/new").await.unwrap_err();
            set_latency(cluster);
            let is_finished = timeout(Duration::from_millis(14 * step_count), walk_tree()).await.is_ok();
            cluster.network().heal_partitions();
            client.commit().await.unwrap();

            let expected_id = walk_tree().await;
            let tree_ids = fixture.list_project_ids(tree).await;
            assert_eq!(
                tree_ids.into_values().collect::<Vec<_>>(),
                [expected_id; 8],
                "step_count={step_count}"
            );
            let outside = client.resolve_path("outside").await.unwrap();
            assert!(fixture.list_project_ids(outside).await.values().all(Option::is_none));
            if is_finished {
                break;
            }
            interrupted_count += 1;
        }
        assert!(interrupted_count > 3, "interrupted_count={interrupted_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn fenced_walk_is_replayed_unless_another_walk_has_changed_its_inodes() {
    for has_other_walk in [false, true] {
        let (fixture, tree) = start_fixture_with_tree().await;
        let Fixture { cluster, admin, client } = &fixture;
        let other = connect_client(cluster).await;
        // The walk needs only cached locks, and waits at its commit.
        cluster.network().isolate_host("client-0");
        let (result, other_id) = tokio::join!(client.create_project(admin, tree), async {
            sleep(LEASE / 10).await;
            let directory = other.resolve_path("tree/old").await.unwrap();
            let other_id = match has_other_walk {
                true => Some(other.create_project(admin, directory).await.unwrap()),
                false => None,
            };
            cluster.network().heal_partitions();
            other_id
        });
        client.resume();
        assert_eq!((client.fence_count(), result.is_err()), (1, has_other_walk));
        let expected_id = other_id.or(result.ok());
        let project_ids = fixture.list_project_ids(client.resolve_path("tree/old").await.unwrap()).await;
        assert_eq!(project_ids.into_values().collect::<Vec<_>>(), [expected_id; 4]);
    }
}

fn set_latency(cluster: &TestCluster) {
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(3));
}

/// A name that only one worker changes.
#[derive(Clone)]
struct Name {
    parent: InodeNumber,
    name: String,
    inode: InodeNumber,
    is_directory: bool,
}

/// Creates, moves, links and removes names in `directories`, which all workers share.
struct Worker<'a> {
    client: FileSystem,
    directories: &'a RefCell<Vec<InodeNumber>>,
    names: Vec<Name>,
    random: Xoshiro256PlusPlus,
    /// Whether some directories are outside the project. Then it makes no hard links, which could span the boundary.
    can_cross: bool,
}

impl Worker<'_> {
    async fn run_operation(&mut self, kind: u32) {
        let parent = self.directories.borrow()[self.random.random_range(0..self.directories.borrow().len())];
        let (client, name) = (&self.client, format!("{:x}", self.random.random::<u64>()));
        let index = self.random.random_range(0..self.names.len().max(1));
        match (kind, self.names.get(index).cloned()) {
            (0, _) => {
                let inode = client.mkdir(parent, &name, 0o755).await.unwrap().inode;
                self.directories.borrow_mut().push(inode);
                self.names.push(Name { parent, name, inode, is_directory: true });
            }
            (1, _) | (_, None) => {
                let (file, _) = client.create(parent, &name, 0o644).await.unwrap();
                file.write_at(0, &[1; 10]).await.unwrap();
                self.names.push(Name { parent, name, inode: file.inode(), is_directory: false });
            }
            (2, Some(old)) if !old.is_directory && !self.can_cross => {
                client.link(old.inode, parent, &name).await.unwrap();
                self.names.push(Name { parent, name, ..old });
            }
            (3, Some(old)) if !old.is_directory => {
                client.unlink(old.parent, &old.name).await.unwrap();
                self.names.swap_remove(index);
            }
            (_, Some(old)) => {
                match client.rename(old.parent, &old.name, parent, &name, RenameMode::default()).await {
                    Ok(()) => self.names[index] = Name { parent, name, ..old },
                    Err(error) => {
                        let is_expected =
                            error.errno() == libc::EINVAL || error.errno() == libc::EXDEV && self.can_cross;
                        assert!(old.is_directory && is_expected, "{error}");
                    }
                }
            }
        }
    }
}

/// Assigns a project to a busy tree and removes it. The first client of each walk crashes.
async fn run_busy_tree_scenario(seed: u64, can_cross: bool) {
    let fixture = Fixture::start(Settings::default()).await;
    let Fixture { cluster, admin, client } = &fixture;
    let [top, outside] =
        [client.create_dir("top").await.unwrap(), client.create_dir("outside").await.unwrap()];
    let directories = RefCell::new(if can_cross { vec![top, top, outside] } else { vec![top] });
    let mut workers = Vec::new();
    for worker_index in 0..4 {
        let (client, random) =
            (connect_client(cluster).await, Xoshiro256PlusPlus::seed_from_u64(seed * 4 + worker_index));
        workers.push(Worker { client, directories: &directories, names: Vec::new(), random, can_cross });
    }
    for index in 0..400 {
        workers[index % 4].run_operation(index as u32 % 3).await;
    }
    set_latency(cluster);
    for is_removal in [false, true] {
        let walk_tree = async |walker: FileSystem| match is_removal {
            false => Some(walker.create_project(admin, top).await.unwrap()),
            true => walker.remove_project(admin, top).await.map(|()| None).unwrap(),
        };
        let (is_stopped, operation_count) = (Cell::new(false), Cell::new(0));
        let load = workers.iter_mut().map(async |worker| {
            while !is_stopped.get() {
                let kind = worker.random.random_range(0..10);
                worker.run_operation(kind).await;
                operation_count.set(operation_count.get() + 1);
                sleep(Duration::from_millis(1)).await;
            }
            worker.client.commit().await.unwrap();
        });
        let (_, expected_id) = tokio::join!(join_all(load), async {
            let crash_delay = Duration::from_millis(100 + seed % 2 * 50);
            let result = timeout(crash_delay, walk_tree(connect_client(cluster).await)).await;
            assert!(result.is_err() || is_removal, "the assignment was not interrupted");
            let project_id = timeout(LEASE * 30, walk_tree(connect_client(cluster).await)).await.unwrap();
            is_stopped.set(true);
            project_id
        });
        assert!(operation_count.get() > 50, "operation_count={}", operation_count.get());
        let project_ids = fixture.list_project_ids(top).await;
        assert!(project_ids.values().all(|id| *id == expected_id), "seed={seed}, is_removal={is_removal}");
        assert!(fixture.list_project_ids(outside).await.values().all(Option::is_none), "seed={seed}");
        let usage = expected_id
            .and_then(|id| cluster.get_server_state(cluster.find_leader()?).get_usage(QuotaId::Project(id)));
        assert_eq!(usage.map(|usage| usage.inodes as usize), expected_id.map(|_| project_ids.len()));
        let report = fixture.run_fsck().await;
        assert!(report.is_clean(), "{report}");
    }
}

#[tokio::test(start_paused = true)]
async fn interrupted_walks_miss_no_inode_and_fail_no_rename_or_link_within_the_tree() {
    for seed in 0..2 {
        Box::pin(run_busy_tree_scenario(seed, false)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn interrupted_walks_miss_no_inode_that_is_moved_into_or_out_of_the_tree() {
    for seed in 0..2 {
        Box::pin(run_busy_tree_scenario(seed, true)).await;
    }
}
