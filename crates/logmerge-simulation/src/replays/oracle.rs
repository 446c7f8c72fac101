//! Searches for a serial order of two clients' calls that gives their results.
//!
//! After a clean replay, that order has every call of the fenced client, with its result. Otherwise it has a prefix of them that
//! includes the last sync. Within that prefix an answer may differ and a store may be missing, but no later call may then destroy
//! *protected* contents: those that another client has written, or a copy of protected contents that the client has destroyed.

use std::collections::BTreeSet;

/// The last one is mapped by the fenced client, and is never removed or renamed.
pub(super) const FILE_COUNT: usize = 6;
pub(super) const MAPPED_INDEX: usize = FILE_COUNT - 1;

/// Files have indexes, and hold one number. A new file holds 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Call {
    Create(usize),
    Read(usize),
    Write(usize, u64),
    Remove(usize),
    Rename(usize, usize),
    /// Through the mapping.
    Store(u64),
    /// The kernel writes the mapped page back.
    WriteBack,
    Sync,
    Lock,
    Unlock,
    /// Returns 1 if the lock is held.
    TestLock,
}

/// `None` stands for `ENOENT` or `EEXIST`.
pub(super) type Outcome = Option<u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct File {
    value: u64,
    is_protected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Local,
    Remote,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Model {
    files: [Option<File>; FILE_COUNT],
    lock_holder: Option<Side>,
    /// An answer of the fenced client has differed, or a store is missing.
    is_outdated: bool,
}

impl Model {
    pub fn new(values: [Option<u64>; FILE_COUNT]) -> Self {
        let files = values.map(|value| value.map(|value| File { value, is_protected: true }));
        Self { files, lock_holder: None, is_outdated: false }
    }

    /// Returns `None` if that is forbidden.
    fn replace_file(&mut self, side: Side, index: usize, file: Option<File>) -> Option<()> {
        let old = std::mem::replace(&mut self.files[index], file);
        if let Some(old) = old.filter(|old| side == Side::Local && old.is_protected && old.value != 0) {
            let copies = self.files.iter_mut().flatten().filter(|copy| copy.value == old.value);
            copies.for_each(|copy| copy.is_protected = true);
            return (!self.is_outdated).then_some(());
        }
        Some(())
    }

    /// Returns `None` if the call cannot run now.
    fn apply_call(&mut self, side: Side, call: Call) -> Option<Outcome> {
        let create_file = |value| Some(File { value, is_protected: side == Side::Remote });
        match call {
            Call::Read(index) => return Some(self.files[index].map(|file| file.value)),
            Call::TestLock => return Some(Some(self.lock_holder.is_some().into())),
            Call::Create(index) if self.files[index].is_some() => return Some(None),
            Call::Write(index, _) | Call::Remove(index) | Call::Rename(index, _)
                if self.files[index].is_none() =>
            {
                return Some(None);
            }
            Call::Create(index) => self.files[index] = create_file(0),
            Call::Write(index, value) => self.replace_file(side, index, create_file(value))?,
            Call::Store(value) => self.replace_file(side, MAPPED_INDEX, create_file(value))?,
            Call::Remove(index) => self.replace_file(side, index, None)?,
            Call::Rename(from, to) => {
                let file = self.files[from].take();
                self.replace_file(side, to, file)?
            }
            Call::Lock => self.lock_holder.replace(side).is_none().then_some(())?,
            Call::Unlock => self.lock_holder = None,
            Call::WriteBack | Call::Sync => {}
        }
        Some(Some(0))
    }
}

#[derive(Debug, Default)]
pub(super) struct History {
    /// Before the fence.
    pub local_calls: Vec<(Call, Outcome)>,
    /// During the fence, and then after the replay.
    pub remote_calls: Vec<(Call, Outcome)>,
    /// How many of `remote_calls` precede the replay.
    pub fenced_count: usize,
}

/// Whether some order explains `history`.
pub(super) fn is_serializable(initial: Model, history: &History, is_clean: bool) -> bool {
    let History { local_calls, remote_calls, fenced_count } = history;
    let synced_count = local_calls.iter().rposition(|call| call.0 == Call::Sync).map_or(0, |index| index + 1);
    let (mut visited, mut states) = (BTreeSet::new(), vec![(initial, 0, 0)]);
    while let Some(state) = states.pop() {
        if !visited.insert(state.clone()) {
            continue;
        }
        let (model, local_index, remote_index) = state;
        let local_call = local_calls.get(local_index).copied();
        let Some(&(remote_call, remote_outcome)) = remote_calls.get(remote_index) else { return true };
        let mut next = model.clone();
        if (remote_index < *fenced_count || local_call.is_none())
            && next.apply_call(Side::Remote, remote_call) == Some(remote_outcome)
        {
            states.push((next, local_index, remote_index + 1));
        }
        let may_lose_calls = !is_clean && local_index >= synced_count;
        if may_lose_calls {
            let lock_holder = model.lock_holder.filter(|side| *side == Side::Remote);
            states.push((Model { lock_holder, ..model.clone() }, local_calls.len(), remote_index));
        }
        let Some((call, outcome)) = local_call else { continue };
        let mut next = model.clone();
        if next.apply_call(Side::Local, call) == Some(outcome) {
            states.push((next, local_index + 1, remote_index));
        }
        if may_lose_calls
            && (outcome.is_none() || matches!(call, Call::Read(_) | Call::TestLock | Call::Store(_)))
        {
            states.push((Model { is_outdated: true, ..model }, local_index + 1, remote_index));
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::Call::*;
    use super::*;

    fn check_history(local: &[(Call, u64)], fenced: &[(Call, u64)], later: &[(Call, Outcome)]) -> [bool; 2] {
        let convert = |calls: &[(Call, u64)]| Vec::from_iter(calls.iter().map(|call| (call.0, Some(call.1))));
        let remote_calls = [convert(fenced), later.to_vec()].concat();
        let history = History { local_calls: convert(local), remote_calls, fenced_count: fenced.len() };
        [true, false].map(|is_clean| is_serializable(Model::new([Some(1); FILE_COUNT]), &history, is_clean))
    }

    #[test]
    fn store_may_be_lost_with_an_error_but_may_not_enter_the_next_critical_section() {
        let (local, fenced) = ([(Lock, 0), (Store(2), 0), (Unlock, 0)], [(Lock, 0), (Read(MAPPED_INDEX), 1)]);
        assert_eq!(check_history(&local, &fenced, &[(Read(MAPPED_INDEX), Some(2))]), [false, false]);
        assert_eq!(check_history(&local, &fenced, &[(Read(MAPPED_INDEX), Some(1))]), [false, true]);
    }

    #[test]
    fn removal_needs_the_store_before_it() {
        let local = [(Store(2), 0), (Remove(0), 0)];
        for (value, expected) in [(1, [false, false]), (2, [true, true])] {
            assert_eq!(
                check_history(&local, &[], &[(Read(0), None), (Read(MAPPED_INDEX), Some(value))]),
                expected
            );
        }
    }
}
