//! The alternative to the log index: one blocked Bloom filter for each log tree, all in memory. Prints the table in
//! `journal/log-index.md`.

use std::time::Instant;

use xxhash_rust::xxh3::xxh3_128;

/// As in `measure_log_index`.
const FILES_PER_TREE: u64 = 4_000;
const KEYS_PER_TREE: u64 = 2 * FILES_PER_TREE;
const LOOKUP_COUNT: u32 = 5_000;

/// One cache line. A key sets one bit in each word.
type FilterBlock = [u64; 8];

fn hash_key(key: u64, block_count: usize) -> (usize, FilterBlock) {
    let hash = xxh3_128(&key.to_le_bytes());
    ((hash >> 64) as usize % block_count, std::array::from_fn(|word| 1 << (hash >> (6 * word) & 63)))
}

fn build_filter(tree_index: u64, block_count: usize) -> Vec<FilterBlock> {
    let mut filter = vec![FilterBlock::default(); block_count];
    for key in tree_index * KEYS_PER_TREE..(tree_index + 1) * KEYS_PER_TREE {
        let (block_index, masks) = hash_key(key, block_count);
        filter[block_index].iter_mut().zip(masks).for_each(|(word, mask)| *word |= mask);
    }
    filter
}

fn main() {
    println!("| Bytes a file | Trees | Lookup | False positives a lookup |");
    for bytes_per_file in [4, 16] {
        let block_count = FILES_PER_TREE as usize * bytes_per_file / size_of::<FilterBlock>();
        for tree_count in [30, 300, 3_000, 10_000] {
            let filters: Vec<_> = (0..tree_count).map(|index| build_filter(index, block_count)).collect();
            let count_matches = |index| {
                let (block_index, masks) = hash_key(u64::MAX - u64::from(index), block_count);
                let blocks = filters.iter().map(|filter| &filter[block_index]);
                blocks.filter(|block| block.iter().zip(masks).all(|(word, mask)| word & mask != 0)).count()
            };
            let start = Instant::now();
            let match_count: usize = (0..LOOKUP_COUNT).map(count_matches).sum();
            let (latency, mean) =
                (start.elapsed() / LOOKUP_COUNT, match_count as f64 / f64::from(LOOKUP_COUNT));
            println!("| {bytes_per_file} | {tree_count} | {latency:.1?} | {mean:.3} |");
        }
    }
}
