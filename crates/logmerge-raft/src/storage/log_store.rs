//! openraft's log storage. Reads come from memory; changes are queued, and written and synced in groups.
//!
//! The vote is not stored: it belongs to a Raft id, and no Raft id survives a restart.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;

use super::DataDirectory;
use super::frame::encode_value;
use super::log_contents::{LogContents, Record};
use super::segments::SegmentWriter;
use crate::types::{Entry, LeaderId, LogId, Types, Vote};

/// The size at which an append request takes no more entries.
const APPEND_REQUEST_BYTES: u64 = 512 << 10;
/// Followers can commit without the leader's disk. Above this backlog, Raft waits for the disk, and a leader whose
/// disk has stalled is replaced.
const MAX_UNWRITTEN_BYTES: usize = 16 << 20;

#[derive(Default)]
struct WriteBatch {
    encoded_records: Vec<u8>,
    /// A bound above the indexes of the appended entries.
    index_bound: u64,
    /// The entries below this index are purged once the batch is durable.
    first_index: u64,
    callbacks: Vec<IOFlushed<Types>>,
}

#[derive(Default)]
struct MemoryState {
    contents: LogContents,
    vote: Option<Vote>,
    queued: WriteBatch,
    /// A blocking job is running, and will write `queued`.
    is_writing: bool,
    ends_with_marker: bool,
}

struct Inner {
    directory: DataDirectory,
    state: Mutex<MemoryState>,
    /// Holds the first error for good: after a failed sync, a later one proves nothing.
    writer: Mutex<Result<SegmentWriter, String>>,
    obsolete_segments: Mutex<VecDeque<String>>,
    /// Held while segments are removed, since removing them out of order would leave a gap after a crash.
    removal_lock: Mutex<()>,
}

#[derive(Clone)]
pub(crate) struct LogStore(Arc<Inner>);

impl LogStore {
    /// Every write fails until [`Self::set_writer`] is called.
    pub(super) fn new(directory: DataDirectory, contents: LogContents) -> Self {
        Self(Arc::new(Inner {
            directory,
            state: Mutex::new(MemoryState { contents, ..MemoryState::default() }),
            writer: Mutex::new(Err("the Raft log is read-only".to_owned())),
            obsolete_segments: Mutex::default(),
            removal_lock: Mutex::default(),
        }))
    }

    pub(super) fn set_writer(&self, writer: SegmentWriter) {
        *self.0.writer.lock() = Ok(writer);
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.0.state.lock().contents.get_last_log_id()
    }

    pub fn list_entries_from(&self, index: u64) -> Vec<Entry> {
        self.0.state.lock().contents.get_entries(index.., u64::MAX)
    }

    pub fn list_last_indexes(&self) -> BTreeMap<LeaderId, u64> {
        self.0.state.lock().contents.list_last_indexes()
    }

    pub fn count_bytes_from(&self, index: u64) -> u64 {
        self.0.state.lock().contents.count_bytes_from(index)
    }

    /// Appends `entry` durably, before Raft starts.
    pub async fn append_entry(&self, entry: Entry) -> io::Result<()> {
        self.write_records(Some(Record::Append(entry))).await
    }

