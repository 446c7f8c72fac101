"""While any file is mapped for writing, an intent record that overlaps a commit makes the node's own writes count as another node's.

A process keeps an unrelated file mapped. Two processes append to one log, call fstat, and sync: one by fsync, and one by syncfs.
They stop, and the node is cut off for 15 s. A job replaces its output, and another node only lists that directory.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  intent_record_limit=0
"""

import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import check_result, libc, try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, start_process, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["intent_record_limit=0"] if is_control else []
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=settings)
    first, second = cluster.mount_points
    (first / "job").mkdir()
    write_synced_file(first / "unrelated", b"data")
    has_mapped, stop_event = multiprocessing.Event(), multiprocessing.Event()

    def keep_mapping() -> None:
        mapping = mmap.mmap(os.open(first / "unrelated", os.O_RDWR), 0)
        require(mapping[:] == b"data", "the mapping has other contents")
        has_mapped.set()
        time.sleep(1000)

    def append_to_log(name: str, sync) -> None:
        descriptor = os.open(first / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        while not stop_event.is_set():
            os.write(descriptor, b"x")
            os.fstat(descriptor)
            sync(descriptor)
            os.fstat(descriptor)

    def sync_file_system(descriptor: int) -> None:
        check_result(libc.syncfs(descriptor))
        time.sleep(0.02)

    def replace_output(contents: bytes) -> None:
        write_file(first / "job/temporary", contents)
        os.rename(first / "job/temporary", first / "job/output")

    start_process(keep_mapping)
    require(has_mapped.wait(60), "the file was not mapped")
    appenders = [
        start_child(lambda: append_to_log("shared.log", os.fsync)),
        start_child(lambda: append_to_log("shared.log", sync_file_system)),
    ]
    time.sleep(3)
    stop_event.set()
    for wait_for_appender in appenders:
        wait_for_appender()
    for _ in range(2):
        replace_output(b"before the cut")
    write_synced_file(first / "job/log", b"data")

    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    replace_output(b"during the cut")
    os.listdir(second / "job")
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )

    actual = (
        (second / "job/output").read_bytes(),
        list_refused_uids(first),
        try_call(os.mkdir, first / "next"),
    )
    expected = (b"during the cut", [], "ok")
    print(f"expected: (output, refused_uids, mkdir_result)={expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=90)
