"""`clients evict` does not free the file locks of a running mount, which reclaims them when it rejoins.

A hung job holds flock. The operator evicts its node. Another node then tries the lock, as a periodic `flock -n` does.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the node is cut off, so it does not rejoin
"""

import fcntl
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import find_client_id
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    client_id = find_client_id(cluster, first)
    write_synced_file(second / "lock", b"")
    has_locked = multiprocessing.Event()

    def hold_lock() -> None:
        fcntl.flock(os.open(first / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        has_locked.set()
        time.sleep(1000)

    start_process(hold_lock)
    require(has_locked.wait(60), "the lock was not granted")
    if is_control:
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    print(cluster.check_command("clients", "evict", client_id))
    time.sleep(15)

    lock_result = try_call(fcntl.flock, os.open(second / "lock", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    print(
        f"expected: lock_result='ok'\nactual:   {lock_result=}, fence_count={cluster.count_fences('mount-0')}"
    )
    return lock_result != "ok"


run_scenario(run_test, timeout=150)
