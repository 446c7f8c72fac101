//! `flock` and `fcntl` locks. The leader arbitrates them; this module ties them to open files.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_client::{AdvisoryLock, Client, ClientListener, TransactionHandle};
use logmerge_format::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::error::ensure;
use crate::file::FileDescription;
use crate::handle_status::HandleStatus;
use crate::losses::is_lost;
use crate::refusals::Refusals;
use crate::{File, FileSystem, MAX_FILE_BYTES, Result};

/// Locks of one owner replace each other and never conflict. The number is unique within a client. The two
/// families do not conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockOwner {
    /// An open file description, as for `flock`.
    Flock(u64),
    /// A process or an open file description, as for `fcntl`.
    Posix(u64),
}

/// An advisory lock on the bytes `first_byte..=last_byte`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileLock {
    /// The holder of the lock.
    pub owner: LockOwner,
    /// Reported to callers whose lock conflicts with this one.
    pub process_id: u32,
    /// The offset of the first locked byte.
    pub first_byte: u64,
    /// The offset of the last locked byte. [`MAX_FILE_BYTES`] extends the lock to any end of the file.
    pub last_byte: u64,
    /// Whether this is a write lock. Read locks do not conflict with each other.
    pub is_exclusive: bool,
}

impl FileLock {
    /// Returns a lock on every byte, with a `process_id` of 0.
    pub fn for_whole_file(owner: LockOwner, is_exclusive: bool) -> Self {
        Self { owner, process_id: 0, first_byte: 0, last_byte: MAX_FILE_BYTES, is_exclusive }
    }

    fn to_message(self, inode: InodeNumber, uid: u32) -> AdvisoryLock {
        let Self { process_id, first_byte, last_byte, is_exclusive, .. } = self;
        let (LockOwner::Flock(owner) | LockOwner::Posix(owner)) = self.owner;
        let is_flock = matches!(self.owner, LockOwner::Flock(_));
        AdvisoryLock { inode, is_flock, owner, process_id, uid, first_byte, last_byte, is_exclusive }
    }

    fn from_message(lock: AdvisoryLock) -> Self {
        let AdvisoryLock { process_id, first_byte, last_byte, is_exclusive, .. } = lock;
        let owner = if lock.is_flock { LockOwner::Flock(lock.owner) } else { LockOwner::Posix(lock.owner) };
        Self { owner, process_id, first_byte, last_byte, is_exclusive }
    }
}

/// An owner that has requested a lock through an open file.
struct LockHolder {
    owner: LockOwner,
    /// Of its last request.
    process_id: u32,
    handle: Arc<HandleStatus>,
    /// A descriptor of the file has been closed, and may have been the last.
    has_closed_descriptor: bool,
    /// Of the last writeback of a page writer that has been closed since the first request of this holder, or of an overlapping one.
    closed_writeback: Option<TransactionHandle>,
}

impl LockHolder {
    fn has_lost_writeback(&self) -> bool {
        self.closed_writeback.as_ref().is_some_and(is_lost)
    }
}

/// The request that releases the locks of a removed holder. It counts as running until it is dropped.
struct LockRelease {
    lock: AdvisoryLock,
    _completion_guard: DropGuard,
}

impl LockRelease {
    async fn send(&self, client: &Client) -> Result<()> {
        Ok(client.release_advisory_lock(self.lock).await?)
    }
}

/// Entries end with their open file at the latest.
pub(crate) struct LockHolders {
    by_inode: RwLock<HashMap<InodeNumber, Vec<LockHolder>>>,
    /// Each is cancelled when its [`LockRelease`] ends.
    release_tokens: Mutex<Vec<CancellationToken>>,
    release_tasks: Mutex<JoinSet<()>>,
    runtime: Handle,
}

impl LockHolders {
    pub fn new() -> Self {
        Self {
            by_inode: RwLock::default(),
            release_tokens: Mutex::default(),
            release_tasks: Mutex::default(),
            runtime: Handle::current(),
        }
    }

