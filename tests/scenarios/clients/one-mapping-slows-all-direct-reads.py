"""One idle mapping of another file slows every pread through an O_RDWR descriptor.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the other file is open but not mapped.
The scheduler can triple one median. The defect slowed every read, so each phase takes the lowest of several medians.
"""

import mmap
import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster

SERIES_COUNT = 20


def run_test(binary, directory, is_control):
    [root] = start_cluster(directory, 1)
    for name in ("data", "mapped"):
        write_synced_file(f"{root}/{name}", bytes(4096))
    descriptor, other_descriptor = (os.open(f"{root}/{name}", os.O_RDWR) for name in ("data", "mapped"))

    def measure_median_microseconds():
        durations = []
        for _ in range(1001):
            start_time = time.monotonic()
            os.pread(descriptor, 4096, 0)
            durations.append(time.monotonic() - start_time)
        return sorted(durations)[500] * 1e6

    def measure_lowest_median() -> float:
        medians = []
        for _ in range(SERIES_COUNT):
            medians.append(measure_median_microseconds())
            time.sleep(0.05)
        return min(medians)

    before = measure_lowest_median()
    if not is_control:
        mapping = mmap.mmap(other_descriptor, 4096)
        mapping.read_byte()
    after = measure_lowest_median()
    print(f"expected: a similar latency\nactual:   before={before:.1f} us, after={after:.1f} us")
    return after > 5 * before


run_scenario(run_test, timeout=90)
