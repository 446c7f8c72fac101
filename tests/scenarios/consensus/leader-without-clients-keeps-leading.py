"""A leader that no client can reach directly must not block or fence the mounts.

Usage: leader-without-clients-keeps-leading.py LOGMERGE_BINARY [--control]
The links between the leader and both mounts are cut. With --control, its links to the followers are cut too.
"""

import errno
import mmap
import os
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

OBSERVATION_SECONDS = 195  # Above the 18 leases after which a silent client is fenced.
results = memoryview(mmap.mmap(-1, 4096)).cast("q")
IS_OPEN, IS_CUT, FSYNC_RESULT = 0, 2, 4


def write_and_sync(mount_point: Path, index: int) -> None:
    descriptor = os.open(mount_point / f"file-{index}", os.O_CREAT | os.O_WRONLY)
    os.pwrite(descriptor, b"old", 0)
    os.fsync(descriptor)
    results[IS_OPEN + index] = 1
    wait_until(lambda: results[IS_CUT], 60, 0.01)
    try:
        os.pwrite(descriptor, b"new", 0)
        os.fsync(descriptor)
        results[FSYNC_RESULT + index] = -1
    except OSError as error:
        results[FSYNC_RESULT + index] = error.errno


def list_fsync_results() -> list[str]:
    return [{0: "blocked", -1: "ok", **errno.errorcode}[results[FSYNC_RESULT + index]] for index in range(2)]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    leader = cluster.get_leader()
    for index in range(2):
        start_process(write_and_sync, cluster.get_mount_point(index), index)
        require(wait_until(lambda: results[IS_OPEN + index], 30), "the first fsync did not return")
    cluster.block_traffic([leader], cluster.mounts + (cluster.servers if is_control else []))
    results[IS_CUT] = 1
    duration = wait_until(lambda: "blocked" not in list_fsync_results(), OBSERVATION_SECONDS)
    status = cluster.get_status()
    log_message(f"old leader={leader} leader=server-{status['leader']} healthy={status['healthy']}")
    cluster.unblock_traffic()
    wait_until(lambda: "blocked" not in list_fsync_results(), 30)
    contents = [(cluster.get_mount_point(0) / f"file-{index}").read_bytes() for index in range(2)]
    print("expected: the mounts reach two of three servers and every store, so fsync succeeds")
    print(
        "actual:   "
        + (
            f"fsync returned after {duration} s"
            if duration is not None
            else f"fsync was blocked for {OBSERVATION_SECONDS} s, until the links were restored"
        )
        + f"; results={list_fsync_results()} contents={contents}"
    )
    return duration is None


run_scenario(run_test)
