//! The cluster of one seed. Nodes and caches are mostly tiny, so that a few files make deep trees and many tasks.

use std::time::Duration;

use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::ClusterOptions;
use rand::prelude::*;

use crate::{LEASE, Random};

pub(crate) fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

fn generate_settings(random: &mut Random) -> Settings {
    let choose_size = |random: &mut Random, sizes: &[u64]| ByteSize(choose_value(random, sizes));
    let choose_millis =
        |random: &mut Random, millis: &[u64]| Duration::from_millis(choose_value(random, millis));
    let backlog_hard_trees = choose_value(random, &[12, 60, 12_000, 12_000]);
    let settings = Settings {
        lease: LEASE,
        commit_interval: choose_millis(random, &[20, 600, 3000]),
        dirty_limit: choose_size(random, &[4 << 10, 256 << 10, 32 << 20]),
        item_cache_size: choose_size(random, &[4 << 10, 16 << 10, 1 << 20]),
        block_cache_size: choose_size(random, &[0, 64 << 10, 4 << 20, 4 << 20]),
        lock_cache_ranges: choose_value(random, &[16, 64, 16_384]),
        inline_data_limit: choose_size(random, &[0, 128, 4 << 10]),
        log_tree_limit: choose_size(random, &[1 << 10, 16 << 10, 64 << 20]),
        log_node_size: choose_size(random, &[256, 512, 4 << 10]),
        main_leaf_size: choose_size(random, &[256, 512, 2 << 10]),
        main_parent_size: choose_size(random, &[256, 512, 2 << 10]),
        store_failure_timeout: choose_value(random, &[LEASE, LEASE * 1000]),
        leaf_delta_edits: choose_value(random, &[0, 2, 21, 21]),
        scrub_rate: ByteSize::gib(1),
        scrub_interval: LEASE,
        merge_interval: choose_millis(random, &[200, 500, 1500]),
        merge_window_size: choose_size(random, &[1 << 10, 16 << 10, 8 << 20]),
        merge_task_size: choose_size(random, &[1 << 10, 1 << 10, 16 << 10, 8 << 20]),
        direct_session_limit: choose_value(random, &[0, 0, 0, 128]),
        // At 0, the shards keep being split, moved and joined.
        rebalance_message_rate: choose_value(random, &[0, 0, 2000]),
        relay_request_rate: choose_value(random, &[0, 50, 15_000]),
        mount_worker: random.random(),
        backlog_soft_trees: backlog_hard_trees / 2,
        backlog_hard_trees,
        raft_log_size: choose_size(random, &[4 << 10, 32 << 10, 64 << 20]),
        scan_grants: choose_value(random, &[1, 24]),
        view_names: choose_value(random, &[2, 4096]),
        intent_record_limit: choose_size(random, &[0, 1 << 10, 96 << 10, 96 << 10, 96 << 10]),
        ..Settings::default()
    };
    settings.validate().expect("each choice is in its range");
    settings
}

/// Returns settings for one process that are independent of those of the others. Two leases differ by at most `MAX_LEASE_RATIO`.
pub(crate) fn generate_process_settings(configured: &Settings, random: &mut Random) -> Settings {
    Settings {
        lease: choose_value(random, &[LEASE / 3, LEASE, LEASE * 4 / 3]),
        // The fault injector reads this from the configuration.
        store_failure_timeout: configured.store_failure_timeout,
        lock_predictor: configured.lock_predictor,
        ..generate_settings(random)
    }
}

pub(crate) fn generate_options(seed: u64, random: &mut Random) -> ClusterOptions {
    let settings = generate_settings(random);
    ClusterOptions {
        spare_store_count: 0,
        seed,
        server_count: choose_value(random, &[3, 3, 3, 5]),
        store_count: choose_value(random, &[3, 3, 3, 4, 5]),
        shard_server_count: [0, 1, 0, 2, 0, 0, 6][(seed % 7) as usize],
        worker_count: random.random_range(1..=3),
        // The reserves leave about 1 MiB of 30.
        store_capacity: ByteSize::mib(choose_value(random, &[30, 40, 40, 40, 256, 256, 256, 256])),
        settings,
    }
}

/// Whether the workloads can use all space, so that `ENOSPC` may be a correct result.
pub(crate) fn can_fill_stores(config: &logmerge_runtime::ClusterConfig) -> bool {
    config.stores[0].capacity <= ByteSize::mib(40)
}
