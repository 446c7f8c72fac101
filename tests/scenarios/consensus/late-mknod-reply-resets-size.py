"""A mknod whose caller runs late resets the kernel's size of the file, and discards stores through a mapping.

Usage: late-mknod-reply-resets-size.py LOGMERGE_BINARY [--control]
The caller of mknod has the policy SCHED_IDLE, on a core with three busy loops. --control writes only after mknod has returned.
"""

import mmap
import os
import random
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process

ROUND_COUNT, DURATION_SECONDS, DATA = 1000, 60, b"x" * 10_000
# The last round that has started, and the last whose mknod has returned.
rounds = memoryview(mmap.mmap(-1, 16)).cast("q")
CORE = random.choice(list(os.sched_getaffinity(0)))


def run_busy_loop() -> None:
    os.sched_setaffinity(0, {CORE})
    while rounds[0] < ROUND_COUNT:
        pass


def create_nodes(directory: Path) -> None:
    os.sched_setaffinity(0, {CORE})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    for index in range(ROUND_COUNT):
        while rounds[0] < index:
            time.sleep(0.0002)
        if rounds[0] == ROUND_COUNT:
            return
        os.mknod(directory / str(index))
        rounds[1] = index


def wait_for_mknod() -> None:
    while rounds[1] < rounds[0]:
        time.sleep(0.0005)


def send_file(descriptor: int) -> int:
    read_end, write_end = os.pipe()
    try:
        return os.sendfile(write_end, descriptor, 0, 2 * len(DATA))
    finally:
        os.close(read_end)
        os.close(write_end)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    mount_a, mount_b = cluster.get_mount_point(0), cluster.get_mount_point(1)
    for name in ("old", "new"):
        (mount_a / name).mkdir()
    rounds[0] = rounds[1] = -1
    for _ in range(3):
        start_process(run_busy_loop)
    start_process(create_nodes, mount_a / "old")
    end_time, late_count = time.monotonic() + DURATION_SECONDS, 0
    expected = {
        "sendfile on A": len(DATA),
        "sendfile on A after 3 s": len(DATA),
        "pread on B after msync": b"stored",
    }
    for index in range(ROUND_COUNT):
        rounds[0] = index
        if is_control:
            wait_for_mknod()
        while True:
            try:
                os.rename(mount_b / f"old/{index}", mount_b / f"new/{index}")
                break
            except FileNotFoundError:
                pass
        with open(mount_b / f"new/{index}", "r+b", buffering=0) as file:
            file.write(DATA)
        with (
            open(mount_a / f"new/{index}", "r+b", buffering=0) as file,
            mmap.mmap(file.fileno(), len(DATA)) as mapping,
        ):
            mapping[:6] = b"stored"
            late_count += rounds[1] < index
            wait_for_mknod()
            first_count = send_file(file.fileno())
            time.sleep(0 if first_count else 3)
            second_count = send_file(file.fileno())
            mapping.flush()
            os.fsync(file.fileno())
        actual = dict(zip(expected, (first_count, second_count, (mount_b / f"new/{index}").read_bytes()[:6])))
        if actual != expected or time.monotonic() > end_time:
            break
    rounds[0] = ROUND_COUNT
    print(f"round_count={index + 1} late_count={late_count}")
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test)
