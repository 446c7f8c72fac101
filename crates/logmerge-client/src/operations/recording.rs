//! Adds the steps of an operation to the log when it completes.

use std::time::Duration;

use logmerge_format::{FixedValue, InodeNumber, Key, KeyKind};
use logmerge_rpc::messages::LockMode;

use crate::operation_log::{ReadScope, Role, Step, TentativeAnswer, Trace};
use crate::{Blocked, CachedAnswer, Operation};

impl Operation<'_> {
    /// Names the user on whose behalf the operation runs. After a lost file lock, a replay stops at the first such operation.
    pub fn set_uid(&mut self, uid: u32) {
        self.trace.uid = Some(uid);
    }

    /// Names a further user whose changes the operation may contain, as a writeback does.
    pub fn add_uid(&mut self, uid: u32) {
        self.trace.add_step(Step::AddUid(uid));
    }

    /// Declares that no program learns what this operation reads, and that any client can make up for its writes. A replay
    /// skips it if its reads differ.
    pub fn declare_internal(&mut self) {
        self.trace.role = Role::Internal;
    }

    /// Declares that this operation only writes at the end of one file, and that its caller does not learn the offset. If the file
    /// has changed, a replay calls [`ClientListener::repeat_append`](crate::ClientListener::repeat_append).
    pub fn declare_append(&mut self) {
        self.trace.role = Role::Append;
    }

    /// Declares, before any read, that this operation assigns [project states](logmerge_format::ProjectState). A replay compares
    /// and writes those only for such an operation, and derives them again for any other.
    pub fn declare_project_change(&mut self) {
        self.trace.scope = ReadScope::WithProjectState;
    }

    /// Declares that no program learns the size or the times of a regular file, or the time of a directory, from this operation.
    pub fn declare_permission_check(&mut self) {
        self.trace.scope = ReadScope::Permissions;
    }

    /// Like `declare_permission_check`, but those of `inode` count as an answer to `caller_id`, unless
    /// [`Client::confirm_permission_check`] follows before its next such operation.
    pub fn declare_possible_permission_check(&mut self, caller_id: u32, inode: InodeNumber) {
        self.trace.scope = ReadScope::Tentative { caller_id, inode, step: None };
    }

    /// Reads `key` for an [`ExternalCache`](crate::ExternalCache). This adds no step to the log.
    pub fn read_cached_answer(&mut self, key: Key) -> Result<CachedAnswer, Blocked> {
        let value = match key.kind() {
            Some(KeyKind::DirectoryTime) => {
                self.read_directory_time(&key, LockMode::Shared)?.map(|time| time.encode())
            }
            _ => self.get_value(&key, LockMode::Shared)?.map(|value| value.bytes),
        };
        Ok(CachedAnswer::new(key, value.as_ref()))
    }

    /// Logs an operation whose writes are being applied.
    pub(crate) fn log_change(&mut self) {
        self.state.report_writes_to_cache(&self.writes);
        let (state, Trace { uid, role, steps, .. }) = (&*self.state, &mut self.trace);
        if state.process.replay_gate.is_closed() {
            return;
        }
        for step in &*steps {
            if let Step::Put(key, value) = step {
                state.process.open_inodes.update_cached_fingerprint(key, value);
            }
        }
        state.handle_log_growth(state.items.open().log.add_change(
            *uid,
            *role,
            steps.drain(..),
            self.shared.settings(),
        ));
    }

    /// Logs an operation that has completed at the monotonic `time` without a change.
    pub(crate) fn log_answers(&mut self, time: Duration) {
        let (state, Trace { role, scope, steps, .. }) = (&*self.state, &mut self.trace);
        if *role == Role::Internal || steps.is_empty() || !state.needs_answer_log() {
            return;
        }
        let (log, settings) = (&state.items.open().log, self.shared.settings());
        // The reads of a failed operation that follow its discarded writes may differ in a replay, which is conservative.
        let (reads, position) = (steps.drain(..).filter(|step| !step.is_write()), log.get_position());
        state.handle_log_growth(log.add_answers(reads, position, time, settings));
        if let ReadScope::Tentative { caller_id, inode, step } = std::mem::take(scope) {
            let answer = TentativeAnswer { inode, step, position, time };
            state.handle_log_growth(log.add_tentative_answer(caller_id, answer, settings));
        }
    }
}
