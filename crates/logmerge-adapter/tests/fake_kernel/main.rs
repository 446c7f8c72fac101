//! Drives the adapter as a kernel would, without a mount. The cluster and its clock are simulated.

mod kernel;
mod load;

use std::ffi::OsStr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use logmerge_adapter::port::{
    KernelPath, OpenFlags, PageNotification, RefreshedFields, RequestId, UNBOUNDED_BYTES,
};
use logmerge_adapter::{Context, MountState, RequestKind};
use logmerge_fs::{AttributeChanges, Caller, CreateOptions, FileSystem, InodeNumber, Options, Result};
use logmerge_runtime::Settings;
use logmerge_testkit::TestCluster;

use self::kernel::{Event, FakeKernel};

const ROOT: InodeNumber = InodeNumber::ROOT;

struct TestMount {
    kernel: Arc<FakeKernel>,
    state: Arc<MountState>,
    /// A client on another node.
    remote: FileSystem,
    _cluster: TestCluster,
}

impl TestMount {
    /// The library's invalidations and events are lost until [`Self::enable_events`].
    async fn start() -> Self {
        let cluster = TestCluster::start(Settings::default()).await;
        let connect = async || {
            FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap()
        };
        let (local, remote, kernel) = (connect().await, connect().await, Arc::<FakeKernel>::default());
        let state = Arc::new(MountState::new(local, kernel.clone(), Default::default(), Default::default()));
        Self { kernel, state, remote, _cluster: cluster }
    }

    fn enable_events(&self) {
        self.state.file_system.set_kernel(Arc::<MountState>::downgrade(&self.state));
    }

    fn start_request(&self, thread_id: u32) -> Context {
        Context::new(&self.state, Caller { id: thread_id, uid: 0 }, RequestId(0))
    }

    async fn lookup_name(&self, thread_id: u32, parent: InodeNumber, name: &str) -> Result<InodeNumber> {
        let context = self.start_request(thread_id);
        let inode =
            context.lookup_entry(&context.caller, parent, OsStr::new(name)).await?.contents.attributes.inode;
        self.kernel.state.lock().inodes.insert(inode);
        Ok(inode)
    }
}

/// Whether `future` outlasts 100 ms of simulated time, which is many round trips and less than any timeout.
async fn is_blocked(future: Pin<&mut impl Future>) -> bool {
    tokio::time::timeout(Duration::from_millis(100), future).await.is_err()
}

#[tokio::test(start_paused = true)]
async fn lookup_of_a_new_inode_waits_until_its_creator_has_applied_the_reply() {
    let mount = TestMount::start().await;
    mount.enable_events();
    let creator = mount.start_request(1);
    let options = CreateOptions { permissions: 0o755, umask: 0, owner: None };
    let created =
        creator.create_directory(&creator.caller, (ROOT, OsStr::new("new")), options).await.unwrap();

    let mut lookup = pin!(mount.lookup_name(2, ROOT, "new"));
    assert!(is_blocked(lookup.as_mut()).await);
    mount.kernel.state.lock().inodes.insert(created.inode);
    assert_eq!(lookup.await.unwrap(), created.inode);
}

#[tokio::test(start_paused = true)]
async fn lookup_after_a_remote_chmod_waits_for_one_permission_refresh() {
    let mount = TestMount::start().await;
    mount.enable_events();
    mount.remote.write("file", "").await.unwrap();
    let inode = mount.lookup_name(1, ROOT, "file").await.unwrap();
    let changes = AttributeChanges { permissions: Some(0o400), ..Default::default() };
    mount.remote.set_attributes(inode, changes).await.unwrap();

    let gate = mount.kernel.gate.write().await;
    let mut lookups = [1, 2].map(|thread_id| Box::pin(mount.lookup_name(thread_id, ROOT, "file")));
    for lookup in &mut lookups {
        assert!(is_blocked(lookup.as_mut()).await);
    }
    drop(gate);
    assert_eq!(futures::future::try_join_all(lookups).await.unwrap(), [inode; 2]);
    assert_eq!(mount.kernel.take_events(), [Event::Refresh(inode, RefreshedFields::Permissions)]);
}

