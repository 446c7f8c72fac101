//! The state machine under test, and the check that it keeps every acknowledged command.

use bytes::Bytes;
use logmerge_raft::{Leadership, NotLeader, ReplayRules, StateMachine};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Command {
    pub value: u64,
    pub padding: Bytes,
}

impl Command {
    pub fn new(value: u64, padding_bytes: usize) -> Self {
        Self { value, padding: vec![0xa5; padding_bytes].into() }
    }
}

/// The number of applied commands, and a hash of all their values in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefix {
    pub length: u64,
    pub hash: u64,
}

/// The hash of every prefix of the applied commands.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HashChain {
    hashes: imbl::Vector<u64>,
    /// The last padding that was not empty, so that a test can make checkpoints large.
    pub padding: Bytes,
    /// The calls of `set_replay_rules` that this state includes.
    pub upgrade_count: u32,
}

impl HashChain {
    pub fn get_prefix(&self) -> Prefix {
        Prefix { length: self.hashes.len() as u64, hash: self.hashes.last().copied().unwrap_or(0) }
    }

    pub fn contains(&self, prefix: Prefix) -> bool {
        prefix.length == 0 || self.hashes.get(prefix.length as usize - 1) == Some(&prefix.hash)
    }
}

impl StateMachine for HashChain {
    type Version1 = Self;
    type Version2 = Self;
    type Version3 = Self;
    type Command = Command;
    /// The command's value, and the prefix that it ends.
    type Output = (u64, Prefix);

    fn apply(&mut self, log_index: u64, command: Command) -> (u64, Prefix) {
        let hash =
            (self.get_prefix().hash.rotate_left(17) ^ command.value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.hashes.push_back(hash);
        if !command.padding.is_empty() {
            self.padding = command.padding;
        }
        (command.value, Prefix { length: log_index, hash })
    }

    fn set_replay_rules(&mut self, _rules: ReplayRules) {
        self.upgrade_count += 1;
    }
}

#[derive(Default)]
pub struct History {
    /// The longest prefix that a leader has returned.
    pub acknowledged: Mutex<Prefix>,
    pub violations: Mutex<Vec<String>>,
}

impl History {
    fn require(&self, condition: bool, describe_violation: impl FnOnce() -> String) {
        if !condition {
            self.violations.lock().push(describe_violation());
        }
    }

    fn check_contains(&self, leadership: &Leadership<HashChain>, expected: Prefix) {
        self.require(leadership.read(|chain| chain.contains(expected)), || {
            format!(
                "a leader lacks acknowledged commands (term={}, expected={expected:?})",
                leadership.term()
            )
        });
    }

    /// Proposes `command` at once. Its output must follow everything acknowledged before this call.
    pub fn propose(
        &self,
        leadership: &Leadership<HashChain>,
        command: Command,
    ) -> impl Future<Output = Result<Prefix, NotLeader>> {
        let (earlier, expected_value) = (*self.acknowledged.lock(), command.value);
        let output = leadership.propose(command);
        async move {
            let (value, prefix) = output.await?;
            self.require(value == expected_value, || {
                format!("wrong output (expected={expected_value}, actual={value})")
            });
            self.require(prefix.length > earlier.length, || {
                format!("{prefix:?} does not follow {earlier:?}")
            });
            self.check_contains(leadership, earlier);
            let mut acknowledged = self.acknowledged.lock();
            *acknowledged = prefix.max(*acknowledged);
            Ok(prefix)
        }
    }

    /// Makes a linearizable read, which must include everything acknowledged or read before this call.
    pub async fn check_read(
        &self,
        leadership: &Leadership<HashChain>,
        uses_lease: bool,
    ) -> Result<(), NotLeader> {
        let earlier = *self.acknowledged.lock();
        if uses_lease {
            leadership.check_leader_lease().await
        } else {
            leadership.confirm_leadership().await
        }?;
        self.check_contains(leadership, earlier);
        let mut acknowledged = self.acknowledged.lock();
        *acknowledged = leadership.read(HashChain::get_prefix).max(*acknowledged);
        Ok(())
    }
}
