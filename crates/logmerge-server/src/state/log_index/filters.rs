//! Experiment: views from one Bloom filter for each tree. Directory times and planning still use the index.

use std::collections::BTreeMap;

use logmerge_format::{CommitSummary, InodeNumber, InodeRun, NameFingerprint, NodeRef, Sequence, TreeId};
use logmerge_rpc::messages::{DirectorySources, LogSource, View};
use serde::{Deserialize, Serialize};

use super::{DIRECTORIES, INODES, LogIndex, NAMES};

/// 64 KiB. A key sets one bit in each word of one block.
const BLOCK_COUNT: usize = 1024;
/// A range of inodes first probes for each aligned run of this many.
const RUN_INODES: u64 = 256;
const RUNS: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TreeFilter {
    blocks: Vec<[u64; 8]>,
    max_sequence: Sequence,
}

fn hash_unit(kind: usize, inode: u64, fingerprint: NameFingerprint) -> u64 {
    xxhash_rust::xxh3::xxh3_64([kind as u64, inode, fingerprint.into()].map(u64::to_le_bytes).as_flattened())
}

impl TreeFilter {
    pub fn new() -> Self {
        Self { blocks: vec![[0; 8]; BLOCK_COUNT], max_sequence: 0 }
    }

    fn contains_hash(&self, hash: u64) -> bool {
        let block = &self.blocks[(hash >> 48) as usize % BLOCK_COUNT];
        (0..8).all(|word| block[word] >> (hash >> (6 * word) & 63) & 1 == 1)
    }

    pub fn insert_summary(&mut self, sequence: Sequence, summary: &CommitSummary) {
        self.max_sequence = sequence;
        let mut insert_unit = |kind, inode, fingerprint| {
            for hash in [hash_unit(kind, inode, fingerprint), hash_unit(RUNS, inode / RUN_INODES, 0)] {
                let block = &mut self.blocks[(hash >> 48) as usize % BLOCK_COUNT];
                (0..8).for_each(|word| block[word] |= 1 << (hash >> (6 * word) & 63));
            }
        };
        for run in &summary.inode_runs {
            (0..u64::from(run.inode_count)).for_each(|offset| insert_unit(INODES, run.first.0 + offset, 0));
        }
        for (directory, fingerprints) in &summary.names {
            insert_unit(DIRECTORIES, directory.0, 0);
            fingerprints.iter().for_each(|&fingerprint| insert_unit(NAMES, directory.0, fingerprint));
        }
    }
}

impl LogIndex {
    pub(super) fn build_filter_view(
        &self,
        spans: [(usize, Vec<(u64, u64)>); 2],
        names: &[(InodeNumber, NameFingerprint)],
        get_root: impl Fn(TreeId) -> NodeRef,
    ) -> View {
        let mut runs = Vec::new();
        for (kind, spans) in spans {
            for (first, last) in spans {
                for run in first / RUN_INODES..=last / RUN_INODES {
                    let inodes = first.max(run * RUN_INODES)..=last.min((run + 1) * RUN_INODES - 1);
                    runs.push((hash_unit(RUNS, run, 0), kind, inodes));
                }
            }
        }
        let name_hashes = Vec::from_iter(names.iter().map(|name| hash_unit(NAMES, name.0.0, name.1)));
        let mut view = View::default();
        let (mut directory_trees, mut directory_names) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (&tree_id, filter) in &self.filters {
            let source =
                LogSource { root_index: view.log_roots.len() as u32, max_sequence: filter.max_sequence };
            let mut is_listed = false;
            for (_, kind, inodes) in runs.iter().filter(|run| filter.contains_hash(run.0)) {
                for inode in inodes.clone().filter(|&inode| filter.contains_hash(hash_unit(*kind, inode, 0)))
                {
                    is_listed = true;
                    if *kind == DIRECTORIES {
                        directory_trees.entry(InodeNumber(inode)).or_default().push(source.root_index);
                    } else if let Some((run, last_source)) = view.inodes.last_mut()
                        && *last_source == source
                        && run.first.0 + u64::from(run.inode_count) == inode
                    {
                        run.inode_count += 1;
                    } else {
                        view.inodes.push((InodeRun { first: InodeNumber(inode), inode_count: 1 }, source));
                    }
                }
            }
            for (name, _) in names.iter().zip(&name_hashes).filter(|(_, hash)| filter.contains_hash(**hash)) {
                is_listed = true;
                directory_names.entry(name.0).or_default().push((name.1, source));
            }
            view.log_roots.extend(is_listed.then(|| get_root(tree_id)));
        }
        for (directory, mut names) in directory_names {
            if !directory_trees.contains_key(&directory) {
                names.sort_by_key(|name| name.0);
                view.directories.push((directory, DirectorySources::Names(names)));
            }
        }
        view.directories.extend(
            directory_trees.into_iter().map(|(inode, trees)| (inode, DirectorySources::Trees(trees))),
        );
        view
    }
}
