"""48 mounts are fenced together, as in the outage of one rack. No other node touches their uncommitted changes, yet they are dropped.

Usage: mass-fence-drops-unseen-changes.py LOGMERGE [--control]
  --control  16 mounts are fenced
"""

import os
import signal

from fixture.files import read_file, try_call, write_file, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require, run_command, run_in_child

FENCED_COUNT = 16 if IS_CONTROL else 48


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=4GiB", mount_count=FENCED_COUNT + 1)
    *job_mounts, coordinator_mount = cluster.mounts
    write_synced_file(coordinator_mount / "schedule", b"old")
    for index, mount_point in enumerate(job_mounts):
        (mount_point / f"job-{index}").mkdir()
        write_synced_file(mount_point / f"job-{index}/input", b"input")
    for index, mount_point in enumerate(job_mounts):
        # Obtains the locks for the path walks, so that no later call makes another mount commit.
        read_file(mount_point / "schedule")
        read_file(mount_point / f"job-{index}/input")
        run_command("sync", "-f", mount_point)

    for index, mount_point in enumerate(job_mounts):
        write_file(mount_point / f"job-{index}/output", b"output")
        require(read_file(mount_point / "schedule") == b"old", "the schedule has other contents")
        os.unlink(mount_point / f"job-{index}/input")
        write_file(mount_point / f"job-{index}/done")
        cluster.signal_node(f"mount-{index}", signal.SIGSTOP)
    # Needs the shared lock of every stopped mount, and so gets them all fenced.
    status = run_in_child(lambda: write_synced_file(coordinator_mount / "schedule", b"new"), 60)
    require(status == 0, "write schedule failed")
    for index in range(FENCED_COUNT):
        cluster.signal_node(f"mount-{index}", signal.SIGCONT)

    results = [
        try_call(write_synced_file, mount_point / f"job-{index}/next", b"1")
        for index, mount_point in enumerate(job_mounts)
    ]
    fence_count = len(
        {line.split(":")[0] for line in cluster.find_log_lines("client was fenced", node="mount-*")}
    )
    require(fence_count == FENCED_COUNT, f"too few mounts were fenced ({fence_count=})")
    refused_count = sum(result != "ok" for result in results)
    lost_count = sum(not (coordinator_mount / f"job-{index}/done").exists() for index in range(FENCED_COUNT))
    print("\n".join(cluster.find_log_lines("replay", node="mount-0")[:3]))
    print(f"expected: all {FENCED_COUNT} mounts replay their unseen changes, and refuse no uid")
    print(
        f"actual:   {lost_count} mounts lost changes, and {refused_count} fail further writes: {set(results)}"
    )
    return lost_count > 0 or refused_count > 0


run_scenario(main)
