"""An unlock whose reply is lost counts as a lost lock, so the replay drops the uid's changes although no other node took that lock.

The replies to a node are dropped for 15 s. One process unlocks a private lock file, and another one of that uid then writes an output.
Another node only lists the output directory, which fences the first.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the lock is held until after the cut
"""

import fcntl
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    (first / "job").mkdir()
    write_synced_file(first / "private.lock", b"")
    write_synced_file(first / "job/first-output", b"data")
    has_locked, may_unlock = multiprocessing.Event(), multiprocessing.Event()

    def hold_lock() -> str:
        descriptor = os.open(first / "private.lock", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        has_locked.set()
        may_unlock.wait()
        return try_call(fcntl.flock, descriptor, fcntl.LOCK_UN)

    get_unlock_result = start_child(hold_lock)
    require(has_locked.wait(60), "the lock was not granted")
    cluster.block_traffic(cluster.servers + cluster.stores, ["mount-0"], one_way=True)
    end_time = time.monotonic() + CUT_SECONDS
    if not is_control:
        may_unlock.set()
    time.sleep(0.5)
    write_file(first / "job/second-output", b"data")
    require(time.monotonic() < end_time - 10, "the write waited for the cluster")
    os.listdir(second / "job")
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )
    may_unlock.set()

    actual = (get_unlock_result(), sorted(os.listdir(second / "job")), list_refused_uids(first))
    expected = ("ok", ["first-output", "second-output"], [])
    print(f"expected: (unlock_result, names, refused_uids)={expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=150)