    /// Fails the handles of `lost_locks`, and starts their refusals. A lock without a holder is already being released.
    pub fn record_lost_locks(&self, lost_locks: &[AdvisoryLock], refusals: &Refusals) {
        let by_inode = self.by_inode.read();
        let fail_handles = |lock: &AdvisoryLock| {
            let owner = FileLock::from_message(*lock).owner;
            let holders =
                by_inode.get(&lock.inode).into_iter().flatten().filter(|holder| holder.owner == owner);
            holders.inspect(|holder| holder.handle.mark_failed()).count() > 0
        };
        refusals.add_lost_locks(&Vec::from_iter(lost_locks.iter().copied().filter(fail_handles)));
    }

    /// Call it when a page writer of `inode` is closed whose last writeback is in `transaction`.
    pub fn record_closed_writeback(&self, inode: InodeNumber, transaction: &TransactionHandle) {
        let mut by_inode = self.by_inode.write();
        for holder in
            by_inode.get_mut(&inode).into_iter().flatten().filter(|holder| !holder.has_lost_writeback())
        {
            holder.closed_writeback = Some(transaction.clone());
        }
    }

    /// Whether a lock of `inode` may have been held since its pages reverted, although their writer has been closed.
    pub fn has_lost_writeback(&self, inode: InodeNumber) -> bool {
        self.by_inode.read().get(&inode).into_iter().flatten().any(LockHolder::has_lost_writeback)
    }

    pub fn has_closed_descriptor(&self, inodes: &[InodeNumber]) -> bool {
        let by_inode = self.by_inode.read();
        inodes
            .iter()
            .filter_map(|inode| by_inode.get(inode))
            .flatten()
            .any(|holder| holder.has_closed_descriptor)
    }

    /// Waits until the locks of every holder that has been removed so far are released.
    pub async fn wait_for_releases(&self) {
        let tokens = self.release_tokens.lock().clone();
        for token in tokens {
            token.cancelled().await;
        }
    }

    fn start_release(&self, inode: InodeNumber, owner: LockOwner) -> LockRelease {
        let (token, mut tokens) = (CancellationToken::new(), self.release_tokens.lock());
        tokens.retain(|token| !token.is_cancelled());
        tokens.push(token.clone());
        LockRelease {
            lock: FileLock::for_whole_file(owner, false).to_message(inode, 0),
            _completion_guard: token.drop_guard(),
        }
    }

    /// Removes the matching holders, and returns the requests that release their locks.
    fn remove_holders(
        &self,
        inode: InodeNumber,
        refusals: &Refusals,
        is_match: impl Fn(&mut LockHolder) -> bool,
    ) -> Vec<LockRelease> {
        if !self.by_inode.read().contains_key(&inode) {
            return Vec::new();
        }
        let mut by_inode = self.by_inode.write();
        let Some(holders) = by_inode.get_mut(&inode) else { return Vec::new() };
        let removed = holders.extract_if(.., |holder| is_match(holder));
        let releases = Vec::from_iter(removed.map(|holder| self.start_release(inode, holder.owner)));
        releases.iter().for_each(|release| refusals.remove_lost_locks(release.lock));
        if holders.is_empty() {
            by_inode.remove(&inode);
        }
        releases
    }
}

impl FileDescription {
    /// Waits until no closed file has a lock of `owner` left to release. The kernel derives the owner of an open
    /// file description's lock from an address, which a new file can reuse before the old one's close arrives.
    async fn wait_for_previous_owner(&self, owner: LockOwner) {
        let holders = &self.shared.lock_holders;
        let may_be_reused = holders.by_inode.read().get(&self.inode).is_some_and(|holders| {
            let mut of_owner = holders.iter().filter(|holder| holder.owner == owner);
            of_owner.clone().any(|holder| holder.has_closed_descriptor)
                && !of_owner.any(|holder| Arc::ptr_eq(&holder.handle, &self.status))
        });
        if may_be_reused {
            self.shared.finish_closes(vec![self.inode]).await;
        } else {
            holders.wait_for_releases().await;
        }
    }

