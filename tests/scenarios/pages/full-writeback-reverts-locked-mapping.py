"""On a full file system, a store through a mapping reverts under a file lock, and only msync and close would report that.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the file system is not full.
"""

import fcntl
import mmap
import os
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_in_child

MAPPING_BYTES = 4 << 20
REVERTED_STATUS = 10


def store_and_load(path):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"x" * MAPPING_BYTES
    # This exceeds the interval of the periodic writeback.
    time.sleep(8)
    reverted_bytes, unlock_result = mapping[:].count(b"o"), get_result(fcntl.lockf, descriptor, fcntl.LOCK_UN)
    print(f"actual:   {reverted_bytes=}, {unlock_result=}")
    return REVERTED_STATUS if reverted_bytes and unlock_result == "success" else 0


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, store_capacity="64MiB", settings=["lease=4s"])
    root = cluster.get_mount_point(0)
    write_synced_file(root / "mapped", b"o" * MAPPING_BYTES)
    filler = os.open(root / "filler", os.O_WRONLY | os.O_CREAT)
    for length in () if is_control else (1 << 20, 4096):
        while get_result(os.write, filler, os.urandom(length)) == "success":
            pass
    os.fsync(filler)
    print("expected: reverted_bytes=0, an error or SIGBUS")
    exit_status = run_in_child(lambda: store_and_load(root / "mapped"), 60)
    require(exit_status, "the writer did not exit")
    return exit_status == REVERTED_STATUS


run_scenario(run_test, timeout=120)
