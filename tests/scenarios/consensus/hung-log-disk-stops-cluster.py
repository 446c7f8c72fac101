"""A leader whose disk hangs keeps the leadership without applying commits, if its log file is on that disk.

Usage: hung-log-disk-stops-cluster.py LOGMERGE_BINARY [--control]
Each server has an ext4 image for its data directory and its standard error. fsfreeze stops the leader's image.
With --control, standard error is on another file system.
"""

import mmap
import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, start_process, wait_until

ROUND_COUNT, STALL_SECONDS, WRITERS_PER_MOUNT = 5, 45, 2
fsync_times = memoryview(mmap.mmap(-1, 4096)).cast("d")


def write_files(directory: Path) -> None:
    """Replace 300 small files and one of 4 MiB in each commit."""
    directory.mkdir()
    while True:
        for index in range(300):
            (directory / f"new-{index}").write_bytes(b"data")
            (directory / f"new-{index}").rename(directory / f"file-{index}")
        with open(directory / "large", "wb") as file:
            file.write(os.urandom(4 << 20))
            os.fsync(file.fileno())
        fsync_times[0] = time.monotonic()
        time.sleep(0.2)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    for index in range(3):
        disk = directory / f"disk-{index}"
        disk.mkdir()
        run_command("mkfs.ext4", "-q", f"{disk}.img", "256M")
        run_command("mount", "-o", "loop", f"{disk}.img", disk)
        (disk / "data").mkdir(mode=0o700)
        (directory / f"server-{index}").symlink_to(disk / "data")
        if not is_control:
            (directory / f"server-{index}.log").symlink_to(disk / "log")
    cluster = NetworkCluster(binary, directory, mount_count=2)
    for index in range(2 * WRITERS_PER_MOUNT):
        start_process(write_files, cluster.get_mount_point(index % 2) / f"directory-{index}")
    require(wait_until(lambda: fsync_times[0], 30), "the first fsync did not return")
    is_stalled = False
    for _ in range(ROUND_COUNT):
        require(wait_until(lambda: cluster.get_status()["healthy"], 40), "the cluster is not healthy")
        leader = cluster.get_leader()
        disk = directory / leader.replace("server", "disk")
        run_command("fsfreeze", "-f", disk)
        try:
            wait_until(lambda: time.monotonic() - fsync_times[0] > 1.5, 20)
            stall_time = time.monotonic()
            is_stalled = wait_until(lambda: fsync_times[0] > stall_time, STALL_SECONDS) is None
            new_leaders = [
                node
                for node in cluster.servers
                if node != leader and cluster.get_status()["leader"] == int(node[-1])
            ]
            log_message(f"frozen={leader} is_stalled={is_stalled} new_leaders={new_leaders}")
            if is_stalled:
                print(cluster.run_admin("status", "--timeout", "5s")[1])
        finally:
            run_command("fsfreeze", "-u", disk)
        if is_stalled:
            break
    print("expected: with one hung disk among three servers, commits continue after at most a failover")
    print(
        "actual:   "
        + (
            f"no fsync returned for {STALL_SECONDS} s, until the disk was thawed"
            if is_stalled
            else f"commits continued in each of {ROUND_COUNT} rounds"
        )
    )
    return is_stalled


run_scenario(run_test)
