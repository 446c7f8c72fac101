"""After a mount has died, three others each reach a different server. All must keep working, under one leader.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The three append to one file. With --control no mount has died.
"""

import contextlib
import mmap
import os
import time

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.partial_partitions import count_terms, restrict_to_server
from fixture.processes import start_process

LEASE_SECONDS, DURATION_LEASES = 1.5, 26
append_counts = memoryview(mmap.mmap(-1, 3 * 8)).cast("q")


def append_repeatedly(path, index):
    while True:
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
            file.write(b"line\n")
            os.fsync(file.fileno())
            append_counts[index] += 1
        time.sleep(0.02)


def run_test(binary, directory, is_control):
    mount_count, settings = 3 if is_control else 4, [f"lease={int(LEASE_SECONDS * 1000)}ms"]
    cluster = NetworkCluster(binary, directory, mount_count=mount_count, settings=settings)
    for index in range(3):
        start_process(append_repeatedly, cluster.get_mount_point(index) / "log", index)
    time.sleep(2 * LEASE_SECONDS)
    term_count = count_terms(cluster)
    cluster.kill_nodes(cluster.mounts[3:])
    for mount, reachable_server in zip(cluster.mounts, cluster.servers, strict=False):
        restrict_to_server(cluster, mount, reachable_server)
    initial_counts = append_counts.tolist()
    time.sleep(DURATION_LEASES * LEASE_SECONDS)
    new_counts = [count - initial for count, initial in zip(append_counts, initial_counts, strict=True)]
    failover_count = count_terms(cluster) - term_count
    fence_count = sum(map(cluster.count_fences, cluster.mounts[:3]))
    print(f"expected: in {DURATION_LEASES} leases, no failover, no fence, and over 10 appends by each mount")
    print(f"actual:   {failover_count=} {fence_count=} {new_counts=}")
    return failover_count > 0 or fence_count > 0 or min(new_counts) <= 10


run_scenario(run_test, timeout=100, uses_tmpfs=True)
