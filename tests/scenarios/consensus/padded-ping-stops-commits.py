"""With one store down, a mount that gets no large packet from a second one commits until its first timeout, and then never again.

Usage: SCRIPT LOGMERGE_BINARY [--control]
store-0 is killed. Packets of over 1,400 bytes from store-1 to mount-0 are dropped, which affects no write. store-1 then pauses
for two leases. --control omits the pause.
"""

import os
import signal
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, run_in_child

LEASE_SECONDS = 3


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )

    def commit_file(name):
        return run_in_child(
            lambda: write_synced_file(cluster.get_mount_point(0) / name, os.urandom(50000)), 6 * LEASE_SECONDS
        )

    require(commit_file("first") == 0, "the first commit failed")
    cluster.kill_nodes(["store-0"])
    rules = (
        "add table ip mtu\nadd chain ip mtu input { type filter hook input priority 0; }\n"
        f"add rule ip mtu input ip saddr {cluster.addresses['store-1']} meta length > 1400 drop\n"
    )
    run_command(*cluster.build_launcher("mount-0"), "nft", "-f", "-", stdin_text=rules)
    require(commit_file("second") == 0, "the commit during the fault failed")
    if not is_control:
        cluster.signal_nodes(["store-1"], signal.SIGSTOP)
    time.sleep(2 * LEASE_SECONDS)
    cluster.signal_nodes(["store-1"], signal.SIGCONT)
    time.sleep(LEASE_SECONDS)
    exit_status = commit_file("third")
    log_message(f"expected: exit_status=0\nactual:   {exit_status=} (None: blocked after 6 leases)")
    return exit_status != 0


run_scenario(run_test, timeout=80, uses_tmpfs=True)
