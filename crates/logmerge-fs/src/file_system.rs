//! The client's life cycle: connect, commit, close, and the callbacks of the layer below.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use logmerge_client::{
    AdvisoryLock, BacklogPolicy, Client, ClientListener, ClientOptions, InodeEvent, LockMode, Operation,
    TransactionHandle, TransactionStatus,
};
use logmerge_format::{InodeNumber, Sequence};
use logmerge_rpc::messages::{ServerRequest, ServerResponse, SpaceStatus};
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::{ClusterConfig, Environment};
use parking_lot::Mutex;

use crate::advisory::LockHolders;
use crate::inode::Inode;
use crate::losses::LossTracker;
use crate::orphans::Orphans;
use crate::pages::PageWriters;
use crate::pins::FencedOpens;
use crate::refusals::Refusals;
use crate::replays::SurvivingPages;
use crate::{Error, ErrorKind, FileType, Owner, RefusalReason, Result};

/// The options of [`FileSystem::connect`].
#[derive(Clone, Debug)]
pub struct Options {
    /// Identifies this client in the servers' logs.
    pub name: String,
    /// Owns new inodes by default, and the root directory if this client is the first.
    pub owner: Owner,
    /// At the hard backlog limit, wait (as a mount must) instead of returning a retryable error.
    pub wait_for_admission: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { name: "library".into(), owner: Owner::default(), wait_for_admission: false }
    }
}

impl Options {
    /// The options of a mount: owned by this process's user, and waiting for admission.
    pub fn for_mount(name: impl Into<String>) -> Self {
        Self { name: name.into(), owner: Owner::for_process(), wait_for_admission: true }
    }
}

/// On whose behalf a [`FileSystem`] value acts. See [`FileSystem::with_caller`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    /// Any number that identifies a thread or task. Lost changes are reported once to each caller that made one.
    pub id: u32,
    /// Unless 0, the caller removes a name from a sticky directory only if it owns the directory or the file. After a fence,
    /// changes are [refused](FileSystem::list_refusals) by uid.
    pub uid: u32,
}

/// The result of [`FileSystem::get_usage`].
#[derive(Clone, Debug)]
pub struct Usage {
    /// Bytes count one replica.
    pub space: SpaceStatus,
    /// An estimate: half of the merged items. An empty file has two, and each chunk or xattr adds one.
    pub inode_count: u64,
    /// Of a project, in which case `inode_count` is exact.
    pub inode_limit: Option<u64>,
}

/// The state that a mount's kernel keeps outside the library.
#[async_trait]
pub trait Kernel: Send + Sync {
    /// Returns when the kernel's copies of `inodes` need no stronger lock than `retained`. See [`FileSystem::lock_for_kernel`].
    async fn invalidate_files(self: Arc<Self>, inodes: Vec<InodeNumber>, retained: Option<LockMode>);

    /// Returns when [`File::unlock_all`](crate::File::unlock_all) has started for each file that was closed before
    /// the call. `has_closed_descriptor` is whether a file in question has had a call of
    /// [`File::close_descriptor`](crate::File::close_descriptor). Calls can overlap.
    async fn deliver_closes(self: Arc<Self>, has_closed_descriptor: bool);

    /// Returns when the kernel's copies of the inodes in use reflect `event`. Calls can overlap.
    async fn handle_inode_event(self: Arc<Self>, event: InodeEvent);

    /// The path under which programs have last used `inode`, for the log. Sends no request.
    fn find_cached_path(&self, _inode: InodeNumber) -> Option<std::path::PathBuf> {
        None
    }

    /// Whether programs can use file locks that the library does not see.
    fn has_local_locks(&self) -> bool {
        false
    }

    /// Like the next two methods, it is called inside an operation and must not call the client.
    fn read_credentials(&self, _caller: Caller) -> crate::Credentials {
        crate::Credentials::default()
    }

    /// The attributes of `item` in the last reply to the thread `caller_id`, which the kernel's permission checks have used.
    fn get_checked_attributes(
        &self,
        _caller_id: u32,
        _item: crate::CheckedItem<'_>,
    ) -> Option<crate::Attributes> {
        None
    }

    /// Called before any other caller can find `inode`. The operation may yet fail, or restart with another inode.
    fn record_new_inode(&self, _caller_id: u32, _inode: InodeNumber) {}
}

/// One client of a cluster. Clones share it.
///
/// Dropping the last clone without [`close`](Self::close) is a crash: uncommitted changes are lost, and other
/// clients wait for the lease to expire.
#[derive(Clone)]
pub struct FileSystem {
    pub(crate) shared: Arc<Shared>,
    pub(crate) caller: Caller,
}

