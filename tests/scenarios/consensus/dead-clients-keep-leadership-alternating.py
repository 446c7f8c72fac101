"""Dead clients must be fenced, and the leader must stay, while two mounts reach different servers.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Of five mounts, two are killed, and two each reach only one follower. With --control none is killed.
"""

import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.partial_partitions import count_terms, restrict_to_server

LEASE_SECONDS, DURATION_LEASES = 1.5, 26


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=5, settings=[f"lease={int(LEASE_SECONDS * 1000)}ms"]
    )
    for index, mount_point in enumerate(cluster.mount_points):
        os.mkdir(mount_point / f"directory-{index}")
        write_synced_file(mount_point / f"directory-{index}" / "file", b"x")
    time.sleep(2 * LEASE_SECONDS)
    leader, term_count = cluster.get_leader(), count_terms(cluster)
    if not is_control:
        cluster.kill_nodes(["mount-3", "mount-4"])
    for mount, follower in zip(
        cluster.mounts[:2], [server for server in cluster.servers if server != leader], strict=True
    ):
        restrict_to_server(cluster, mount, follower)
    time.sleep(DURATION_LEASES * LEASE_SECONDS)
    failover_count, client_count = count_terms(cluster) - term_count, cluster.get_status()["clients"]
    fence_count, expected_count = sum(map(cluster.count_fences, cluster.mounts[:3])), 5 if is_control else 3
    print(
        f"expected: in {DURATION_LEASES} leases, no failover, no fence of a running mount, client_count={expected_count}"
    )
    print(f"actual:   {failover_count=} {fence_count=} {client_count=}")
    return (failover_count, fence_count, client_count) != (0, 0, expected_count)


run_scenario(run_test, timeout=100, uses_tmpfs=True)
