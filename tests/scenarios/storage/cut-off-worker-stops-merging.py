"""With library clients, one dedicated worker that cannot reach the stores stops merging, and then every change.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control that worker is killed instead, and the servers' workers merge.
"""

import time

from fixture.isolation import get_example_path, run_scenario
from fixture.library_client import LibraryClient
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command

LEASE_SECONDS = 2


def run_test(binary, directory, is_control):
    settings = [
        f"lease={LEASE_SECONDS}s",
        "merge_interval=1s",
        "backlog_soft_trees=4",
        "backlog_hard_trees=8",
    ]
    cluster = NetworkCluster(binary, directory, mount_count=0, settings=settings)
    run_command("ip", "addr", "add", "192.168.77.250/24", "dev", "switch")
    cluster.start_nodes(["worker-0"])
    client = LibraryClient(get_example_path("library_driver"), cluster)
    require(
        client.run_command("write first x 10") == client.run_command("commit") == "ok",
        "the first write failed",
    )
    cluster.check_command("merge", "wait", "--timeout", "20s")
    if is_control:
        cluster.kill_nodes(["worker-0"])
    else:
        cluster.block_traffic(["worker-0"], cluster.stores)
    for index in range(10):
        client.run_command(f"write file-{index} x 10")
        client.run_command("commit")
        cluster.check_command("merge", "finalize")
    start_time = time.monotonic()
    exit_status, _ = cluster.run_admin("merge", "wait", "--timeout", f"{20 * LEASE_SECONDS}s")
    result, status = client.run_command("write last x 10"), cluster.get_status()
    print("expected: merge wait succeeds after about three leases, and a write succeeds")
    print(
        f"actual:   exit_status={exit_status} after {time.monotonic() - start_time:.0f} s, write: {result}, "
        f"backlog_trees={status['backlog']['trees']}, healthy={status['healthy']}, problems={status['problems']}"
    )
    return exit_status != 0


run_scenario(run_test)
