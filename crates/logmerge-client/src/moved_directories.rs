//! Announces this client's renames of directories, and passes those of other clients to the listener.

use std::collections::VecDeque;
use std::sync::Arc;

use logmerge_format::{InodeGroup, InodeNumber};
use logmerge_rpc::messages::{ClientMessage, DirectorySet, RequestId};
use rangemap::RangeInclusiveSet;
use tokio::time::timeout;

use crate::client::Shared;
use crate::state::State;
use crate::{Client, Operation};

/// Beyond this many ranges of private inodes, the lowest counts as shared (I12).
const MAX_PRIVATE_RANGES: usize = 4096;

#[derive(Default)]
pub(crate) struct MovedDirectories {
    /// Unanswered, oldest first. Each belongs to a rename that has not returned or was cancelled.
    announcements: VecDeque<(RequestId, InodeNumber)>,
    /// What the listener has not received.
    unhandled: DirectorySet,
    /// The tick at which the current stream's unanswered `DirectoriesMoved` arrived.
    notification_tick: Option<u64>,
    /// The inodes of this client's groups whose exclusive lock it has never given up.
    private_inodes: RangeInclusiveSet<u64>,
}

impl MovedDirectories {
    pub fn record_new_group(&mut self, group: InodeGroup) {
        self.private_inodes.insert(InodeNumber::new(group, 0).0..=InodeNumber::new(group, u16::MAX).0);
    }

    pub fn record_release(&mut self, first: InodeNumber, last: InodeNumber) {
        self.private_inodes.remove(first.0..=last.0);
        if self.private_inodes.len() > MAX_PRIVATE_RANGES
            && let Some(lowest) = self.private_inodes.first().cloned()
        {
            self.private_inodes.remove(lowest);
        }
    }
}

impl Operation<'_> {
    /// Whether another client may have seen `inode`.
    pub fn may_be_shared(&self, inode: InodeNumber) -> bool {
        !self.state.moved_directories.private_inodes.contains(&inode.0)
    }
}

impl Client {
    /// Returns when the other clients' listeners have handled the rename of `directories`, or have timed out.
    pub async fn announce_moved_directories(&self, directories: impl IntoIterator<Item = InodeNumber>) {
        let announce = |_, directory| self.shared.state.lock().announce_move(directory);
        let last_request_id = directories.into_iter().fold(0, announce);
        let is_answered = |state: &mut State| {
            state
                .moved_directories
                .announcements
                .front()
                .is_none_or(|(id, _)| *id > last_request_id)
                .then_some(())
        };
        self.shared.wait_until(is_answered).await.ok();
    }
}

impl State {
    fn announce_move(&mut self, directory: InodeNumber) -> RequestId {
        let request_id = self.advance_tick();
        self.moved_directories.announcements.push_back((request_id, directory));
        self.send(&ClientMessage::AnnounceMove { request_id, directory });
        request_id
    }

    pub fn finish_announcements(&mut self, last_request_id: RequestId) {
        self.moved_directories.announcements.retain(|(request_id, _)| *request_id > last_request_id);
        self.signals.state_changed.notify_waiters();
    }

    pub fn receive_moved_directories(&mut self, directories: DirectorySet) {
        self.moved_directories.unhandled.add_all(directories);
        self.moved_directories.notification_tick = Some(self.advance_tick());
        self.signals.directories_moved.notify_one();
    }

    /// Call it on a new stream. Messages in both directions may have been lost, and so may this client's own renames.
    pub fn resynchronize_moved_directories(&mut self) {
        for &(request_id, directory) in &self.moved_directories.announcements {
            self.send(&ClientMessage::AnnounceMove { request_id, directory });
        }
        self.receive_moved_directories(DirectorySet::All);
        self.moved_directories.notification_tick = None;
    }
}

pub(crate) async fn forward_moved_directories(shared: Arc<Shared>) {
    loop {
        shared.signals.directories_moved.notified().await;
        let (directories, notification_tick) = {
            let moved = &mut shared.state.lock().moved_directories;
            (std::mem::take(&mut moved.unhandled), moved.notification_tick)
        };
        let mut handler = std::pin::pin!(async {
            if let Some(listener) = shared.get_listener() {
                listener.handle_moved_directories(directories).await;
            }
        });
        let mut is_finished = false;
        while !is_finished {
            is_finished = timeout(shared.settings().lease / 100, &mut handler).await.is_ok();
            let mut state = shared.state.lock();
            let moved = &mut state.moved_directories;
            // The listener may need a kernel lock that a rename on this node holds until the next round.
            if (is_finished || !moved.announcements.is_empty())
                && moved.notification_tick.take_if(|tick| Some(*tick) == notification_tick).is_some()
            {
                state.send(&ClientMessage::MovesHandled);
            }
        }
    }
}
