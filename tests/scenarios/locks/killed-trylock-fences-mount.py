"""Killing a process during flock(LOCK_NB) deadlocks its mount's lock confirmations, and the healthy mount is fenced.

Usage: killed-trylock-fences-mount.py LOGMERGE_BINARY [--control] [--pause-leader]
A process on mount 0 holds a lock and writes a file. A process on mount 1 polls the lock. Further processes on mount 0
poll it and get SIGTERM. No fault is injected. With --control those processes exit by themselves instead.
With --pause-leader the leader pauses for 0.4 s around the signal, which widens the race.
"""

import fcntl
import mmap
import os
import signal
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process

MAX_EXPECTED_SECONDS = 5
results = memoryview(mmap.mmap(-1, 4096)).cast("q")
IS_LOCK_STOLEN, WRITE_COUNT, WRITE_ERRNO = range(3)


def poll_lock(path: Path, duration: float, interval: float) -> None:
    descriptor, deadline = os.open(path, os.O_RDWR), time.monotonic() + duration
    while time.monotonic() < deadline:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            results[IS_LOCK_STOLEN] = 1
            return
        except BlockingIOError:
            if interval:
                time.sleep(interval)


def hold_lock_and_write(mount_point: Path) -> None:
    fcntl.flock(os.open(mount_point / "job.lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(mount_point / "output", os.O_WRONLY | os.O_CREAT)
    try:
        while True:
            results[WRITE_COUNT] += os.write(descriptor, b"x")
            time.sleep(0.1)
    except OSError as error:
        results[WRITE_ERRNO] = error.errno
        time.sleep(300)


def measure_free_lock(path: Path) -> float:
    descriptor, start_time = os.open(path, os.O_RDWR), time.monotonic()
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)
    return time.monotonic() - start_time


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    mount_point, leader, has_pause = (
        cluster.get_mount_point(0),
        cluster.get_leader(),
        "--pause-leader" in sys.argv,
    )
    for name in ("job.lock", "unrelated.lock"):
        (mount_point / name).touch()
    start_process(hold_lock_and_write, mount_point)
    time.sleep(1)
    start_process(poll_lock, cluster.get_mount_point(1) / "job.lock", 300, 1)
    longest_duration, deadline, attempt_count = 0.0, time.monotonic() + (60 if is_control else 180), 0
    while longest_duration < MAX_EXPECTED_SECONDS and time.monotonic() < deadline:
        attempt_count += 1
        process_ids = [
            start_process(poll_lock, mount_point / "job.lock", 0.05 if is_control else 60, 0)
            for _ in range(4)
        ]
        time.sleep(0.03)
        if has_pause:
            cluster.signal_nodes([leader], signal.SIGSTOP)
            time.sleep(0.2)
        for process_id in [] if is_control else process_ids:
            os.kill(process_id, signal.SIGTERM)
        if has_pause:
            time.sleep(0.2)
            cluster.signal_nodes([leader], signal.SIGCONT)
        for process_id in process_ids:
            os.waitpid(process_id, 0)
        time.sleep(1 if has_pause else 0.01)
        longest_duration = max(longest_duration, measure_free_lock(mount_point / "unrelated.lock"))
    time.sleep(10 if longest_duration > MAX_EXPECTED_SECONDS else 0)
    write_count = results[WRITE_COUNT]
    lost_count = max(0, write_count - (cluster.get_mount_point(1) / "output").stat().st_size)
    print(
        "expected: flock(LOCK_NB) of a free file takes milliseconds, and the holder keeps its lock and its writes"
    )
    print(
        f"actual:   it took up to {longest_duration:.2f} s; fence_count={cluster.count_fences('mount-0')}; "
        f"mount 1 acquired the held lock={bool(results[IS_LOCK_STOLEN])}; lost_write_count={lost_count}; "
        f"write_errno={results[WRITE_ERRNO]} (attempt_count={attempt_count})"
    )
    return longest_duration > MAX_EXPECTED_SECONDS


run_scenario(run_test)
