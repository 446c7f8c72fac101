"""Processes that take open file description locks stall every call of a mount for 2.5 s.

Usage: ofd-locks-stall-mount.py LOGMERGE_BINARY [--control]
No fault is injected. With --control the processes use flock.
"""

import fcntl
import mmap
import os
import random
import struct
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process

DURATION_SECONDS = 40
PROCESS_COUNT = 12
WRITE_LOCK = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
lock_counts = memoryview(mmap.mmap(-1, 4096)).cast("q")


def lock_files(mount_point: Path, index: int, is_control: bool) -> None:
    generator, deadline = random.Random(index), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        descriptor = os.open(f"{mount_point}/{generator.randrange(4)}.lock", os.O_RDWR)
        is_blocking = generator.random() < 0.5
        try:
            if is_control:
                fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
            else:
                fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW if is_blocking else fcntl.F_OFD_SETLK, WRITE_LOCK)
            lock_counts[index] += 1
        except BlockingIOError:
            pass
        os.close(descriptor)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    for index in range(4):
        (cluster.get_mount_point(0) / f"{index}.lock").touch()
    descriptor = os.open(cluster.get_mount_point(0) / "unrelated", os.O_WRONLY | os.O_CREAT)
    for index in range(PROCESS_COUNT):
        start_process(lock_files, cluster.get_mount_point(index % 2), index, is_control)
    durations, deadline = [], time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        os.pwrite(descriptor, b"x", 0)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.01)
    stalls = [round(duration, 2) for duration in durations if duration > 2]
    print("expected: a one-byte write to an unrelated file takes milliseconds")
    print(
        f"actual:   the longest took {max(durations):.2f} s; stalls={stalls} in {DURATION_SECONDS} s; "
        f"lock_count={sum(lock_counts)}; fence_count={sum(map(cluster.count_fences, cluster.mounts))}"
    )
    return bool(stalls)


run_scenario(run_test)
