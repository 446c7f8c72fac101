"""syncfs must commit a store through a mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the program calls msync instead.
"""

import mmap
import os

from fixture.files import check_result, libc, read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=1h"])
    local, remote = cluster.mount_points
    write_synced_file(local / "file", b"old")
    descriptor = os.open(local / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"new"
    if is_control:
        mapping.flush()
    else:
        check_result(libc.syncfs(descriptor))
    cluster.kill_nodes(["mount-0"])
    contents = read_file(remote / "file")
    print(f"expected: contents=b'new'\nactual:   {contents=}")
    return contents != b"new"


run_scenario(run_test, timeout=90)
