//! Attributes that a program may or may not have seen.
//!
//! A kernel sends the same request for `stat` as for the permission check before a lookup or an open. So the size and times in
//! each reply count as an answer, unless that caller's next request shows that it was such a check. Each lookup and open has a check
//! of its own, so it never withdraws the answer to a `stat`.

use std::time::Duration;

use crossbeam_utils::CachePadded;
use logmerge_format::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::{Mutex, MutexGuard};

use super::steps::Step;

const SHARD_COUNT: usize = 8;

pub(crate) struct TentativeAnswer {
    pub inode: InodeNumber,
    /// `None` if the reply had nothing beyond the permissions.
    pub step: Option<Step>,
    /// In the log.
    pub position: u64,
    pub time: Duration,
}

/// The last one of each caller.
#[derive(Default)]
pub(crate) struct TentativeAnswers([CachePadded<Mutex<HashMap<u32, TentativeAnswer>>>; SHARD_COUNT]);

impl TentativeAnswers {
    fn lock_shard(&self, caller_id: u32) -> MutexGuard<'_, HashMap<u32, TentativeAnswer>> {
        self.0[caller_id as usize % SHARD_COUNT].lock()
    }

    /// Returns the caller's previous answer, which is now final.
    pub fn replace_answer(&self, caller_id: u32, answer: TentativeAnswer) -> Option<TentativeAnswer> {
        self.lock_shard(caller_id).insert(caller_id, answer)
    }

    /// Withdraws the caller's last answer if it is about `inode`. Returns whether the caller has had any.
    pub fn withdraw_answer(&self, caller_id: u32, inode: InodeNumber) -> bool {
        let mut answers = self.lock_shard(caller_id);
        let Some(answer) = answers.get_mut(&caller_id) else { return false };
        answer.step.take_if(|_| answer.inode == inode);
        true
    }

    pub fn take_answers(&self) -> Vec<TentativeAnswer> {
        self.0.iter().flat_map(|shard| std::mem::take(&mut *shard.lock()).into_values()).collect()
    }
}
