"""After a fence and `resume`, a read-only descriptor that holds no lock does not make new O_RDWR descriptors fail.

A reader takes and releases a shared lock, and stays open. A writer's store through a mapping is lost in an eviction. It exits.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the reader never takes the lock
"""

import fcntl
import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import evict_first_mount, list_refused_uids, resume_mount
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_process, wait_for_exit


def read_as_writer(path: Path) -> bytes:
    with open(path, "r+b", buffering=0) as file:
        return file.read(3)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2, settings=["commit_interval=60s"])
    path = cluster.mounts[0] / "counter"
    write_synced_file(path, b"old".ljust(4096))
    has_reader, has_store, stops_reader, stops_writer = (multiprocessing.Event() for _ in range(4))

    def hold_reader() -> None:
        with open(path, "rb") as file:
            if not is_control:
                fcntl.flock(file, fcntl.LOCK_SH)
                fcntl.flock(file, fcntl.LOCK_UN)
            has_reader.set()
            stops_reader.wait()

    def store_value() -> None:
        descriptor = os.open(path, os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping = mmap.mmap(descriptor, 0)
        mapping[:3] = b"new"
        has_store.set()
        stops_writer.wait()
        os._exit(0)

    reader_id = start_process(hold_reader)
    require(has_reader.wait(10), "the reader did not start")
    writer_id = start_process(store_value)
    require(has_store.wait(10), "the writer did not start")
    evict_first_mount(cluster)
    stops_writer.set()
    wait_for_exit(writer_id, 10)
    time.sleep(1)
    resume_mount(cluster.mounts[0])
    refused_uids = list_refused_uids(cluster.mounts[0])
    result = try_call(read_as_writer, path)
    stops_reader.set()
    wait_for_exit(reader_id, 10)
    time.sleep(0.5)
    result_after_close = try_call(read_as_writer, path)
    print(f"expected: result=b'old'\nactual:   {result=}, {refused_uids=}, {result_after_close=}")
    return result != b"old"


run_scenario(run_test, timeout=60, uses_tmpfs=True)
