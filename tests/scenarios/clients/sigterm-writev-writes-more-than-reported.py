"""A writev that meets the mount's SIGTERM returns a short count, although all of its data is committed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control writes the same bytes in 250 buffers, which the kernel does not split.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_child

FILE_COUNT, RECORD_BYTES = 8, 8000


def write_until_error(path: Path, buffer_count: int) -> int:
    descriptor, written_bytes = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC), 0
    with contextlib.suppress(OSError):
        while True:
            written_bytes += os.writev(descriptor, [b"r" * (RECORD_BYTES // buffer_count)] * buffer_count)
    return written_bytes


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2)
    local, remote = cluster.mounts
    buffer_count = 250 if is_control else 1000
    writers = [
        start_child(lambda: write_until_error(local / str(index), buffer_count))
        for index in range(FILE_COUNT)
    ]
    time.sleep(2)
    os.kill(cluster.get_pid("mount-0"), signal.SIGTERM)
    counts = [get_result() for get_result in writers]
    excess = [(remote / str(index)).stat().st_size - count for index, count in enumerate(counts)]
    print(f"expected: each size is the sum of the returned counts\nactual:   excess_bytes={excess}")
    return any(excess_bytes % RECORD_BYTES for excess_bytes in excess)


run_scenario(run_test, timeout=90)
