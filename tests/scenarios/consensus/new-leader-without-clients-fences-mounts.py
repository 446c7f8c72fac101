"""A server that no client reaches fences every mount if it becomes the leader. Usage: SCRIPT LOGMERGE_BINARY [--control]

The mounts are cut off from one follower. The leader is restarted with SIGTERM, and passes its role to that follower.
With --control the mounts are cut off from the same server two leases after it has become the leader.
"""

import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.outages import run_outage
from fixture.processes import require

LEASE_SECONDS = 10


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    leader = cluster.get_leader()
    successor = cluster.servers[(cluster.servers.index(leader) + 1) % len(cluster.servers)]

    def start_fault() -> None:
        if not is_control:
            cluster.block_traffic(cluster.mounts, [successor])
        # If a transfer is lost, the third server may win the election.
        current_leader = leader
        for _ in range(6):
            cluster.stop_nodes(current_leader)
            cluster.start_nodes([current_leader])
            if (current_leader := cluster.get_leader()) == successor:
                break
            cluster.wait_for_health()
        require(current_leader == successor, f"successor={successor} is not the leader")
        if is_control:
            time.sleep(2 * LEASE_SECONDS)
            cluster.block_traffic(cluster.mounts, [successor])

    has_loss = run_outage(cluster, "job", start_fault, cluster.unblock_traffic, 2.5 * LEASE_SECONDS)
    for line in cluster.read_log(successor).splitlines():
        if any(text in line for text in ("became the leader", "fencing a client", "stepping down")):
            print(line[:170])
    fence_counts = [cluster.count_fences(mount) for mount in cluster.mounts]
    print("expected: no mount is fenced")
    print(f"actual: {has_loss=}, {fence_counts=}")
    return any(fence_counts)


run_scenario(main)
