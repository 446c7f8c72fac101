//! Finds directory cycles without a table of all directories.
//!
//! Once entries and parent pointers agree, every linked inode has a chain of linked ancestors, so it is reachable
//! unless that chain is a cycle. The highest-numbered directory of a cycle is the parent of one that is not higher.
//! So it suffices to start at such parents, and to follow the pointers while they stay below the start.

use std::collections::BTreeSet;

use futures::StreamExt;
use logmerge_format::{FixedValue, InodeNumber, InodeValue, Key};
use logmerge_runtime::HashSet;
use roaring::RoaringTreemap;

use super::report::ProblemKind;
use super::scan::Checker;

const MAX_CONCURRENT_WALKS: usize = 64;

#[derive(Default)]
pub struct CycleFinder {
    start_directories: RoaringTreemap,
    /// The parent of each directory whose newest inode item is in a log tree. Other parents are in the main tree.
    unmerged_parents: Vec<(InodeNumber, InodeNumber)>,
}

impl CycleFinder {
    pub fn add_directory(&mut self, directory: InodeNumber, parent: InodeNumber, is_unmerged: bool) {
        if parent >= directory {
            self.start_directories.insert(parent.0);
        }
        if is_unmerged {
            self.unmerged_parents.push((directory, parent));
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        self.start_directories |= other.start_directories;
        self.unmerged_parents.extend(other.unmerged_parents);
    }

    /// Returns one directory of each cycle.
    pub async fn report_cycles(mut self, checker: &Checker) -> BTreeSet<InodeNumber> {
        self.unmerged_parents.sort_unstable();
        let walks = futures::stream::iter(&self.start_directories)
            .map(|start| self.walk_ancestors(checker, InodeNumber(start)));
        walks.buffer_unordered(MAX_CONCURRENT_WALKS).filter_map(std::future::ready).collect().await
    }

    /// Returns `start` if it is the highest-numbered directory of a cycle.
    async fn walk_ancestors(&self, checker: &Checker, start: InodeNumber) -> Option<InodeNumber> {
        let mut visited = HashSet::default();
        let mut directory = start;
        while directory != InodeNumber::ROOT && directory <= start && visited.insert(directory) {
            let parent = self.read_parent(checker, directory).await?;
            if parent == start {
                let detail =
                    format!("directory is its own ancestor (inode={start}, cycle_length={})", visited.len());
                checker.problems.add_problem(ProblemKind::DirectoryCycle, detail);
                return Some(start);
            }
            directory = parent;
        }
        None
    }

    /// A missing or invalid inode gives `None`; the scan has reported it.
    async fn read_parent(&self, checker: &Checker, directory: InodeNumber) -> Option<InodeNumber> {
        if let Ok(index) = self.unmerged_parents.binary_search_by_key(&directory, |(child, _)| *child) {
            return Some(self.unmerged_parents[index].1);
        }
        let result =
            checker.cached_reader.get_item(checker.roots.main_root, &Key::for_inode(directory)).await;
        let item =
            result.inspect_err(|error| checker.problems.add_problem(ProblemKind::UnreadableNode, error));
        Some(InodeNumber(InodeValue::decode(&item.ok()??.value?).ok()?.parent_or_device))
    }
}
