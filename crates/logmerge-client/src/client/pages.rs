//! The locks of items that the [listener](crate::ClientListener) or an [external cache](crate::ExternalCache) has copied.

use logmerge_format::{InodeNumber, Key};
use logmerge_rpc::messages::LockMode;

use crate::operation_log::{Fingerprint, Role, Step};
use crate::writeback_locks::WritebackLockPhase;
use crate::{Blocked, Client, Operation};

impl Operation<'_> {
    /// Locks the open `inode`. The listener invalidates it before the client has less than `mode`. Takes effect at once, so
    /// call it last, in an operation that writes nothing.
    pub fn lock_for_listener(&mut self, inode: InodeNumber, mode: LockMode) -> Result<(), Blocked> {
        let key = Key::for_inode(inode);
        let value = self.get(&key, mode)?;
        // Other operations run during an invalidation, but this one would have it repeated.
        if self.state.process.invalidations.contains(inode) {
            return Err(self.mark_blocked());
        }
        if self.state.process.open_inodes.mark_cached(
            inode,
            mode,
            Fingerprint::for_item(&key, value.as_ref()),
        ) {
            self.trace.add_step(Step::StartCaching(inode));
        }
        Ok(())
    }

    /// Declares that this operation writes modified pages of `inode` back, for which an invalidation may be waiting.
    pub fn declare_writeback(&mut self, inode: InodeNumber) {
        self.trace.role = Role::Writeback;
        if self.state.process.invalidations.contains(inode)
            && let Ok(state) = self.get_exclusive_state()
        {
            state.revocation_delays.record_writeback();
        }
    }
}

impl Client {
    /// Declares that a mapping may modify pages of `inode`, until a [round](Self::start_writeback_round) ends without a further
    /// call. A replay then also compares the answers that may have followed such a store.
    pub fn record_mapped_file(&self, inode: InodeNumber) {
        self.shared.state.lock().process.earlier_answers.add_mapped_inode(inode);
    }

    /// Returns `false` if no round is needed. Otherwise the caller declares the mapped files again, writes their pages back,
    /// commits, and calls [`Self::finish_writeback_round`].
    pub fn start_writeback_round(&self) -> bool {
        let is_needed = {
            let state = self.shared.state.read();
            state.process.earlier_answers.is_active() || !state.advisory.writeback_locks.is_empty()
        };
        if is_needed {
            let mut state = self.shared.state.lock();
            state.retire_idle_log();
            state.process.earlier_answers.start_round();
            state.advisory.writeback_locks.start_round();
        }
        is_needed
    }

    /// See [`Self::start_writeback_round`].
    pub fn finish_writeback_round(&self) {
        let mut state = self.shared.state.lock();
        state.retire_idle_log();
        state.process.earlier_answers.finish_round();
        // The next round releases those that remain.
        state.release_writeback_locks(WritebackLockPhase::Idle);
    }

    pub fn set_page_cache(&self, cache: std::sync::Weak<dyn crate::PageCache>) {
        *self.shared.page_cache.write() = Some(cache);
    }

    pub fn set_external_cache(&self, cache: std::sync::Arc<dyn crate::ExternalCache>) {
        self.shared.state.lock().process.external_cache = Some(cache);
    }

    /// Calls [`ExternalCache::take_ended_answers`](crate::ExternalCache::take_ended_answers), as each write and release does.
    pub fn log_ended_answers(&self) {
        self.shared.state.read().log_ended_answers();
    }

    /// Extends the deadline of the revocations that wait for an invalidation.
    pub fn report_invalidation_progress(&self) {
        self.shared.state.lock().revocation_delays.record_writeback();
    }

    /// The lock that a new operation could use. A hint, since it may be revoked at any time.
    pub fn get_lock_mode(&self, inode: InodeNumber) -> Option<LockMode> {
        let (state, key) = (self.shared.state.read(), Key::for_inode(inode));
        let revocation =
            state.locks.revocations().iter().find(|pending| pending.revocation.required.contains(&key));
        match revocation.filter(|_| !state.process.invalidations.contains(inode)) {
            Some(pending) => pending.revocation.retained,
            None => state.locks.held().get_mode(&key),
        }
    }
}
