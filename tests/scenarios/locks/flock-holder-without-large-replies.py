"""A mount that gets no large packet from the stores keeps its file lock without a deadline, while it waits for a read.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--both-directions]
Packets of over 1,400 bytes from the stores to mount-0 are dropped. A process on it has a lock and reads a file; one on mount-1
waits for the lock. With --control all their packets to it are dropped. --both-directions also drops its large packets to them.
"""

import fcntl
import mmap
import os
import sys
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, start_process, wait_until

LEASE_SECONDS, OBSERVATION_LEASES = (
    int(os.environ.get("LEASE_SECONDS", 3)),
    int(os.environ.get("OBSERVATION_LEASES", 10)),
)
flags = mmap.mmap(-1, 16)
IS_HELD, IS_CUT_OFF, IS_ACQUIRED, HAS_READ = range(4)


def read_under_lock(mount_point):
    fcntl.flock(os.open(mount_point / "lock", os.O_RDONLY), fcntl.LOCK_SH)
    flags[IS_HELD] = 1
    wait_until(lambda: flags[IS_CUT_OFF], 30)
    try_call(read_file, mount_point / "data")
    flags[HAS_READ] = 1


def acquire_lock(mount_point):
    fcntl.flock(os.open(mount_point / "lock", os.O_RDWR), fcntl.LOCK_EX)
    flags[IS_ACQUIRED] = 1


def drop_packets(cluster, sources, destination, max_bytes):
    addresses = ", ".join(cluster.addresses[source] for source in sources)
    rules = (
        "add table ip mtu\nadd chain ip mtu input { type filter hook input priority 0; }\n"
        f"add rule ip mtu input ip saddr {{ {addresses} }} meta length > {max_bytes} drop\n"
    )
    run_command(*cluster.build_launcher(destination), "nft", "-f", "-", stdin_text=rules)


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )
    holder_mount, waiter_mount = cluster.mount_points
    write_synced_file(waiter_mount / "lock", b"")
    write_synced_file(waiter_mount / "data", os.urandom(1 << 20))
    start_process(read_under_lock, holder_mount)
    require(wait_until(lambda: flags[IS_HELD], 30), "the lock was not acquired")
    start_process(acquire_lock, waiter_mount)
    time.sleep(1)
    drop_packets(cluster, cluster.stores, "mount-0", 0 if is_control else 1400)
    if "--both-directions" in sys.argv:
        for store in cluster.stores:
            drop_packets(cluster, ["mount-0"], store, 1400)
    flags[IS_CUT_OFF] = 1
    wait_seconds = wait_until(lambda: flags[IS_ACQUIRED], OBSERVATION_LEASES * LEASE_SECONDS)
    status = cluster.get_status()
    print(f"expected: flock returns within about 1.9 leases ({1.9 * LEASE_SECONDS:.1f} s)")
    print(
        f"actual:   {wait_seconds=} (None: blocked after {OBSERVATION_LEASES} leases), has_read={flags[HAS_READ]}, "
        f"healthy={status['healthy']}, blocking_clients={status['blocking_clients']}"
    )
    return wait_seconds is None


run_scenario(run_test, timeout=150, uses_tmpfs=True)
