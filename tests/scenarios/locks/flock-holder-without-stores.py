"""A mount that is cut off from the stores is never fenced while others wait only for its file lock.

Usage: flock-holder-without-stores.py LOGMERGE_BINARY [--control]
A process on mount 0 locks, writes and syncs; one on mount 1 waits for the lock. With --control mount 1 also reads the file.
"""

import fcntl
import mmap
import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

OBSERVATION_SECONDS = 90
flags = mmap.mmap(-1, 16)
IS_HELD, IS_CUT_OFF, IS_ACQUIRED = range(3)


def update_under_lock(mount_point: Path) -> None:
    fcntl.flock(os.open(mount_point / "lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(mount_point / "data", os.O_WRONLY)
    flags[IS_HELD] = 1
    wait_until(lambda: flags[IS_CUT_OFF], 30)
    os.write(descriptor, b"new")
    os.fsync(descriptor)


def acquire_lock(mount_point: Path) -> None:
    fcntl.flock(os.open(mount_point / "lock", os.O_RDWR), fcntl.LOCK_EX)
    flags[IS_ACQUIRED] = 1


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    holder_mount, waiter_mount = cluster.get_mount_point(0), cluster.get_mount_point(1)
    for name in ("lock", "data"):
        (holder_mount / name).write_text("old")
    (waiter_mount / "lock").read_text()
    start_process(update_under_lock, holder_mount)
    require(wait_until(lambda: flags[IS_HELD], 30), "the lock was not acquired")
    start_process(acquire_lock, waiter_mount)
    time.sleep(3)
    cluster.block_traffic(["mount-0"], cluster.stores)
    flags[IS_CUT_OFF] = 1
    time.sleep(0.5)
    if is_control:
        start_process((waiter_mount / "data").read_text)
    duration = wait_until(lambda: flags[IS_ACQUIRED], OBSERVATION_SECONDS)
    status = cluster.get_status()
    print("expected: a wait for a client that is cut off from the stores lasts at most 1.9 leases (19 s)")
    print(
        "actual:   "
        + (
            f"flock returned after {duration} s"
            if duration is not None
            else f"flock was still blocked after {OBSERVATION_SECONDS} s"
        )
        + f"; healthy={status['healthy']}; blocking_clients={status['blocking_clients']}"
    )
    return duration is None


run_scenario(run_test)
