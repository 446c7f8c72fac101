"""Stores through a mapping of a sparse file exceed a quota by at most 64 MiB, and `msync` reports the rest.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the limit is larger than the file
"""

import mmap
import os
from pathlib import Path

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

LIMIT_BYTES, OVERDRAFT_BYTES, SIZE_BYTES, BLOCK_BYTES = 4 << 20, 64 << 20, 96 << 20, 4 << 20


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=1)
    project = cluster.mounts[0] / "project"
    project.mkdir()
    limit_bytes = 2 * SIZE_BYTES if is_control else LIMIT_BYTES
    cluster.check_command("quota", "set", "--path", project, "--bytes", limit_bytes)
    descriptor = os.open(project / "sparse", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, SIZE_BYTES)
    mapping = mmap.mmap(descriptor, SIZE_BYTES)
    for _ in range(SIZE_BYTES // BLOCK_BYTES):
        mapping.write(os.urandom(BLOCK_BYTES))
    result = try_call(mapping.flush)
    used_bytes = os.fstat(descriptor).st_blocks * 512
    expected_result = "ok" if is_control else "EDQUOT"
    print(f"expected: result={expected_result!r}, used_bytes <= {limit_bytes + OVERDRAFT_BYTES}")
    print(f"actual:   {result=}, {used_bytes=}")
    return result != expected_result or used_bytes > limit_bytes + OVERDRAFT_BYTES


run_scenario(run_test, uses_tmpfs=True)
