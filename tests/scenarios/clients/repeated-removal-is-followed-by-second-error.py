"""A process that has repeated the removal which reported its loss gets a second error from its next rename.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control it calls fsync before the rename.
"""

import os

from fixture.files import get_result, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until


def run_test(binary, directory, is_control):
    settings = ["lease=3s", "commit_interval=1h"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=settings)
    local, remote = cluster.mount_points
    for name in ("removed", "renamed"):
        write_synced_file(local / name, b"data")
    write_file(local / "lost")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    require(not (remote / "lost").exists(), "the change was not lost")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 60), "mount-0 was not fenced")
    results = [get_result(os.unlink, local / "removed") for _ in range(2)]
    if is_control:
        get_result(os.fsync, os.open(local, os.O_RDONLY))
    results.append(get_result(os.rename, local / "renamed", local / "output"))
    expected = ["EIO", "success", "success"]
    print(f"expected: unlink, unlink, rename = {expected}\nactual:   {results}")
    return results != expected


run_scenario(run_test, timeout=90)
