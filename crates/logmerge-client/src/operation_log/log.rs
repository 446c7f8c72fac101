//! The operations of one transaction, and the answers that were given between them. Each thread has its own part.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use logmerge_format::InodeNumber;
use logmerge_runtime::Settings;
use parking_lot::Mutex;
use thread_local::ThreadLocal;

use super::steps::{Role, Step};
use super::tentative_answers::{TentativeAnswer, TentativeAnswers};

/// A thread adds the size of its answers to the total in amounts of this size, so that readers share no cache line.
const ANSWER_BATCH_BYTES: u64 = 16 << 10;
/// Operations wait while the log exceeds both twice `dirty_limit` and this size (I12).
const MIN_ANSWER_LIMIT_BYTES: u64 = 16 << 20;
/// The slots of the table that finds a repeated answer.
const RECENT_ANSWER_COUNT: usize = 256;
/// One growing vector would copy its steps, and touch twice their memory.
const SEGMENT_STEP_COUNT: usize = 512;
/// A segment ends when fewer of its steps are free.
const MIN_FREE_STEP_COUNT: usize = 16;

/// One completed operation.
pub(crate) struct Record {
    pub uid: Option<u32>,
    pub role: Role,
    pub steps: Vec<Step>,
}

impl Record {
    pub fn iter_uids(&self) -> impl Iterator<Item = u32> {
        let added_uids =
            self.steps.iter().filter_map(|step| if let Step::AddUid(uid) = step { Some(*uid) } else { None });
        self.uid.into_iter().chain(added_uids)
    }

    pub fn has_writes(&self) -> bool {
        self.steps.iter().any(Step::is_write)
    }
}

struct Header {
    /// The size of the log when the operation ran, under its locks. So it orders each write with every conflicting operation.
    position: u64,
    /// Orders the answers between two writes.
    time_nanos: u64,
    step_count: u32,
    uid: Option<u32>,
    role: Role,
    has_writes: bool,
}

#[derive(Default)]
struct Segment {
    headers: Vec<Header>,
    steps: Vec<Step>,
}

impl Segment {
    /// Of a record whose steps start at `start_index`.
    fn compute_record_bytes(&self, start_index: usize) -> u64 {
        (size_of::<Header>() + self.steps[start_index..].iter().map(Step::compute_size_bytes).sum::<usize>())
            as u64
    }
}

struct ThreadLog {
    full_segments: Vec<Segment>,
    segment: Segment,
    /// The index of the first step of `segment` at the position of its last header.
    position_start_index: usize,
    /// Indexes of steps of `segment`, by the hash of the answer.
    recent_answers: [u32; RECENT_ANSWER_COUNT],
    uncounted_bytes: u64,
}

impl Default for ThreadLog {
    fn default() -> Self {
        let (full_segments, segment, position_start_index, uncounted_bytes) = Default::default();
        Self {
            full_segments,
            segment,
            position_start_index,
            recent_answers: [0; RECENT_ANSWER_COUNT],
            uncounted_bytes,
        }
    }
}

impl ThreadLog {
    /// Returns the index of the next record's first step.
    fn start_record(&mut self) -> usize {
        if self.segment.steps.len() + MIN_FREE_STEP_COUNT > SEGMENT_STEP_COUNT {
            let headers = Vec::with_capacity(self.segment.headers.len() + MIN_FREE_STEP_COUNT);
            let segment = Segment { headers, steps: Vec::with_capacity(SEGMENT_STEP_COUNT) };
            self.full_segments.push(std::mem::replace(&mut self.segment, segment));
        }
        self.segment.steps.len()
    }

    /// Omits the answer if this thread has given it since the last write. Every path walk repeats the same ones.
    fn add_answer(&mut self, step: Step) {
        let recent_index = &mut self.recent_answers[step.get_answer_hash() as usize % RECENT_ANSWER_COUNT];
        let (index, steps) = (*recent_index as usize, &mut self.segment.steps);
        if index < self.position_start_index || steps.get(index) != Some(&step) {
            *recent_index = steps.len() as u32;
            steps.push(step);
        }
    }
}

/// Whether a log has just passed `dirty_limit`.
#[must_use]
#[derive(PartialEq)]
pub(crate) enum LogGrowth {
    Ordinary,
    Filled,
}

#[derive(Default)]
pub(crate) struct OperationLog {
    threads: ThreadLocal<CachePadded<Mutex<ThreadLog>>>,
    size_bytes: CachePadded<AtomicU64>,
    tentative_answers: OnceLock<Box<TentativeAnswers>>,
}

impl OperationLog {
    pub fn is_full(&self, settings: &Settings) -> bool {
        self.get_position() > settings.dirty_limit.as_u64()
    }

    /// Whether operations that only read must wait too. A replay needs every answer, so none is omitted.
    pub fn is_at_answer_limit(&self, settings: &Settings) -> bool {
        self.get_position() > (2 * settings.dirty_limit.as_u64()).max(MIN_ANSWER_LIMIT_BYTES)
    }