/// The alignment keeps the reference count, which every thread changes, out of the fields' cache lines.
#[repr(align(128))]
pub(crate) struct Shared {
    pub client: Client,
    pub default_owner: Owner,
    pub losses: LossTracker,
    pub refusals: Refusals,
    pub orphans: Orphans,
    fenced_opens: FencedOpens,
    pub lock_holders: LockHolders,
    fence_count: AtomicU64,
    pub runtime: tokio::runtime::Handle,
    pub spill_store: Arc<crate::spill_log::SpillStore>,
    pub page_writers: PageWriters,
    pub surviving_pages: SurvivingPages,
    kernel: Mutex<Option<Weak<dyn Kernel>>>,
    server_client: OnceLock<ServerClient>,
}

impl FileSystem {
    /// Registers a client, waiting for a leader if there is none. The first client creates the root directory.
    pub async fn connect(transport: Transport, options: Options) -> Result<Self> {
        let backlog_policy =
            if options.wait_for_admission { BacklogPolicy::Block } else { BacklogPolicy::Fail };
        let client = Client::connect(transport, ClientOptions { name: options.name, backlog_policy }).await?;
        let shared = Arc::new(Shared {
            default_owner: options.owner,
            losses: LossTracker::default(),
            refusals: Refusals::new(client.clone()),
            orphans: Orphans::start(client.clone()),
            fenced_opens: FencedOpens::default(),
            lock_holders: LockHolders::new(),
            fence_count: AtomicU64::new(0),
            page_writers: PageWriters::default(),
            surviving_pages: SurvivingPages::default(),
            kernel: Mutex::new(None),
            server_client: OnceLock::new(),
            runtime: tokio::runtime::Handle::current(),
            spill_store: Arc::default(),
            client,
        });
        shared.client.set_listener(Arc::<Shared>::downgrade(&shared));
        let file_system = Self { shared, caller: Caller::default() };
        file_system.create_root_if_absent().await?;
        Ok(file_system)
    }

    /// Connects as this process's user, given the path of `cluster.toml`.
    pub async fn connect_with_config(config_path: impl AsRef<Path>) -> Result<Self> {
        let transport = ClusterConfig::load(config_path.as_ref(), &[])
            .and_then(|config| Transport::for_system(config, Role::Client))
            .map_err(|error| Error::new(libc::EINVAL, error))?;
        Self::connect(transport, Options { owner: Owner::for_process(), ..Options::default() }).await
    }