    fn register_holder(&self, FileLock { owner, process_id, .. }: FileLock) {
        let mut by_inode = self.shared.lock_holders.by_inode.write();
        let (holders, handle) = (by_inode.entry(self.inode).or_default(), self.status.clone());
        match holders.iter_mut().find(|holder| holder.owner == owner && Arc::ptr_eq(&holder.handle, &handle))
        {
            Some(holder) => holder.process_id = process_id,
            None => {
                // The earlier locks make this holder trust the pages, and its own lock then does so for later ones.
                let writebacks = holders.iter().filter_map(|holder| holder.closed_writeback.clone());
                let (has_closed_descriptor, closed_writeback) = (false, writebacks.max_by_key(is_lost));
                holders.push(LockHolder {
                    owner,
                    process_id,
                    handle,
                    has_closed_descriptor,
                    closed_writeback,
                })
            }
        }
    }

    fn remove_holders(&self) -> Vec<LockRelease> {
        let is_of_handle = |holder: &mut LockHolder| Arc::ptr_eq(&holder.handle, &self.status);
        self.shared.lock_holders.remove_holders(self.inode, &self.shared.refusals, is_of_handle)
    }

    pub fn release_locks_in_background(&self) {
        self.spawn_releases(self.remove_holders());
    }

    fn spawn_releases(&self, releases: Vec<LockRelease>) {
        for release in releases {
            let client = self.shared.client.clone();
            let mut tasks = self.shared.lock_holders.release_tasks.lock();
            while tasks.try_join_next().is_some() {}
            // A release fails only if the client is closed, which also ends the lock.
            let release = async move { drop(release.send(&client).await) };
            tasks.spawn_on(release, &self.shared.lock_holders.runtime);
        }
    }
}

impl FileSystem {
    /// The [`FileLock::process_id`] of each owner that has requested an `fcntl` lock on a file that it has not closed since.
    pub fn list_posix_lock_requesters(&self) -> Vec<u32> {
        let by_inode = self.shared.lock_holders.by_inode.read();
        let holders =
            by_inode.values().flatten().filter(|holder| matches!(holder.owner, LockOwner::Posix(_)));
        holders.map(|holder| holder.process_id).collect()
    }
}

/// Registers a lock holder when it is dropped.
struct RegistrationGuard<'a>(&'a FileDescription, FileLock);

impl Drop for RegistrationGuard<'_> {
    fn drop(&mut self) {
        self.0.register_holder(self.1);
    }
}

/// Sends its remaining releases in the background when it is dropped, since their holders have been removed.
struct ReleaseGuard<'a>(&'a FileDescription, Vec<LockRelease>);

impl Drop for ReleaseGuard<'_> {
    fn drop(&mut self) {
        self.0.spawn_releases(std::mem::take(&mut self.1));
    }
}

impl File {
    fn build_lock_request(&self, lock: FileLock) -> Result<AdvisoryLock> {
        self.description.status.record_lock_request();
        self.check_usable()?;
        self.validate_lock(lock)
    }

    fn validate_lock(&self, lock: FileLock) -> Result<AdvisoryLock> {
        ensure(lock.first_byte <= lock.last_byte && lock.last_byte <= MAX_FILE_BYTES, libc::EINVAL)?;
        Ok(lock.to_message(self.inode(), self.to_file_system().caller.uid))
    }

    /// Like `check_usable`, and also fails if a fence has lost the file or let another client delete it.
    async fn check_after_fence(&self) -> Result<()> {
        let (fence_count, checked_count) =
            (self.to_file_system().fence_count(), &self.description.checked_fence_count);
        if checked_count.load(Ordering::Relaxed) < fence_count {
            Box::pin(self.inspect_inode(|_, _| Ok(()))).await?;
            checked_count.fetch_max(fence_count, Ordering::Relaxed);
        }
        self.check_usable()
    }

