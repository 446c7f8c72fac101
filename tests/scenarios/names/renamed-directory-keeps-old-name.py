"""Before Linux 6.14, the old name of a directory resolves after a listing has shown its new name.

Usage: SCRIPT LOGMERGE_BINARY [--control]
A revalidation there sends the name that the dentry has by then. With --control, nothing looks up the old name.
"""

import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_child

RENAME_COUNT = 100
READER_COUNT = 12


def count_old_names(parent: Path, listed_parent: Path, checks_old_name: bool) -> int:
    # On one core, the readers preempt each other between finding a dentry and revalidating it.
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    old_name_count = 0
    while (name := max(map(int, os.listdir(listed_parent)))) < RENAME_COUNT:
        if checks_old_name:
            old_name_count += os.path.exists(parent / str(name - 1))
        else:
            os.path.exists(parent / str(name))
    return old_name_count


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    parents = [mount / "parent" for mount in start_small_cluster(binary, directory).mounts]
    (parents[0] / "0").mkdir(parents=True)
    # The descriptor keeps the dentry in the kernel's cache.
    os.open(parents[1] / "0", os.O_RDONLY)

    def start_reader(index: int):
        checks_old_name = index % 3 != 0 and not is_control
        return start_child(lambda: count_old_names(parents[1], parents[1 + index % 2], checks_old_name))

    readers, start_time = list(map(start_reader, range(READER_COUNT))), time.monotonic()
    for name in range(RENAME_COUNT):
        # The readers' own mount makes every fourth rename.
        parent = parents[name % 4 == 3]
        os.rename(parent / str(name), parent / str(name + 1))
    old_name_count = sum(get_result() for get_result in readers)
    print(f"expected: no old name resolves in {RENAME_COUNT} renames")
    print(f"actual:   {old_name_count} did, in {time.monotonic() - start_time:.0f} s")
    return old_name_count > 0


run_scenario(run_test, uses_tmpfs=True)
