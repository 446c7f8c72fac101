//! The clients that use each inode, and the move locks and announcements that wait for them.
//!
//! A request waits only for the users of its own inode, and requests never wait for each other here: each user decides
//! when to accept a move. See `journal/directory-moves.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use logmerge_format::{ClientId, HybridTime, InodeNumber, KeyRange};
use logmerge_rpc::messages::{
    ChangeId, ClientChangeMessage, InodeChange, LockMode, MoveLockState, ServerChangeMessage, UsedInodes,
};
use logmerge_runtime::{HashMap, HashSet};

use super::partition::PartitionSet;
use super::table::LockTable;

/// The limit on one client's uses and on its requests (I12). It exceeds the inode groups of 60 billion inodes.
const MAX_CLIENT_ENTRY_COUNT: usize = 1 << 20;

/// The clients that have not answered, each with the start of its deadline.
type AwaitedClients = BTreeMap<ClientId, Duration>;

/// What the lock table knows of an inode. Each method omits `client_id`.
pub(crate) trait InodeClients {
    fn list_other_openers(&self, client_id: ClientId, inode: InodeNumber) -> Vec<ClientId>;
    fn list_other_holders(&self, client_id: ClientId, inode: InodeNumber) -> Vec<ClientId>;
}

impl InodeClients for LockTable {
    fn list_other_openers(&self, client_id: ClientId, inode: InodeNumber) -> Vec<ClientId> {
        LockTable::list_other_openers(self, client_id, inode)
    }

    fn list_other_holders(&self, client_id: ClientId, inode: InodeNumber) -> Vec<ClientId> {
        let (range, mut partitions) = (
            KeyRange::for_attributes(inode),
            self.partitions.lock_set(PartitionSet::for_group(inode.group())),
        );
        let ranges = partitions.get_for_range(&range).holders.iter_overlapping(&range);
        ranges.flat_map(|(_, holders)| holders.iter_conflicts(client_id, LockMode::Exclusive)).collect()
    }
}

struct MoveLock {
    time: HybridTime,
    /// The recipients of `MoveRequested`, and whether each has accepted.
    acceptances: BTreeMap<ClientId, bool>,
    /// Those that have not accepted and still use the directory.
    awaited: AwaitedClients,
    sent_state: MoveLockState,
}

struct Announcement {
    change: InodeChange,
    awaited: AwaitedClients,
}

#[derive(Default)]
struct ClientEntries {
    uses: HashSet<UsedInodes>,
    request_count: usize,
}

#[derive(Default)]
pub(crate) struct InodeUserTable {
    users: BTreeSet<(UsedInodes, ClientId)>,
    clients: HashMap<ClientId, ClientEntries>,
    move_locks: BTreeMap<ChangeId, MoveLock>,
    announcements: BTreeMap<ChangeId, Announcement>,
    pub messages: Vec<(ClientId, ServerChangeMessage)>,
}

fn get_change_ids(inodes: UsedInodes) -> RangeInclusive<ChangeId> {
    let create_id = |inode, bound| ChangeId { inode, client_id: ClientId(bound), request_id: bound };
    let (first, last) = inodes.to_inode_range().into_inner();
    create_id(first, 0)..=create_id(last, u64::MAX)
}

impl InodeUserTable {
    /// An error is a protocol violation.
    pub fn handle_message(
        &mut self,
        client_id: ClientId,
        message: ClientChangeMessage,
        now: Duration,
        locks: &impl InodeClients,
    ) -> Result<(), String> {
        match message {
            ClientChangeMessage::StartUses(uses) => self.start_uses(client_id, &uses, now),
            ClientChangeMessage::EndUses(uses) => self.end_uses(client_id, &uses),
            ClientChangeMessage::LockMove { request_id, inode, time } => self.lock_move(
                ChangeId { inode, client_id, request_id },
                time,
                locks.list_other_holders(client_id, inode),
                now,
            ),
            ClientChangeMessage::UnlockMove { request_id, inode } => {
                self.unlock_move(ChangeId { inode, client_id, request_id }, false)
            }
            ClientChangeMessage::AcceptMove(id) => {
                if let Some(lock) = self.move_locks.get_mut(&id) {
                    lock.acceptances.insert(client_id, true);
                    lock.awaited.remove(&client_id);
                    self.send_lock_state(id);
                }
            }
            ClientChangeMessage::AnnounceChange { request_id, inode, change } => {
                let opener_ids = if change == InodeChange::Owner {
                    locks.list_other_openers(client_id, inode)
                } else {
                    Vec::new()
                };
                self.announce_change(ChangeId { inode, client_id, request_id }, change, opener_ids, now)
            }
            ClientChangeMessage::ChangeHandled(id) => self.confirm_change(client_id, id),
        }
        let ClientEntries { uses, request_count } = self.clients.entry(client_id).or_default();
        if uses.len().max(*request_count) > MAX_CLIENT_ENTRY_COUNT {
            return Err(format!(
                "too many inode uses or changes (use_count={}, request_count={request_count}, limit={MAX_CLIENT_ENTRY_COUNT})",
                uses.len()
            ));
        }
        Ok(())
    }

