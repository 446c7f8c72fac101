//! The open segments of a client's intent log. Nothing here does I/O.
//!
//! Records go to the **current** segment, and a **spare** one is opened ahead. A **retired** segment takes no more records, and is
//! closed once a commit has superseded them. A segment costs two Raft records, so only a client that syncs repeatedly has any.

use std::collections::VecDeque;
use std::time::Duration;

use logmerge_format::SegmentId;
use logmerge_rpc::messages::{
    ClientIntentMessage, IntentSegment, MAX_INTENT_RECORD_BYTES, MAX_INTENT_SEGMENT_BLOCKS,
    MAX_INTENT_SEGMENT_BYTES,
};
use logmerge_runtime::LockTimeouts;

/// Each consecutive failure after the first doubles the delay of the next opening, this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;

struct OpenSegment {
    segment: IntentSegment,
    block_count: u32,
    size_bytes: usize,
    last_record_number: u64,
}

impl OpenSegment {
    fn is_full(&self) -> bool {
        self.block_count == MAX_INTENT_SEGMENT_BLOCKS
            || self.size_bytes + MAX_INTENT_RECORD_BYTES > MAX_INTENT_SEGMENT_BYTES
    }

    fn is_half_full(&self) -> bool {
        self.block_count >= MAX_INTENT_SEGMENT_BLOCKS / 2 || self.size_bytes >= MAX_INTENT_SEGMENT_BYTES / 2
    }
}

/// The segments below `end_id` are retired, and have no record above `last_record_number`.
#[derive(Clone, Copy, Default, PartialEq)]
struct Retirement {
    end_id: SegmentId,
    last_record_number: u64,
}

impl From<Retirement> for ClientIntentMessage {
    fn from(Retirement { end_id, last_record_number }: Retirement) -> Self {
        Self::CloseSegments { end_id, last_record_number }
    }
}

/// Belongs to one client id.
#[derive(Default)]
pub(crate) struct IntentSegments {
    /// The current segment and the spare one.
    segments: VecDeque<OpenSegment>,
    has_opened_segment: bool,
    last_retirement: Retirement,
    /// Oldest first.
    unclosed_retirements: VecDeque<Retirement>,
    last_closed_retirement: Option<Retirement>,
    published_number: u64,
    last_sync_time: Option<Duration>,
    /// No segment is requested before this monotonic time.
    retry_time: Duration,
    failure_count: u32,
}

impl IntentSegments {
    /// From then on, commits have intent numbers.
    pub fn has_opened_segment(&self) -> bool {
        self.has_opened_segment
    }

    pub fn has_current_segment(&self) -> bool {
        !self.segments.is_empty()
    }

    pub fn count_unclosed_retirements(&self) -> usize {
        self.unclosed_retirements.len()
    }

    /// Records a sync at the monotonic time `now`. Returns whether to request a segment.
    pub fn record_sync(&mut self, now: Duration, timeouts: &LockTimeouts) -> bool {
        let is_repeated = !self.is_idle(now, timeouts);
        self.last_sync_time = Some(now);
        is_repeated
            && now >= self.retry_time
            && self.segments.len() < 2
            && self.segments.iter().all(OpenSegment::is_half_full)
    }

    pub fn is_idle(&self, now: Duration, timeouts: &LockTimeouts) -> bool {
        self.last_sync_time.is_none_or(|time| now > time + timeouts.idle_intent_timeout)
    }

    /// Applies the answer to a request for a segment.
    pub fn add_segment(&mut self, segment: Option<IntentSegment>, now: Duration, timeouts: &LockTimeouts) {
        match segment {
            None => self.retry_time = now + timeouts.intent_retry_delay,
            Some(segment) if segment.segment_id < self.last_retirement.end_id => {
                self.retire_segments(SegmentId(0))
            }
            Some(segment) => {
                self.has_opened_segment = true;
                self.segments.push_back(OpenSegment {
                    segment,
                    block_count: 0,
                    size_bytes: 0,
                    last_record_number: 0,
                });
            }
        }
    }

    /// Returns the segment and the block index of a record. There must be a current segment.
    pub fn allocate_block(&mut self, record_number: u64, length_bytes: usize) -> (IntentSegment, u32) {
        let current = self.segments.front_mut().expect("a record is started only with a current segment");
        let (segment, block_index) = (current.segment.clone(), current.block_count);
        current.block_count += 1;
        current.size_bytes += length_bytes;
        current.last_record_number = record_number;
        if current.is_full() {
            self.retire_segments(SegmentId(segment.segment_id.0 + 1));
        }
        (segment, block_index)
    }

    pub fn record_success(&mut self) {
        self.failure_count = 0;
    }

    /// Retires the segment of an append that has failed, or has been slower than a commit.
    pub fn record_failure(&mut self, segment_id: SegmentId, now: Duration, timeouts: &LockTimeouts) {
        if segment_id >= self.last_retirement.end_id {
            self.retire_segments(SegmentId(segment_id.0 + 1));
            if let Some(doubling_count) = self.failure_count.checked_sub(1) {
                self.retry_time =
                    now + timeouts.intent_retry_delay * (1 << doubling_count.min(MAX_BACKOFF_DOUBLINGS));
            }
            self.failure_count += 1;
        }
    }

    /// Stops using the segments below `end_id`, and those below every earlier one.
    pub fn retire_segments(&mut self, end_id: SegmentId) {
        let retirement = &mut self.last_retirement;
        retirement.end_id = retirement.end_id.max(end_id);
        while let Some(retired) = self.segments.pop_front_if(|open| open.segment.segment_id < end_id) {
            retirement.last_record_number = retirement.last_record_number.max(retired.last_record_number);
        }
        self.unclosed_retirements
            .pop_back_if(|last| last.last_record_number == retirement.last_record_number);
        self.unclosed_retirements.push_back(*retirement);
    }

    pub fn retire_all_segments(&mut self) {
        if let Some(last) = self.segments.back() {
            self.retire_segments(SegmentId(last.segment.segment_id.0 + 1));
        }
    }

    /// Call it when a commit that supersedes the records up to `number` has been acknowledged.
    pub fn record_publication(&mut self, number: u64) {
        self.published_number = self.published_number.max(number);
    }

    /// Returns the message that closes the retired segments whose records are published.
    pub fn close_segments(&mut self) -> Option<ClientIntentMessage> {
        let closed_count = (self.unclosed_retirements)
            .partition_point(|retirement| retirement.last_record_number <= self.published_number);
        self.last_closed_retirement = Some(self.unclosed_retirements.drain(..closed_count).next_back()?);
        self.get_last_close()
    }

    /// To repeat on a new stream.
    pub fn get_last_close(&self) -> Option<ClientIntentMessage> {
        self.last_closed_retirement.map(Into::into)
    }
}
