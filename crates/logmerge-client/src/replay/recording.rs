//! Collects the steps of a running operation, and adds them to the log when it completes.

use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{DirectoryTimeValue, Extent, FixedValue, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::LockMode;
use smallvec::SmallVec;

use super::log::LogGrowth;
use super::steps::{Fingerprint, Role, Scan, Step};
use super::tentative_answers::TentativeAnswer;
use crate::keys::parse_item_key;
use crate::state::State;
use crate::{Client, Operation};

/// What a program learns of the inodes that an operation reads.
#[derive(Default)]
enum ReadScope {
    #[default]
    Everything,
    /// Neither the size and times of a regular file, nor the time of a directory.
    Permissions,
    /// Like `Permissions`. `step` has the rest, which is a [tentative answer](super::tentative_answers).
    Tentative { caller_id: u32, inode: InodeNumber, step: Option<Step> },
}

/// The steps of one call of an operation's closure.
#[derive(Default)]
pub(crate) struct Trace {
    uid: Option<u32>,
    role: Role,
    scope: ReadScope,
    steps: SmallVec<[Step; 6]>,
}

impl Trace {
    pub fn add_step(&mut self, step: Step) {
        self.steps.push(step);
    }

    pub fn add_read(&mut self, key: &Key, mode: LockMode, value: Option<&Bytes>) {
        let build_step =
            || Step::Read { key: key.clone(), mode, fingerprint: Fingerprint::for_item(key, value) };
        if matches!(self.scope, ReadScope::Everything) {
            return self.steps.push(build_step());
        }
        if let Some(fingerprint) = Fingerprint::for_file_permissions(key, value) {
            self.steps.push(Step::ReadPermissions { inode: parse_item_key(key).inode, fingerprint });
        } else if key.kind() != Some(KeyKind::DirectoryTime) {
            return self.steps.push(build_step());
        }
        if let ReadScope::Tentative { step, .. } = &mut self.scope {
            *step = Some(build_step());
        }
    }

    pub fn add_directory_time(&mut self, directory: InodeNumber, time: Option<DirectoryTimeValue>) {
        self.add_read(
            &Key::for_directory_time(directory),
            LockMode::Shared,
            time.map(|time| time.encode()).as_ref(),
        );
    }

    pub fn add_scan(&mut self, range: &KeyRange, mode: LockMode, limit: usize, items: &[(Key, Bytes)]) {
        let scan = Scan { range: range.clone(), mode, limit, fingerprint: Fingerprint::for_items(items) };
        self.add_step(Step::Scan(Box::new(scan)));
    }

    /// The arguments are those of [`Operation::splice_chunk`].
    pub fn add_splice(&mut self, key: &Key, offset: usize, extent: &Extent, end_offset: usize) {
        let (key, offset, end_offset) = (key.clone(), offset as u32, end_offset as u32);
        self.add_step(match extent {
            Extent::Inline(contents) => {
                Step::WriteChunk { key, offset, end_offset, contents: contents.clone() }
            }
            Extent::Zeros(length) => Step::ZeroChunk { key, offset, end_offset, length: *length as u32 },
            Extent::Block(..) => panic!("only a commit adds a block (key={key})"),
        });
    }
}

impl Operation<'_> {
    /// Names the user on whose behalf the operation runs. A replay stops at an operation whose user has lost a file lock.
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

    /// Declares that no program learns the size or the times of a regular file, or the time of a directory, from this operation.
    pub fn declare_permission_check(&mut self) {
        self.trace.scope = ReadScope::Permissions;
    }

    /// Like `declare_permission_check`, but those of `inode` count as an answer to `caller_id`, unless
    /// [`Client::confirm_permission_check`] follows before its next such operation.
    pub fn declare_possible_permission_check(&mut self, caller_id: u32, inode: InodeNumber) {
        self.trace.scope = ReadScope::Tentative { caller_id, inode, step: None };
    }

    /// Logs an operation whose writes are being applied.
    pub(crate) fn log_change(&mut self) {
        let (state, Trace { uid, role, steps, .. }) = (&*self.state, &mut self.trace);
        if state.process.replay_gate.is_closed() {
            return;
        }
        for step in &*steps {
            if let Step::Put(key, value) = step {
                state.process.open_inodes.update_cached_fingerprint(key, value);
            }
        }
        state.handle_log_growth(state.items.open.log.add_change(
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
        let (log, settings) = (&state.items.open.log, self.shared.settings());
        // The reads of a failed operation that follow its discarded writes may differ in a replay, which is conservative.
        let (reads, position) = (steps.drain(..).filter(|step| !step.is_write()), log.get_position());
        state.handle_log_growth(log.add_answers(reads, position, time, settings));
        if let ReadScope::Tentative { caller_id, inode, step } = std::mem::take(scope) {
            let answer = TentativeAnswer { inode, step, position, time };
            state.handle_log_growth(log.add_tentative_answer(caller_id, answer, settings));
        }
    }
}

impl Client {
    /// See [`Operation::declare_possible_permission_check`].
    pub fn confirm_permission_check(&self, caller_id: u32, inode: InodeNumber) {
        let state = self.shared.state.read();
        state
            .items
            .iter_transactions()
            .rev()
            .any(|transaction| transaction.log.withdraw_answer(caller_id, inode));
    }
}

impl State {
    /// Answers matter only while they can follow an operation that a replay would move to a later time.
    pub fn needs_answer_log(&self) -> bool {
        self.items.has_uncommitted_operations() && !self.process.replay_gate.is_closed()
    }

    fn handle_log_growth(&self, growth: LogGrowth) {
        if growth == LogGrowth::Filled {
            self.signals.commit_needed.notify_one();
        }
    }

    /// Call it when the listener has stopped answering from its copy of `inode`.
    pub fn log_end_of_caching(&self, inode: InodeNumber, fingerprint: Fingerprint) {
        if self.needs_answer_log() {
            let steps = [Step::EndCaching { inode, fingerprint }].into_iter();
            let (log, settings) = (&self.items.open.log, &self.environment.settings);
            self.handle_log_growth(log.add_answers(
                steps,
                log.get_position(),
                self.get_monotonic_time(),
                settings,
            ));
        }
    }
}
