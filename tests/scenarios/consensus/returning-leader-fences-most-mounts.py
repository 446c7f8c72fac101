"""After one leadership transfer for most mounts, a restart of the new leader gets those mounts fenced.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--wait] [--twice]
mount-0 and mount-1 of three mounts cannot reach the first leader, which passes the leadership on. The other servers are then
restarted until the first one leads again. mount-2 reads a file that mount-0 is writing.
With --control the partition starts only when the leadership has left the first server, so no transfer precedes.
--wait keeps the partition for up to 40 leases, to measure how long the two mounts hang. With --twice the first server returns twice.
"""

import fcntl
import os
import sys
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

LEASE_SECONDS = 5


def restart_until_leader(cluster, first_leader, descriptor):
    for _ in range(30):
        leader = cluster.get_leader()
        if leader == first_leader:
            break
        os.write(descriptor, b"x")
        cluster.stop_nodes(leader)
        cluster.start_nodes([leader])
        log_message(f"restarted {leader}, leader={cluster.get_leader()}")
        if cluster.get_leader() != first_leader:
            time.sleep(LEASE_SECONDS / 4)
    require(cluster.get_leader() == first_leader, "the first leader does not lead")


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=3, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )
    path, first_leader = cluster.get_mount_point(0) / "file", cluster.get_leader()
    write_synced_file(path, b"")
    time.sleep(1.5 * LEASE_SECONDS)
    if is_control:
        cluster.stop_nodes(first_leader)
        cluster.start_nodes([first_leader])
    cluster.block_traffic(["mount-0", "mount-1"], [first_leader])
    require(wait_until(lambda: cluster.get_leader() != first_leader, 3 * LEASE_SECONDS), "no transfer")
    write_synced_file(path, b"")
    cluster.wait_for_health() if is_control else time.sleep(LEASE_SECONDS / 2)
    log_message(f"{first_leader=}, leader={cluster.get_leader()}")
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    require(cluster.count_fences("mount-0") == 0, "mount-0 was fenced early")
    if "--twice" in sys.argv:
        restart_until_leader(cluster, first_leader, descriptor)
        require(
            wait_until(lambda: cluster.get_leader() != first_leader, 3 * LEASE_SECONDS), "no second transfer"
        )
    restart_until_leader(cluster, first_leader, descriptor)
    start_process(read_file, cluster.get_mount_point(2) / "file")
    start_process(lambda: os.write(descriptor, b"y") and 0)
    timeout = (40 if "--wait" in sys.argv else 3) * LEASE_SECONDS
    log_message(
        f"transfer after {wait_until(lambda: cluster.get_leader() != first_leader, timeout, 0.3)} s ({timeout=})"
    )
    cluster.unblock_traffic()
    result = try_call(os.fsync, descriptor)
    print(
        *[
            line[:220]
            for line in cluster.read_log(first_leader).splitlines()
            if "stepping down" in line or "fenc" in line
        ],
        sep="\n",
    )
    print(
        f"expected: fsync='ok', fence_count=0\nactual:   fsync={result!r}, fence_count={cluster.count_fences('mount-0')}, contents={read_file(path)}"
    )
    return result != "ok"


run_scenario(run_test, timeout=290, uses_tmpfs=True)
