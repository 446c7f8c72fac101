"""A process that closed a duplicate of its flock descriptor loses the lock in a fence, and overwrites the next holder's data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the process writes its id through the locking descriptor instead of a duplicate.
"""

import fcntl
import os
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "lock", b"")
    write_synced_file(local / "data", b"initial")
    descriptor = os.open(local / "lock", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with open(descriptor if is_control else os.dup(descriptor), "w", closefd=not is_control) as lock_file:
        print(os.getpid(), file=lock_file)
    os.fsync(descriptor)
    require(run_shell(f"flock -n {remote}/lock true")[0] == 1, "the lock is not held")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    update = f"flock {remote}/lock sh -c 'printf node-1 > {remote}/data && sync {remote}/data'"
    require(run_shell(update)[0] == 0, "mount-1 did not get the lock")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"touch {local}/probe")[0] == 0, "mount-0 did not rejoin")
    time.sleep(1)
    outcome = get_result(write_synced_file, local / "data", b"node-0")
    contents = (remote / "data").read_bytes()
    print(f"expected: EIO, contents=b'node-1'\nactual:   {outcome}, contents={contents}")
    return contents != b"node-1"


run_scenario(run_test, timeout=90)
