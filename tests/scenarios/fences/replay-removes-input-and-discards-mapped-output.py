"""A replay repeats the removal of an input, and then discards the earlier stores to its mapped output, which nobody has changed.

A worker stores a result through a mapping. Another process of that job removes the input, and polls the size of a queue file. The
node is cut off for 15 s. Another node writes the queue file, and reads the output.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the worker uses pwrite instead of the mapping
"""

import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    (first / "job").mkdir()
    write_synced_file(first / "queue", b"")
    write_synced_file(first / "job/input", b"result")
    write_synced_file(first / "job/output", b"------")
    has_stored = multiprocessing.Event()

    def run_worker() -> None:
        descriptor = os.open(first / "job/output", os.O_RDWR)
        mapping, contents = mmap.mmap(descriptor, 0), (first / "job/input").read_bytes()
        if is_control:
            os.pwrite(descriptor, contents, 0)
        else:
            mapping[:] = contents
        has_stored.set()
        time.sleep(1000)

    start_process(run_worker)
    require(has_stored.wait(60), "the worker did not store")
    os.unlink(first / "job/input")
    os.stat(first / "queue")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    write_synced_file(second / "queue", b"next task")
    (second / "job/output").read_bytes()
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )
    time.sleep(1)

    has_input, output = (second / "job/input").exists(), (second / "job/output").read_bytes()
    print("expected: the input exists, or the output has its contents")
    print(f"actual:   {has_input=}, {output=}, refused_uids={list_refused_uids(first)}")
    return not has_input and output != b"result"


run_scenario(run_test, timeout=150)
