//! Announces this client's renames of directories and changes of owners, and passes those of other clients to the listener.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use logmerge_format::{InodeGroup, InodeNumber};
use logmerge_rpc::messages::{
    ChangeKind, ClientChangeMessage, InodeChange, InodeSet, RequestId, ServerChangeMessage,
};
use rangemap::RangeInclusiveSet;

use crate::client::Shared;
use crate::state::State;
use crate::stream::PendingRequest;
use crate::{Client, MoveLock, Operation};

/// Beyond this many ranges of private inodes, the lowest counts as shared (I12).
const MAX_PRIVATE_RANGES: usize = 4096;

#[derive(Default)]
struct Notifications {
    /// What the listener has not received.
    unhandled: InodeSet,
    /// The tick at which the current stream's unanswered notification arrived.
    tick: Option<u64>,
}

#[derive(Default)]
pub(crate) struct ChangedInodes {
    /// Unanswered. Each belongs to a call that has not returned or was cancelled.
    announcements: BTreeMap<RequestId, InodeChange>,
    /// Those of `announcements` whose move lock may have ended before they reached the leader.
    unordered_ids: BTreeSet<RequestId>,
    /// By `ChangeKind`.
    notifications: [Notifications; 2],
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

    pub fn has_unordered_move(&self) -> bool {
        !self.shared.state.lock().changed_inodes.unordered_ids.is_empty()
    }

    /// Returns when each other client that may be using the inodes has handled `changes` or has lost its lease.
    /// Releases `move_lock` once they are sent.
    pub async fn announce_changes(
        &self,
        changes: impl IntoIterator<Item = InodeChange>,
        move_lock: Option<MoveLock>,
    ) {
        let request_ids: Vec<_> =
            changes.into_iter().map(|change| self.shared.state.lock().announce_change(change)).collect();
        if move_lock.is_some_and(|lock| lock.may_have_ended()) {
            let ChangedInodes { announcements, unordered_ids, .. } =
                &mut self.shared.state.lock().changed_inodes;
            unordered_ids.extend(request_ids.iter().filter(|id| announcements.contains_key(id)));
        }
        let is_answered = |state: &mut State| {
            (!request_ids.iter().any(|id| state.changed_inodes.announcements.contains_key(id))).then_some(())
        };
        self.shared.wait_until(is_answered).await.ok();
    }
}

impl State {
    pub fn apply_change_message(&mut self, message: ServerChangeMessage) {
        match message {
            ServerChangeMessage::InodesChanged(kind, inodes) => self.receive_changed_inodes(kind, inodes),
            ServerChangeMessage::ChangeAnnounced { request_id } => {
                self.finish_change_announcement(request_id)
            }
            ServerChangeMessage::MovesLocked { request_id, is_granted } => {
                if let Some(PendingRequest::MoveLock(reply)) = self.remove_request(request_id) {
                    let _ = reply.send(is_granted);
                }
            }
        }
    }

    fn announce_change(&mut self, change: InodeChange) -> RequestId {
        let request_id = self.advance_tick();
        self.changed_inodes.announcements.insert(request_id, change);
        self.send(ClientChangeMessage::AnnounceChange { request_id, change });
        request_id
    }

    pub fn finish_change_announcement(&mut self, request_id: RequestId) {
        self.changed_inodes.announcements.remove(&request_id);
        self.changed_inodes.unordered_ids.remove(&request_id);
        self.signals.state_changed.notify_waiters();
    }

    pub fn receive_changed_inodes(&mut self, kind: ChangeKind, inodes: InodeSet) {
        let tick = self.advance_tick();
        let notifications = &mut self.changed_inodes.notifications[kind as usize];
        notifications.unhandled.add_all(inodes);
        notifications.tick = Some(tick);
        self.signals.inodes_changed[kind as usize].notify_one();
    }

    /// Call it on a new stream. Messages in both directions may have been lost, and so may this client's own changes.
    pub fn resynchronize_changed_inodes(&mut self) {
        for (&request_id, &change) in &self.changed_inodes.announcements {
            self.changed_inodes.unordered_ids.extend((change.kind == ChangeKind::Path).then_some(request_id));
            self.send(ClientChangeMessage::AnnounceChange { request_id, change });
        }
        ChangeKind::ALL.into_iter().for_each(|kind| self.receive_changed_inodes(kind, InodeSet::All));
    }
}

pub(crate) async fn forward_changed_inodes(shared: Arc<Shared>, kind: ChangeKind) {
    loop {
        shared.signals.inodes_changed[kind as usize].notified().await;
        let (inodes, handled_tick) = {
            let notifications = &mut shared.state.lock().changed_inodes.notifications[kind as usize];
            (std::mem::take(&mut notifications.unhandled), notifications.tick)
        };
        if let Some(listener) = shared.get_listener() {
            listener.handle_changed_inodes(kind, inodes).await;
        }
        let mut state = shared.state.lock();
        let notifications = &mut state.changed_inodes.notifications[kind as usize];
        if notifications.tick.take_if(|tick| Some(*tick) == handled_tick).is_some() {
            state.send(ClientChangeMessage::ChangesHandled(kind));
        }
    }
}
