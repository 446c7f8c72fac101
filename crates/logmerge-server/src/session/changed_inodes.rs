//! Tells the clients that may be using an inode before its rename or `chown` returns, so that mounts can update their kernels.
//!
//! Announcements are batched into **rounds**. One round runs at a time and rounds are paced, so the number of messages is
//! bounded whatever the rate of changes. A client has at most one unanswered notification. A round waits for it until the timeout,
//! and for up to a lease while it renews. Later rounds skip it, and after its answer the next one tells it to check all its inodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{InodeSet, RequestId, ServerMessage};

/// No further round starts in a timer tick after this many notifications.
const NOTIFICATIONS_PER_TICK: usize = 500;
/// The wait for a client that renews its lease, in timeouts.
const MAX_TIMEOUT_COUNT: u32 = 10;

#[derive(Default)]
struct Batch {
    inodes: InodeSet,
    recipient_ids: BTreeSet<ClientId>,
    /// The last request of each announcing client.
    requests: BTreeMap<ClientId, RequestId>,
}

struct Round {
    requests: BTreeMap<ClientId, RequestId>,
    awaited_ids: BTreeSet<ClientId>,
    start_time: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Recipient {
    Idle,
    Notified,
    Skipped,
    /// Has answered after it was skipped.
    Outdated,
}

#[derive(Default)]
pub(super) struct ChangedInodes {
    timeout: Duration,
    now: Duration,
    tick_notification_count: usize,
    /// The connected clients. One that connects checks all its inodes unasked, and thereby locks them again.
    recipients: BTreeMap<ClientId, Recipient>,
    next_batch: Batch,
    round: Option<Round>,
    pub messages: Vec<(ClientId, ServerMessage)>,
}

impl ChangedInodes {
    pub fn new(timeout: Duration, now: Duration) -> Self {
        Self { timeout, now, ..Self::default() }
    }

    pub fn replace_client(&mut self, client_id: ClientId) {
        self.remove_client(client_id);
        self.recipients.insert(client_id, Recipient::Idle);
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.recipients.remove(&client_id);
        self.record_answer(client_id);
    }

    pub fn announce_change(
        &mut self,
        client_id: ClientId,
        request_id: RequestId,
        inode: InodeNumber,
        recipient_ids: impl Iterator<Item = ClientId>,
    ) {
        self.next_batch.recipient_ids.extend(recipient_ids);
        self.next_batch.inodes.add_all(InodeSet::Listed(vec![inode]));
        self.next_batch.requests.insert(client_id, request_id);
        self.advance_rounds();
    }

    pub fn record_answer(&mut self, client_id: ClientId) {
        match self.recipients.get_mut(&client_id) {
            Some(recipient @ Recipient::Skipped) => {
                *recipient = Recipient::Outdated;
                self.next_batch.recipient_ids.insert(client_id);
            }
            Some(recipient) => *recipient = Recipient::Idle,
            None => {}
        }
        self.round.iter_mut().for_each(|round| _ = round.awaited_ids.remove(&client_id));
        self.advance_rounds();
    }

    pub fn advance_time(&mut self, now: Duration, is_renewing: impl Fn(ClientId) -> bool) {
        (self.now, self.tick_notification_count) = (now, 0);
        if let Some(round) = self.round.as_mut().filter(|round| now >= round.start_time + self.timeout) {
            let deadline = round.start_time + self.timeout * MAX_TIMEOUT_COUNT;
            round.awaited_ids.retain(|client_id| now < deadline && is_renewing(*client_id));
        }
        self.advance_rounds();
    }

    fn advance_rounds(&mut self) {
        loop {
            let finished = self.round.take_if(|round| round.awaited_ids.is_empty());
            for (client_id, last_request_id) in finished.into_iter().flat_map(|round| round.requests) {
                self.messages.push((client_id, ServerMessage::ChangesAnnounced { last_request_id }));
            }
            if self.round.is_some()
                || self.next_batch.requests.is_empty() && self.next_batch.recipient_ids.is_empty()
                || self.tick_notification_count >= NOTIFICATIONS_PER_TICK
            {
                return;
            }
            self.start_round();
        }
    }

    fn start_round(&mut self) {
        let Batch { inodes, recipient_ids, requests } = std::mem::take(&mut self.next_batch);
        let mut awaited_ids = BTreeSet::new();
        for client_id in recipient_ids {
            let Some(recipient) = self.recipients.get_mut(&client_id) else { continue };
            if matches!(recipient, Recipient::Idle | Recipient::Outdated) {
                let inodes = if *recipient == Recipient::Idle { inodes.clone() } else { InodeSet::All };
                *recipient = Recipient::Notified;
                awaited_ids.insert(client_id);
                self.messages.push((client_id, ServerMessage::InodesChanged(inodes)));
            } else {
                *recipient = Recipient::Skipped;
            }
        }
        self.tick_notification_count += awaited_ids.len();
        self.round = Some(Round { requests, awaited_ids, start_time: self.now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn create_table(client_count: u64) -> ChangedInodes {
        let mut table = ChangedInodes::new(TIMEOUT, Duration::ZERO);
        (0..client_count).for_each(|id| table.replace_client(ClientId(id)));
        table
    }

    #[test]
    fn silent_client_delays_one_round_and_then_checks_all_inodes() {
        let mut table = create_table(2);
        let create_reply =
            |last_request_id| (ClientId(0), ServerMessage::ChangesAnnounced { last_request_id });
        let create_notification = |inodes| (ClientId(1), ServerMessage::InodesChanged(inodes));
        table.announce_change(ClientId(0), 1, InodeNumber(10), (1..2).map(ClientId));
        assert_eq!(
            table.messages.split_off(0),
            [create_notification(InodeSet::Listed(vec![InodeNumber(10)]))]
        );
        table.advance_time(TIMEOUT, |_| true);
        assert_eq!(table.messages, []);
        table.advance_time(TIMEOUT, |_| false);
        table.announce_change(ClientId(0), 2, InodeNumber(11), (1..2).map(ClientId));
        table.record_answer(ClientId(1));
        assert_eq!(table.messages, [create_reply(1), create_reply(2), create_notification(InodeSet::All)]);
    }

    #[test]
    fn burst_of_renames_costs_one_round_per_tick_and_drops_none() {
        let mut table = create_table(600);
        (0..5000).for_each(|number| {
            table.announce_change(ClientId(0), number, InodeNumber(number), (1..600).map(ClientId))
        });
        (1..600).for_each(|id| table.record_answer(ClientId(id)));
        assert_eq!(table.messages.split_off(0).len(), 600);
        table.advance_time(TIMEOUT / 10, |_| true);
        let expected = (1..600).map(|id| (ClientId(id), ServerMessage::InodesChanged(InodeSet::All)));
        assert_eq!(table.messages, Vec::from_iter(expected));
    }
}
