"""After a fence, new opens on the fenced mount read the discarded write from the page cache, without a time limit.

On mount 0 a reader has a file open. A writer overwrites it in place, the reader reads again, and both close.
A partition that started just before the write lasts until mount 0 is fenced, so the write is discarded.

Usage: lost_write_stays_cached.py LOGMERGE [--control] [--legacy-kernel]
  --control  the reader does not read again after the write
"""

import os
import time

from fixture.fences import evict_mount
from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster


def test_reopen(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    path = mounts[0] / "file"
    write_synced_file(path, b"committed".ljust(8192))
    reader = os.open(path, os.O_RDONLY)
    os.pread(reader, 8192, 0)
    writer = os.open(path, os.O_WRONLY)
    cluster.block_traffic(["mount-0"], cluster.nodes)
    os.pwrite(writer, b"discarded", 0)
    if not IS_CONTROL:
        assert os.pread(reader, 9, 0) == b"discarded"
    os.close(reader)
    os.close(writer)
    evict_mount(cluster, mounts[0])
    cluster.unblock_traffic()
    os.listdir(mounts[0])  # Returns when it has rejoined.
    descriptor = os.open(path, os.O_RDONLY)
    print("fsync results:", [get_result(os.fsync, descriptor) for _ in range(2)])
    os.close(descriptor)
    for delay in (0, 25):
        time.sleep(delay)
        contents = [(mount / "file").read_bytes()[:9] for mount in mounts]
        print(f"after {delay} s: {contents}")
    print("expected: mounts 0 and 1 both read b'committed'")
    print(f"actual: {contents}")
    return contents[0] != contents[1]


run_scenario(test_reopen, uses_tmpfs=True)
