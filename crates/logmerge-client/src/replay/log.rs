//! The operations of one transaction, and the answers that were given between them. Each thread has its own part.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use logmerge_runtime::Settings;
use parking_lot::Mutex;
use thread_local::ThreadLocal;

use super::steps::{Role, Step};

/// A thread adds the size of its answers to the total in amounts of this size, so that readers share no cache line.
const ANSWER_BATCH_BYTES: u64 = 16 << 10;
/// Answers are logged up to twice `dirty_limit`, and at least up to this size (I12).
const MIN_ANSWER_LIMIT_BYTES: u64 = 16 << 20;
/// The slots of the table that finds a repeated answer.
const RECENT_ANSWER_COUNT: usize = 256;

/// One completed operation.
pub(super) struct Record {
    pub uid: Option<u32>,
    pub role: Role,
    pub steps: Vec<Step>,
}

impl Record {
    pub fn has_writes(&self) -> bool {
        self.steps.iter().any(Step::is_write)
    }
}

struct Header {
    /// The size of the log when the operation ran, under its locks. So it orders each write with every conflicting operation.
    position: u64,
    /// Orders the answers between two writes.
    time_nanos: u64,
    step_indexes: Range<u32>,
    uid: Option<u32>,
    role: Role,
    has_writes: bool,
}

struct ThreadLog {
    headers: Vec<Header>,
    steps: Vec<Step>,
    /// The index of the first step at the position of the last header.
    position_start_index: u32,
    /// Indexes into `steps`, by the hash of the answer.
    recent_answers: [u32; RECENT_ANSWER_COUNT],
    uncounted_bytes: u64,
}

impl Default for ThreadLog {
    fn default() -> Self {
        let (headers, steps, position_start_index, uncounted_bytes) = Default::default();
        Self {
            headers,
            steps,
            position_start_index,
            recent_answers: [0; RECENT_ANSWER_COUNT],
            uncounted_bytes,
        }
    }
}

impl ThreadLog {
    /// Omits the answer if this thread has given it since the last write. Every path walk repeats the same ones.
    fn add_answer(&mut self, step: Step) {
        let recent_index = &mut self.recent_answers[step.get_answer_hash() as usize % RECENT_ANSWER_COUNT];
        if *recent_index < self.position_start_index || self.steps.get(*recent_index as usize) != Some(&step)
        {
            *recent_index = self.steps.len() as u32;
            self.steps.push(step);
        }
    }
}

/// Whether a log has just passed `dirty_limit`.
#[must_use]
#[derive(PartialEq)]
pub(super) enum LogGrowth {
    Ordinary,
    Filled,
}

#[derive(Default)]
pub(crate) struct OperationLog {
    threads: ThreadLocal<CachePadded<Mutex<ThreadLog>>>,
    size_bytes: CachePadded<AtomicU64>,
}

impl OperationLog {
    pub fn is_full(&self, settings: &Settings) -> bool {
        self.size_bytes.load(Relaxed) > settings.dirty_limit.as_u64()
    }

    /// Returns the previous size.
    fn add_bytes(&self, added_bytes: u64, settings: &Settings) -> (u64, LogGrowth) {
        let old_bytes = self.size_bytes.fetch_add(added_bytes, Relaxed);
        let is_filled = (old_bytes..old_bytes + added_bytes).contains(&settings.dirty_limit.as_u64());
        (old_bytes, if is_filled { LogGrowth::Filled } else { LogGrowth::Ordinary })
    }

    /// Call it while the operation holds its item shards.
    pub(super) fn add_change(
        &self,
        uid: Option<u32>,
        role: Role,
        steps: impl Iterator<Item = Step>,
        settings: &Settings,
    ) -> LogGrowth {
        let mut thread = self.threads.get_or_default().lock();
        let start_index = thread.steps.len();
        thread.steps.extend(steps);
        let step_bytes: usize = thread.steps[start_index..].iter().map(Step::compute_size_bytes).sum();
        let (position, growth) = self.add_bytes((size_of::<Header>() + step_bytes) as u64, settings);
        let step_indexes = start_index as u32..thread.steps.len() as u32;
        thread.headers.push(Header { position, time_nanos: 0, step_indexes, uid, role, has_writes: true });
        growth
    }

    /// Logs reads that were answered at the monotonic `time`.
    pub(super) fn add_answers(
        &self,
        steps: impl Iterator<Item = Step>,
        time: Duration,
        settings: &Settings,
    ) -> LogGrowth {
        let mut thread = self.threads.get_or_default().lock();
        let (position, start_index) = (self.size_bytes.load(Relaxed), thread.steps.len() as u32);
        if thread.headers.last().is_none_or(|header| header.position != position) {
            thread.position_start_index = start_index;
        }
        if position > (2 * settings.dirty_limit.as_u64()).max(MIN_ANSWER_LIMIT_BYTES) {
            // The kernel's cached pages can have given an answer at any earlier position.
            let mut steps = steps;
            let is_cached = steps.any(|step| matches!(step, Step::EndCaching { .. }));
            thread.add_answer(if is_cached { Step::UnknownCachedAnswer } else { Step::UnknownAnswer });
        } else {
            steps.for_each(|step| thread.add_answer(step));
        }
        let step_indexes = start_index..thread.steps.len() as u32;
        if step_indexes.is_empty() {
            return LogGrowth::Ordinary;
        }
        let step_bytes: usize =
            thread.steps[start_index as usize..].iter().map(Step::compute_size_bytes).sum();
        thread.uncounted_bytes += (size_of::<Header>() + step_bytes) as u64;
        let time_nanos = time.as_nanos() as u64;
        thread.headers.push(Header {
            position,
            time_nanos,
            step_indexes,
            uid: None,
            role: Role::Call,
            has_writes: false,
        });
        if thread.uncounted_bytes < ANSWER_BATCH_BYTES {
            return LogGrowth::Ordinary;
        }
        self.add_bytes(std::mem::take(&mut thread.uncounted_bytes), settings).1
    }

    /// Empties the log. The records are in an order in which the operations could have run one at a time.
    pub(super) fn take_records(&self) -> Vec<Record> {
        let mut records = Vec::new();
        for thread in &self.threads {
            let ThreadLog { headers, steps, .. } = std::mem::take(&mut *thread.lock());
            let mut steps = steps.into_iter();
            records.extend(headers.into_iter().map(|header| {
                let steps = steps.by_ref().take(header.step_indexes.len()).collect();
                let order = (header.position, header.has_writes, header.time_nanos);
                (order, Record { uid: header.uid, role: header.role, steps })
            }));
        }
        records.sort_by_key(|(order, _)| *order);
        records.into_iter().map(|(_, record)| record).collect()
    }
}
