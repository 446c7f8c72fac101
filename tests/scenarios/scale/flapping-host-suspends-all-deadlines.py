"""While one host with two mounts stalls now and then, a client without stores is never fenced, and its waiters hang.

mount-0 has an uncommitted write and cannot reach the stores. mount-1 reads that file. mount-2 and mount-3 use no file, and are paused
for 0.7 leases in every 2 leases. Neither loses its lease.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  only mount-2 is paused
"""

import signal
import time
from pathlib import Path

from fixture.files import write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process, wait_for_exit

LEASE_SECONDS, MAX_WAIT_LEASES = 2, 12


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=4, settings=[f"lease={LEASE_SECONDS}s"])
    first, second = cluster.mount_points[:2]
    paused_nodes = ["mount-2"] if is_control else ["mount-2", "mount-3"]
    for _ in range(2):
        write_synced_file(first / "file", b"old")
    cluster.block_traffic(["mount-0"], cluster.stores)
    write_file(first / "file", b"new")
    start_time, reader_id, exit_status = time.monotonic(), start_process((second / "file").read_bytes), None
    while exit_status is None and time.monotonic() < start_time + MAX_WAIT_LEASES * LEASE_SECONDS:
        cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
        time.sleep(0.7 * LEASE_SECONDS)
        cluster.signal_nodes(paused_nodes, signal.SIGCONT)
        exit_status = wait_for_exit(reader_id, 1.3 * LEASE_SECONDS)
    wait_leases = (time.monotonic() - start_time) / LEASE_SECONDS
    print("expected: the read returns after about 1.9 leases")
    print(f"actual:   has_returned={exit_status is not None}, {wait_leases=:.1f}")
    return exit_status is None


run_scenario(run_test, timeout=60)
