"""Once another node has taken a file lock, the stores before its last unlock survive their node's crash.

The first node stores through a mapping under a lock, and unlocks. The second takes that lock, and reads the file only after the first has crashed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the first node calls msync
"""

import fcntl
import mmap
import os
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, settings=["commit_interval=60s"])
    first, second = cluster.mounts
    for name in ("lock", "data"):
        write_synced_file(first / name, b"old")
    first_lock, second_lock = (os.open(mount / "lock", os.O_RDWR) for mount in (first, second))
    mapping = mmap.mmap(os.open(first / "data", os.O_RDWR), 3)
    require(mapping[:] == b"old", "the mapping has wrong contents")
    fcntl.lockf(first_lock, fcntl.LOCK_EX)
    mapping[:] = b"new"
    if is_control:
        mapping.flush()
    fcntl.lockf(first_lock, fcntl.LOCK_UN)
    fcntl.lockf(second_lock, fcntl.LOCK_EX)
    cluster.crash_mount("mount-0")
    actual = (second / "data").read_bytes()
    print(f"expected: {b'new'!r}\nactual:   {actual!r}")
    return actual != b"new"


run_scenario(run_test, timeout=90)
