"""Without any fault, the unmount of the last mount leaves a part of a large, closed, removed file (V6).

Usage: SCRIPT LOGMERGE_BINARY [--control]
The sparse file has as many chunks as a dense one of 49 GiB, so its deletion takes over a quarter of a lease.
The only mount closes it and is unmounted. With --control it stays mounted for 5 more leases.
"""

import os
import time

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

LEASE_SECONDS, CHUNK_COUNT, CHUNK_BYTES = 1, 400_000, 128 << 10


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )
    (mount_point,) = cluster.mount_points
    descriptor = os.open(mount_point / "temporary", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, CHUNK_COUNT * CHUNK_BYTES)
    for index in range(CHUNK_COUNT):
        os.pwrite(descriptor, b"x", index * CHUNK_BYTES)
    os.unlink(mount_point / "temporary")
    os.fsync(descriptor)
    os.close(descriptor)
    time.sleep(5 * LEASE_SECONDS * is_control)
    run_command("umount", "--no-canonicalize", "-i", mount_point)
    cluster.processes.pop("mount-0").wait(30)
    cluster.check_command("merge", "wait")
    output = cluster.run_admin("fsck")[1]
    print(f"expected: orphans=0\nactual:   {output}")
    return "orphans=0" not in output


run_scenario(run_test, uses_tmpfs=True)
