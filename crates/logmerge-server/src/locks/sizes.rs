//! Forwards each new size of a file to the clients that watch it. See `journal/kernel-file-size.md`.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{RequestId, ServerSizeMessage};

use super::open_inodes::OpenInodes;

struct Announcement {
    writer_id: ClientId,
    request_id: RequestId,
    inode: InodeNumber,
    size_bytes: u64,
    /// The watchers that have not answered.
    awaited_ids: BTreeSet<ClientId>,
    is_release_blocked: bool,
}

impl Announcement {
    fn build_message(&self, announcement_id: u64) -> ServerSizeMessage {
        ServerSizeMessage::UpdateSize { announcement_id, inode: self.inode, size_bytes: self.size_bytes }
    }

    fn build_repetition(&self, announcement_id: u64) -> ServerSizeMessage {
        ServerSizeMessage::UpdateSizeWithoutLock { announcement_id, inode: self.inode }
    }
}

#[derive(Default)]
pub(crate) struct SizeWatchTable {
    pub watchers: OpenInodes,
    announcements: BTreeMap<u64, Announcement>,
    last_announcement_id: u64,
    messages: Vec<(ClientId, ServerSizeMessage)>,
}

impl SizeWatchTable {
    pub fn announce_size(
        &mut self,
        writer_id: ClientId,
        request_id: RequestId,
        inode: InodeNumber,
        size_bytes: u64,
    ) {
        // An earlier announcement may be resent after this one is answered.
        for earlier in self.announcements.values_mut().filter(|earlier| earlier.inode == inode) {
            earlier.size_bytes = size_bytes;
        }
        self.last_announcement_id += 1;
        let id = self.last_announcement_id;
        let awaited_ids =
            self.watchers.iter_other_opens(writer_id, inode..=inode).map(|watch| watch.1).collect();
        let announcement =
            Announcement { writer_id, request_id, inode, size_bytes, awaited_ids, is_release_blocked: false };
        let watcher_ids = announcement.awaited_ids.iter();
        self.messages.extend(watcher_ids.map(|watcher_id| (*watcher_id, announcement.build_message(id))));
        self.answer_or_insert(id, announcement);
    }

    pub fn record_blocked_release(&mut self, writer_id: ClientId, inode: InodeNumber) {
        for (id, announcement) in &mut self.announcements {
            if (announcement.writer_id, announcement.inode) == (writer_id, inode)
                && !std::mem::replace(&mut announcement.is_release_blocked, true)
            {
                let watcher_ids = announcement.awaited_ids.iter();
                self.messages
                    .extend(watcher_ids.map(|watcher_id| (*watcher_id, announcement.build_repetition(*id))));
            }
        }
    }

    pub fn confirm_update(&mut self, watcher_id: ClientId, announcement_id: u64) {
        if let Some(mut announcement) = self.announcements.remove(&announcement_id) {
            announcement.awaited_ids.remove(&watcher_id);
            self.answer_or_insert(announcement_id, announcement);
        }
    }

    fn answer_or_insert(&mut self, announcement_id: u64, announcement: Announcement) {
        let Announcement { writer_id, request_id, inode, .. } = announcement;
        if announcement.awaited_ids.is_empty() {
            let is_watched = self.is_watched(writer_id, inode);
            self.messages.push((writer_id, ServerSizeMessage::SizeAnnounced { request_id, is_watched }));
        } else {
            self.announcements.insert(announcement_id, announcement);
        }
    }

    fn is_watched(&self, writer_id: ClientId, inode: InodeNumber) -> bool {
        self.watchers.iter_other_opens(writer_id, inode..=inode).next().is_some()
    }

    /// The value of `Grant::watched_elsewhere`.
    pub fn filter_watched(&self, writer_id: ClientId, inodes: &[InodeNumber]) -> Vec<(InodeNumber, bool)> {
        let is_pending = |inode| self.announcements.values().any(|announcement| announcement.inode == inode);
        let watched = inodes.iter().filter(|inode| self.is_watched(writer_id, **inode));
        watched.map(|inode| (*inode, is_pending(*inode))).collect()
    }

    /// Starts a new stream of the client or, with no `watched_inodes`, removes the client.
    pub fn replace_client(&mut self, client_id: ClientId, watched_inodes: &[InodeNumber]) {
        self.watchers.remove_client(client_id);
        self.watchers.add_inodes(client_id, watched_inodes);
        self.messages.retain(|(recipient_id, _)| *recipient_id != client_id);
        self.announcements.retain(|_, announcement| announcement.writer_id != client_id);
        for (id, mut announcement) in std::mem::take(&mut self.announcements) {
            if announcement.awaited_ids.contains(&client_id) && watched_inodes.contains(&announcement.inode) {
                self.messages.push((client_id, announcement.build_message(id)));
                if announcement.is_release_blocked {
                    self.messages.push((client_id, announcement.build_repetition(id)));
                }
            } else {
                announcement.awaited_ids.remove(&client_id);
            }
            self.answer_or_insert(id, announcement);
        }
    }

    pub fn count_client_requests(&self, client_id: ClientId) -> usize {
        self.announcements.values().filter(|announcement| announcement.writer_id == client_id).count()
    }

    pub fn iter_awaited_clients(&self) -> impl Iterator<Item = ClientId> {
        self.announcements.values().flat_map(|announcement| &announcement.awaited_ids).copied()
    }

    pub fn take_messages(&mut self) -> Vec<(ClientId, ServerSizeMessage)> {
        std::mem::take(&mut self.messages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn announcement_is_resent_on_a_new_stream_and_waits_for_every_remaining_watcher() {
        let (inode, [writer_id, reconnecting_id, fenced_id]) = (InodeNumber(70_000), [1, 2, 3].map(ClientId));
        let mut table = SizeWatchTable::default();
        for client_id in [writer_id, reconnecting_id, fenced_id] {
            table.replace_client(client_id, &[inode]);
        }
        table.announce_size(writer_id, 9, inode, 100);
        let update = ServerSizeMessage::UpdateSize { announcement_id: 1, inode, size_bytes: 100 };
        assert_eq!(table.take_messages(), [(reconnecting_id, update.clone()), (fenced_id, update.clone())]);
        table.replace_client(fenced_id, &[]);
        table.record_blocked_release(writer_id, inode);
        let repetition = ServerSizeMessage::UpdateSizeWithoutLock { announcement_id: 1, inode };
        assert_eq!(table.take_messages(), [(reconnecting_id, repetition.clone())]);
        table.replace_client(reconnecting_id, &[inode]);
        assert_eq!(table.take_messages(), [(reconnecting_id, update), (reconnecting_id, repetition)]);
        assert_eq!(table.filter_watched(writer_id, &[inode]), [(inode, true)]);
        table.confirm_update(reconnecting_id, 1);
        assert_eq!(
            table.take_messages(),
            [(writer_id, ServerSizeMessage::SizeAnnounced { request_id: 9, is_watched: true })]
        );
    }
}
