"""A second fence while the stores from before the first are still being written back discards them, although the file is unchanged.

A job modifies a mapping of 128 MiB during a cut of 15 s. The node is cut off again directly after its replay. Another node only reads.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the second cut starts 10 s after the replay
"""

import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import read_file, try_call
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

CUT_SECONDS = 15
FILE_BYTES = 128 << 20


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    has_mapped, may_store, has_rejoined = (multiprocessing.Event() for _ in range(3))

    def run_job() -> str:
        descriptor = os.open(first / "output", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_BYTES)
        os.fsync(descriptor)
        mapping = mmap.mmap(descriptor, 0)
        require(mapping[:].count(0) == FILE_BYTES, "the mapping has other contents")
        has_mapped.set()
        may_store.wait()
        mapping[:] = b"x" * FILE_BYTES
        has_rejoined.wait()
        return try_call(mapping.flush)

    get_sync_result = start_child(run_job)
    require(has_mapped.wait(60), "the file was not mapped")
    for cut_number in (1, 2):
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
        end_time = time.monotonic() + CUT_SECONDS
        may_store.set()
        read_file(second / "output")
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.unblock_traffic()
        require(
            wait_until(
                lambda: cluster.read_log("mount-0").count("replay finished") >= cut_number, 60, interval=0.002
            ),
            "mount-0 did not rejoin",
        )
        time.sleep(10 if is_control and cut_number == 1 else 0)
    has_rejoined.set()

    actual = (get_sync_result(), (second / "output").read_bytes().count(b"x"), list_refused_uids(first))
    print(f"expected: (sync_result, stored_bytes, refused_uids)={('ok', FILE_BYTES, [])}\nactual:   {actual}")
    return actual != ("ok", FILE_BYTES, [])


run_scenario(run_test, timeout=150)
