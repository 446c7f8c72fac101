"""`stat` on one node returns a size; `open` and `sendfile` on the appending node then return fewer bytes.

Usage: sendfile-after-open-misses-append.py LOGMERGE_BINARY [--control] [--direct]
With --control the bytes are read with pread. With --direct the appender uses O_DIRECT, and `stat` runs on its node.
"""

import multiprocessing
import os
import sys
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster

DURATION_SECONDS = 25
IS_DIRECT = "--direct" in sys.argv


def append_bytes(path):
    while True:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC | os.O_DIRECT * IS_DIRECT)
        os.write(descriptor, b"x")
        os.close(descriptor)
        time.sleep(0.005)


def run_test(binary, directory, is_control):
    local_path, remote_path = [mount / "log" for mount in LocalCluster(binary, directory).mounts[:2]]
    local_path.write_bytes(b"x")
    multiprocessing.Process(target=append_bytes, args=(local_path,), daemon=True).start()
    output, end_time, call_count, short_count = (
        os.memfd_create("output"),
        time.monotonic() + DURATION_SECONDS,
        0,
        0,
    )
    while time.monotonic() < end_time:
        size = os.stat(local_path if IS_DIRECT else remote_path).st_size
        descriptor = os.open(local_path, os.O_RDONLY)
        os.lseek(output, 0, os.SEEK_SET)
        length = (
            len(os.pread(descriptor, size, 0)) if is_control else os.sendfile(output, descriptor, 0, size)
        )
        os.close(descriptor)
        call_count, short_count = call_count + 1, short_count + (length < size)
        time.sleep(0.001)
    print("expected: every byte that an earlier stat has counted")
    print(f"actual:   short_count={short_count} call_count={call_count}")
    return short_count > 0


run_scenario(run_test)
