"""Two of three mounts lose a new leader and both reach one follower, but the leader considers only the other, and fences one.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--stagger=LEASES]
One transfer uses the first leader's limit, and restarts return the leadership to it. mount-1 then loses that server and the
next one in cyclic order. --stagger leases later mount-0 loses only the leader. mount-2 reads a file that mount-0 has locked and written.
With --control mount-1 loses the leader and the previous server in cyclic order.
"""

import fcntl
import os
import sys
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

OPTIONS = dict(argument.split("=") for argument in sys.argv if "=" in argument)
LEASE_SECONDS, STAGGER_LEASES = 4, float(OPTIONS.get("--stagger", 0.15))


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB")
    path, first_leader = cluster.get_mount_point(0) / "file", cluster.get_leader()
    follower = cluster.servers[(cluster.servers.index(first_leader) + (2 if is_control else 1)) % 3]
    write_synced_file(path, b"")
    time.sleep(1.3 * LEASE_SECONDS)
    cluster.block_traffic(["mount-0"], [first_leader])
    require(wait_until(lambda: cluster.get_leader() != first_leader, 3 * LEASE_SECONDS), "no transfer")
    cluster.unblock_traffic()
    cluster.wait_for_health()
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    for _ in range(10):
        if (leader := cluster.get_leader()) == first_leader:
            break
        cluster.wait_for_health()
        cluster.stop_nodes(leader)
        cluster.start_nodes([leader])
    require(leader == first_leader and cluster.count_fences("mount-0") == 0, "no return, or an early fence")
    os.write(descriptor, b"y")
    os.fsync(descriptor)
    start_time = time.monotonic()
    cluster.block_traffic(["mount-1"], [first_leader, follower])
    time.sleep(max(0, start_time + STAGGER_LEASES * LEASE_SECONDS - time.monotonic()))
    os.write(descriptor, b"z")
    cluster.block_traffic(["mount-0"], [first_leader])
    get_contents = start_child(lambda: read_file(cluster.get_mount_point(2) / "file"))
    transfer_seconds = wait_until(lambda: cluster.get_leader() != first_leader, 4 * LEASE_SECONDS, 0.2)
    cluster.unblock_traffic()
    result, contents = try_call(os.fsync, descriptor), get_contents()
    print(
        f"expected: fsync='ok' contents=b'yz', and a transfer\nactual:   fsync={result!r} {contents=} {transfer_seconds=}"
    )
    return result != "ok"


run_scenario(run_test, timeout=70, uses_tmpfs=True)
