"""While one store's port is blocked, a lock holder without stores is never fenced. Usage: SCRIPT LOGMERGE_BINARY [--control]

A firewall rule drops the packets to the port of store 2, which still reports to the leader. Mount 0 holds a `flock`, is cut off
from all stores and waits in `fsync`. Mount 1 waits for the lock. With --control store 2 is killed instead.
"""

import fcntl
import os
import threading
import time
from pathlib import Path

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, wait_until

LEASE_SECONDS = 3


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"])
    write_synced_file(cluster.get_mount_point(0) / "lock", b"")
    holder, waiter = (os.open(path / "lock", os.O_RDONLY) for path in cluster.mount_points)
    fcntl.flock(holder, fcntl.LOCK_EX)
    if is_control:
        cluster.kill_nodes(["store-2"])
    else:
        table = (
            "table ip port {\nchain input {\ntype filter hook input priority 0;\ntcp dport 7401 drop\n}\n}\n"
        )
        run_command(*cluster.build_launcher("store-2"), "nft", "-f", "-", stdin_text=table)
    time.sleep(2 * LEASE_SECONDS)

    cluster.block_traffic(["mount-0"], cluster.stores)
    arguments = (write_synced_file, cluster.get_mount_point(0) / "file", b"data")
    threading.Thread(target=try_call, args=arguments, daemon=True).start()
    thread = threading.Thread(target=fcntl.flock, args=(waiter, fcntl.LOCK_EX), daemon=True)
    thread.start()
    wait_seconds = wait_until(lambda: not thread.is_alive(), 10 * LEASE_SECONDS)
    print(f"expected: mount 1 gets the lock within 10 leases\nactual: {wait_seconds=}")
    return wait_seconds is None


run_scenario(main, uses_tmpfs=True)
