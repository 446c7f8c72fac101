//! The files from which a lost change may have been derived, and whose contents may therefore be the only copy.
//!
//! An **input** is a file that the session of a process with a lost change had opened for reading or read as a symlink, or whose
//! rename or link was lost.
//! Each has its own timeout, which only a refused call on that file starts. So no call on a file that is no input ends its guard.

use logmerge_format::{InodeNumber, Timestamp};
use logmerge_runtime::{HashMap, HashSet};
use tokio::time::{Duration, Instant};

use crate::losses::{CallerProcess, REMOVAL_GUARD_DURATION};

/// The guards of all inputs end this long after the first refusal on any.
const MAX_GUARD_DURATION: Duration = Duration::from_secs(600);

/// [`RecentReads`] has at least this many of the latest opens, and at most twice as many (I12).
const MAX_GENERATION_READS: usize = 1 << 16;

/// The session id and the inode of the latest opens for reading.
#[derive(Default)]
pub(crate) struct RecentReads {
    current: HashSet<(u32, InodeNumber)>,
    previous: HashSet<(u32, InodeNumber)>,
    /// For the inodes that both had at the last fence.
    first_fence_times: HashMap<InodeNumber, Timestamp>,
}

impl RecentReads {
    pub fn record_read(&mut self, session_id: u32, inode: InodeNumber) {
        if self.current.len() >= MAX_GENERATION_READS {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert((session_id, inode));
    }

    pub fn record_fence(&mut self, time: Timestamp) {
        let inodes = self.previous.iter().chain(&self.current).map(|(_, inode)| *inode);
        self.first_fence_times =
            inodes.map(|inode| (inode, self.get_first_fence_time(inode).unwrap_or(time))).collect();
    }

    /// The time of the first fence that followed an open of `inode`.
    pub fn get_first_fence_time(&self, inode: InodeNumber) -> Option<Timestamp> {
        self.first_fence_times.get(&inode).copied()
    }
}

#[derive(Default)]
struct Input {
    /// The sessions that have read it. Empty if it counts for every session.
    session_ids: Vec<u32>,
    first_refusal_time: Option<Instant>,
    /// The owners to which a call on it has been refused.
    refused_process_ids: Vec<u32>,
}

impl Input {
    fn is_of_session(&self, session_id: u32) -> bool {
        self.session_ids.is_empty() || self.session_ids.contains(&session_id)
    }
}

/// The inputs of one lost transaction.
#[derive(Default)]
pub(crate) struct LostInputs {
    inputs: HashMap<InodeNumber, Input>,
    /// The processes whose loss no commit has reported.
    owners: HashSet<CallerProcess>,
    first_refusal_time: Option<Instant>,
}

impl LostInputs {
    pub fn count_inputs(&self) -> usize {
        self.inputs.len()
    }

    pub fn add_owners(&mut self, owners: impl Iterator<Item = CallerProcess>, reads: &RecentReads) {
        let mut session_ids = HashSet::default();
        for owner in owners {
            self.owners.insert(owner);
            session_ids.insert(owner.session_id);
        }
        let reads = reads.previous.iter().chain(&reads.current);
        for (session_id, inode) in reads.filter(|(session_id, _)| session_ids.contains(session_id)) {
            let input = self.inputs.entry(*inode).or_default();
            if !input.session_ids.contains(session_id) {
                input.session_ids.push(*session_id);
            }
        }
    }

    /// Adds inodes that have lost a name, and may have only an old one left.
    pub fn add_renamed_inodes(&mut self, inodes: impl Iterator<Item = InodeNumber>) {
        if !self.owners.is_empty() {
            self.inputs.extend(inodes.map(|inode| (inode, Input::default())));
        }
    }

    /// Removes the owners to which a commit has reported the loss.
    pub fn remove_owners(&mut self, is_reported: impl Fn(&CallerProcess) -> bool) {
        self.owners.retain(|owner| !is_reported(owner));
        if self.owners.is_empty() {
            *self = Self::default();
        }
    }

    /// Whether `caller` must not destroy the contents of `inode`. Each input of its own loss counts only once:
    /// `mv` and `rm -r` continue after an error, but a process that repeats a call has noticed it.
    pub fn is_guarded(&self, inode: InodeNumber, caller: CallerProcess) -> bool {
        self.inputs.get(&inode).is_some_and(|input| {
            input.first_refusal_time.is_none_or(|time| time.elapsed() <= REMOVAL_GUARD_DURATION)
                && self.first_refusal_time.is_none_or(|time| time.elapsed() <= MAX_GUARD_DURATION)
                && self.owners.iter().any(|owner| {
                    input.is_of_session(owner.session_id)
                        && (owner.id != caller.id || !input.refused_process_ids.contains(&caller.id))
                })
        })
    }

    /// Records that a call of `caller`, which would have destroyed `inode`, has been refused.
    pub fn record_refusal(&mut self, inode: InodeNumber, caller: CallerProcess) {
        if let Some(input) = self.inputs.get_mut(&inode) {
            input.first_refusal_time.get_or_insert_with(Instant::now);
            self.first_refusal_time.get_or_insert_with(Instant::now);
            if self.owners.contains(&caller) && !input.refused_process_ids.contains(&caller.id) {
                input.refused_process_ids.push(caller.id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refusal_starts_the_timeout_of_its_input_and_the_limit_of_all() {
        let [owner, other] = [1, 2].map(|id| CallerProcess { id, session_id: id });
        let (inodes, mut reads, mut inputs) =
            ([10, 11].map(InodeNumber), RecentReads::default(), LostInputs::default());
        inodes.iter().for_each(|inode| reads.record_read(owner.session_id, *inode));
        inputs.add_owners([owner].into_iter(), &reads);
        tokio::time::sleep(2 * MAX_GUARD_DURATION).await;
        inputs.record_refusal(inodes[0], other);
        for (delay, expected) in [
            (REMOVAL_GUARD_DURATION / 2, [true, true]),
            (REMOVAL_GUARD_DURATION, [false, true]),
            (MAX_GUARD_DURATION, [false, false]),
        ] {
            tokio::time::sleep(delay).await;
            assert_eq!(inodes.map(|inode| inputs.is_guarded(inode, other)), expected);
        }
    }
}
