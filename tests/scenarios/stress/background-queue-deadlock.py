"""On mount A, one process stores through a mapping of a file and another prefetches random pages of it. Mount B reads
one byte of that file. Mount A deadlocks and is fenced, and both processes survive SIGKILL.

Usage: background-queue-deadlock.py LOGMERGE [--control]
  --control  the second process reads the random pages with pread, one at a time
"""

import mmap
import os
import random
import signal
import time

from fixture.isolation import IS_CONTROL, SETUP_FAILED, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import run_in_child, start_process, wait_for_exit

PAGE_BYTES, PAGE_COUNT, MODIFIED_PAGE_COUNT = 4096, 131072, 100
UNRELATED_BYTES = 4 << 20


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB")
    mount_a, mount_b = cluster.mounts
    with open(f"{mount_a}/database", "w") as file:
        file.truncate(PAGE_COUNT * PAGE_BYTES)
    with open(f"{mount_b}/unrelated", "w") as file:
        file.write("x" * UNRELATED_BYTES)

    def store_through_mapping():
        mapping = mmap.mmap(os.open(f"{mount_a}/database", os.O_RDWR), PAGE_COUNT * PAGE_BYTES)
        while True:
            mapping[random.randrange(MODIFIED_PAGE_COUNT) * PAGE_BYTES] = 1
            time.sleep(0.0001)

    def prefetch_pages():
        descriptor = os.open(f"{mount_a}/database", os.O_RDONLY)
        while True:
            offset = random.randrange(PAGE_COUNT) * PAGE_BYTES
            if IS_CONTROL:
                os.pread(descriptor, PAGE_BYTES, offset)
            else:
                os.posix_fadvise(descriptor, offset, PAGE_BYTES, os.POSIX_FADV_WILLNEED)

    def read_remotely():
        descriptor, end_time = os.open(f"{mount_b}/database", os.O_RDONLY), time.monotonic() + 15
        while time.monotonic() < end_time:
            os.pread(descriptor, 1, 0)
            time.sleep(0.5)

    pids = [start_process(store_through_mapping), start_process(prefetch_pages)]
    time.sleep(1)
    reader_pid = start_process(read_remotely)
    print(
        f"exit status of the reader on mount B (None: still running after 45 s): {wait_for_exit(reader_pid, 45)}"
    )
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    surviving_count = [wait_for_exit(pid, 10) for pid in pids].count(None)
    status = run_in_child(lambda: len(open(f"{mount_a}/unrelated").read()) != UNRELATED_BYTES, 30)
    fence_count = len(cluster.find_log_lines("client was fenced", node="mount-0"))
    print(f"healthy: {cluster.get_status().get('healthy')}")
    print("expected: on mount A: 0 fences; 0 processes survive SIGKILL; a read of an unrelated file returns")
    print(
        f"actual:   on mount A: {fence_count} fences; {surviving_count} processes survive SIGKILL; "
        f"a read of an unrelated file {'still waits after 30 s' if status is None else 'returns'}"
    )
    return 1 if status is None or surviving_count else 0 if status == 0 else SETUP_FAILED


run_scenario(main)
