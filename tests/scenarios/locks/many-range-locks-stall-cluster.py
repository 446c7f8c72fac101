"""One process with many byte-range locks blocks every client of the cluster after a leader change.

Usage: many-range-locks-stall-cluster.py LOGMERGE_BINARY [--control]
A process locks 170,000 adjacent bytes one at a time, which Linux stores as one lock. The leader then restarts with
SIGTERM. With --control the process locks the same range with one call.
"""

import fcntl
import mmap
import os
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

LOCK_COUNT = 170_000
OBSERVATION_SECONDS = 70
results = memoryview(mmap.mmap(-1, 4096)).cast("d")
LOCKED_BYTES, LONGEST_DURATION, CALL_START_TIME, ERROR_COUNT = range(4)


def lock_bytes(path: Path, length: int) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    for offset in range(0, LOCK_COUNT, length):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, length, offset)
        results[LOCKED_BYTES] = offset + length
    time.sleep(300)


def write_and_sync(path: Path) -> None:
    while True:
        results[CALL_START_TIME] = time.monotonic()
        try:
            with open(path, "wb", buffering=0) as file:
                file.write(b"x")
                os.fsync(file.fileno())
        except OSError:
            results[ERROR_COUNT] += 1
        results[LONGEST_DURATION] = max(
            results[LONGEST_DURATION], time.monotonic() - results[CALL_START_TIME]
        )
        time.sleep(0.1)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    start_process(lock_bytes, cluster.get_mount_point(0) / "records", LOCK_COUNT if is_control else 1)
    start_process(write_and_sync, cluster.get_mount_point(1) / "unrelated")
    wait_until(lambda: results[LOCKED_BYTES] == LOCK_COUNT, 190)
    require(results[LOCKED_BYTES] >= 120_000, "too few locks were acquired")
    log_message(f"locked_bytes={results[LOCKED_BYTES]:.0f}; longest fsync={results[LONGEST_DURATION]:.2f} s")
    leader = cluster.get_leader()
    cluster.kill_nodes([leader], signal.SIGTERM)
    cluster.start_nodes([leader])
    time.sleep(OBSERVATION_SECONDS)
    duration = max(results[LONGEST_DURATION], time.monotonic() - results[CALL_START_TIME])
    print("expected: a write and fsync on the other mount waits for at most a failover, about 2 s")
    print(
        f"actual:   the longest took {duration:.1f} s of the {OBSERVATION_SECONDS} s observed; "
        f"error_count={results[ERROR_COUNT]:.0f}; fence_counts={[cluster.count_fences(node) for node in cluster.mounts]}"
    )
    return duration > 5


run_scenario(run_test, timeout=295)
