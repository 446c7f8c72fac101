//! The names and contents of an aged tree, as a function of its seed, and the order in which its files are deleted.
//!
//! A path is `aged-SEED/batch-NNNNNN/XX/HASH/NAME`. Files are numbered in creation order, so the first batches of a
//! large tree equal a smaller tree.

use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::checker::ExpectedFile;
use crate::workloads::{format_output_name, generate_task_hash};

pub(super) const FILES_PER_TASK: u64 = 20;
pub(super) const TASKS_PER_PREFIX: u64 = 50;
pub(super) const TASKS_PER_BATCH: u64 = 500;
pub(super) const FILES_PER_BATCH: u64 = TASKS_PER_BATCH * FILES_PER_TASK;
/// One file in this many has contents.
pub(super) const DATA_FILE_INTERVAL: u64 = 100;
const DATA_FILE_BYTES: usize = 1024;
/// A file has an inode and an entry, and a directory also has a time item.
pub(super) const ITEMS_PER_BATCH: u64 = 2 * FILES_PER_BATCH
    + FILES_PER_BATCH / DATA_FILE_INTERVAL
    + 3 * (TASKS_PER_BATCH + TASKS_PER_BATCH / TASKS_PER_PREFIX + 1);

/// Nextflow's files in every task directory. The others are outputs, named after a sample.
const CONTROL_FILE_NAMES: [&str; 8] = [
    ".command.sh",
    ".command.run",
    ".command.begin",
    ".command.log",
    ".command.out",
    ".command.err",
    ".command.trace",
    ".exitcode",
];
const FEISTEL_ROUNDS: [u64; 4] = [1, 2, 3, 4];

/// The manifest of a tree, stored as the target of a symlink.
///
/// Each file has a **rank** in a random permutation, and files are deleted in rank order. The state of the ranks in
/// `deleted_count..first_present_rank` is unknown, since a run that deleted them was interrupted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AgedTree {
    pub seed: u64,
    pub batch_count: u32,
    pub deleted_count: u64,
    pub first_present_rank: u64,
}

pub(super) fn format_root_path(seed: u64) -> String {
    format!("aged-{seed}")
}

pub(super) fn format_manifest_path(seed: u64) -> String {
    format_root_path(seed) + "/manifest"
}

impl AgedTree {
    pub fn count_files(&self) -> u64 {
        u64::from(self.batch_count) * FILES_PER_BATCH
    }

    /// The size of the contents of the files that may be present, if the main tree holds them.
    pub fn count_inline_bytes(&self, inline_data_limit: u64) -> u64 {
        if DATA_FILE_BYTES as u64 > inline_data_limit {
            return 0;
        }
        let file_indexes = (0..self.count_files()).step_by(DATA_FILE_INTERVAL as usize);
        (file_indexes.filter(|&index| self.is_present(index) != Some(false)).count() * DATA_FILE_BYTES) as u64
    }

    fn compute_hash(&self, stream: u64, value: u64) -> u64 {
        xxh3_64([self.seed, stream, value].map(u64::to_le_bytes).as_flattened())
    }

    /// Returns the path of a task directory and the names of its files.
    pub fn plan_task(&self, task_index: u64) -> (String, Vec<String>) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.compute_hash(0, task_index));
        let path = format!(
            "{}/batch-{:06}/{:02x}/{}",
            format_root_path(self.seed),
            task_index / TASKS_PER_BATCH,
            (task_index / TASKS_PER_PREFIX * 157) as u8,
            generate_task_hash(&mut random)
        );
        let sample = random.random();
        let outputs = (0..).map(|output_index| format_output_name(sample, output_index));
        let names = CONTROL_FILE_NAMES.into_iter().map(String::from).chain(outputs);
        (path, names.take(FILES_PER_TASK as usize).collect())
    }

    pub fn plan_file(&self, file_index: u64) -> ExpectedFile {
        let (directory, names) = self.plan_task(file_index / FILES_PER_TASK);
        ExpectedFile {
            path: format!("{directory}/{}", names[(file_index % FILES_PER_TASK) as usize]),
            size_bytes: get_file_size(file_index),
            content_seed: self.seed ^ file_index,
        }
    }

    /// `None` if the file's state is unknown.
    pub fn is_present(&self, file_index: u64) -> Option<bool> {
        let rank = self.permute_index(file_index, FEISTEL_ROUNDS.into_iter().rev());
        (!(self.deleted_count..self.first_present_rank).contains(&rank)).then_some(rank >= self.deleted_count)
    }

    pub fn get_file_index(&self, rank: u64) -> u64 {
        self.permute_index(rank, FEISTEL_ROUNDS.into_iter())
    }

    /// A Feistel network with cycle walking. The reversed `rounds` give the inverse permutation.
    fn permute_index(&self, mut index: u64, rounds: impl Iterator<Item = u64> + Clone) -> u64 {
        let half_bits = self.count_files().ilog2() / 2 + 1;
        let mask = (1 << half_bits) - 1;
        loop {
            let (left, right) =
                rounds.clone().fold((index >> half_bits, index & mask), |(left, right), round| {
                    (right, left ^ (self.compute_hash(round, right) & mask))
                });
            index = right << half_bits | left;
            if index < self.count_files() {
                return index;
            }
        }
    }
}

pub(super) fn get_file_size(file_index: u64) -> usize {
    if file_index.is_multiple_of(DATA_FILE_INTERVAL) { DATA_FILE_BYTES } else { 0 }
}
