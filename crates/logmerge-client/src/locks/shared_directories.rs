//! This client's part in directories that several clients write.

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{ClientLockMessage, LockMode};

use crate::Client;
use crate::state::State;

impl Client {
    /// Whether this client may write the time of `directory` but not read it.
    pub fn is_concurrent_writer(&self, directory: InodeNumber) -> bool {
        self.shared.state.lock().locks.get_mode(&Key::for_directory_time(directory))
            == Some(LockMode::ConcurrentWrite)
    }
}

impl State {
    pub fn answer_writer_probe(&mut self, directory: InodeNumber) {
        self.metrics.writer_probes.inc();
        let key = Key::for_directory_time(directory);
        let window = self.environment.settings.compute_lock_timeouts().writer_window;
        let window_start = self.read_clock().saturating_sub(window.as_nanos() as u64);
        let is_recent =
            self.items.get_uncommitted(&key).is_some_and(|change| change.ctime > Some(window_start));
        // The commit record withdraws this answer, so it must follow it.
        let is_unsent = self.has_unsent_changes(&KeyRange::for_key(key));
        let is_writing = is_recent && is_unsent;
        if is_writing {
            self.mark_active_writer(directory);
        }
        self.send_to_shard(
            &Key::for_directory_time(directory),
            ClientLockMessage::WriterProbed { directory, is_writing },
        );
    }
}
