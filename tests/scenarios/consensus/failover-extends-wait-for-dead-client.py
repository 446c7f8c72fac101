"""A leader change restarts the wait for a dead client. Usage: SCRIPT LOGMERGE_BINARY [--control] [--kill]

The leader gets SIGTERM, or with --kill SIGKILL. With --control it keeps running.
"""

import signal
import sys
import threading
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

LEASE_SECONDS = 10


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2)
    leader = cluster.get_leader()
    write_synced_file(cluster.get_mount_point(0) / "file", b"old")
    cluster.kill_nodes(["mount-0"])
    start_time = time.monotonic()
    if not is_control:
        signal_number = signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM
        threading.Timer(0.7 * LEASE_SECONDS, cluster.kill_nodes, [[leader], signal_number]).start()
    write_synced_file(cluster.get_mount_point(1) / "file", b"new")
    elapsed_seconds = time.monotonic() - start_time
    print(f"expected: the write waits 11 s at most\nactual:   {elapsed_seconds=:.1f}")
    return elapsed_seconds > 1.3 * LEASE_SECONDS


run_scenario(run_test)
