"""On a full file system, `rm` fails with ENOSPC without a time limit while a process on its node stores through a mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The job updates a counter in an existing file once a second. With --control it uses pwrite instead of the mapping.
"""

import itertools
import mmap
import os
import time
from pathlib import Path

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, require, run_in_child, run_shell, start_process, wait_until

# This exceeds the minute for which a lost change may make other processes' removals fail.
RETRY_SECONDS = 80


def fill_file_system(path: Path) -> None:
    with open(path, "wb", buffering=0) as filler:
        offsets = itertools.count(0, 1 << 20)
        for length in (1 << 20, 1 << 16, 4096, 2000):
            while get_result(os.pwrite, filler.fileno(), os.urandom(length), next(offsets)) == "success":
                pass


def update_counter(path: Path, uses_mapping: bool) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    for count in itertools.count():
        if uses_mapping:
            mapping[:] = count.to_bytes(len(mapping), "little")
        else:
            get_result(os.pwrite, descriptor, count.to_bytes(len(mapping), "little"), 0)
        time.sleep(1)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    [root] = LocalCluster(binary, directory, "--workers=1", "--store-capacity=64MiB", mount_count=1).mounts
    write_synced_file(root / "counter", bytes(65536))
    require(run_in_child(lambda: fill_file_system(root / "filler"), 80) == 0, "the filler failed")
    start_process(update_counter, root / "counter", not is_control)
    time.sleep(8)
    results = []

    def try_remove_filler() -> bool:
        results.append(run_shell(f"rm {root}/filler"))
        return results[-1][0] == 0

    duration = wait_until(try_remove_filler, RETRY_SECONDS, 2)
    log_message(f"expected: rm frees the space\nactual:   attempt_count={len(results)}, last={results[-1]}")
    return duration is None


run_scenario(run_test, timeout=180)
