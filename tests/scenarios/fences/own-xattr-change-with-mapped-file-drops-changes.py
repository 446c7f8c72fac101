"""While any file is mapped for writing, a node's own change of an xattr that it has listed counts as another node's change.

A process keeps an unrelated file mapped, and never stores to it. A job lists the xattrs of a file, removes that file, and syncs. Its node
is then cut off for 15 s, and the job replaces its output. Another node only lists that directory.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the job does not list the xattrs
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

    def replace_output(contents: bytes) -> None:
        write_file(first / "job/temporary", contents)
        os.rename(first / "job/temporary", first / "job/output")

    start_process(keep_mapping)
    require(has_mapped.wait(60), "the file was not mapped")
    write_file(first / "job/tagged")
    os.setxattr(first / "job/tagged", "user.checksum", b"1")
    write_synced_file(first / "job/log", b"data")
    if not is_control:
        os.listxattr(first / "job/tagged")
    os.unlink(first / "job/tagged")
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


run_scenario(run_test, timeout=120)
