//! Decides whether several clients are writing a contended directory at once, so that its time may be read unlocked (P6).
//!
//! A writer is **active** from evidence of an uncommitted change until its commit, or for one window at most. A lock request
//! for a change is such evidence. Writers that hold their locks send none, so a read without enough evidence waits for a
//! **writer query**, which probes a bounded number of holders. If that finds too few active writers, the read revokes all
//! holders. Each of those revocations ends one earlier grant, so their amortized cost is constant.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_runtime::HashMap;

use super::queue::Waiter;

/// The reader does not count, since it sees its own changes.
const MIN_ACTIVE_WRITERS: usize = 2;
/// Enough that the commits of a few of them leave `MIN_ACTIVE_WRITERS`.
const MAX_ACTIVE_WRITERS: usize = 8;
const MAX_ROUND_PROBES: usize = 32;
/// The probes of each round of a query.
const ROUND_PROBE_COUNTS: [usize; 2] = [4, MAX_ROUND_PROBES];

#[derive(Default)]
struct WriterQuery {
    round_count: usize,
    /// A silent client delays a round only until then.
    round_deadline: Duration,
    unanswered_ids: Vec<ClientId>,
    /// The candidates of the next round, besides the recent requesters.
    holder_ids: Vec<ClientId>,
    readers: Vec<(ClientId, Weak<Waiter>)>,
}

#[derive(Default)]
struct DirectoryActivity {
    /// With the end of each one's window, oldest first.
    writers: VecDeque<(ClientId, Duration)>,
    /// The clients that last requested a name, newest first. They are the most likely writers.
    requester_ids: VecDeque<ClientId>,
}

impl DirectoryActivity {
    fn has_concurrent_writers(&self, reader_id: ClientId, now: Duration) -> bool {
        self.writers.iter().filter(|(id, expiry)| *id != reader_id && now < *expiry).count()
            >= MIN_ACTIVE_WRITERS
    }
}

/// Tracks only contended directories, which bounds it (I12).
#[derive(Default)]
pub(super) struct ActiveWriters {
    window: Duration,
    now: Duration,
    directories: HashMap<InodeNumber, DirectoryActivity>,
    queries: HashMap<InodeNumber, WriterQuery>,
    /// To be sent.
    pub probes: Vec<(ClientId, InodeNumber)>,
    /// Requests that no longer wait for a query.
    pub resumed_readers: Vec<Weak<Waiter>>,
}

impl ActiveWriters {
    pub fn new(window: Duration, now: Duration) -> Self {
        Self { window, now, ..Self::default() }
    }

    pub fn has_concurrent_writers(&self, directory: InodeNumber, reader_id: ClientId) -> bool {
        self.directories
            .get(&directory)
            .is_some_and(|activity| activity.has_concurrent_writers(reader_id, self.now))
    }

    pub fn record_name_request(&mut self, directory: InodeNumber, client_id: ClientId) {
        let requester_ids = &mut self.directories.entry(directory).or_default().requester_ids;
        requester_ids.truncate(MAX_ROUND_PROBES - 1);
        requester_ids.push_front(client_id);
    }

    pub fn record_write(&mut self, directory: InodeNumber, client_id: ClientId) {
        let activity = self.directories.entry(directory).or_default();
        activity.writers.retain(|(id, _)| *id != client_id);
        if activity.writers.len() == MAX_ACTIVE_WRITERS {
            activity.writers.pop_front();
        }
        activity.writers.push_back((client_id, self.now + self.window));
        if let Some(query) = self.queries.get_mut(&directory) {
            let resumed =
                query.readers.extract_if(.., |(id, _)| activity.has_concurrent_writers(*id, self.now));
            self.resumed_readers.extend(resumed.map(|(_, waiter)| waiter));
            if query.readers.is_empty() {
                self.queries.remove(&directory);
            }
        }
    }

    pub fn record_commit(&mut self, directory: InodeNumber, client_id: ClientId) {
        if let Some(activity) = self.directories.get_mut(&directory) {
            activity.writers.retain(|(id, _)| *id != client_id);
        }
    }

    /// Returns whether `reader` waits. `holder_ids` are the clients that it would otherwise revoke.
    pub fn join_writer_query(
        &mut self,
        directory: InodeNumber,
        reader: (ClientId, Weak<Waiter>),
        holder_ids: impl Iterator<Item = ClientId>,
    ) -> bool {
        let holder_ids: Vec<_> = holder_ids.take(MAX_ROUND_PROBES).collect();
        if holder_ids.len() < MIN_ACTIVE_WRITERS {
            return false;
        }
        let query = self
            .queries
            .entry(directory)
            .or_insert_with(|| WriterQuery { holder_ids, ..WriterQuery::default() });
        query.readers.push(reader);
        if query.round_count == 0 {
            self.advance_query(directory);
        }
        true
    }

    pub fn record_answer(&mut self, directory: InodeNumber, client_id: ClientId, is_writing: bool) {
        if is_writing && self.directories.contains_key(&directory) {
            self.record_write(directory, client_id);
        }
        if let Some(query) = self.queries.get_mut(&directory) {
            query.unanswered_ids.retain(|id| *id != client_id);
            if query.unanswered_ids.is_empty() {
                self.advance_query(directory);
            }
        }
    }

    /// Starts the next round, or ends the query after the last.
    fn advance_query(&mut self, directory: InodeNumber) {
        let Some(mut query) = self.queries.remove(&directory) else { return };
        let Some(&probe_count) = ROUND_PROBE_COUNTS.get(query.round_count) else {
            return self.resumed_readers.extend(query.readers.into_iter().map(|(_, waiter)| waiter));
        };
        query.round_count += 1;
        query.round_deadline = self.now + 2 * self.window;
        query.unanswered_ids.clear();
        for id in self.directories.entry(directory).or_default().requester_ids.iter().chain(&query.holder_ids)
        {
            if query.unanswered_ids.len() < probe_count && !query.unanswered_ids.contains(id) {
                query.unanswered_ids.push(*id);
                self.probes.push((*id, directory));
            }
        }
        self.queries.insert(directory, query);
    }

    pub fn advance_time(&mut self, now: Duration, is_contended: impl Fn(InodeNumber) -> bool) {
        self.now = now;
        self.directories.retain(|directory, _| is_contended(*directory));
        let overdue = self.queries.iter().filter(|(_, query)| now >= query.round_deadline);
        for directory in Vec::from_iter(overdue.map(|(directory, _)| *directory)) {
            self.advance_query(directory);
        }
    }
}
