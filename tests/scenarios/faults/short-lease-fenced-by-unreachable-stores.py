"""Stores that report but accept no connection must not get a mount with a quarter of the servers' lease fenced.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control every node has a lease of 10 s.
"""

from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.outages import run_outage
from fixture.processes import run_command

RULES = """add table ip faults
add chain ip faults drops { type filter hook input priority 0; }
add rule ip faults drops ip daddr { 127.0.2.1, 127.0.2.2 } tcp dport 7401 drop
"""


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=10s" if is_control else "lease=40s"])
    cluster.start_and_mount(*cluster.servers, *cluster.stores)
    cluster.start_and_mount("mount-0", "mount-1", options=["--set", "lease=10s"])
    cluster.wait_for_health()
    print("expected: fsync='ok' contents=b'result\\n' is_lock_free=False fence_count=0")
    return run_outage(
        cluster,
        "job",
        lambda: run_command("nft", "-f", "-", stdin_text=RULES),
        lambda: run_command("nft", "delete table ip faults"),
        25,
    )


run_scenario(run_test)
