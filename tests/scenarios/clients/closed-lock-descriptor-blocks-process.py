"""After a fence, every change fails for a process that has passed its locked descriptor to a child and closed it.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the parent closes its descriptor after the fence instead of before it.
"""

import fcntl
import os
import subprocess
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "lock", b"")
    descriptor = os.open(local / "lock", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    subprocess.Popen(["sleep", "1000"], pass_fds=[descriptor])
    if not is_control:
        os.close(descriptor)
    cluster.block_traffic(cluster.servers, ["mount-0"])
    require(run_shell(f"flock {remote}/lock true")[0] == 0, "mount-1 did not get the lock")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"touch {local}/probe")[0] == 0, "mount-0 did not rejoin")
    if is_control:
        get_result(os.close, descriptor)
    results = []
    for index in range(3):
        results.append(get_result(write_synced_file, local / f"file-{index}", b"data"))
        results.append(get_result(os.mkdir, local / f"directory-{index}"))
        time.sleep(2)
    print(f"expected: every create and mkdir succeeds\nactual:   {results}")
    return set(results) != {"success"}


run_scenario(run_test, timeout=90)
