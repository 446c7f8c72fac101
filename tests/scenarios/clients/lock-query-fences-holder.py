"""F_GETLK queries, for which nobody waits, get a lock's holder fenced during a partition from the stores.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Both mounts lose the stores for three leases. With --control nobody queries the lock.
"""

import fcntl
import os
import struct
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

LEASE_SECONDS = 4


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="256MiB", settings=[f"lease={LEASE_SECONDS}s"]
    )
    local, remote = cluster.mount_points
    for name in ("lock", "data"):
        write_synced_file(local / name, b"")
    query_descriptor = os.open(remote / "lock", os.O_RDWR)
    lock_descriptor, data_descriptor = (os.open(local / name, os.O_RDWR) for name in ("lock", "data"))
    fcntl.lockf(lock_descriptor, fcntl.LOCK_EX)
    time.sleep(2 * LEASE_SECONDS)
    os.write(data_descriptor, b"first ")
    os.fsync(data_descriptor)
    cluster.block_traffic(["mount-0", "mount-1"], cluster.stores)
    os.write(data_descriptor, b"second")
    for _ in range(3 * LEASE_SECONDS):
        if not is_control:
            fcntl.fcntl(query_descriptor, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        time.sleep(1)
    cluster.unblock_traffic()
    outcome = get_result(os.fsync, data_descriptor)
    contents = (remote / "data").read_bytes()
    print("expected: fsync success, contents=b'first second', fence_count=0")
    print(f"actual:   fsync {outcome}, contents={contents}, fence_count={cluster.count_fences('mount-0')}")
    return contents != b"first second" or cluster.count_fences("mount-0") > 0


run_scenario(run_test, timeout=90)