    /// Starts a new stream of the client. What it has not answered is sent again, and keeps its deadline.
    pub fn replace_client(&mut self, client_id: ClientId, uses: &[UsedInodes], now: Duration) {
        let previous_waits = self.reset_client(client_id);
        self.start_uses(client_id, uses, now);
        for (id, start_time) in previous_waits {
            if let Some(lock) = self.move_locks.get_mut(&id) {
                lock.awaited.entry(client_id).and_modify(|time| *time = start_time.unwrap_or(now));
            }
            self.send_lock_state(id);
        }
        for (&id, Announcement { change, awaited }) in &self.announcements {
            if awaited.contains_key(&client_id) {
                self.messages
                    .push((client_id, ServerChangeMessage::InodeChanged { id, change: change.clone() }));
            }
        }
    }

    pub fn list_client_uses(&self, client_id: ClientId) -> Vec<UsedInodes> {
        self.clients.get(&client_id).into_iter().flat_map(|client| &client.uses).copied().collect()
    }

    /// Call it after the client's fence.
    pub fn remove_client(&mut self, client_id: ClientId) {
        for (id, _) in self.reset_client(client_id) {
            self.send_lock_state(id);
        }
        for id in Vec::from_iter(self.announcements.keys().copied()) {
            self.confirm_change(client_id, id);
        }
    }

    /// The clients that a request waits for, each with the start of its deadline. A client can occur repeatedly.
    pub fn iter_awaited_clients(&self) -> impl Iterator<Item = (ClientId, Duration)> {
        let for_locks = self.move_locks.values().flat_map(|lock| &lock.awaited);
        let for_announcements = self.announcements.values().flat_map(|announcement| &announcement.awaited);
        for_locks.chain(for_announcements).map(|(client_id, start_time)| (*client_id, *start_time))
    }

    /// Removes the client's uses, requests and acceptances. Returns the move locks that it had been asked to accept, with
    /// the start of each running deadline. The caller must send their states.
    fn reset_client(&mut self, client_id: ClientId) -> Vec<(ChangeId, Option<Duration>)> {
        for id in Vec::from_iter(self.move_locks.keys().copied().filter(|id| id.client_id == client_id)) {
            self.unlock_move(id, true);
        }
        self.announcements.retain(|id, _| id.client_id != client_id);
        for inodes in self.list_client_uses(client_id) {
            self.users.remove(&(inodes, client_id));
        }
        self.clients.remove(&client_id);
        self.messages.retain(|(recipient_id, _)| *recipient_id != client_id);
        let remove_user = |(id, lock): (&ChangeId, &mut MoveLock)| {
            lock.acceptances.remove(&client_id).map(|_| (*id, lock.awaited.remove(&client_id)))
        };
        self.move_locks.iter_mut().filter_map(remove_user).collect()
    }

    /// The users of `id.inode` other than `id.client_id`. A client can occur twice.
    fn iter_other_users(&self, id: ChangeId) -> impl Iterator<Item = ClientId> {
        let get_users = |inodes| self.users.range((inodes, ClientId(0))..=(inodes, ClientId(u64::MAX)));
        let users = UsedInodes::list_containing(id.inode).into_iter().flat_map(get_users);
        users.map(|(_, user_id)| *user_id).filter(move |user_id| *user_id != id.client_id)
    }

    fn list_other_move_locks(&self, client_id: ClientId, inodes: UsedInodes) -> Vec<ChangeId> {
        let ids = self.move_locks.range(get_change_ids(inodes)).map(|(id, _)| *id);
        ids.filter(|id| id.client_id != client_id).collect()
    }

    fn start_uses(&mut self, client_id: ClientId, uses: &[UsedInodes], now: Duration) {
        self.clients.entry(client_id).or_default().uses.extend(uses);
        for &inodes in uses {
            self.users.insert((inodes, client_id));
            for id in self.list_other_move_locks(client_id, inodes) {
                self.request_acceptance(id, client_id, now);
                self.send_lock_state(id);
            }
        }
    }

