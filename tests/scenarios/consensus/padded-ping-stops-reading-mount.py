"""A mount that only reads, and whose large outgoing packets are dropped, never reads again after the stores were silent once.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Packets of over 1,400 bytes from mount-1 to the stores are dropped. Its read requests are smaller, so it reads normally.
Then all its packets to the stores are dropped for one lease. --control omits that interruption.
"""

import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, run_shell

LEASE_SECONDS = 3


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )
    for name in ("first", "second"):
        write_synced_file(cluster.get_mount_point(0) / name, os.urandom(1 << 20))
    cluster.create_namespace("mount-1")
    rules = (
        "add table ip mtu\nadd chain ip mtu input { type filter hook input priority 0; }\n"
        f"add rule ip mtu input ip saddr {cluster.addresses['mount-1']} meta length > 1400 drop\n"
    )
    for store in cluster.stores:
        run_command(*cluster.build_launcher(store), "nft", "-f", "-", stdin_text=rules)
    cluster.start_and_mount("mount-1", options=["--read-only"])
    reader = cluster.get_mount_point(1)
    require(run_shell(f"cat {reader}/first > /dev/null", 10)[0] == 0, "the first read failed")
    log_message("the first read succeeded")
    if not is_control:
        cluster.block_traffic(["mount-1"], cluster.stores)
    time.sleep(2 * LEASE_SECONDS)
    cluster.unblock_traffic()
    time.sleep(LEASE_SECONDS)
    result = run_shell(f"cat {reader}/second > /dev/null", 6 * LEASE_SECONDS)
    print(*[line[:250] for line in cluster.read_log("mount-1").splitlines()[-3:]], sep="\n")
    print(
        f"expected: (0, '')\nactual:   {result} (124 is a timeout of 6 leases), healthy={cluster.get_status()['healthy']}"
    )
    return result[0] != 0


run_scenario(run_test, timeout=90, uses_tmpfs=True)
