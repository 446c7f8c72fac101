//! Workflow engines with a head node and compute nodes.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use rustix::process::Signal;

use super::{kill_leader, run_in_each_kernel_mode, run_threads, run_with_background};
use crate::fixture::{Cluster, wait_until};

const EXAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/snakemake");

/// Calls `inject_fault` once the second stage of the workflow is writing its outputs.
fn check_snakemake_example(inject_fault: impl Fn(&Cluster)) {
    let local_directory = tempfile::tempdir().unwrap();
    run_in_each_kernel_mode("", |cluster, [head, ..]| {
        let script =
            format!("'{EXAMPLE_DIRECTORY}/run' mnt/0 mnt/1 mnt/2 2>&1 || ! cat mnt/0/pipeline/jobs.log");
        std::thread::scope(|scope| {
            let workflow = scope.spawn(|| cluster.run_script(&script));
            wait_until(|| head.join("pipeline/results/reference.fa.pac").exists() || workflow.is_finished());
            inject_fault(cluster);
            assert!(!head.join("pipeline/results/coverage.tsv").exists());
        });
        assert!(cluster.run_script(&script).contains("Nothing to be done"));
        let read_count = cluster.run_script(&format!(
            "snakemake --snakefile '{EXAMPLE_DIRECTORY}/Snakefile' --cores 2 --directory {local:?} >&2
            diff -r {local:?}/results mnt/0/pipeline/results
            [[ $(sort -u mnt/0/pipeline/jobs.txt) == $(realpath mnt/[12]/pipeline) ]]
            samtools view --count --exclude-flags UNMAP mnt/0/pipeline/results/merged.bam chr1",
            local = local_directory.path()
        ));
        assert_eq!(read_count, "15000\n");
        cluster.restart_nodes(&[]);
        wait_until(|| cluster.get_status()["healthy"] == true);
    });
}

#[test]
fn snakemake_results_equal_those_on_a_local_disk() {
    check_snakemake_example(|_| {});
}

#[test]
fn snakemake_finishes_when_the_leader_and_a_store_are_killed() {
    check_snakemake_example(|cluster| {
        kill_leader(cluster);
        cluster.send_signal("store-1", Signal::KILL);
    });
}

/// The file operations of Cromwell's shared file system backend: inputs and glob outputs are hard links, and each
/// task syncs. The low limits make the backlog reach admission control.
#[test]
fn tasks_that_hard_link_and_sync_keep_the_backlog_bounded() {
    const TASK_COUNT: usize = 1500;
    const THREAD_COUNT: usize = 12;
    const HARD_TREE_LIMIT: u64 = 16;
    let options = format!(
        "--set log_tree_limit=256KiB --set backlog_soft_trees=8 --set backlog_hard_trees={HARD_TREE_LIMIT}"
    );
    run_in_each_kernel_mode(&options, |cluster, mounts| {
        fs::write(mounts[0].join("reference"), "ACGT").unwrap();
        let run_task = |task_index: usize| {
            let [head, compute] =
                [0, 1 + task_index % 2].map(|index| mounts[index].join(format!("call/shard-{task_index}")));
            fs::create_dir_all(head.join("inputs")).unwrap();
            fs::hard_link(mounts[0].join("reference"), head.join("inputs/reference")).unwrap();

            let output =
                fs::read_to_string(compute.join("inputs/reference")).unwrap() + &task_index.to_string();
            fs::write(compute.join("output"), output).unwrap();
            fs::write(compute.join("rc.tmp"), "0").unwrap();
            fs::create_dir(compute.join("glob")).unwrap();
            fs::hard_link(compute.join("output"), compute.join("glob/output")).unwrap();
            // Commits as `sync` does, without syncing the other file systems of this machine.
            File::open(&compute).unwrap().sync_all().unwrap();
            fs::rename(compute.join("rc.tmp"), compute.join("rc")).unwrap();

            assert_eq!(fs::read(head.join("rc")).unwrap(), b"0");
            let outputs = head
                .join("glob")
                .read_dir()
                .unwrap()
                .map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap());
            assert_eq!(outputs.collect::<Vec<_>>(), [format!("ACGT{task_index}")]);
        };
        let check_backlog = |_, _| {
            // Each mount can still commit what was admitted before the limit was reached.
            let tree_count = cluster.get_status_number("backlog.trees");
            assert!(tree_count <= 2 * HARD_TREE_LIMIT, "tree_count={tree_count}");
            std::thread::sleep(std::time::Duration::from_millis(100));
        };
        run_with_background(1, check_backlog, || {
            run_threads(THREAD_COUNT, |index| (index..TASK_COUNT).step_by(THREAD_COUNT).for_each(run_task));
        });
        assert_eq!(mounts[2].join("reference").metadata().unwrap().nlink(), TASK_COUNT as u64 + 1);
    });
}
