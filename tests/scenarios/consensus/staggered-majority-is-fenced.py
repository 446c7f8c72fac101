"""Two of three mounts lose the leader, one after the other. Neither may be fenced, and the leader must stay.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--tie]
mount-0 first loses that server alone. The network is repaired, and restarts return the leadership to it. Both mounts then lose it.
Each time, mount-2 reads a file that mount-0 has locked and written. With --tie, mount-1 comes first, and also loses the next
server in cyclic order. With --control no packet is dropped.
"""

import sys
import threading
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.partial_partitions import has_loss_or_failover, open_locked_file, restart_until_leader

LEASE_SECONDS = 4


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB")
    descriptor, leader = open_locked_file(cluster), cluster.get_leader()

    def block_servers(mount: str, servers: list[str]) -> None:
        cluster.block_traffic([mount], [] if is_control else servers)

    if has_loss_or_failover(cluster, descriptor, lambda: block_servers("mount-0", [leader])):
        return True
    cluster.unblock_traffic()
    restart_until_leader(cluster, leader)

    def block_both_mounts() -> None:
        if "--tie" in sys.argv:
            block_servers("mount-1", [leader, cluster.servers[(cluster.servers.index(leader) + 1) % 3]])
            time.sleep(0.15 * LEASE_SECONDS)
        else:
            threading.Timer(0.25 * LEASE_SECONDS, block_servers, ("mount-1", [leader])).start()
        block_servers("mount-0", [leader])

    return has_loss_or_failover(cluster, descriptor, block_both_mounts)


run_scenario(run_test, timeout=120, uses_tmpfs=True)
