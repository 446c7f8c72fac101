"""On a full file system, `rm` fails with ENOSPC even after `logmerge resume`, while a process on its node stores through a mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The job updates a counter in an existing file once a second. With --control it uses pwrite instead of the mapping.
"""

import itertools
import mmap
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids, resume_mount
from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, require, run_in_child, run_shell, start_process, wait_until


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
    require(is_control or wait_until(lambda: list_refused_uids(root) == [0], 30), "root was not refused")
    resume_mount(root)
    # Several further writebacks fail meanwhile.
    time.sleep(6)
    result = run_shell(f"rm {root}/filler")
    log_message(f"expected: rm frees the space\nactual:   {result=}")
    return result[0] != 0


run_scenario(run_test, timeout=180)
