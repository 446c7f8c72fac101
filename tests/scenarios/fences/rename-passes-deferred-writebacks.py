"""After a fence, a rename waits for the writebacks of the pages that were modified before it, so no commit has the name without the data.

A job fills a mapping, and renames its file during a cut. It then syncs another file, and its mount is killed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the node is not cut off
"""

import mmap
import multiprocessing
import os
import signal
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process

FILE_BYTES = 128 << 20


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=4s", "commit_interval=60s"])
    first, second = cluster.mount_points
    write_synced_file(first / "other", b"")
    has_stored, may_rename, has_synced = (multiprocessing.Event() for _ in range(3))

    def run_job() -> None:
        descriptor, other = (
            os.open(first / "temporary", os.O_RDWR | os.O_CREAT),
            os.open(first / "other", os.O_WRONLY),
        )
        os.ftruncate(descriptor, FILE_BYTES)
        os.fsync(descriptor)
        mapping = mmap.mmap(descriptor, 0)
        mapping[:] = b"x" * FILE_BYTES
        has_stored.set()
        may_rename.wait()
        os.rename(first / "temporary", first / "output")
        os.fsync(other)
        os.kill(cluster.processes["mount-0"].pid, signal.SIGKILL)
        has_synced.set()

    start_process(run_job)
    require(has_stored.wait(120), "the job did not store")
    if not is_control:
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
        os.stat(second / "temporary")
        may_rename.set()
        cluster.unblock_traffic()
    may_rename.set()
    require(has_synced.wait(120), "the job did not sync")
    stored_bytes = (second / "output").read_bytes().count(b"x")
    print(f"expected: stored_bytes={FILE_BYTES}\nactual:   {stored_bytes=}")
    return stored_bytes != FILE_BYTES


run_scenario(run_test, timeout=300)
