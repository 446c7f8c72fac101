"""With one store down, a mount that cannot reach one other store keeps its file lock without a deadline.

Usage: SCRIPT LOGMERGE_BINARY [--control]
store-0 is killed, and mount-0 is cut off from store-1. A process on it locks, writes and syncs; one on mount-1 waits for the lock.
With --control store-0 runs, and mount-0 is cut off from it too, so that mount-0 reaches the same single store.
"""

import fcntl
import mmap
import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_in_child, start_process, wait_until

LEASE_SECONDS, OBSERVATION_LEASES = 3, 12
flags = mmap.mmap(-1, 16)
IS_HELD, IS_CUT_OFF, IS_ACQUIRED = range(3)


def update_under_lock(mount_point):
    fcntl.flock(os.open(mount_point / "lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(mount_point / "data", os.O_WRONLY)
    flags[IS_HELD] = 1
    wait_until(lambda: flags[IS_CUT_OFF], 30)
    try:
        os.write(descriptor, b"new")
        os.fsync(descriptor)
    except OSError:
        pass


def acquire_lock(mount_point):
    fcntl.flock(os.open(mount_point / "lock", os.O_RDWR), fcntl.LOCK_EX)
    flags[IS_ACQUIRED] = 1


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"])
    holder_mount, waiter_mount = cluster.mount_points
    for name in ("lock", "data"):
        write_synced_file(holder_mount / name, b"old")
    (waiter_mount / "other").mkdir()
    if not is_control:
        cluster.kill_nodes(["store-0"])
    (waiter_mount / "lock").read_text()
    start_process(update_under_lock, holder_mount)
    require(wait_until(lambda: flags[IS_HELD], 30), "the lock was not acquired")
    start_process(acquire_lock, waiter_mount)
    time.sleep(1.5 * LEASE_SECONDS)
    cluster.block_traffic(["mount-0"], ["store-0", "store-1"])
    flags[IS_CUT_OFF] = 1
    wait_seconds = wait_until(lambda: flags[IS_ACQUIRED], OBSERVATION_LEASES * LEASE_SECONDS)
    status = cluster.get_status()
    require(
        run_in_child(lambda: write_synced_file(waiter_mount / "other/file", b"new"), 10) == 0,
        "mount-1 cannot commit",
    )
    print(f"expected: flock returns within about 1.9 leases ({1.9 * LEASE_SECONDS:.1f} s)")
    print(
        f"actual:   {wait_seconds=} (None: blocked after {OBSERVATION_LEASES} leases), "
        f"unwritable_groups={status['unwritable_groups']}, blocking_clients={status['blocking_clients']}"
    )
    return wait_seconds is None


run_scenario(run_test, timeout=100, uses_tmpfs=True)
