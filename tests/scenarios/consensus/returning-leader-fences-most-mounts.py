"""A server that two of three mounts cannot reach becomes the leader again. Neither may be fenced, and it must stay the leader.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--twice]
The servers are restarted until the first leader leads again, and mount-2 then reads a file that mount-0 has locked and written.
With --twice the first leader returns twice. With --control no packet is dropped.
"""

import sys
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.partial_partitions import has_loss_or_failover, open_locked_file, restart_until_leader


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, settings=["lease=5s"], store_capacity="1GiB")
    descriptor, leader = open_locked_file(cluster), cluster.get_leader()
    partitioned_mounts = [] if is_control else ["mount-0", "mount-1"]
    if has_loss_or_failover(cluster, descriptor, lambda: cluster.block_traffic(partitioned_mounts, [leader])):
        return True
    for _ in range(2 if "--twice" in sys.argv else 1):
        restart_until_leader(cluster, leader)
        if has_loss_or_failover(cluster, descriptor, lambda: None):
            return True
    return False


run_scenario(run_test, uses_tmpfs=True)
