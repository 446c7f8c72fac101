//! The checks that an operation repeats for a mount, whose kernel has made them on an earlier state.

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use logmerge_fs::*;

use crate::*;

const USER: Caller = Caller { id: 1, uid: 1000 };

#[derive(Default)]
struct MockKernel {
    credentials: Credentials,
    checked_attributes: OnceLock<Attributes>,
}

#[async_trait]
impl Kernel for MockKernel {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, _: Option<LockMode>) {}

    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn handle_inode_event(self: Arc<Self>, _: InodeEvent) {}

    fn read_credentials(&self, _: Caller) -> Credentials {
        self.credentials.clone()
    }

    fn get_checked_attributes(&self, _: u32, _: CheckedItem<'_>) -> Option<Attributes> {
        self.checked_attributes.get().copied()
    }
}

fn attach_kernel(client: &FileSystem, credentials: Credentials) -> Arc<MockKernel> {
    let kernel = Arc::new(MockKernel { credentials, ..Default::default() });
    client.set_kernel(Arc::<MockKernel>::downgrade(&kernel));
    kernel
}

fn build_mode_change(permissions: u32) -> AttributeChanges {
    AttributeChanges { permissions: Some(permissions), ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn remote_chmod_after_the_kernels_check_refuses_every_change_of_the_directory() {
    let (_cluster, [mount, remote]) = start_cluster().await;
    let (kernel, user) = (attach_kernel(&mount, Credentials::default()), mount.with_caller(USER));
    let checked = remote.mkdir(ROOT, "directory", 0o770).await.unwrap();
    let parent = kernel.checked_attributes.get_or_init(|| checked).inode;
    // The kernel may know a group that the credentials lack.
    let file = user.create(parent, "file", 0o644).await.unwrap().1.inode;

    remote.set_attributes(parent, build_mode_change(0o755)).await.unwrap();
    let errnos = [
        get_errno(user.create(parent, "new", 0o644).await.map(drop)),
        get_errno(user.open_or_create(parent, "new", 0o644).await.map(drop)),
        get_errno(user.create_unnamed(parent, 0o644).await.map(drop)),
        get_errno(user.mkdir(parent, "new", 0o755).await),
        get_errno(user.mknod(parent, "new", FileType::Fifo, 0, 0o644).await),
        get_errno(user.symlink(parent, "new", "target", None).await),
        get_errno(user.link(file, parent, "new").await),
        get_errno(user.unlink(parent, "file").await),
        get_errno(user.rename(parent, "file", parent, "new", RenameMode::Replace).await),
        get_errno(user.set_xattr(parent, "user.name", b"", XattrMode::Create).await),
        get_errno(user.remove_xattr(parent, "user.name").await),
    ];
    assert_eq!(errnos, [libc::EACCES; 11]);

    remote.set_attributes(parent, build_mode_change(0o777)).await.unwrap();
    user.unlink(parent, "file").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn owner_outside_the_group_can_neither_choose_it_nor_set_setgid() {
    let (_cluster, [mount]) = start_cluster().await;
    let _kernel = attach_kernel(&mount, Credentials { gids: vec![10], ..Default::default() });
    let options =
        CreateOptions { permissions: 0o755, umask: 0, owner: Some(Owner { uid: USER.uid, gid: 20 }) };
    let (user, file) = (mount.with_caller(USER), mount.create(ROOT, "file", options).await.unwrap().1.inode);
    let change_group =
        |gid| user.set_attributes(file, AttributeChanges { gid: Some(gid), ..Default::default() });
    assert_eq!(user.set_attributes(file, build_mode_change(0o2755)).await.unwrap().permissions, 0o755);
    assert_eq!(get_errno(change_group(30).await), libc::EPERM);
    change_group(10).await.unwrap();
    assert_eq!(user.set_attributes(file, build_mode_change(0o2755)).await.unwrap().permissions, 0o2755);
}

#[tokio::test(start_paused = true)]
async fn capability_applies_only_to_an_owner_that_its_namespace_maps() {
    let (_cluster, [mount]) = start_cluster().await;
    for (uids, expected) in [(0..1, Ok(())), (1..65536, Err(libc::EPERM))] {
        let credentials =
            Credentials { capabilities: u64::MAX, mapped_uids: vec![uids], ..Default::default() };
        let _kernel = attach_kernel(&mount, credentials);
        let result = mount.with_caller(USER).set_attributes(ROOT, build_mode_change(0o755)).await;
        assert_eq!(result.map(drop).map_err(|error| error.errno()), expected);
    }
}
