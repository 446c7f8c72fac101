//! `flock` and `fcntl` locks. The leader arbitrates them; this module ties them to open files.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_client::{AdvisoryLock, Client, ClientListener};
use logmerge_format::InodeNumber;
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::error::ensure;
use crate::file::FileDescription;
use crate::losses::{CallerProcess, HandleStatus, LossTracker, build_lost_lock_error};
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

    fn to_message(self, inode: InodeNumber) -> AdvisoryLock {
        let Self { process_id, first_byte, last_byte, is_exclusive, .. } = self;
        let (LockOwner::Flock(owner) | LockOwner::Posix(owner)) = self.owner;
        let is_flock = matches!(self.owner, LockOwner::Flock(_));
        AdvisoryLock { inode, is_flock, owner, process_id, first_byte, last_byte, is_exclusive }
    }

    fn from_message(lock: AdvisoryLock) -> Self {
        let AdvisoryLock { process_id, first_byte, last_byte, is_exclusive, .. } = lock;
        let owner = if lock.is_flock { LockOwner::Flock(lock.owner) } else { LockOwner::Posix(lock.owner) };
        Self { owner, process_id, first_byte, last_byte, is_exclusive }
    }
}

/// The result of [`Kernel::find_lost_descriptor`](crate::Kernel::find_lost_descriptor).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostDescriptor {
    /// Neither the caller nor an ancestor has one, or a process between them has locked the file again.
    Absent,
    /// The caller's process has one.
    InCaller,
    /// An ancestor of that process has one.
    InAncestor,
}

/// An owner that has requested a lock through an open file.
struct LockHolder {
    owner: LockOwner,
    handle: Arc<HandleStatus>,
    /// A descriptor of the file has been closed, and may have been the last.
    has_closed_descriptor: bool,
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
    /// The inodes that may have a handle that lost a lock. Locked after `by_inode`.
    lost_lock_inodes: Mutex<HashSet<InodeNumber>>,
    /// Each is cancelled when its [`LockRelease`] ends.
    release_tokens: Mutex<Vec<CancellationToken>>,
    release_tasks: Mutex<JoinSet<()>>,
    runtime: Handle,
}

impl LockHolders {
    pub fn new() -> Self {
        Self {
            by_inode: RwLock::default(),
            lost_lock_inodes: Mutex::default(),
            release_tokens: Mutex::default(),
            release_tasks: Mutex::default(),
            runtime: Handle::current(),
        }
    }

    pub fn fail_handles(&self, lost_locks: &[AdvisoryLock], losses: &LossTracker) {
        let by_inode = self.by_inode.read();
        for lock in lost_locks {
            let owner = FileLock::from_message(*lock).owner;
            let holders = by_inode.get(&lock.inode).into_iter().flatten();
            holders
                .filter(|holder| holder.owner == owner)
                .for_each(|holder| losses.record_lost_lock(&holder.handle, *lock));
            self.lost_lock_inodes.lock().insert(lock.inode);
        }
    }

    /// The inodes with an open handle that lost a lock.
    pub fn list_inodes_with_lost_lock(&self) -> Vec<InodeNumber> {
        let (by_inode, mut inodes) = (self.by_inode.read(), self.lost_lock_inodes.lock());
        inodes.retain(|inode| {
            by_inode.get(inode).into_iter().flatten().any(|holder| holder.handle.has_lost_lock())
        });
        inodes.iter().copied().collect()
    }

