//! Puts the reads of a snapshot into a history, so that its check covers the snapshot.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use super::Recorder;
use crate::history::{ProcessId, Record, ThreadId};

/// Records each request of one thread as if it had lasted exactly as long as the snapshot's creation. The result must then
/// have every change that returned before the creation, and none that started after it.
pub struct SnapshotRecorder {
    history: Arc<dyn Recorder>,
    creation_times: Range<u64>,
    /// The requests overlap, so each has its own thread.
    thread_index: AtomicU32,
}

impl SnapshotRecorder {
    /// Also records the start of `process_id`.
    pub fn new(history: Arc<dyn Recorder>, process_id: ProcessId, creation_times: Range<u64>) -> Self {
        history.append_record(Record::Start {
            process_id,
            client_name: format!("snapshot-reader-{process_id}"),
            waits_for_admission: true,
            has_unrecorded_changes: false,
        });
        Self { history, creation_times, thread_index: AtomicU32::new(0) }
    }
}

impl Recorder for SnapshotRecorder {
    fn get_time(&self) -> u64 {
        self.creation_times.start
    }

    fn append_record(&self, mut record: Record) {
        if let Record::Return { time, .. } = &mut record {
            *time = self.creation_times.end;
        }
        let is_return = matches!(record, Record::Return { .. });
        if let Record::Invoke { thread_id, .. } | Record::Return { thread_id, .. } = &mut record {
            let thread_index = self.thread_index.fetch_add(is_return.into(), Ordering::Relaxed);
            *thread_id = ThreadId { thread_index, ..*thread_id };
        }
        self.history.append_record(record);
    }
}
