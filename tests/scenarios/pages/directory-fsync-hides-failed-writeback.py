"""An `fsync` of a directory writes back a mapping's stores. It must not succeed if that writeback has discarded them.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the file system is not full
"""

import mmap
import os
from pathlib import Path

from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

OUTPUT_BYTES = 4 << 20


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=4s", "commit_interval=60s"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="64MiB", settings=settings)
    local, remote = cluster.mount_points
    descriptor = os.open(local / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, OUTPUT_BYTES)
    filler = os.open(local / "filler", os.O_WRONLY | os.O_CREAT)
    for length in () if is_control else (1 << 20, 4096):
        while get_result(os.write, filler, os.urandom(length)) == "success":
            pass
    os.fsync(filler)
    contents, mapping = os.urandom(OUTPUT_BYTES), mmap.mmap(descriptor, OUTPUT_BYTES)
    mapping[:] = contents
    result = get_result(os.fsync, os.open(local, os.O_RDONLY))
    has_output = (remote / "output").read_bytes() == contents
    print(f"expected: fsync fails, or the output is complete\nactual:   {result=} {has_output=}")
    return result == "success" and not has_output


run_scenario(run_test, timeout=150, uses_tmpfs=True)
