//! Says which Raft index includes this client's commits of a range, so that a host need not reach a later one.

use std::collections::VecDeque;

use logmerge_format::{Item, Key, KeyRange};

const MAX_COMMIT_COUNT: usize = 16;
const MAX_KEYS_PER_COMMIT: usize = 4096;

#[derive(Default)]
pub(super) struct RecentCommits {
    /// Oldest first: an index that includes the commit, and its keys in order.
    commits: VecDeque<(u64, Vec<Key>)>,
    /// Includes all other commits whose outcome has arrived.
    base_index: u64,
}

impl RecentCommits {
    pub fn add_commit(&mut self, raft_index: u64, items: &[Item]) {
        if items.len() > MAX_KEYS_PER_COMMIT {
            self.base_index = self.base_index.max(raft_index);
            return;
        }
        if self.commits.len() == MAX_COMMIT_COUNT
            && let Some((oldest_index, _)) = self.commits.pop_front()
        {
            self.base_index = self.base_index.max(oldest_index);
        }
        self.commits.push_back((raft_index, items.iter().map(|item| item.key.clone()).collect()));
    }

    /// Returns an index, at least `min_index`, that includes every acknowledged commit of this client under the lock range `range`.
    pub fn raise_index(&self, min_index: u64, range: &KeyRange) -> u64 {
        let mut raft_index = self.base_index.max(min_index);
        for KeyRange { start, end } in range.iter_protected_ranges() {
            for (commit_index, keys) in self.commits.iter().rev() {
                if *commit_index > raft_index
                    && keys.get(keys.partition_point(|key| *key < start)).is_some_and(|key| *key < end)
                {
                    raft_index = *commit_index;
                }
            }
        }
        raft_index
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::InodeNumber;

    use super::*;

    #[test]
    fn index_covers_the_data_of_an_inode_and_forgotten_commits() {
        let mut commits = RecentCommits::default();
        for number in 1..=20 {
            commits.add_commit(
                number,
                &[Item { key: Key::for_data(InodeNumber(number), 0), sequence: 1, value: None }],
            );
        }
        let indexes =
            [2, 10, 99].map(|number| commits.raise_index(0, &KeyRange::for_attributes(InodeNumber(number))));
        assert_eq!(indexes, [4, 10, 4]);
    }
}
