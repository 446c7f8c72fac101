"""A read that needs a new thread in the mount waits while none can be created, and does not fail.

Another node's write makes the size of an open file unbounded, and the mount restores it from a new thread.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the cgroup has no limit
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fixture.cgroups import create_pids_cgroup, limit_threads
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

LIMIT_SECONDS = 2


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2)
    first, second = cluster.mounts
    write_synced_file(first / "file", b"old")
    descriptor = os.open(first / "file", os.O_RDONLY)
    assert os.pread(descriptor, 100, 0) == b"old"
    write_synced_file(second / "file", b"longer")
    with limit_threads(cgroup, cluster.get_pid("mount-0"), is_enforced=not is_control):
        read = ThreadPoolExecutor().submit(try_call, os.pread, descriptor, 100, 0)
        time.sleep(LIMIT_SECONDS)
    contents = read.result(30)
    print(f"expected: contents=b'longer'\nactual:   {contents=}")
    return contents != b"longer"


with create_pids_cgroup() as cgroup:
    run_scenario(run_test, timeout=90, uses_tmpfs=True)
