"""Dead clients are never fenced, and the leadership alternates without end, while two mounts reach different servers.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Of five mounts, two are killed, and two each reach only one follower. With --control none is killed.
"""

import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

LEASE_SECONDS, DURATION_LEASES = 1.5, 26


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=5, settings=[f"lease={int(LEASE_SECONDS * 1000)}ms"]
    )
    for index, mount_point in enumerate(cluster.mount_points):
        os.mkdir(mount_point / f"directory-{index}")
        write_synced_file(mount_point / f"directory-{index}" / "file", b"x")
    time.sleep(2 * LEASE_SECONDS)
    leader = cluster.get_leader()
    if not is_control:
        cluster.kill_nodes(["mount-3", "mount-4"])
    for mount, follower in zip(
        cluster.mounts[:2], [server for server in cluster.servers if server != leader], strict=True
    ):
        cluster.block_traffic([mount], [server for server in cluster.servers if server != follower])
    time.sleep(DURATION_LEASES * LEASE_SECONDS)
    transfer_count = sum(
        cluster.read_log(server).count("a client reaches another") for server in cluster.servers
    )
    fence_count = cluster.read_log(leader).count('"event":"fence"')
    print(f"expected: at most two transfers for each server in {DURATION_LEASES} leases")
    print(f"actual:   {transfer_count=} {fence_count=}")
    return transfer_count > 2 * len(cluster.servers)


run_scenario(run_test, timeout=100, uses_tmpfs=True)
