//! Tells the clients that may be using an inode before its rename or `chown` returns, so that mounts can update their kernels.
//!
//! An announcement is answered when each of its recipients has answered or has lost its lease, so it waits for no other
//! client. A client has at most one unanswered notification, and later changes are batched into its next one. Notifications
//! are paced, so their number is bounded whatever the rate of changes.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{ChangeKind, InodeSet, RequestId, ServerChangeMessage};

/// No further batches are sent in a timer tick after this many.
const NOTIFICATIONS_PER_TICK: usize = 500;
/// An unanswered notification is logged at this age, in timer ticks.
const WARNING_TICK_COUNT: u64 = 200;

struct Announcement {
    number: u64,
    client_id: ClientId,
    request_id: RequestId,
    awaited_ids: BTreeSet<ClientId>,
}

#[derive(Default)]
struct Notification {
    inodes: InodeSet,
    /// 0 for the check of all inodes that a client starts unasked on each stream.
    last_announcement_number: u64,
    tick_count: u64,
}

/// The changes of one kind.
pub(super) struct ChangedInodes {
    kind: ChangeKind,
    tick_notification_count: usize,
    last_announcement_number: u64,
    announcements: Vec<Announcement>,
    unsent: BTreeMap<ClientId, InodeSet>,
    unanswered: BTreeMap<ClientId, Notification>,
    /// The clients that have finished a check of all their inodes, and have thereby locked them under this leader.
    checked_ids: BTreeSet<ClientId>,
    pub messages: Vec<(ClientId, ServerChangeMessage)>,
}

impl ChangedInodes {
    pub fn new(kind: ChangeKind) -> Self {
        Self {
            kind,
            tick_notification_count: 0,
            last_announcement_number: 0,
            announcements: Vec::new(),
            unsent: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            checked_ids: BTreeSet::new(),
            messages: Vec::new(),
        }
    }

    /// Call it for a new stream. The previous stream's unanswered notification is repeated.
    pub fn replace_client(&mut self, client_id: ClientId) {
        let previous = self.unanswered.insert(client_id, Notification::default());
        if let Some(lost) = previous.filter(|previous| previous.last_announcement_number > 0) {
            self.unsent.entry(client_id).or_default().add_all(lost.inodes);
        }
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.unsent.remove(&client_id);
        self.unanswered.remove(&client_id);
        self.checked_ids.remove(&client_id);
        self.stop_waiting(client_id, u64::MAX);
    }

    pub fn has_checked_inodes(&self, client_id: ClientId) -> bool {
        self.checked_ids.contains(&client_id)
    }

    pub fn iter_announcers(&self) -> impl Iterator<Item = ClientId> {
        self.announcements.iter().map(|announcement| announcement.client_id)
    }

    pub fn is_awaited(&self, client_id: ClientId) -> bool {
        self.announcements.iter().any(|announcement| announcement.awaited_ids.contains(&client_id))
    }

    /// `recipients` has each client's id, and whether its lease may be valid.
    pub fn announce_change(
        &mut self,
        client_id: ClientId,
        request_id: RequestId,
        inode: InodeNumber,
        recipients: impl IntoIterator<Item = (ClientId, bool)>,
    ) {
        let mut awaited_ids = BTreeSet::new();
        for (recipient_id, has_lease) in recipients {
            self.unsent.entry(recipient_id).or_default().add_all(InodeSet::Listed(vec![inode]));
            awaited_ids.extend(has_lease.then_some(recipient_id));
        }
        self.last_announcement_number += 1;
        let number = self.last_announcement_number;
        self.announcements.push(Announcement { number, client_id, request_id, awaited_ids });
        self.answer_announcements();
        self.notify_idle_clients();
    }

    pub fn record_answer(&mut self, client_id: ClientId) {
        if let Some(notification) = self.unanswered.remove(&client_id) {
            self.checked_ids.insert(client_id);
            self.stop_waiting(client_id, notification.last_announcement_number);
            if self.tick_notification_count < NOTIFICATIONS_PER_TICK {
                self.notify_client(client_id);
            }
        }
    }

