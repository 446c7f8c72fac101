//! Announces this client's moves and changes of ownership, and passes those of other clients to the listener.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::InodeNumber;
use logmerge_rpc::messages::{ChangeId, ClientChangeMessage, InodeChange, RequestId};
use tokio::sync::{mpsc, oneshot};

use super::{InodeUses, UseProtocol};
use crate::InodeUse;

/// What the listener must know about the inodes that have an [`InodeUse`].
#[derive(Clone, Debug, PartialEq)]
pub enum InodeEvent {
    /// The client has released the locks of these inodes. Their uses now occupy the server, and should end if possible.
    Unlocked(Vec<InodeNumber>),
    /// Another client is about to move this directory, and waits. If the use ends now, no `Moved` follows.
    MoveRequested(InodeNumber),
    /// Another client may have moved this directory, and waits.
    Moved(InodeNumber),
    /// Another client has changed the owner or group of this inode, which is in use or open, and waits.
    OwnerChanged(InodeNumber),
    /// These inodes were in use or open at a fence, and may have changed without an event.
    Reconnected(BTreeSet<InodeNumber>),
    /// The stream to the shard of these inodes, which are in use or open, was replaced. A running client repeats its
    /// announcements, so only a change by a dead one can have no event, and that change is committed.
    StreamReplaced(BTreeSet<InodeNumber>),
}

/// An event, and the message that its end answers.
pub(crate) type QueuedEvent = (InodeEvent, Option<ChangeId>);

struct Announcement {
    inode: InodeNumber,
    change: InodeChange,
    /// Dropping it resumes the caller.
    _waiter: oneshot::Sender<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum NotificationKind {
    Owner,
    AcceptedMove,
    /// A move whose lock was lost with a stream, or was released before this client's use was reported.
    UnorderedMove,
}

struct Notification {
    kind: NotificationKind,
    received_time: Duration,
    /// Keeps the announced entry keys, also if the listener's use ends while it needs them.
    _inode_use: InodeUse,
}

/// Selects the event of a recheck.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecheckCause {
    Fence,
    StreamReplacement,
}

/// What remains to be done when the listener has handled an event.
pub(crate) enum EventCompletion {
    Recheck(RecheckCause),
    MovePreparation(ChangeId),
    Notification(ChangeId),
}

impl EventCompletion {
    pub fn for_event(event: &InodeEvent, answered_id: Option<ChangeId>) -> Option<Self> {
        match event {
            InodeEvent::Reconnected(_) => Some(Self::Recheck(RecheckCause::Fence)),
            InodeEvent::StreamReplaced(_) => Some(Self::Recheck(RecheckCause::StreamReplacement)),
            InodeEvent::MoveRequested(_) => answered_id.map(Self::MovePreparation),
            _ => answered_id.map(Self::Notification),
        }
    }
}

pub(super) struct Changes {
    /// Unanswered. Each belongs to a call that has not returned or was cancelled.
    announcements: BTreeMap<RequestId, Announcement>,
    /// Unanswered. Each belongs to another client's announcement.
    notifications: BTreeMap<ChangeId, Notification>,
    /// Has an entry for each unfinished recheck, with the inodes of the next one.
    unchecked_inodes: BTreeMap<RecheckCause, BTreeSet<InodeNumber>>,
    events: mpsc::UnboundedSender<QueuedEvent>,
    /// Taken by `run_inode_events`.
    event_receiver: Option<mpsc::UnboundedReceiver<QueuedEvent>>,
}

impl Default for Changes {
    fn default() -> Self {
        let (events, receiver) = mpsc::unbounded_channel();
        let (announcements, notifications, unchecked_inodes) = Default::default();
        Self { announcements, notifications, unchecked_inodes, events, event_receiver: Some(receiver) }
    }
}

impl Changes {
    pub fn queue_event(&self, event: InodeEvent, answered_id: Option<ChangeId>) {
        // It fails only after the client's tasks have been stopped.
        let _ = self.events.send((event, answered_id));
    }

