"""A write gets ENOSPC although only a closed, removed file fills the file system, while idle mounts cannot reach the stores.

Usage: SCRIPT LOGMERGE_BINARY [--control]
mount-1 removes a file that mount-0 has open. The idle mounts then lose the stores but keep renewing, and mount-0 closes the file.
2 leases later mount-1 writes a file of the same size. With --control the idle mounts lose the servers too.
"""

import os
import time

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message

LEASE_SECONDS, IDLE_COUNT, FILE_MIB = 3, 20, 140


def write_file(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(FILE_MIB):
        os.write(descriptor, os.urandom(1 << 20))
    os.fsync(descriptor)
    os.close(descriptor)


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary,
        directory,
        mount_count=2,
        settings=[f"lease={LEASE_SECONDS}s"],
        store_capacity="256MiB",
    )
    opener, writer = cluster.mount_points
    write_file(writer / "old")
    descriptor = os.open(opener / "old", os.O_RDONLY)
    os.unlink(writer / "old")
    os.fsync(os.open(writer, os.O_RDONLY))
    # The sweeps go by client id, so these mounts have consecutive turns, which start within half a lease.
    idle_mounts = [f"mount-{2 + index}" for index in range(IDLE_COUNT)]
    cluster.start_and_mount(*idle_mounts)
    cluster.block_traffic(cluster.stores + cluster.servers * is_control, idle_mounts, one_way=True)
    if is_control:
        cluster.block_traffic(idle_mounts, cluster.servers, one_way=True)
    time.sleep(LEASE_SECONDS / 2)
    os.close(descriptor)
    time.sleep(2 * LEASE_SECONDS)
    result = try_call(write_file, writer / "new")
    log_message(f"expected: write='ok'; actual: write={result!r} space={cluster.get_status()['space']}")
    return result != "ok"


run_scenario(run_test, timeout=80, uses_tmpfs=True)
