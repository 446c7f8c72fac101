"""A read through `O_RDWR` returns one write of many pages and chunks, on the writer's node and on another.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--split-writes]
--split-writes makes two calls of each write, and so shows that the check can fail. --control has no second writer.
"""

import os
import sys
import time
from functools import partial
from pathlib import Path

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import require, start_child

FILE_BYTES = 300 << 10
WRITE_BYTES = FILE_BYTES // 2 if "--split-writes" in sys.argv else FILE_BYTES
DURATION_SECONDS = 15


def write_repeatedly(path: Path, value: int) -> None:
    descriptor, deadline = os.open(path, os.O_WRONLY), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        value = (value + 2) % 256
        for offset in range(0, FILE_BYTES, WRITE_BYTES):
            assert os.pwrite(descriptor, bytes([value]) * WRITE_BYTES, offset) == WRITE_BYTES


def count_reads(path: Path) -> tuple[int, int]:
    """Returns the number of torn reads, and of distinct values."""
    descriptor, deadline = os.open(path, os.O_RDWR), time.monotonic() + DURATION_SECONDS
    torn_count, values = 0, set()
    while time.monotonic() < deadline:
        data = os.pread(descriptor, FILE_BYTES, 0)
        torn_count += data != data[:1] * FILE_BYTES
        values.add(data[:1])
    return torn_count, len(values)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    paths = [Path(root) / "file" for root in start_cluster(directory)]
    write_file(paths[0], bytes(FILE_BYTES))
    writer_paths = paths[:1] if is_control else paths
    writers = [start_child(partial(write_repeatedly, path, index)) for index, path in enumerate(writer_paths)]
    readers = [start_child(partial(count_reads, path)) for path in paths]
    torn_counts, value_counts = zip(*[get_result() for get_result in readers], strict=True)
    for get_result in writers:
        get_result()
    print(f"expected: no torn read\nactual:   {torn_counts=}, {value_counts=}")
    require(min(value_counts) > 1, "a reader saw no write")
    return any(torn_counts)


run_scenario(run_test, timeout=90, uses_tmpfs=True)
