"""One user's busy mapping does not slow another user's file locks.

One user locks and unlocks an empty file in a loop. Another user keeps storing into an unrelated mapping of 4 MiB.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the mapping is on the other mount
"""

import fcntl
import mmap
import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_child

MAPPING_BYTES, MAX_SLOWDOWN = 4 << 20, 20


def measure_lock_rate(path: Path) -> float:
    descriptor, start_time, lock_count = os.open(path, os.O_RDWR | os.O_CREAT), time.monotonic(), 0
    while time.monotonic() < start_time + 2:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        lock_count += 1
    return lock_count / (time.monotonic() - start_time)


def store_pages(path: Path) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MAPPING_BYTES)
    mapping = mmap.mmap(descriptor, MAPPING_BYTES)
    while True:
        for offset in range(0, MAPPING_BYTES, mmap.PAGESIZE):
            mapping[offset] ^= 1
        time.sleep(0.005)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    first, second = NetworkCluster(binary, directory, mount_count=2).mount_points
    first.chmod(0o777)
    idle_rate = start_child(lambda: measure_lock_rate(first / "lock"), 1001)()
    start_child(lambda: store_pages((second if is_control else first) / "mapped"), 1002)
    time.sleep(1)
    rate = start_child(lambda: measure_lock_rate(first / "lock"), 1001)()
    print("expected: about as many locks per second beside the mapping")
    print(f"actual:   {idle_rate=:.0f}, {rate=:.0f}")
    return rate * MAX_SLOWDOWN < idle_rate


run_scenario(run_test, timeout=60, uses_tmpfs=True)
