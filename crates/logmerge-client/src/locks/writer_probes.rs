//! The unanswered questions of shards whether this client is still writing a shared directory.

use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{ClientLockMessage, WriterProbe};

use crate::contexts::BlockedOperations;

pub(crate) struct PendingProbe {
    pub probe: WriterProbe,
    /// Not below the ctime of any change that preceded the probe.
    pub received_time: HybridTime,
    /// The probe's window after the last of those changes, on the monotonic clock.
    pub idle_deadline: Duration,
    /// Applies instead while an operation waits for locks of the directory. It is one `writer_window` after that change.
    pub blocked_deadline: Duration,
}

#[derive(Default)]
pub(crate) struct WriterProbes(Vec<PendingProbe>);

impl WriterProbes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_probe(&mut self, probe: PendingProbe) {
        self.0.push(probe);
    }

    /// Returns the answers that are due, each with its directory.
    pub fn take_answers(
        &mut self,
        now: Duration,
        operations: &BlockedOperations,
        get_own_ctime: impl Fn(InodeNumber) -> HybridTime,
    ) -> Vec<(InodeNumber, ClientLockMessage)> {
        let mut answers = Vec::new();
        self.0.retain(|&PendingProbe { probe, received_time, idle_deadline, blocked_deadline }| {
            let is_blocked = operations.needs_range(&KeyRange::for_directory(probe.directory));
            let deadline = if is_blocked { blocked_deadline } else { idle_deadline };
            let is_writing = get_own_ctime(probe.directory) > received_time;
            // The next change may follow a read that waits for this answer.
            let is_due = is_writing
                || now >= deadline
                || operations.is_reading(&Key::for_directory_time(probe.directory));
            answers.extend(
                is_due.then_some((probe.directory, ClientLockMessage::WriterProbed { probe, is_writing })),
            );
            !is_due
        });
        answers
    }
}
