//! Decides whether several clients keep writing a contended directory, so that its time may be read unlocked (P6).
//!
//! Only changes made after the read has arrived count, since any earlier one may have been its writer's last. So the read waits
//! for a **writer query**, which probes a bounded number of holders. If that finds too few active writers, the read revokes all
//! holders. Each of those revocations ends one earlier grant, so their amortized cost is constant.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{ServerLockMessage, WriterProbe};
use logmerge_runtime::HashMap;

use super::queue::Waiter;

/// The reader does not count, since it sees its own changes.
const MIN_ACTIVE_WRITERS: usize = 2;
const MAX_ROUND_PROBES: usize = 32;
/// The probes of each round of a query.
const ROUND_PROBE_COUNTS: [usize; 2] = [4, MAX_ROUND_PROBES];
/// From this many holders on, a probe waits for the whole `writer_window`. Fewer are cheaper to revoke, so it waits less.
const FULL_WINDOW_HOLDER_COUNT: usize = 200;

type Reader = (ClientId, Weak<Waiter>);

#[derive(Default)]
struct WriterQuery {
    id: u64,
    round_count: usize,
    /// A silent client delays a round only until then.
    round_deadline: Duration,
    probed_ids: Vec<ClientId>,
    /// Of the current round.
    unanswered_ids: Vec<ClientId>,
    active_ids: Vec<ClientId>,
    /// The candidates of the next round, besides the recent requesters.
    holder_ids: Vec<ClientId>,
    readers: Vec<Reader>,
    /// They arrived after the first probe, so they need another query.
    later_readers: Vec<Reader>,
}

/// Tracks only contended directories, which bounds it (I12).
#[derive(Default)]
pub(super) struct ActiveWriters {
    window: Duration,
    now: Duration,
    last_query_id: u64,
    /// The clients that last requested a name in each directory, newest first. They are the most likely writers.
    requester_ids: HashMap<InodeNumber, VecDeque<ClientId>>,
    queries: HashMap<InodeNumber, WriterQuery>,
    /// To be sent.
    pub probes: Vec<(ClientId, ServerLockMessage)>,
    /// Requests that no longer wait for a query.
    pub resumed_readers: Vec<Weak<Waiter>>,
}

impl ActiveWriters {
    pub fn new(window: Duration, now: Duration) -> Self {
        // The ids differ from those of an earlier shard, whose probes a client may still answer.
        Self { window, now, last_query_id: now.as_nanos() as u64, ..Self::default() }
    }

    pub fn record_name_request(&mut self, directory: InodeNumber, client_id: ClientId) {
        let requester_ids = self.requester_ids.entry(directory).or_default();
        requester_ids.truncate(MAX_ROUND_PROBES - 1);
        requester_ids.push_front(client_id);
    }

    /// Returns whether `reader` waits. `holder_ids` are the clients that it would otherwise revoke.
    pub fn join_writer_query(
        &mut self,
        directory: InodeNumber,
        reader: Reader,
        holder_ids: impl Iterator<Item = ClientId>,
    ) -> bool {
        let holder_ids: Vec<_> = holder_ids.take(FULL_WINDOW_HOLDER_COUNT).collect();
        if holder_ids.len() < MIN_ACTIVE_WRITERS {
            return false;
        }
        match self.queries.get_mut(&directory) {
            Some(query) => {
                query.holder_ids = holder_ids;
                query.later_readers.push(reader);
            }
            None => self.start_query(directory, vec![reader], holder_ids),
        }
        true
    }

    fn start_query(&mut self, directory: InodeNumber, readers: Vec<Reader>, holder_ids: Vec<ClientId>) {
        self.last_query_id += 1;
        self.queries.insert(
            directory,
            WriterQuery { id: self.last_query_id, readers, holder_ids, ..WriterQuery::default() },
        );
        self.advance_query(directory);
    }

    pub fn record_answer(
        &mut self,
        WriterProbe { directory, query_id }: WriterProbe,
        client_id: ClientId,
        is_writing: bool,
    ) {
        let Some(query) = self.queries.get_mut(&directory).filter(|query| query.id == query_id) else {
            return;
        };
        query.unanswered_ids.retain(|id| *id != client_id);
        if is_writing && !query.active_ids.contains(&client_id) {
            query.active_ids.push(client_id);
            let has_active_writers = |(reader_id, _): &mut Reader| {
                query.active_ids.iter().filter(|id| *id != reader_id).count() >= MIN_ACTIVE_WRITERS
            };
            for (_, reader) in query.readers.extract_if(.., has_active_writers) {
                reader.upgrade().inspect(|waiter| _ = waiter.actively_written_directory.set(directory));
                self.resumed_readers.push(reader);
            }
        }
        if query.readers.is_empty() {
            if let Some(query) =
                self.queries.remove(&directory).filter(|query| !query.later_readers.is_empty())
            {
                self.start_query(directory, query.later_readers, query.holder_ids);
            }
        } else if query.unanswered_ids.is_empty() {
            self.advance_query(directory);
        }
    }

    /// Starts the next round, or ends the query after the last.
    fn advance_query(&mut self, directory: InodeNumber) {
        let Some(mut query) = self.queries.remove(&directory) else { return };
        let probe_count = ROUND_PROBE_COUNTS.get(query.round_count).copied().unwrap_or(0);
        query.round_count += 1;
        query.round_deadline = self.now + 2 * self.window;
        query.unanswered_ids.clear();
        let probe = WriterProbe { directory, query_id: query.id };
        let window = self.window * query.holder_ids.len() as u32 / FULL_WINDOW_HOLDER_COUNT as u32;
        for id in self.requester_ids.get(&directory).into_iter().flatten().chain(&query.holder_ids) {
            if query.unanswered_ids.len() < probe_count && !query.probed_ids.contains(id) {
                query.unanswered_ids.push(*id);
                query.probed_ids.push(*id);
                self.probes.push((*id, ServerLockMessage::ProbeWriter { probe, window }));
            }
        }
        if query.unanswered_ids.is_empty() {
            self.resumed_readers
                .extend(query.readers.into_iter().chain(query.later_readers).map(|(_, waiter)| waiter));
        } else {
            self.queries.insert(directory, query);
        }
    }

    pub fn advance_time(&mut self, now: Duration, is_contended: impl Fn(InodeNumber) -> bool) {
        self.now = now;
        self.requester_ids.retain(|directory, _| is_contended(*directory));
        let overdue = self.queries.iter().filter(|(_, query)| now >= query.round_deadline);
        for directory in Vec::from_iter(overdue.map(|(directory, _)| *directory)) {
            self.advance_query(directory);
        }
    }
}
