//! Decides which answers are logged for a replay.

use logmerge_format::InodeNumber;

use super::State;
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
            self.retain_answers(&log);
        }
    }

    pub fn handle_log_growth(&self, growth: LogGrowth) {
        if growth == LogGrowth::Filled {
            self.signals.commit_needed.notify_one();
        }
    }

    /// Call it when the listener has stopped answering from its copy of `inode`.
    pub fn log_end_of_caching(&self, inode: InodeNumber, fingerprint: Fingerprint) {
        if self.needs_answer_log() {
            let steps = [Step::EndCaching { inode, fingerprint }].into_iter();
            let (log, settings) = (&self.items.open().log, &self.environment.settings);
            self.handle_log_growth(log.add_answers(
                steps,
                log.get_position(),
                self.get_monotonic_time(),
                settings,
            ));
        }
    }
}
