"""While any file is mapped for writing, a second cut soon after a replay drops changes, although no other node has changed anything.

A process keeps an unrelated file mapped, and never stores to it. The node is cut off for 15 s twice, with a gap of about 1 s. In each
cut a job replaces its output, and another node only lists that directory.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  no file is mapped
"""

import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    (first / "job").mkdir()
    write_synced_file(first / "unrelated", b"data")
    has_mapped = multiprocessing.Event()

    def keep_mapping() -> None:
        mapping = mmap.mmap(os.open(first / "unrelated", os.O_RDWR), 0)
        require(mapping[:] == b"data", "the mapping has other contents")
        has_mapped.set()
        time.sleep(1000)

    if not is_control:
        start_process(keep_mapping)
        require(has_mapped.wait(60), "the file was not mapped")

    def replace_output(contents: bytes) -> None:
        write_file(first / "job/temporary", contents)
        os.rename(first / "job/temporary", first / "job/output")

    for cut_number in (1, 2):
        replace_output(b"before the cut")
        write_synced_file(first / "job/log", b"data")
        os.stat(first / "job/log")
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
        end_time = time.monotonic() + CUT_SECONDS
        replace_output(b"cut %d" % cut_number)
        require(time.monotonic() < end_time - 10, "the write waited for the cluster")
        os.listdir(second / "job")
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.unblock_traffic()
        require(
            wait_until(lambda: cluster.read_log("mount-0").count("replay finished") == cut_number, 60),
            "mount-0 did not rejoin",
        )
        time.sleep(0.5)

    actual = (
        (second / "job/output").read_bytes(),
        list_refused_uids(first),
        try_call(os.mkdir, first / "next"),
    )
    print(f"expected: (output, refused_uids, mkdir_result)={(b'cut 2', [], 'ok')}\nactual:   {actual}")
    return actual != (b"cut 2", [], "ok")


run_scenario(run_test, timeout=150)
