"""A cached read returns no zeros while an append on its node overlaps another node's truncation.

Each file has one page. The append takes its offset before the truncation, so its reply raises the kernel's size past the true one.
--control omits the truncations.
"""

import os
import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_child

FILE_COUNT, READER_COUNT, DURATION, PAGE_BYTES = 4, 3, 20, 4096


def repeat_call(call: Callable[[], object], max_pause: float, end_time: float) -> int:
    """Returns the number of results that contain a zero."""
    generator, zero_count = random.Random(os.getpid()), 0
    while time.monotonic() < end_time:
        result = call()
        zero_count += isinstance(result, bytes) and 0 in result
        time.sleep(generator.uniform(0, max_pause))
    return zero_count


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    # A late thread must run within an eighth of the lease, also on a loaded host.
    first, second = start_small_cluster(binary, directory, mount_count=2, settings=["lease=200s"]).mounts
    calls: list[tuple[Callable[[], object], float]] = []
    for name in map(str, range(FILE_COUNT)):
        (first / name).write_bytes(b"a" * 10)
        # It uses the page cache only if it is opened before the appender.
        time.sleep(0.1)
        reader = os.open(first / name, os.O_RDONLY)
        appender, truncator = (
            os.open(first / name, os.O_WRONLY | os.O_APPEND),
            os.open(second / name, os.O_WRONLY),
        )
        calls += [(partial(os.pread, reader, PAGE_BYTES, 0), 0.002)] * READER_COUNT
        calls.append((partial(os.write, appender, b"b" * 20), 0.002))
        if not is_control:
            calls.append((partial(os.ftruncate, truncator, 10), 0.02))
    end_time = time.monotonic() + DURATION
    children = [start_child(partial(repeat_call, *call, end_time)) for call in calls]
    zero_count = sum(get_result() for get_result in children)
    print(f"expected: no read returns a zero\nactual: {zero_count} reads did")
    return zero_count > 0


run_scenario(run_test, timeout=150, uses_tmpfs=True)