    fn end_uses(&mut self, client_id: ClientId, uses: &[UsedInodes]) {
        for &inodes in uses {
            self.clients.entry(client_id).or_default().uses.remove(&inodes);
            self.users.remove(&(inodes, client_id));
            for id in self.list_other_move_locks(client_id, inodes) {
                let is_reported = |inodes| self.users.contains(&(inodes, client_id));
                if !UsedInodes::list_containing(id.inode).into_iter().any(is_reported) {
                    self.move_locks.entry(id).and_modify(|lock| _ = lock.awaited.remove(&client_id));
                    self.send_lock_state(id);
                }
            }
        }
    }

    fn lock_move(&mut self, id: ChangeId, time: HybridTime, holder_ids: Vec<ClientId>, now: Duration) {
        let acceptances = BTreeMap::from_iter(holder_ids.into_iter().map(|holder_id| (holder_id, false)));
        let request = ServerChangeMessage::MoveRequested { id, time };
        self.messages.extend(acceptances.keys().map(|holder_id| (*holder_id, request.clone())));
        let awaited = AwaitedClients::new();
        let lock = MoveLock { time, acceptances, awaited, sent_state: MoveLockState::Waiting };
        self.move_locks.insert(id, lock);
        self.clients.entry(id.client_id).or_default().request_count += 1;
        for user_id in Vec::from_iter(self.iter_other_users(id)) {
            self.request_acceptance(id, user_id, now);
        }
        self.send_lock_state(id);
    }

    /// An acceptance outlasts the use, so a client that keeps starting and ending its use cannot starve the move.
    fn request_acceptance(&mut self, id: ChangeId, user_id: ClientId, now: Duration) {
        let lock = self.move_locks.get_mut(&id).expect("the caller has found the move lock");
        let has_accepted = lock.acceptances.entry(user_id).or_insert_with(|| {
            self.messages.push((user_id, ServerChangeMessage::MoveRequested { id, time: lock.time }));
            false
        });
        if !*has_accepted {
            lock.awaited.entry(user_id).or_insert(now);
        }
    }

    /// Does nothing if the state is unchanged.
    fn send_lock_state(&mut self, id: ChangeId) {
        let is_used = self.iter_other_users(id).next().is_some();
        let Some(lock) = self.move_locks.get_mut(&id) else { return };
        let state = match (lock.awaited.is_empty(), is_used) {
            (false, _) => MoveLockState::Waiting,
            (true, true) => MoveLockState::Accepted,
            (true, false) => MoveLockState::Unused,
        };
        if std::mem::replace(&mut lock.sent_state, state) != state {
            let message = ServerChangeMessage::MoveLockChanged { request_id: id.request_id, state };
            self.messages.push((id.client_id, message));
        }
    }

    fn unlock_move(&mut self, id: ChangeId, is_aborted: bool) {
        let Some(lock) = self.move_locks.remove(&id) else { return };
        self.clients.entry(id.client_id).or_default().request_count -= 1;
        for user_id in lock.acceptances.into_keys() {
            self.messages.push((user_id, ServerChangeMessage::MoveEnded { id, is_aborted }));
        }
    }

    fn announce_change(
        &mut self,
        id: ChangeId,
        change: InodeChange,
        opener_ids: Vec<ClientId>,
        now: Duration,
    ) {
        let recipient_ids = self.iter_other_users(id).chain(opener_ids);
        let awaited = AwaitedClients::from_iter(recipient_ids.map(|recipient_id| (recipient_id, now)));
        for &recipient_id in awaited.keys() {
            self.messages
                .push((recipient_id, ServerChangeMessage::InodeChanged { id, change: change.clone() }));
        }
        self.announcements.insert(id, Announcement { change, awaited });
        self.clients.entry(id.client_id).or_default().request_count += 1;
        self.confirm_change(id.client_id, id);
    }

    /// Stops waiting for `recipient_id`, and answers the announcement if no recipient remains.
    fn confirm_change(&mut self, recipient_id: ClientId, id: ChangeId) {
        let Some(Announcement { awaited, .. }) = self.announcements.get_mut(&id) else { return };
        awaited.remove(&recipient_id);
        if awaited.is_empty() {
            self.announcements.remove(&id);
            self.clients.entry(id.client_id).or_default().request_count -= 1;
            let message = ServerChangeMessage::ChangeAnnounced { request_id: id.request_id };
            self.messages.push((id.client_id, message));
        }
    }
}

#[cfg(test)]
mod tests {
    use ClientChangeMessage::*;
    use ServerChangeMessage::*;
    use logmerge_format::Key;

