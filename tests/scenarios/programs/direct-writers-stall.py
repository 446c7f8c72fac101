"""With `O_DIRECT` writers on two nodes, a hand-over of the file's lock often takes an eighth of a lease (1.25 s).

Usage: direct-writers-stall.py BINARY [--control]
No fault is injected. The control omits `O_DIRECT`.
"""

import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

RUN_SECONDS = 20


def write_blocks(path: Path, offset: int) -> list[float]:
    """Return the duration of each `lseek` and `pwrite` pair."""
    descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_DIRECT))
    block, durations, deadline = mmap.mmap(-1, 4096), [], time.monotonic() + RUN_SECONDS
    while (start_time := time.monotonic()) < deadline:
        os.pwrite(descriptor, block, os.lseek(descriptor, 0, os.SEEK_END) + offset)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.002)
    return durations


def main(binary, work_directory, is_control):
    mounts = start_small_cluster(binary, work_directory, 2).mounts
    (mounts[0] / "shared").touch()
    with multiprocessing.Pool(2) as pool:
        durations = sum(
            pool.starmap(
                write_blocks, [(mount / "shared", index * 4096) for index, mount in enumerate(mounts)]
            ),
            [],
        )
    stall_count = sum(duration > 1.2 for duration in durations)
    print("expected: a busy holder adds at most 0.2 s")
    print(
        f"actual: {stall_count} of {len(durations)} writes took over 1.2 s; the slowest took {max(durations):.2f} s"
    )
    return int(stall_count >= 3)


run_scenario(main)
