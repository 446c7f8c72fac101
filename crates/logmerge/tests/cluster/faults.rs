//! `logmerge faults`.

use crate::fixture::Cluster;
use crate::isolation::run_as_root;

fn run_harness(options: &str) {
    run_as_root(|| {
        let output =
            Cluster::create_directory().run_command(&format!("faults run faults --rate 100 {options}"));
        assert!(output.contains("violations  0") && output.contains("no block is leaked"), "{output}");
    })
}

#[test]
fn promises_hold_under_process_faults() {
    run_harness(
        "--seed 1 --fault-count 8 --kinds kill,kill-role,kill-all,terminate,pause,clock-jump,merge-pause",
    );
}

#[test]
fn promises_hold_under_network_faults() {
    run_harness("--seed 2 --fault-count 8 --kinds partition,one-way-partition,lost-replies");
}

#[test]
fn promises_hold_while_replays_are_interrupted() {
    run_harness("--seed 6 --fault-count 6 --kinds interrupted-replay,evict-client,kill");
}

#[test]
fn promises_hold_while_shards_move() {
    run_harness(
        "--seed 5 --fault-count 8 --shard-servers 2 --set rebalance_message_rate=0 --kinds kill,terminate,pause,partition",
    );
}

#[test]
fn promises_hold_under_disk_faults() {
    run_harness(
        "--seed 3 --fault-count 8 --kinds full-disk,corruption,old-disk,empty-disk,outdated-majority,drain-store",
    );
}

#[test]
fn mounts_commit_without_two_witnesses_or_one_of_five_restarted_servers() {
    run_harness(
        "--seed 7 --fault-count 3 --servers 5 --stores 6 --set store_failure_timeout=10min --kinds kill-witnesses,restart-without-server",
    );
}

#[test]
fn kernel_caches_are_coherent_with_the_default_lease() {
    run_harness("--seed 4 --fault-count 1 --kinds clock-jump --set lease=10s");
}

#[test]
fn history_of_racing_claims_is_linearizable() {
    let cluster = Cluster::start("--mounts 3");
    cluster.run_command("faults workload mnt/0 mnt/1 mnt/2 --history claims --duration 10s --threads 1 --shared-groups 1 --max-file-size 100B --claim-files");
    cluster.run_command(
        "faults check claims --max-clock-skew 0ms --server-logs server-0/log server-1/log server-2/log",
    );
}

#[test]
fn check_fails_if_committed_files_are_missing_at_the_end() {
    let cluster = Cluster::start("");
    let check_arguments =
        "faults check --server-logs server-0/log server-1/log server-2/log --max-clock-skew 1ms";
    cluster.run_command("faults workload mnt/0 mnt/1 --history first --duration 2s --rate 500");
    cluster.run_command("faults workload mnt/1 --history intact --read-all");
    cluster.run_command(&format!("{check_arguments} first intact"));

    cluster.run_script("rm -r mnt/0/faults; head --bytes -1 first > truncated");
    cluster.run_command(&format!("{check_arguments} truncated intact"));
    cluster.run_command("faults workload mnt/1 --history removed --read-all");
    cluster.assert_command_fails(&format!("{check_arguments} first removed"), "violates a promise");

    cluster.assert_command_fails("faults workload mnt/0 --history first", "File exists");
    cluster.assert_command_fails("faults workload . --history unused", "no logmerge file system is mounted");
    cluster.assert_command_fails("faults check cluster.toml", "not a history file");
    cluster.assert_command_fails("faults check first --server-logs cluster.toml", "hold no events");
}
