"""A replay does not compare the result of F_GETLK, so it removes files while another node holds the lock that was tested.

A cleaner creates a marker, tests the job's lock, and removes the job's input only if that is free. A job takes the lock, and
uses the input only if there is no marker. The cleaner's node is cut off for 15 s just after its removal.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the job announces itself by a file, which the cleaner tests
"""

import fcntl
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    for name in ("lock", "input"):
        write_synced_file(first / name, b"synced data")

    def run_cleaner() -> None:
        descriptor = os.open(first / "lock", os.O_RDONLY)
        write_file(first / "cleaning")
        os.lockf(descriptor, os.F_TEST, 0)
        if not (is_control and (first / "running").exists()):
            os.unlink(first / "input")

    start_child(run_cleaner)()
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    descriptor = os.open(second / "lock", os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    if is_control:
        write_synced_file(second / "running", b"")
    has_marker = (second / "cleaning").exists()
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )

    has_input = (second / "input").exists()
    print("expected: the job, which holds the lock, has found the marker or still has its input")
    print(f"actual:   {has_marker=}, {has_input=}, refused_uids={list_refused_uids(first)}")
    return not (has_marker or has_input)


run_scenario(run_test, timeout=150)
