"""A store outage in which small packets still pass fences a healthy mount, which loses a write and its file lock.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The nodes use jumbo frames. store-0 is killed, and store-1 gets no packet of over 8,950 bytes from any node. With --control it gets no packet at all.
"""

import os

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.outages import run_outage
from fixture.processes import run_command

LEASE_SECONDS, OUTAGE_LEASES, OUTAGE_COUNT = 3, 4, 2


def run_test(binary, directory, is_control):
    settings = [f"lease={LEASE_SECONDS}s"]
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=settings, is_started=False)
    for node in cluster.addresses:
        run_command("ip", "link", "set", "dev", node, "mtu", 9000)
        run_command("ip", "-n", node, "link", "set", "dev", "eth0", "mtu", 9000)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    cluster.kill_nodes(["store-0"])
    launcher = cluster.build_launcher("store-1")

    def start_fault():
        rules = (
            "add table ip mtu\nadd chain ip mtu input { type filter hook input priority 0; }\n"
            f"add rule ip mtu input meta length > {0 if is_control else 8950} drop\n"
        )
        run_command(*launcher, "nft", "-f", "-", stdin_text=rules)
        (cluster.get_path("mount-0") / name / "output").write_bytes(os.urandom(50000))

    def end_fault():
        status = cluster.get_status()
        print(f"at the end of the outage: unwritable_groups={status['unwritable_groups']}")
        run_command(*launcher, "nft", "delete table ip mtu")

    print("expected: fsync='ok', is_lock_free=False, fence_count=0")
    for index in range(OUTAGE_COUNT):
        name = f"outage-{index}"
        if run_outage(cluster, name, start_fault, end_fault, OUTAGE_LEASES * LEASE_SECONDS):
            return True
    return False


run_scenario(run_test, timeout=100, uses_tmpfs=True)