    use super::*;

    const DIRECTORY: InodeNumber = InodeNumber(70_000);
    const USES: [UsedInodes; 1] = [UsedInodes::Inode(DIRECTORY)];
    const MOVER: ClientId = ClientId(1);
    const USER: ClientId = ClientId(2);
    const ID: ChangeId = ChangeId { inode: DIRECTORY, client_id: MOVER, request_id: 9 };
    const LOCK_MOVE: ClientChangeMessage = LockMove { request_id: 9, inode: DIRECTORY, time: 5 };
    const REQUEST: (ClientId, ServerChangeMessage) = (USER, MoveRequested { id: ID, time: 5 });

    struct Holders(Vec<ClientId>);

    impl InodeClients for Holders {
        fn list_other_openers(&self, _: ClientId, _: InodeNumber) -> Vec<ClientId> {
            Vec::new()
        }

        fn list_other_holders(&self, _: ClientId, _: InodeNumber) -> Vec<ClientId> {
            self.0.clone()
        }
    }

    fn send_message(
        table: &mut InodeUserTable,
        client_id: ClientId,
        message: ClientChangeMessage,
    ) -> Vec<(ClientId, ServerChangeMessage)> {
        table.handle_message(client_id, message, Duration::ZERO, &Holders(Vec::new())).unwrap();
        table.messages.split_off(0)
    }

    fn create_state_message(state: MoveLockState) -> (ClientId, ServerChangeMessage) {
        (MOVER, MoveLockChanged { request_id: 9, state })
    }

    #[test]
    fn users_of_other_inodes_of_the_group_get_no_message() {
        let table = &mut InodeUserTable::default();
        send_message(table, USER, StartUses(vec![UsedInodes::Inode(InodeNumber(DIRECTORY.0 + 1))]));
        send_message(table, MOVER, StartUses(USES.into()));
        assert_eq!(send_message(table, MOVER, LOCK_MOVE), [create_state_message(MoveLockState::Unused)]);
    }

    #[test]
    fn holder_is_asked_at_once_and_awaited_only_if_it_reports_a_use() {
        let table = &mut InodeUserTable::default();
        table.handle_message(MOVER, LOCK_MOVE, Duration::ZERO, &Holders(vec![USER])).unwrap();
        assert_eq!(table.messages.split_off(0), [REQUEST, create_state_message(MoveLockState::Unused)]);
        assert_eq!(
            send_message(table, USER, StartUses(USES.into())),
            [create_state_message(MoveLockState::Waiting)]
        );
    }

    #[test]
    fn new_user_suspends_a_move_lock_once() {
        for uses in UsedInodes::list_containing(DIRECTORY).map(|inodes| vec![inodes]) {
            let table = &mut InodeUserTable::default();
            let [waiting, accepted, unused] =
                [MoveLockState::Waiting, MoveLockState::Accepted, MoveLockState::Unused]
                    .map(create_state_message);
            send_message(table, MOVER, LOCK_MOVE);
            assert_eq!(send_message(table, USER, StartUses(uses.clone())), [REQUEST, waiting]);
            assert_eq!(send_message(table, USER, AcceptMove(ID)), std::slice::from_ref(&accepted));
            assert_eq!(send_message(table, USER, EndUses(uses.clone())), [unused]);
            assert_eq!(send_message(table, USER, StartUses(uses)), [accepted]);
            table.remove_client(MOVER);
            assert_eq!(table.messages, [(USER, MoveEnded { id: ID, is_aborted: true })]);
        }
    }

    #[test]
    fn unanswered_messages_keep_their_deadline_on_a_new_stream_and_end_with_the_fence() {
        let table = &mut InodeUserTable::default();
        let change = InodeChange::Moved(vec![Key::for_entry(InodeNumber::ROOT, b"name")]);
        send_message(table, USER, StartUses(USES.into()));
        send_message(table, MOVER, LOCK_MOVE);
        send_message(
            table,
            MOVER,
            AnnounceChange { request_id: 9, inode: DIRECTORY, change: change.clone() },
        );
        table.replace_client(USER, &USES, Duration::from_secs(1));
        assert_eq!(table.messages.split_off(0), [REQUEST, (USER, InodeChanged { id: ID, change })]);
        assert_eq!(Vec::from_iter(table.iter_awaited_clients()), [(USER, Duration::ZERO); 2]);
        table.remove_client(USER);
        let expected =
            [create_state_message(MoveLockState::Unused), (MOVER, ChangeAnnounced { request_id: 9 })];
        assert_eq!(table.messages, expected);
    }
}
