"""A mount whose large packets do not reach the stores rejoins after each fence, and blocks the other mounts again.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The fault is an MTU mismatch: packets over 1,400 bytes from one mount to the stores are dropped. With --control all its packets to them are.
"""

import os
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, start_process

LEASE_SECONDS, DURATION_SECONDS = 3, 30
MAX_WAIT_LEASES = float(os.environ.get("SCENARIO_MAX_WAIT_LEASES", "inf"))


def write_range(path, offset):
    descriptor = os.open(path, os.O_RDWR)
    try:
        os.pwrite(descriptor, os.urandom(20000), offset)
    finally:
        os.close(descriptor)


def write_repeatedly(path):
    while True:
        try_call(write_range, path, 0)
        time.sleep(0.05)


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"])
    faulty_path, healthy_path = [mount / "file" for mount in cluster.mount_points]
    write_synced_file(faulty_path, os.urandom(1 << 18))
    addresses = ",".join(cluster.addresses[store] for store in cluster.stores)
    rule = f"ip daddr {{ {addresses} }} ip length > {1 if is_control else 1400} drop"
    table = f"table ip mtu {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    run_command(*cluster.build_launcher("mount-0"), "nft", table)
    start_process(write_repeatedly, faulty_path)
    waits, end_time = [], time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < end_time:
        write_range(healthy_path, 100000)
        if (seconds := time.monotonic() - start_time) > LEASE_SECONDS / 2:
            waits.append(round(seconds / LEASE_SECONDS, 1))
        time.sleep(0.05)
    print("expected: the healthy mount waits at most 1.9 leases, once")
    print(f"actual:   waits_in_leases={waits} fence_count={cluster.count_fences('mount-0')}")
    return len(waits) > 1 or any(wait > MAX_WAIT_LEASES for wait in waits)


run_scenario(run_test)
