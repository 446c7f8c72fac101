//! Chooses the delegate of each file to which several clients are appending. No choice here affects correctness.

use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{AppendMessage, AppendOutcome};
use logmerge_runtime::{HashMap, LockTimeouts};

/// Changes of sender, within one contention window, from which appends are forwarded.
const CONTENDED_SENDER_CHANGES: u32 = 4;
/// In each partition.
const MAX_TRACKED_FILES: usize = 1 << 12;

struct AppendHistory {
    /// The last client that was told to append by itself.
    delegate: ClientId,
    last_sender: ClientId,
    window_start: Duration,
    /// In the current window and the previous one.
    sender_change_counts: [u32; 2],
    /// The time of the first request that was forwarded after the delegate's last reply.
    unanswered_time: Option<Duration>,
}

pub(super) struct Delegates {
    timeouts: LockTimeouts,
    files: HashMap<InodeNumber, AppendHistory>,
}

impl Delegates {
    pub fn new(timeouts: LockTimeouts) -> Self {
        Self { timeouts, files: HashMap::default() }
    }

    /// Returns the message that results from one of `author`, and its recipient. `has_waiting_writer` is set
    /// if another client waits for the file's exclusive lock.
    pub fn route_message(
        &mut self,
        author: ClientId,
        message: AppendMessage,
        has_waiting_writer: bool,
        now: Duration,
    ) -> (ClientId, AppendMessage) {
        match &message {
            AppendMessage::Request { append, .. } => {
                let outcome = match self.choose_delegate(append.id.inode, author, has_waiting_writer, now) {
                    delegate if delegate == author => AppendOutcome::NotForwarded,
                    _ if append.data.is_empty() => AppendOutcome::Contended,
                    delegate => {
                        self.files
                            .entry(append.id.inode)
                            .and_modify(|file| _ = file.unanswered_time.get_or_insert(now));
                        return (delegate, message);
                    }
                };
                (author, AppendMessage::Reply { id: append.id, outcome, time: 0 })
            }
            AppendMessage::Reply { id, .. } => {
                if let Some(file) = self.files.get_mut(&id.inode).filter(|file| file.delegate == author) {
                    file.unanswered_time = None;
                }
                (id.sender, message)
            }
        }
    }

    fn choose_delegate(
        &mut self,
        inode: InodeNumber,
        sender: ClientId,
        has_waiting_writer: bool,
        now: Duration,
    ) -> ClientId {
        if self.files.len() >= MAX_TRACKED_FILES && !self.files.contains_key(&inode) {
            return sender;
        }
        let file = self.files.entry(inode).or_insert(AppendHistory {
            delegate: sender,
            last_sender: sender,
            window_start: now,
            sender_change_counts: [0; 2],
            unanswered_time: None,
        });
        let (window, elapsed) =
            (self.timeouts.append_contention_window, now.saturating_sub(file.window_start));
        if elapsed >= window {
            let previous_count = if elapsed < window * 2 { file.sender_change_counts[0] } else { 0 };
            (file.window_start, file.sender_change_counts) = (now, [0, previous_count]);
        }
        file.sender_change_counts[0] += u32::from(std::mem::replace(&mut file.last_sender, sender) != sender);
        let is_silent = file.unanswered_time.is_some_and(|time| now >= time + self.timeouts.delegate_timeout);
        let is_contended = has_waiting_writer
            || file.sender_change_counts.iter().any(|count| *count >= CONTENDED_SENDER_CHANGES);
        if is_silent || !is_contended {
            (file.delegate, file.unanswered_time) = (sender, None);
        }
        file.delegate
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.files.retain(|_, file| now < file.window_start + self.timeouts.append_contention_window * 2);
    }
}
