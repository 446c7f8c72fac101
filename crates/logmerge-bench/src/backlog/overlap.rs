//! `overlap`: the worst backlog for a worker's memory. Each log tree is one full 64 KiB leaf of random names in the
//! same directory, so every input overlaps every task, and all items fall under one parent.

use anyhow::Result;
use logmerge_fs::{FileSystem, InodeNumber};
use logmerge_runtime::{ByteSize, ClusterConfig};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use xxhash_rust::xxh3::xxh3_64;

use crate::args::BenchArgs;
use crate::command::connect_client;
use crate::merge_control::MergeControl;
use crate::summary::{Summary, create_progress_bar};

/// An entry with a name of 100 bytes is an item of 127 bytes.
const NAMES_PER_TREE: u64 = 510;
const LISTING_PAGE_SIZE: usize = 4096;

pub(super) async fn merge_overlapping_trees(
    args: &BenchArgs,
    mut config: ClusterConfig,
    control: &MergeControl,
    summary: &mut Summary,
) -> Result<()> {
    config.settings.log_node_size = ByteSize::kib(64);
    // A writer that has evicted names of the directory asks the leader about each new one.
    config.settings.item_cache_size = args.total_cache_size;
    // Each commit ends its tree.
    config.settings.log_tree_limit = ByteSize::kib(1);
    let tree_count = u64::from(args.sizes.trees);
    let writer = connect_client(&config, "bench-writer".into()).await?;
    let directory = writer.create_dir(&summary.directory).await?;

    let (mut random, mut expected_checksum) = (Xoshiro256PlusPlus::seed_from_u64(args.parameters.seed), 0);
    let mut generate_name = || {
        let name = format!("{:_<100x}", random.random::<u128>());
        expected_checksum ^= xxh3_64(name.as_bytes());
        name
    };
    let build_backlog = async {
        let progress_bar = create_progress_bar("trees");
        progress_bar.set_length(tree_count);
        for _ in 0..tree_count {
            let inode = writer.create(directory, generate_name(), 0o644).await?.1.inode;
            for _ in 1..NAMES_PER_TREE {
                writer.link(inode, directory, generate_name()).await?;
            }
            writer.commit().await?;
            progress_bar.inc(1);
        }
        writer.close().await?;
        control.admin.make_cut().await.map(drop)
    };
    let drain = control.build_and_drain(build_backlog).await?;
    drain.with_file_count(tree_count * NAMES_PER_TREE).add_to_summary(summary);

    let reader = connect_client(&config, "bench-reader".into()).await?;
    let actual = checksum_listing(&reader, directory).await?;
    let expected = (tree_count * NAMES_PER_TREE, expected_checksum);
    if actual != expected {
        let description = format!("wrong name count and checksum (expected={expected:?}, actual={actual:?})");
        summary.statistics.checks.wrong_answers.record_failure(description);
    }
    Ok(reader.close().await?)
}

/// Returns the number of names, and the XOR of their hashes.
async fn checksum_listing(reader: &FileSystem, directory: InodeNumber) -> Result<(u64, u64)> {
    let (mut name_count, mut checksum, mut last_name) = (0, 0, None::<std::ffi::OsString>);
    loop {
        let entries = reader.list_entries(directory, last_name.as_deref(), LISTING_PAGE_SIZE).await?;
        if entries.is_empty() {
            return Ok((name_count, checksum));
        }
        for entry in entries {
            name_count += 1;
            checksum ^= xxh3_64(entry.name.as_encoded_bytes());
            last_name = Some(entry.name);
        }
    }
}
