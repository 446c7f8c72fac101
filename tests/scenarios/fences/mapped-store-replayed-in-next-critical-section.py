"""An unlock does not write back stores through a mapping, so a replay applies them inside the next holder's critical section.

Two nodes increment a counter under flock. The first stores through a mapping, unlocks, and is then cut off for 15 s.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--pwrite]
  --control  the first node is not cut off
  --pwrite   the first node uses pwrite instead of the mapping
"""

import fcntl
import mmap
import multiprocessing
import os
import sys
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child

CUT_SECONDS = 15
COUNTER_BYTES = 8


def encode_counter(value: int) -> bytes:
    return b"%08d" % value


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    write_synced_file(second / "counter", encode_counter(0))
    write_synced_file(second / "lock", b"")
    has_unlocked, has_rejoined = multiprocessing.Event(), multiprocessing.Event()

    def increment_on_first_node() -> str:
        lock, counter = os.open(first / "lock", os.O_RDONLY), os.open(first / "counter", os.O_RDWR)
        mapping = mmap.mmap(counter, 0)
        fcntl.flock(lock, fcntl.LOCK_EX)
        value = encode_counter(int(mapping[:]) + 1)
        if "--pwrite" in sys.argv:
            os.pwrite(counter, value, 0)
        else:
            mapping[:] = value
        fcntl.flock(lock, fcntl.LOCK_UN)
        has_unlocked.set()
        has_rejoined.wait()
        try:
            mapping.flush()
            os.fsync(counter)
        except OSError as error:
            return str(error)
        return "success"

    get_sync_result = start_child(increment_on_first_node)
    require(has_unlocked.wait(60), "the first node did not unlock")
    if not is_control:
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS

    lock, counter = os.open(second / "lock", os.O_RDONLY), os.open(second / "counter", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    first_read = int(os.pread(counter, COUNTER_BYTES, 0))
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    has_rejoined.set()
    sync_result = get_sync_result()
    second_read = int(os.pread(counter, COUNTER_BYTES, 0))
    os.pwrite(counter, encode_counter(first_read + 1), 0)
    os.fsync(counter)
    fcntl.flock(lock, fcntl.LOCK_UN)

    final_value, refused_uids = int((second / "counter").read_bytes()), list_refused_uids(first)
    print(
        "expected: equal reads under the second node's lock, and final_value=2 unless the first node gets an error"
    )
    print(f"actual:   {first_read=}, {second_read=}, {final_value=}, {sync_result=}, {refused_uids=}")
    print(f"fence_count={cluster.count_fences('mount-0')}")
    return first_read != second_read or (final_value != 2 and sync_result == "success")


run_scenario(run_test, timeout=150)