#[tokio::test(start_paused = true)]
async fn remote_append_waits_until_the_pages_are_dropped_and_then_the_size_is_unbounded() {
    let mount = TestMount::start().await;
    mount.enable_events();
    mount.remote.write("file", "old").await.unwrap();
    let (inode, reader) = (mount.lookup_name(1, ROOT, "file").await.unwrap(), mount.start_request(1));
    let (handle, _) = reader.open_file(&reader.caller, inode, OpenFlags(libc::O_RDONLY)).await.unwrap();
    reader.fill_pages(handle, 0, 4096).await.unwrap();
    assert_eq!(mount.kernel.take_events(), [Event::Data(b"old".into())]);

    let (gate, file) = (mount.kernel.gate.write().await, mount.remote.open(inode).await.unwrap());
    let mut append = pin!(file.append(b"new"));
    assert!(is_blocked(append.as_mut()).await);
    let events = mount.kernel.take_events();
    assert!(
        matches!(events[..], [Event::Notification(_, PageNotification::DropPages { offset: 0, .. })]),
        "events={events:?}"
    );
    drop(gate);
    assert_eq!(append.await.unwrap(), 3);
    let raise = PageNotification::RaiseSize { size_bytes: UNBOUNDED_BYTES + 3 };
    assert_eq!(mount.kernel.take_events(), [Event::Notification(inode, raise)]);
}

#[tokio::test(start_paused = true)]
async fn lookup_of_a_moved_directory_restarts_its_call_unless_that_creates_the_name() {
    let mount = TestMount::start().await;
    let parent = mount.remote.create_dir("parent").await.unwrap();
    mount.remote.create_dir("moved").await.unwrap();
    for name in ["parent", "moved"] {
        mount.lookup_name(1, ROOT, name).await.unwrap();
    }
    mount.remote.rename_path("moved", "parent/moved").await.unwrap();

    mount.kernel.state.lock().stacks.insert(2, KernelPath::NameCreation);
    for (thread_id, expected_errno) in [(1, libc::ESTALE), (2, libc::EEXIST)] {
        assert_eq!(mount.lookup_name(thread_id, parent, "moved").await.unwrap_err().errno(), expected_errno);
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_inode_gives_estale_and_then_enoent_to_the_retry() {
    let mount = TestMount::start().await;
    mount.enable_events();
    mount.remote.write("file", "").await.unwrap();
    let inode = mount.lookup_name(1, ROOT, "file").await.unwrap();
    mount.remote.unlink(ROOT, "file").await.unwrap();

    for expected_errno in [libc::ESTALE, libc::ENOENT] {
        let error = mount.start_request(1).get_attributes(inode, None).await.err().unwrap();
        assert_eq!(mount.state.convert_error(1, &error), expected_errno);
    }
}

/// The caller of a `mkdir` holds the parent's lock, which blocks the expiry.
#[tokio::test(start_paused = true)]
async fn path_walk_waits_for_an_expiry_and_the_check_of_a_name_change_does_not() {
    let mount = TestMount::start().await;
    mount.enable_events();
    let parent = mount.remote.create_dir("parent").await.unwrap();
    mount.remote.create_dir("parent/child").await.unwrap();
    mount.lookup_name(1, ROOT, "parent").await.unwrap();
    mount.lookup_name(1, parent, "child").await.unwrap();
    let measure_request = async |thread_id| {
        let start_time = tokio::time::Instant::now();
        mount.start_request(thread_id).get_attributes(parent, None).await.unwrap();
        start_time.elapsed()
    };
    mount.state.start_request(&RequestKind::Ordinary, 1).unwrap();

    let _gate = mount.kernel.gate.write().await;
    mount.remote.remove_dir("parent/child").await.unwrap();
    mount.kernel.state.lock().stacks.extend([(2, KernelPath::NameChangeCheck), (3, KernelPath::PathWalk)]);
    let (check_time, walk_time) = tokio::join!(measure_request(2), measure_request(3));
    assert!(check_time < walk_time, "check_time={check_time:?}, walk_time={walk_time:?}");
}
