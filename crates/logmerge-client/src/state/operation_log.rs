//! Decides which answers are logged for a replay.

use logmerge_format::{InodeNumber, Key};
use logmerge_rpc::messages::LockMode;

use super::State;
use crate::CachedAnswer;
use crate::items::Changes;
use crate::keys::{Restriction, is_permitted};
use crate::operation_log::{Fingerprint, LogGrowth, OperationLog, Step};

impl State {
    /// Answers matter only while they can follow an operation or a store that a replay would move to a later time.
    pub fn needs_answer_log(&self) -> bool {
        (self.items.has_uncommitted_operations() || self.process.earlier_answers.is_active())
            && !self.process.replay_gate.is_closed()
    }

    /// Empties `log`, which has no uncommitted change and follows none.
    pub fn retain_answers(&mut self, log: &OperationLog) {
        if self.process.earlier_answers.is_active() {
            self.process.earlier_answers.add_records(log.take_records());
        }
    }

    /// Empties the log of the open transaction, unless an operation is uncommitted.
    pub fn retire_idle_log(&mut self) {
        if let Some(log) = self.items.take_idle_log() {
            if log.is_at_answer_limit(&self.environment.settings) {
                self.signals.state_changed.notify_waiters();
            }
            self.retain_answers(&log);
        }
    }

    /// Whether operations must wait until the uncommitted ones have been committed.
    pub fn is_log_at_limit(&self) -> bool {
        self.items.open().log.is_at_answer_limit(&self.environment.settings) && self.needs_answer_log()
    }

    pub fn handle_log_growth(&self, growth: LogGrowth) {
        if growth == LogGrowth::Filled {
            self.signals.commit_needed.notify_one();
        }
    }

    /// Call it when the listener has stopped answering from its copy of `inode`.
    pub fn log_end_of_caching(&self, inode: InodeNumber, fingerprint: Fingerprint) {
        self.log_cached_answer(Step::EndCaching {
            key: Key::for_inode(inode),
            has_start_step: true,
            fingerprint,
        });
    }

    fn log_cached_answer(&self, step: Step) {
        if self.needs_answer_log() {
            let (log, settings) = (&self.items.open().log, &self.environment.settings);
            self.handle_log_growth(log.add_answers(
                [step].into_iter(),
                log.get_position(),
                self.get_monotonic_time(),
                settings,
            ));
        }
    }

    /// The steps for the answers that the external cache has stopped giving.
    pub fn take_ended_answers(&self) -> impl Iterator<Item = Step> + use<> {
        let answers = self.process.external_cache.as_ref().map(|cache| cache.take_ended_answers());
        answers.into_iter().flatten().map(CachedAnswer::into_step)
    }

    pub fn log_ended_answers(&self) {
        self.take_ended_answers().for_each(|step| self.log_cached_answer(step));
    }

    pub fn report_releases_to_cache(&self, restrictions: &[Restriction]) {
        let Some(cache) = &self.process.external_cache else { return };
        for (range, retained) in restrictions {
            cache.record_release(range, is_permitted(LockMode::Shared, *retained));
        }
        self.log_ended_answers();
    }

    /// Call it before the writes are logged.
    pub fn report_writes_to_cache(&self, writes: &Changes) {
        let Some(cache) = &self.process.external_cache else { return };
        for (key, change) in writes {
            cache.record_write(key, change.value.as_ref());
        }
        self.log_ended_answers();
    }
}