    /// `F_GETLK`: returns a lock, on any client, that conflicts with `lock`.
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<FileLock>> {
        let conflict =
            self.description.shared.client.test_advisory_lock(self.build_lock_request(lock)?).await?;
        self.check_after_fence().await.map(|()| conflict.map(FileLock::from_message))
    }

    /// `F_OFD_GETLK` with `F_UNLCK`: returns the first lock that the owner of `lock` holds in its range.
    pub async fn find_own_lock(&self, lock: FileLock) -> Result<Option<FileLock>> {
        let held =
            self.description.shared.client.find_own_advisory_lock(self.build_lock_request(lock)?).await?;
        self.check_after_fence().await.map(|()| held.map(FileLock::from_message))
    }

    /// `F_SETLK`: returns whether the lock was acquired.
    pub async fn try_lock(&self, lock: FileLock) -> Result<bool> {
        let acquire =
            self.description.shared.client.try_acquire_advisory_lock(self.build_lock_request(lock)?);
        self.run_as_holder(lock, async { Ok(acquire.await?.is_none()) }).await
    }

    /// `F_SETLKW`: waits for the lock, or fails with `EINTR` when `interrupt` completes.
    ///
    /// Dropping this future or that of [`try_lock`](Self::try_lock) acquires nothing, but may complete a downgrade.
    pub async fn lock(&self, lock: FileLock, interrupt: impl Future<Output = ()>) -> Result<()> {
        let request = self.build_lock_request(lock)?;
        let acquire = self.description.shared.client.acquire_advisory_lock(request, interrupt);
        ensure(self.run_as_holder(lock, async { Ok(acquire.await?) }).await?, libc::EINTR)
    }

    /// Registers `owner` before `acquire`, for a fence just after the grant, and again when it ends or is dropped, because a
    /// concurrent `close_descriptor` removes the registration.
    async fn run_as_holder(
        &self,
        lock: FileLock,
        acquire: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        self.check_after_fence().await?;
        self.description.wait_for_previous_owner(lock.owner).await;
        self.description.register_holder(lock);
        let _guard = RegistrationGuard(&self.description, lock);
        let is_acquired = acquire.await?;
        // The request is repeated after a fence, which may have ended a lock that it was to upgrade.
        let result = self.check_after_fence().await;
        if is_acquired && result.is_err() {
            self.description.shared.client.release_advisory_lock(self.validate_lock(lock)?).await?;
        }
        result.map(|()| is_acquired)
    }

    /// `F_UNLCK`: releases the byte range of `lock`. It does so even if the handle has failed, and then returns that error.
    pub async fn unlock(&self, lock: FileLock) -> Result<()> {
        let request = self.validate_lock(lock)?;
        self.description.shared.client.release_advisory_lock(request).await?;
        self.description.shared.refusals.remove_lost_locks(request);
        self.check_usable()
    }

    /// `close`: releases every lock of `owner` on this inode, through whichever handle it was acquired. If the future is
    /// dropped after its first poll, the release continues in the background.
    pub async fn close_descriptor(&self, owner: LockOwner) -> Result<()> {
        let shared = &self.description.shared;
        let releases = shared.lock_holders.remove_holders(self.inode(), &shared.refusals, |holder| {
            holder.has_closed_descriptor |= Arc::ptr_eq(&holder.handle, &self.description.status);
            holder.owner == owner
        });
        self.release_locks(releases).await
    }

    /// Releases every lock of each owner that locked through this handle. Dropping the handle, or this future after its first
    /// poll, does the same in the background.
    pub async fn unlock_all(&self) -> Result<()> {
        self.release_locks(self.description.remove_holders()).await
    }

    async fn release_locks(&self, releases: Vec<LockRelease>) -> Result<()> {
        let mut guard = ReleaseGuard(&self.description, releases);
        while let Some(release) = guard.1.last() {
            let result = release.send(&self.description.shared.client).await;
            guard.1.pop();
            result?;
        }
        Ok(())
    }
}