    async fn create_root_if_absent(&self) -> Result<()> {
        let create_root = |operation: &mut Operation<'_>| -> Result<bool> {
            if Inode::find(operation, InodeNumber::ROOT, LockMode::Shared)?.is_some() {
                return Ok(false);
            }
            let owner = self.shared.default_owner;
            let mut root = Inode::new(operation, InodeNumber::ROOT, FileType::Directory, 0o755, owner);
            root.value.parent_or_device = InodeNumber::ROOT.0;
            root.store(operation)?;
            Ok(true)
        };
        if self.run(create_root).await? {
            self.commit().await?;
        }
        Ok(())
    }

    /// Registers the kernel that [`Self::lock_for_kernel`] refers to.
    pub fn set_kernel(&self, kernel: Weak<dyn Kernel>) {
        *self.shared.kernel.lock() = Some(kernel);
    }

    /// Returns the same client, acting for `caller`.
    pub fn with_caller(&self, caller: Caller) -> Self {
        Self { shared: self.shared.clone(), caller }
    }

    /// The caller on whose behalf this value acts.
    pub fn caller(&self) -> Caller {
        self.caller
    }

    /// This client's settings, clock and metrics.
    pub fn environment(&self) -> &Environment {
        self.shared.client.transport().environment()
    }

    /// Makes each lease expire `margin` early, which leaves time to invalidate the caches of the [`Kernel`]. `observer` gets
    /// each expiry, on the environment's monotonic clock, and must not call this client.
    pub fn set_lease_observer(&self, margin: Duration, observer: impl Fn(Duration) + Send + Sync + 'static) {
        self.shared.client.set_lease_observer(margin, observer);
    }

    /// Identifies this client in a report of its exit. Returns `None` while it rejoins after a fence.
    pub fn get_registration(&self) -> Option<crate::ClientRegistration> {
        self.shared.client.get_registration()
    }

    /// Returns why operations would wait for long, if they would. It does not ask the cluster.
    pub fn find_outage(&self) -> Option<crate::Outage> {
        self.shared.client.find_outage()
    }

    /// Sets the load that `logmerge top` shows for this client. Returns the time until the next report, if a leader has accepted it.
    pub async fn report_load(&self, report: crate::LoadReport) -> Option<Duration> {
        self.shared.client.report_load(report).await
    }

    /// How often this client has been fenced and has rejoined.
    pub fn fence_count(&self) -> u64 {
        self.shared.fence_count.load(Ordering::Acquire)
    }

    /// Makes every completed operation of this client durable, and returns the sequence of the commit.
    ///
    /// Fails with `EIO`, once, if a fence discarded a change of this [`Caller`] since its previous commit, or one of its uid
    /// since the last [`resume`](Self::resume). Tasks that share a client and commit independently must each use [`with_caller`](Self::with_caller).
    pub async fn commit(&self) -> Result<Sequence> {
        self.report_loss(self.shared.client.commit().await, None)
    }

    /// Like [`commit`](Self::commit), but faster for a few changes: it may leave them in this client's intent log, where they are as
    /// durable, and which the next commit supersedes.
    pub async fn sync(&self) -> Result<Sequence> {
        self.report_loss(self.shared.client.sync().await, None)
    }

    /// `fsync`: like [`sync`](Self::sync), and also fails, once, if anybody's change to `inode` was lost.
    pub async fn sync_inode(&self, inode: InodeNumber) -> Result<Sequence> {
        self.report_loss(self.shared.client.sync().await, Some(inode))
    }

    /// `syncfs`: like [`commit`](Self::commit), and also fails, once, if anybody's change was lost.
    pub async fn sync_file_system(&self) -> Result<Sequence> {
        let result = self.commit().await;
        self.shared.losses.report_loss_to_syncfs().and(result)
    }

    fn report_loss(
        &self,
        result: std::result::Result<Sequence, logmerge_client::ClientError>,
        inode: Option<InodeNumber>,
    ) -> Result<Sequence> {
        self.shared.losses.report_loss(self.caller, inode)?;
        Ok(result?)
    }

    /// Reports the losses that [`sync_inode`](Self::sync_inode) would report, without a commit.
    pub async fn report_earlier_losses(&self, inode: InodeNumber) -> Result<()> {
        self.shared.client.wait_for_replay().await?;
        self.shared.losses.report_loss(self.caller, Some(inode))
    }

    /// Returns when no commit has made progress for `timeout`. Use it to limit the wait for [`close`](Self::close).
    pub async fn wait_for_commit_stall(&self, timeout: Duration) {
        self.shared.client.wait_for_commit_stall(timeout).await
    }

    /// The files and directories with a change that is not known to be committed or lost.
    pub fn list_uncommitted_inodes(&self) -> BTreeSet<InodeNumber> {
        self.shared.losses.list_inodes(TransactionStatus::Pending)
    }

    /// The files and directories whose next [`sync_inode`](Self::sync_inode) would report a lost change.
    pub fn list_inodes_with_losses(&self) -> BTreeSet<InodeNumber> {
        self.shared.losses.list_inodes(TransactionStatus::Lost)
    }

    /// Commits, releases every lock and unregisters the client. Later operations fail with `ENOTCONN`.
    ///
    /// Fails with `EIO` if a fence discarded a change of any caller, and no commit has reported that.
    pub async fn close(&self) -> Result<()> {
        // A deletion can wait for a dead client's lock, and the caller's timeout must not end that wait before the commit.
        // `Client::close` commits again, and reports a failure.
        let _ = self.shared.client.commit().await;
        self.shared.orphans.reclaim_tracked(&self.shared.client).await;
        self.shared.client.close().await?;
        self.shared.losses.check_losses_reported(self.caller)
    }

    pub(crate) fn get_server_client(&self) -> &ServerClient {
        self.shared.server_client.get_or_init(|| ServerClient::new(self.shared.client.transport().clone()))
    }

    /// The cluster that this client belongs to.
    pub fn cluster_id(&self) -> logmerge_runtime::ClusterId {
        self.shared.client.transport().config().cluster_id
    }

    /// `statfs`.
    pub async fn get_usage(&self) -> Result<Usage> {
        match self.get_server_client().call(ServerRequest::GetStatus).await {
            Ok(ServerResponse::Status(status)) => Ok(Usage {
                space: status.space,
                inode_count: status.main_tree.items.div_ceil(2).max(1),
                inode_limit: None,
            }),
            response => Err(Error::new(libc::EIO, format!("get status failed (response={response:?})"))),
        }
    }

    /// Deletes the committed orphans that no client has open, and finishes interrupted truncations. The leader
    /// asks one client to do this periodically, so applications need not. Unlike those sweeps, this one does not spare the open
    /// files of a fenced client that has yet to rejoin.
    pub async fn sweep_orphans(&self) -> Result<()> {
        crate::orphans::sweep_all_orphans(&self.shared.client).await
    }

    /// Runs `body` as one atomic operation. It may be called several times, so it must have no side effects.
    pub(crate) fn run<T>(
        &self,
        body: impl FnMut(&mut Operation<'_>) -> Result<T>,
    ) -> impl Future<Output = Result<T>> {
        self.shared.client.run(body)
    }

    /// Like [`Self::run`], for a change whose loss the next `fsync` of the caller and of `inodes` must report. Fails if the
    /// caller's uid is refused.
    pub(crate) async fn run_change<T>(
        &self,
        inodes: &[InodeNumber],
        mut body: impl FnMut(&mut Operation<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut checked_body = |operation: &mut Operation<'_>| {
            self.shared.refusals.check_uid(self.caller.uid)?;
            operation.set_uid(self.caller.uid);
            Ok((body(operation)?, operation.get_transaction()))
        };
        let orphan_count = self.shared.orphans.count_tracked_deletions();
        let mut result = self.run(&mut checked_body).await;
        if result.as_ref().is_err_and(|error| error.errno() == libc::EDQUOT)
            && Box::pin(self.reclaim_closed_orphans(orphan_count)).await
        {
            result = Box::pin(self.run(&mut checked_body)).await;
        }
        // As in `retry_after_closes`, whose closure cannot borrow `body` mutably.
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::Fenced) {
            Box::pin(self.wait_for_lost_lock_closes()).await;
            result = Box::pin(self.run(checked_body)).await;
        }
        let (output, transaction) = result?;
        self.shared.record_change(transaction, self.caller, inodes);
        Ok(output)
    }
}

