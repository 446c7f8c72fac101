//! An **idle commit** starts when writes pause, so that the next node finds the new files committed.
//!
//! A client makes them only while other clients take many of its new inodes, and no more of them than it has such hand-offs.
//! Nothing here affects correctness.

use std::time::Duration;

use logmerge_format::{InodeNumber, KeyRange};
use logmerge_rpc::messages::LockMode;

use crate::state::State;

/// The pause after which a commit starts. It is the granularity of the timer.
const IDLE_INTERVAL: Duration = Duration::from_millis(1);
/// Other clients must take one in this many new inodes.
const INODES_PER_HANDED_INODE: u64 = 2;

/// That share means nothing among fewer inodes than this.
const MIN_INODE_COUNT: u64 = 12;

/// The counts are halved in each period.
#[derive(Default)]
pub(crate) struct IdleCommits {
    allocated_inode_count: u64,
    handed_inode_count: u64,
    /// Releases of new inodes, less the idle commits.
    permitted_commit_count: u64,
    /// The next unallocated inode when the open transaction began.
    first_inode: Option<InodeNumber>,
    /// The size of the open transaction when it was last seen to change, and that time.
    last_growth: Option<(u64, Duration)>,
}

impl IdleCommits {
    pub fn start_period(&mut self) {
        for count in
            [&mut self.allocated_inode_count, &mut self.handed_inode_count, &mut self.permitted_commit_count]
        {
            *count /= 2;
        }
    }

    /// `next_inode` is the next unallocated one.
    pub fn record_freeze(&mut self, next_inode: Option<InodeNumber>) {
        if let Some((first, next)) = std::mem::replace(&mut self.first_inode, next_inode).zip(next_inode) {
            self.allocated_inode_count += u64::from(next.index().wrapping_sub(first.index()));
        }
        self.last_growth = None;
    }
}

impl State {
    /// Call it before the answer to a revocation restricts `ranges`.
    pub fn record_handoff<'a>(&mut self, ranges: impl Iterator<Item = &'a KeyRange>) {
        let is_new_inode = |range: &&KeyRange| {
            range.get_locked_inodes().is_some_and(|(inode, _)| {
                self.locks.get_mode(&range.start) == Some(LockMode::Exclusive)
                    && self.is_own_group(inode.group())
                    && self.lock_usage.is_recently_written(inode)
            })
        };
        let inode_count = ranges.filter(is_new_inode).count() as u64;
        self.idle_commits.handed_inode_count += inode_count;
        self.idle_commits.permitted_commit_count += inode_count.min(1);
    }

    /// Requests an idle commit if one is due. Otherwise returns the delay after which to call it again, if any.
    pub fn poll_idle_commit(&mut self) -> Option<Duration> {
        let (now, open, idle) = (self.get_monotonic_time(), &self.items.open, &mut self.idle_commits);
        if open.change_count == 0
            || open.is_commit_requested
            || idle.permitted_commit_count == 0
            || idle.handed_inode_count * INODES_PER_HANDED_INODE
                < idle.allocated_inode_count.max(MIN_INODE_COUNT)
            || idle.first_inode == self.free_inodes.get(0)
        {
            return None;
        }
        let size_bytes = open.compute_size_bytes();
        idle.last_growth.take_if(|(previous_bytes, _)| *previous_bytes != size_bytes);
        let (_, growth_time) = *idle.last_growth.get_or_insert((size_bytes, now));
        if now < growth_time + IDLE_INTERVAL / 2 {
            return Some(IDLE_INTERVAL / 2);
        }
        idle.permitted_commit_count -= 1;
        self.metrics.idle_commits.inc();
        self.request_commit();
        None
    }
}
