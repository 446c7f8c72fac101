"""A fenced mount rejoins about half a lease late for each four stores that do not answer, although every placement group is writable.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The eight stores of one failure domain are stopped. With --control three of them are.
"""

import os
import signal
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import require, wait_until

LEASE_SECONDS, STORES_PER_DOMAIN = 6, 8


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(
        binary, directory, store_count=3 * STORES_PER_DOMAIN, settings=[f"lease={LEASE_SECONDS}s"]
    )
    header, *tables = cluster.config_path.read_text().split("[[stores]]")
    tables = [
        f'\nfailure_domain = "rack-{index // STORES_PER_DOMAIN}"{table}' for index, table in enumerate(tables)
    ]
    cluster.replace_config("[[stores]]".join([header, *tables]))
    cluster.start_nodes(cluster.servers + cluster.stores)
    cluster.wait_for_health()
    require(wait_until(lambda: cluster.get_status()["moving_groups"] == 0, 30), "groups are still moving")
    local, remote = cluster.start_mount(0), cluster.start_mount(1)
    write_synced_file(local / "file", b"synced")
    cluster.signal_nodes(cluster.stores[: 3 if is_control else STORES_PER_DOMAIN], signal.SIGSTOP)
    # The write waits for the fence.
    cluster.pause_mount(0, lambda: write_synced_file(remote / "file", b"remote"))
    start_time = time.monotonic()
    os.stat(local / "file")
    elapsed_seconds = time.monotonic() - start_time
    require(cluster.count_fences("mount-0") > 0, "mount-0 was not fenced")
    unwritable_groups = cluster.get_status()["unwritable_groups"]
    print(f"expected: the first call returns within {LEASE_SECONDS / 4} s")
    print(f"actual:   {elapsed_seconds=:.1f}, {unwritable_groups=}")
    return elapsed_seconds > LEASE_SECONDS / 4


run_scenario(run_test, timeout=100, uses_tmpfs=True)
