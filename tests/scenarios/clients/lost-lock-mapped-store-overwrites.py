"""A process that lost its lock overwrites the new holder's synced data through a mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control it uses pwrite.
"""

import fcntl
import mmap
import os

from fixture.files import get_result, read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until


def store_and_sync(mapping, data):
    """A writeback between the page fault and the store fails the handle. A pipe's read then gets EFAULT instead of SIGBUS."""
    read_end, write_end = os.pipe()
    os.write(write_end, data)
    os.readv(read_end, [mapping])
    mapping.flush()


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "lock", b"")
    write_synced_file(local / "data", b"000")
    fcntl.flock(os.open(local / "lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(local / "data", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    cluster.block_traffic(cluster.servers, ["mount-0"])
    fcntl.flock(os.open(remote / "lock", os.O_RDWR), fcntl.LOCK_EX)
    os.write(os.open(remote / "data", os.O_WRONLY | os.O_SYNC), b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    if is_control:
        result = get_result(os.pwrite, descriptor, b"OLD", 0)
    else:
        result = get_result(store_and_sync, mapping, b"OLD")
    contents = read_file(remote / "data")
    print(f"expected: an error, contents=b'NEW'\nactual:   result={result}, contents={contents}")
    return contents != b"NEW"


run_scenario(run_test, timeout=90)