impl Shared {
    /// Must not be called under a lock that an operation takes.
    pub fn record_change(&self, transaction: TransactionHandle, caller: Caller, inodes: &[InodeNumber]) {
        self.losses.record_change(transaction.clone(), caller, inodes);
        if transaction.get_status() == TransactionStatus::Lost {
            self.refusals.refuse_uids([caller.uid], RefusalReason::LostOperation);
        }
    }

    /// Returns when the release of the advisory locks on `inodes` has started for every file that has been closed so far.
    pub async fn deliver_closes(&self, inodes: &[InodeNumber]) {
        if let Some(kernel) = self.get_kernel() {
            kernel.deliver_closes(self.lock_holders.has_closed_descriptor(inodes)).await;
        }
    }

    pub fn get_kernel(&self) -> Option<Arc<dyn Kernel>> {
        self.kernel.lock().as_ref()?.upgrade()
    }
}

#[async_trait]
impl ClientListener for Shared {
    async fn invalidate_inodes(&self, inodes: Vec<InodeNumber>, retained: Option<LockMode>) {
        if let Some(kernel) = self.get_kernel() {
            kernel.invalidate_files(inodes, retained).await;
        }
    }

    async fn finish_closes(&self, inodes: Vec<InodeNumber>) {
        self.deliver_closes(&inodes).await;
        self.lock_holders.wait_for_releases().await;
    }

    async fn handle_inode_event(&self, event: InodeEvent) {
        let notify_kernel = async {
            if let Some(kernel) = self.get_kernel() {
                kernel.handle_inode_event(event.clone()).await;
            }
        };
        let relock_inodes = async {
            if let InodeEvent::Reconnected(inodes) = &event {
                self.fenced_opens.relock_inodes(&self.client, inodes.clone()).await;
            }
        };
        futures::join!(notify_kernel, relock_inodes);
    }

    fn handle_fence(&self) {
        self.fence_count.fetch_add(1, Ordering::Release);
        self.fenced_opens.record_fence(&self.client);
    }

    fn handle_replay(&self, report: &logmerge_client::ReplayReport) {
        self.apply_replay_report(report, self.fence_count.load(Ordering::Acquire));
    }

    fn repeat_append(
        &self,
        operation: &mut Operation<'_>,
        inode: InodeNumber,
        data: bytes::Bytes,
    ) -> Option<()> {
        crate::replays::repeat_append(operation, inode, data).ok()
    }

    fn repeat_project_update(
        &self,
        operation: &mut Operation<'_>,
        inode: InodeNumber,
        old_value: &logmerge_format::InodeValue,
        directory: InodeNumber,
    ) -> Option<()> {
        crate::project_rules::repeat_project_update(operation, inode, old_value, directory).ok()
    }

    fn handle_lost_locks(&self, locks: &[AdvisoryLock]) {
        self.log_lost_locks(locks);
        self.lock_holders.record_lost_locks(locks, &self.refusals);
    }

    fn handle_lost_commits(&self, last_sequence: logmerge_format::Sequence) {
        self.losses.max_lost_sequence.store(last_sequence, Ordering::Release);
        self.refusals.refuse_uids(self.losses.take_changing_uids(), RefusalReason::LostOperation);
    }

    async fn sweep_orphans(&self, permit: logmerge_rpc::messages::SweepPermit) {
        if let Err(error) = self.orphans.start_sweep(&self.client, permit).await {
            tracing::warn!(%error, "orphan sweep failed");
        }
    }
}