    /// It must do so for every handle that lost one, since any of them may be that of the caller's ancestor.
    fn replaces_lost_lock(&self, lock: &AdvisoryLock) -> bool {
        let by_inode = self.by_inode.read();
        let handles = by_inode.get(&lock.inode).into_iter().flatten().map(|holder| &holder.handle);
        handles.filter(|handle| handle.has_lost_lock()).all(|handle| handle.is_lost_lock_replaced_by(lock))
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
            lock: FileLock::for_whole_file(owner, false).to_message(inode),
            _completion_guard: token.drop_guard(),
        }
    }

    /// Removes the matching holders, and returns the requests that release their locks.
    fn remove_holders(
        &self,
        inode: InodeNumber,
        is_match: impl Fn(&mut LockHolder) -> bool,
    ) -> Vec<LockRelease> {
        if !self.by_inode.read().contains_key(&inode) {
            return Vec::new();
        }
        let mut by_inode = self.by_inode.write();
        let Some(holders) = by_inode.get_mut(&inode) else { return Vec::new() };
        let removed = holders.extract_if(.., |holder| is_match(holder));
        let locks = removed.map(|holder| self.start_release(inode, holder.owner)).collect();
        if holders.is_empty() {
            by_inode.remove(&inode);
        }
        locks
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

    fn register_holder(&self, owner: LockOwner) {
        let mut by_inode = self.shared.lock_holders.by_inode.write();
        let holders = by_inode.entry(self.inode).or_default();
        if !holders.iter().any(|holder| holder.owner == owner && Arc::ptr_eq(&holder.handle, &self.status)) {
            holders.push(LockHolder { owner, handle: self.status.clone(), has_closed_descriptor: false });
        }
    }

    fn remove_holders(&self) -> Vec<LockRelease> {
        self.shared
            .lock_holders
            .remove_holders(self.inode, |holder| Arc::ptr_eq(&holder.handle, &self.status))
    }

    pub fn release_locks_in_background(&self) {
        self.spawn_releases(self.remove_holders());
    }

    fn spawn_releases(&self, releases: Vec<LockRelease>) {
        for release in releases {
            let client = self.shared.client.clone();
            let mut tasks = self.shared.lock_holders.release_tasks.lock();
            while tasks.try_join_next().is_some() {}
            // A release fails only if the client is closed or fenced, which also ends the lock.
            let release = async move { drop(release.send(&client).await) };
            tasks.spawn_on(release, &self.shared.lock_holders.runtime);
        }
    }
}

impl FileSystem {
    /// Whether the caller's process has requested an `fcntl` lock on a file that it has not closed since.
    pub fn is_posix_lock_user(&self) -> bool {
        let by_inode = &self.shared.lock_holders.by_inode;
        if by_inode.read().is_empty() {
            return false;
        }
        let Some(process) = self.get_caller_process() else { return false };
        by_inode.read().values().flatten().any(|holder| {
            matches!(holder.owner, LockOwner::Posix(_)) && holder.handle.has_locking_process(process.id)
        })
    }

    /// Call it before the caller becomes a [page writer](File::allow_page_writes) of `inode`. Fails with `EIO` if its process or an
    /// ancestor has a descriptor that lost a lock, and other processes may have mapped `inode`: their writebacks would be refused.
    pub async fn check_new_page_writer(&self, inode: InodeNumber) -> Result<()> {
        if self.fence_count() == 0 || !self.shared.page_writers.may_be_mapped(inode) {
            return Ok(());
        }
        let locked_inodes = self.shared.lock_holders.list_inodes_with_lost_lock();
        let is_new_process = |process: CallerProcess| {
            !self.shared.page_writers.list_process_ids(&[inode]).contains(&process.id)
        };
        // The caller must be able to open a file in order to lock it again.
        if !locked_inodes.is_empty()
            && !locked_inodes.contains(&inode)
            && self.get_caller_process().is_some_and(is_new_process)
            && let Some(kernel) = self.shared.get_kernel()
            && kernel.find_lost_descriptor(self.caller.id, locked_inodes).await != LostDescriptor::Absent
        {
            return Err(build_lost_lock_error(self.caller.id));
        }
        Ok(())
    }

