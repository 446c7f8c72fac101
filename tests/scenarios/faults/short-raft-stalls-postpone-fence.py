"""Raft stalls of 0.6 s, 5 s apart, postpone without limit the fence of a client that is cut off from the stores.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the followers are not paused.
"""

import os
import signal
import time

from fixture.files import write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process, wait_for_exit

STALL_SECONDS, INTERVAL_SECONDS, TIMEOUT_SECONDS, MAX_EXPECTED_SECONDS = 0.6, 5, 75, 30


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, store_capacity="256MiB", settings=["intent_record_limit=0"])
    mounts = cluster.mount_points
    for index in (0, 2):
        (mounts[index] / str(index)).mkdir()
        write_synced_file(mounts[index] / f"{index}/file", b"old")

    def commit_unrelated_file():
        descriptor = os.open(mounts[2] / "2/file", os.O_WRONLY)
        while True:
            os.pwrite(descriptor, b"new", 0)
            os.fsync(descriptor)
            time.sleep(0.05)

    start_process(commit_unrelated_file)
    time.sleep(1)
    leader = cluster.get_leader()
    followers = [node for node in cluster.servers if node != leader]
    write_synced_file(mounts[0] / "0/file", b"old")
    cluster.block_traffic(["mount-0"], cluster.stores)
    write_file(mounts[0] / "0/file", os.urandom(100_000))
    start_time, stall_count = time.monotonic(), 0
    reader = start_process(os.stat, mounts[1] / "0/file")
    while wait_for_exit(reader, INTERVAL_SECONDS) is None and time.monotonic() - start_time < TIMEOUT_SECONDS:
        if not is_control:
            cluster.signal_nodes(followers, signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            cluster.signal_nodes(followers, signal.SIGCONT)
            stall_count += 1
    seconds = time.monotonic() - start_time
    print("expected: stat returns within 1.9 leases (19 s) plus the stalls")
    print(
        f"actual:   stat_status={wait_for_exit(reader, 0)} after {seconds:.1f} s, "
        f"stalled_seconds={stall_count * STALL_SECONDS:.1f}, same_leader={cluster.get_leader() == leader}"
    )
    return seconds > MAX_EXPECTED_SECONDS


run_scenario(run_test, timeout=150)
