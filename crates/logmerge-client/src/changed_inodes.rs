//! Announces this client's renames of directories and changes of owners, and passes those of other clients to the listener.

use std::collections::VecDeque;
use std::sync::Arc;

use logmerge_format::{InodeGroup, InodeNumber};
use logmerge_rpc::messages::{ClientMessage, InodeChange, InodeSet, RequestId};
use rangemap::RangeInclusiveSet;

use crate::client::Shared;
use crate::state::State;
use crate::{Client, Operation};

/// Beyond this many ranges of private inodes, the lowest counts as shared (I12).
const MAX_PRIVATE_RANGES: usize = 4096;

#[derive(Default)]
pub(crate) struct ChangedInodes {
    /// Unanswered, oldest first. Each belongs to a call that has not returned or was cancelled.
    announcements: VecDeque<(RequestId, InodeChange)>,
    /// What the listener has not received.
    unhandled: InodeSet,
    /// The tick at which the current stream's unanswered `InodesChanged` arrived.
    notification_tick: Option<u64>,
    /// The inodes of this client's groups whose exclusive lock it has never given up.
    private_inodes: RangeInclusiveSet<u64>,
}

impl ChangedInodes {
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
        !self.state.changed_inodes.private_inodes.contains(&inode.0)
    }

    /// Whether another client had `inode` open when this one was granted its exclusive lock.
    pub fn may_be_open_elsewhere(&self, inode: InodeNumber) -> bool {
        self.state.open_elsewhere.contains(&inode)
    }
}

impl Client {
    pub fn list_open_inodes(&self) -> Vec<InodeNumber> {
        self.shared.state.lock().open_inodes.to_vec()
    }

    pub fn is_announcing_change(&self) -> bool {
        !self.shared.state.lock().changed_inodes.announcements.is_empty()
    }

    /// Returns when the other clients' listeners have handled `changes`, or have timed out.
    pub async fn announce_changes(&self, changes: impl IntoIterator<Item = InodeChange>) {
        let mut last_request_id = 0;
        for change in changes {
            last_request_id = self.shared.state.lock().announce_change(change);
        }
        let is_answered = |state: &mut State| {
            state
                .changed_inodes
                .announcements
                .front()
                .is_none_or(|(id, _)| *id > last_request_id)
                .then_some(())
        };
        self.shared.wait_until(is_answered).await.ok();
    }
}

impl State {
    fn announce_change(&mut self, change: InodeChange) -> RequestId {
        let request_id = self.advance_tick();
        self.changed_inodes.announcements.push_back((request_id, change));
        self.send(&ClientMessage::AnnounceChange { request_id, change });
        request_id
    }

    pub fn finish_change_announcements(&mut self, last_request_id: RequestId) {
        self.changed_inodes.announcements.retain(|(request_id, _)| *request_id > last_request_id);
        self.signals.state_changed.notify_waiters();
    }

    pub fn receive_changed_inodes(&mut self, inodes: InodeSet) {
        self.changed_inodes.unhandled.add_all(inodes);
        self.changed_inodes.notification_tick = Some(self.advance_tick());
        self.signals.inodes_changed.notify_one();
    }

    /// Call it on a new stream. Messages in both directions may have been lost, and so may this client's own changes.
    pub fn resynchronize_changed_inodes(&mut self) {
        for &(request_id, change) in &self.changed_inodes.announcements {
            self.send(&ClientMessage::AnnounceChange { request_id, change });
        }
        self.receive_changed_inodes(InodeSet::All);
        self.changed_inodes.notification_tick = None;
    }
}

pub(crate) async fn forward_changed_inodes(shared: Arc<Shared>) {
    loop {
        shared.signals.inodes_changed.notified().await;
        let (inodes, notification_tick) = {
            let changed = &mut shared.state.lock().changed_inodes;
            (std::mem::take(&mut changed.unhandled), changed.notification_tick)
        };
        if let Some(listener) = shared.get_listener() {
            listener.handle_changed_inodes(inodes).await;
        }
        let mut state = shared.state.lock();
        if state.changed_inodes.notification_tick.take_if(|tick| Some(*tick) == notification_tick).is_some() {
            state.send(&ClientMessage::ChangesHandled);
        }
    }
}