    /// Fails if the process that is changing `inodes` has a descriptor that lost a lock. A writeback also fails for an ancestor's.
    pub(crate) async fn check_no_lost_descriptor(&self, inodes: &[InodeNumber]) -> Result<LostDescriptor> {
        let Some(kernel) = self.shared.get_kernel() else { return Ok(LostDescriptor::Absent) };
        let caller_ids = match self.caller.id {
            // A writeback has no caller.
            0 => self.shared.page_writers.list_process_ids(inodes),
            id => [id].into(),
        };
        for caller_id in caller_ids {
            let locked_inodes = self.shared.lock_holders.list_inodes_with_lost_lock();
            match kernel.clone().find_lost_descriptor(caller_id, locked_inodes).await {
                LostDescriptor::Absent => {}
                LostDescriptor::InAncestor if self.caller.id != 0 => return Ok(LostDescriptor::InAncestor),
                _ => return Err(build_lost_lock_error(caller_id)),
            }
        }
        Ok(LostDescriptor::Absent)
    }
}

/// Registers a lock holder when it is dropped.
struct RegistrationGuard<'a>(&'a FileDescription, LockOwner);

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
    /// Whether a fence has ended a lock that was acquired through this handle.
    pub fn has_lost_lock(&self) -> bool {
        self.description.status.has_lost_lock()
    }

    /// Whether any open handle of this file has [lost a lock](Self::has_lost_lock).
    pub fn has_handle_with_lost_lock(&self) -> bool {
        self.to_file_system().fence_count() > 0
            && self.description.shared.lock_holders.list_inodes_with_lost_lock().contains(&self.inode())
    }

    /// Whether this handle has been granted a lock since the last fence that overlaps a lost lock of each handle that has one, and is
    /// at least as strong.
    pub fn has_new_lock_grant(&self) -> bool {
        self.description.status.get_grant_fence_count() == Some(self.to_file_system().fence_count())
    }

    /// Makes the changes of the caller's process fail until it calls [`close_descriptor`](Self::close_descriptor), because it has a
    /// descriptor of this handle, which lost a lock.
    pub fn record_lost_lock_holder(&self) {
        if let Some(process) = self.to_file_system().get_caller_process() {
            self.description.shared.losses.record_lost_lock_holder(process, &self.description.status);
        }
    }

    fn build_lock_request(&self, lock: FileLock) -> Result<AdvisoryLock> {
        if let Some(process) = self.to_file_system().get_caller_process() {
            self.description.status.record_locking_process(process.id);
        }
        self.check_usable()?;
        self.validate_lock(lock)
    }

    fn validate_lock(&self, lock: FileLock) -> Result<AdvisoryLock> {
        ensure(lock.first_byte <= lock.last_byte && lock.last_byte <= MAX_FILE_BYTES, libc::EINVAL)?;
        Ok(lock.to_message(self.inode()))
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
        self.description.register_holder(lock.owner);
        let _guard = RegistrationGuard(&self.description, lock.owner);
        let is_acquired = acquire.await?;
        // The request is repeated after a fence, which may have ended a lock that it was to upgrade.
        let result = self.check_after_fence().await;
        if is_acquired && result.is_err() {
            self.description.shared.client.release_advisory_lock(lock.to_message(self.inode())).await?;
        }
        let fence_count = self.to_file_system().fence_count();
        if is_acquired
            && result.is_ok()
            && fence_count > 0
            && self.description.shared.lock_holders.replaces_lost_lock(&lock.to_message(self.inode()))
        {
            self.description.status.record_lock_grant(fence_count);
        }
        result.map(|()| is_acquired)
    }

    /// `F_UNLCK`: releases the byte range of `lock`.
    pub async fn unlock(&self, lock: FileLock) -> Result<()> {
        // A handle that has failed in a refused writeback still has its locks.
        let may_have_valid_lock = self.check_usable().is_err() && !self.has_lost_lock();
        let request =
            if may_have_valid_lock { self.validate_lock(lock) } else { self.build_lock_request(lock) };
        self.description.shared.client.release_advisory_lock(request?).await?;
        self.check_usable()
    }

    /// `close`: releases every lock of `owner` on this inode, through whichever handle it was acquired. If the future is
    /// dropped after its first poll, the release continues in the background.
    pub async fn close_descriptor(&self, owner: LockOwner) -> Result<()> {
        let holders = &self.description.shared.lock_holders;
        self.description.shared.losses.record_close(&self.to_file_system(), &self.description.status);
        let releases = holders.remove_holders(self.inode(), |holder| {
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