    /// Returns when `record`, if any, and all records before it are durable.
    async fn write_records(&self, record: Option<Record>) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.submit_records(record, IOFlushed::signal(sender));
        receiver.await.map_err(io::Error::other)?
    }

    /// Ends an idle log with a marker, so that corruption of its last entries is not taken for a torn write.
    pub fn write_marker_if_idle(&self) {
        let state = self.0.state.lock();
        if !state.is_writing && !state.ends_with_marker {
            drop(state);
            self.submit_records([Record::Marker], IOFlushed::noop());
        }
    }

    fn submit_records(&self, records: impl IntoIterator<Item = Record>, callback: IOFlushed<Types>) {
        let mut removed_entries = Vec::new();
        let mut state = self.0.state.lock();
        for record in records {
            encode_value(&record, &mut state.queued.encoded_records);
            state.ends_with_marker = matches!(record, Record::Marker);
            removed_entries
                .extend(Some(state.contents.apply_record(record)).filter(|entries| !entries.is_empty()));
        }
        state.queued.index_bound = state.contents.get_last_log_id().next_index();
        state.queued.first_index = state.contents.last_purged.next_index();
        state.queued.callbacks.push(callback);
        let was_writing = std::mem::replace(&mut state.is_writing, true);
        drop(state);
        if !was_writing {
            let (store, write_guard) = (self.clone(), self.0.directory.start_write());
            self.0.directory.disk.spawn_blocking(Box::new(move || {
                drop(write_guard);
                store.write_queued_batches();
            }));
        }
        if !removed_entries.is_empty() {
            self.0.directory.drop_in_background(removed_entries);
        }
    }

    fn take_queued_batch(&self) -> Option<WriteBatch> {
        let mut state = self.0.state.lock();
        state.is_writing = !state.queued.callbacks.is_empty();
        state.is_writing.then(|| std::mem::take(&mut state.queued))
    }

    fn write_queued_batches(&self) {
        while let Some(batch) = self.take_queued_batch() {
            let mut writer = self.0.writer.lock();
            if let Ok(segment_writer) = &mut *writer
                && !batch.encoded_records.is_empty()
                && let Err(error) = self.write_batch(segment_writer, &batch)
            {
                *writer = Err(format!("write Raft log failed: {error}"));
            }
            for callback in batch.callbacks {
                callback.io_completed(
                    writer.as_ref().map(drop).map_err(|message| io::Error::other(message.clone())),
                );
            }
        }
    }

    fn write_batch(&self, writer: &mut SegmentWriter, batch: &WriteBatch) -> io::Result<()> {
        self.0.directory.modify(|disk| writer.append(disk, &batch.encoded_records, batch.index_bound))?;
        let names: Vec<String> = writer.take_obsolete_segments(batch.first_index).collect();
        if !names.is_empty() {
            self.0.obsolete_segments.lock().extend(names);
            let store = self.clone();
            self.0.directory.disk.spawn_blocking(Box::new(move || store.remove_obsolete_segments()));
        }
        Ok(())
    }

    fn remove_obsolete_segments(&self) {
        let _removal_guard = self.0.removal_lock.lock();
        for name in std::iter::from_fn(|| self.0.obsolete_segments.lock().pop_front()) {
            match self.0.directory.modify(|disk| disk.remove_file(&name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!(file = name, %error, "remove Raft log segment failed; the next purge retries");
                    return self.0.obsolete_segments.lock().push_front(name);
                }
                _ => {}
            }
        }
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.0.state.lock().contents.get_entries(range, u64::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.0.state.lock().contents.get_entries(start..end, APPEND_REQUEST_BYTES))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        let state = self.0.state.lock();
        // The initial vote keeps a deposed leader from truncating entries that an earlier incarnation acknowledged.
        let create_vote = |log_id: LogId| Vote { leader_id: log_id.leader_id, committed: false };
        Ok(state.vote.or_else(|| state.contents.get_last_log_id().map(create_vote)))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = &self.0.state.lock().contents;
        Ok(LogState { last_purged_log_id: contents.last_purged, last_log_id: contents.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.state.lock().vote = Some(*vote);
        // openraft takes a saved vote as proof that all earlier entries are durable.
        self.write_records(None).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.submit_records(entries.into_iter().map(Record::Append), callback);
        if self.0.state.lock().queued.encoded_records.len() > MAX_UNWRITTEN_BYTES {
            self.write_records(None).await?;
        }
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.submit_records([Record::Truncate(last_log_id.next_index())], IOFlushed::noop());
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_records([Record::Purge(log_id)], IOFlushed::noop());
        Ok(())
    }
}
