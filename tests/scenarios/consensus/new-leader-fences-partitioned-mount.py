"""A mount that nobody waits for is fenced by a new leader that only the other mount reaches.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control there is no partition.
"""

import os
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=1h"])
    path, leader = cluster.get_mount_point(0) / "file", cluster.get_leader()
    write_synced_file(path, b"")
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"result")
    if not is_control:
        cluster.block_traffic(["mount-0"], [server for server in cluster.servers if server != leader])
    cluster.stop_nodes(leader)
    cluster.start_nodes([leader])
    time.sleep(25)
    cluster.unblock_traffic()
    result = try_call(os.fsync, descriptor)
    fence_count = cluster.count_fences("mount-0")
    print(f"expected: result='ok' fence_count=0\nactual:   {result=} {fence_count=}")
    return (result, fence_count) != ("ok", 0)


run_scenario(run_test)