    /// The streams to many shards open together, so their events are merged.
    pub fn queue_recheck(&mut self, cause: RecheckCause, inodes: BTreeSet<InodeNumber>) {
        if let Some(unchecked) = self.unchecked_inodes.get_mut(&cause) {
            unchecked.extend(inodes);
        } else if !inodes.is_empty() {
            self.unchecked_inodes.insert(cause, BTreeSet::new());
            let event = match cause {
                RecheckCause::Fence => InodeEvent::Reconnected(inodes),
                RecheckCause::StreamReplacement => InodeEvent::StreamReplaced(inodes),
            };
            self.queue_event(event, None);
        }
    }

    pub fn iter_unanswered_times(&self) -> impl Iterator<Item = Duration> {
        self.notifications.values().map(|notification| notification.received_time)
    }

    pub fn count_unhandled_moves(&self) -> usize {
        self.notifications
            .values()
            .filter(|notification| notification.kind != NotificationKind::Owner)
            .count()
    }
}

impl InodeUses {
    pub fn take_event_receiver(&mut self) -> mpsc::UnboundedReceiver<QueuedEvent> {
        self.changes.event_receiver.take().expect("a client has one task for inode events")
    }

    /// Whether an inode that was open or in use at a fence has yet to be reported, or its `Reconnected` to be handled.
    pub fn has_unchecked_fenced_inodes(&self) -> bool {
        !self.fenced_inodes.is_empty() || self.changes.unchecked_inodes.contains_key(&RecheckCause::Fence)
    }

    pub fn has_unordered_move(&self) -> bool {
        let Changes { announcements, notifications, .. } = &self.changes;
        announcements.values().any(|announcement| announcement.change != InodeChange::Owner)
            && notifications.values().any(|notification| notification.kind == NotificationKind::UnorderedMove)
    }
}

impl UseProtocol<'_> {
    pub fn finish_event(&mut self, completion: EventCompletion) {
        let changes = &mut self.uses.changes;
        match completion {
            EventCompletion::Recheck(cause) => {
                let inodes = changes.unchecked_inodes.remove(&cause).unwrap_or_default();
                changes.queue_recheck(cause, inodes);
            }
            EventCompletion::MovePreparation(id) => self.finish_move_preparation(id),
            EventCompletion::Notification(id) => {
                if changes.notifications.remove(&id).is_some() {
                    self.send_change_message(ClientChangeMessage::ChangeHandled(id));
                    self.state_changed.notify_waiters();
                }
            }
        }
    }

    /// The receiver closes when the announcement is answered.
    pub fn announce_change(&mut self, inode: InodeNumber, change: InodeChange) -> oneshot::Receiver<()> {
        let (request_id, (sender, receiver)) = (self.ticks.advance(), oneshot::channel());
        self.send_change_message(ClientChangeMessage::AnnounceChange {
            request_id,
            inode,
            change: change.clone(),
        });
        let announcement = Announcement { inode, change, _waiter: sender };
        self.uses.changes.announcements.insert(request_id, announcement);
        receiver
    }

    pub(super) fn finish_announcement(&mut self, request_id: RequestId) {
        self.uses.changes.announcements.remove(&request_id);
    }

    pub(super) fn repeat_announcements(&mut self, is_reported: impl Fn(InodeNumber) -> bool) {
        for (&request_id, &Announcement { inode, ref change, .. }) in &self.uses.changes.announcements {
            if is_reported(inode) {
                self.send_change_message(ClientChangeMessage::AnnounceChange {
                    request_id,
                    inode,
                    change: change.clone(),
                });
            }
        }
    }

    pub(super) fn receive_change(&mut self, id: ChangeId, change: InodeChange) {
        self.metrics.inode_changes.inc();
        let inode_use = InodeUse::new(&self.uses.table, id.inode);
        let (kind, event) = match change {
            InodeChange::Owner => (NotificationKind::Owner, InodeEvent::OwnerChanged(id.inode)),
            InodeChange::Moved(entry_keys) => {
                self.uses.table.lock().record_move(id.inode, &entry_keys);
                let kind = match self.uses.move_locks.is_accepted_in_order(id) {
                    true => NotificationKind::AcceptedMove,
                    false => NotificationKind::UnorderedMove,
                };
                (kind, InodeEvent::Moved(id.inode))
            }
        };
        let notification = Notification {
            kind,
            received_time: self.environment.clock.get_monotonic_time(),
            _inode_use: inode_use,
        };
        self.uses.changes.notifications.entry(id).or_insert(notification);
        self.uses.changes.queue_event(event, Some(id));
    }
}