    pub(crate) fn get_position(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    /// Returns the previous size.
    fn add_bytes(&self, added_bytes: u64, settings: &Settings) -> (u64, LogGrowth) {
        let old_bytes = self.size_bytes.fetch_add(added_bytes, Relaxed);
        let is_filled = (old_bytes..old_bytes + added_bytes).contains(&settings.dirty_limit.as_u64());
        (old_bytes, if is_filled { LogGrowth::Filled } else { LogGrowth::Ordinary })
    }

    /// Call it while the operation holds its item shards.
    pub(crate) fn add_change(
        &self,
        uid: Option<u32>,
        role: Role,
        steps: impl Iterator<Item = Step>,
        settings: &Settings,
    ) -> LogGrowth {
        let mut thread = self.threads.get_or_default().lock();
        let (start_index, segment) = (thread.start_record(), &mut thread.segment);
        segment.steps.extend(steps);
        let (position, growth) = self.add_bytes(segment.compute_record_bytes(start_index), settings);
        let step_count = (segment.steps.len() - start_index) as u32;
        segment.headers.push(Header { position, time_nanos: 0, step_count, uid, role, has_writes: true });
        growth
    }

    /// Logs reads that were answered at `position` and at the monotonic `time`.
    pub(crate) fn add_answers(
        &self,
        steps: impl Iterator<Item = Step>,
        position: u64,
        time: Duration,
        settings: &Settings,
    ) -> LogGrowth {
        let mut thread = self.threads.get_or_default().lock();
        let start_index = thread.start_record();
        if thread.segment.headers.last().is_none_or(|header| header.position != position) {
            thread.position_start_index = start_index;
        }
        steps.for_each(|step| thread.add_answer(step));
        let step_count = (thread.segment.steps.len() - start_index) as u32;
        if step_count == 0 {
            return LogGrowth::Ordinary;
        }
        thread.uncounted_bytes += thread.segment.compute_record_bytes(start_index);
        let time_nanos = time.as_nanos() as u64;
        thread.segment.headers.push(Header {
            position,
            time_nanos,
            step_count,
            uid: None,
            role: Role::Call,
            has_writes: false,
        });
        if thread.uncounted_bytes < ANSWER_BATCH_BYTES {
            return LogGrowth::Ordinary;
        }
        self.add_bytes(std::mem::take(&mut thread.uncounted_bytes), settings).1
    }

    pub(crate) fn add_tentative_answer(
        &self,
        caller_id: u32,
        answer: TentativeAnswer,
        settings: &Settings,
    ) -> LogGrowth {
        match self.tentative_answers.get_or_init(Box::default).replace_answer(caller_id, answer) {
            Some(TentativeAnswer { step: Some(step), position, time, .. }) => {
                self.add_answers([step].into_iter(), position, time, settings)
            }
            _ => LogGrowth::Ordinary,
        }
    }

    /// See [`TentativeAnswers::withdraw_answer`].
    pub(crate) fn withdraw_answer(&self, caller_id: u32, inode: InodeNumber) -> bool {
        self.tentative_answers.get().is_some_and(|answers| answers.withdraw_answer(caller_id, inode))
    }

    /// The uids of its changes other than writebacks.
    pub(crate) fn list_changing_uids(&self) -> BTreeSet<u32> {
        let mut uids = BTreeSet::new();
        for thread in &self.threads {
            let thread = thread.lock();
            let headers =
                thread.full_segments.iter().chain([&thread.segment]).flat_map(|segment| &segment.headers);
            let changes = headers.filter(|header| header.has_writes && header.role != Role::Writeback);
            uids.extend(changes.filter_map(|header| header.uid));
        }
        uids
    }

    /// Empties the log. The records are in an order in which the operations could have run one at a time.
    pub(crate) fn take_records(&self) -> Vec<Record> {
        let mut records = Vec::new();
        for thread in &self.threads {
            let ThreadLog { full_segments, segment, .. } = std::mem::take(&mut *thread.lock());
            for Segment { headers, steps } in full_segments.into_iter().chain([segment]) {
                let mut steps = steps.into_iter();
                records.extend(headers.into_iter().map(|header| {
                    let steps = steps.by_ref().take(header.step_count as usize).collect();
                    let order = (header.position, header.has_writes, header.time_nanos);
                    (order, Record { uid: header.uid, role: header.role, steps })
                }));
            }
        }
        let tentative_answers =
            self.tentative_answers.get().into_iter().flat_map(|answers| answers.take_answers());
        records.extend(tentative_answers.filter_map(|answer| {
            let order = (answer.position, false, answer.time.as_nanos() as u64);
            Some((order, Record { uid: None, role: Role::Call, steps: vec![answer.step?] }))
        }));
        records.sort_by_key(|(order, _)| *order);
        records.into_iter().map(|(_, record)| record).collect()
    }
}