    pub fn start_tick(&mut self, has_lease: impl Fn(ClientId) -> bool) {
        self.tick_notification_count = 0;
        for (client_id, notification) in &mut self.unanswered {
            notification.tick_count += 1;
            if notification.tick_count == WARNING_TICK_COUNT && has_lease(*client_id) {
                tracing::warn!(client_id = client_id.0, kind = ?self.kind, "a client's unanswered notification delays renames or chown");
            }
        }
        let expired_ids: Vec<_> = self.unanswered.keys().copied().filter(|id| !has_lease(*id)).collect();
        expired_ids.into_iter().for_each(|client_id| self.stop_waiting(client_id, u64::MAX));
        self.notify_idle_clients();
    }

    fn stop_waiting(&mut self, client_id: ClientId, last_number: u64) {
        for announcement in self.announcements.iter_mut().take_while(|entry| entry.number <= last_number) {
            announcement.awaited_ids.remove(&client_id);
        }
        self.answer_announcements();
    }

    fn answer_announcements(&mut self) {
        for Announcement { client_id, request_id, .. } in
            self.announcements.extract_if(.., |announcement| announcement.awaited_ids.is_empty())
        {
            self.messages.push((client_id, ServerChangeMessage::ChangeAnnounced { request_id }));
        }
    }

    fn notify_idle_clients(&mut self) {
        if self.tick_notification_count < NOTIFICATIONS_PER_TICK {
            Vec::from_iter(self.unsent.keys().copied()).into_iter().for_each(|id| self.notify_client(id));
        }
    }

    /// Sends the client's batch regardless of pacing, unless it has an unanswered notification.
    pub fn notify_client(&mut self, client_id: ClientId) {
        if !self.unanswered.contains_key(&client_id)
            && let Some(inodes) = self.unsent.remove(&client_id)
        {
            self.tick_notification_count += 1;
            self.messages.push((client_id, ServerChangeMessage::InodesChanged(self.kind, inodes.clone())));
            let last_announcement_number = self.last_announcement_number;
            self.unanswered
                .insert(client_id, Notification { inodes, last_announcement_number, tick_count: 0 });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn announce_change(table: &mut ChangedInodes, number: u64, recipient_ids: std::ops::Range<u64>) {
        let recipients = recipient_ids.map(|id| (ClientId(id), true));
        table.announce_change(ClientId(0), number, InodeNumber(number), recipients);
    }

    fn create_reply(request_id: RequestId) -> (ClientId, ServerChangeMessage) {
        (ClientId(0), ServerChangeMessage::ChangeAnnounced { request_id })
    }

    fn create_notification(client_id: u64, inode: u64) -> (ClientId, ServerChangeMessage) {
        let inodes = InodeSet::Listed(vec![InodeNumber(inode)]);
        (ClientId(client_id), ServerChangeMessage::InodesChanged(ChangeKind::Path, inodes))
    }

    #[test]
    fn silent_client_delays_only_its_announcements_until_its_lease_ends() {
        let mut table = ChangedInodes::new(ChangeKind::Path);
        announce_change(&mut table, 10, 1..2);
        announce_change(&mut table, 11, 1..2);
        announce_change(&mut table, 12, 2..3);
        table.record_answer(ClientId(2));
        table.start_tick(|_| true);
        assert_eq!(
            table.messages.split_off(0),
            [create_notification(1, 10), create_notification(2, 12), create_reply(12)]
        );
        table.start_tick(|_| false);
        table.record_answer(ClientId(1));
        assert_eq!(table.messages, [create_reply(10), create_reply(11), create_notification(1, 11)]);
    }

    #[test]
    fn notification_is_repeated_on_a_new_stream() {
        let mut table = ChangedInodes::new(ChangeKind::Path);
        announce_change(&mut table, 10, 1..2);
        table.replace_client(ClientId(1));
        table.record_answer(ClientId(1));
        assert_eq!(table.messages.split_off(0), [create_notification(1, 10), create_notification(1, 10)]);
        table.record_answer(ClientId(1));
        assert_eq!(table.messages, [create_reply(10)]);
    }

    #[test]
    fn burst_of_renames_costs_one_round_per_tick_and_drops_none() {
        let mut table = ChangedInodes::new(ChangeKind::Path);
        (0..5000).for_each(|number| announce_change(&mut table, number, 1..600));
        (1..600).for_each(|id| table.record_answer(ClientId(id)));
        assert_eq!(table.messages.split_off(0).len(), 600);
        table.start_tick(|_| true);
        let expected = (1..600)
            .map(|id| (ClientId(id), ServerChangeMessage::InodesChanged(ChangeKind::Path, InodeSet::All)));
        assert_eq!(table.messages, Vec::from_iter(expected));
    }
}
