"""A leader that accepts no connection must give up its role. Usage: SCRIPT LOGMERGE_BINARY [--control]

A firewall rule on the leader drops all packets to its port for 8 leases. Its own connections work.
With --control the rule exempts the other servers.
"""

import threading
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

LEASE_SECONDS = 3


def main(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"])
    results = []

    def write_repeatedly(mount_point):
        while True:
            results.append((try_call(write_synced_file, mount_point / "file", b"data"), time.monotonic()))
            time.sleep(0.01)

    for mount_point in cluster.mount_points:
        threading.Thread(target=write_repeatedly, args=(mount_point,), daemon=True).start()
    time.sleep(2 * LEASE_SECONDS)
    launcher = cluster.build_launcher(cluster.get_leader())
    server_addresses = ", ".join(cluster.addresses[server] for server in cluster.servers)
    rule = f"ip saddr != {{ {server_addresses} }} " * is_control + "tcp dport 7400 drop"
    table = f"table ip port {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    run_command(*launcher, "nft", "-f", "-", stdin_text=table)
    start_time = time.monotonic()
    time.sleep(8 * LEASE_SECONDS)
    write_count = sum(result == "ok" and end_time > start_time + 1 for result, end_time in results)
    run_command(*launcher, "nft", "delete table ip port")
    time.sleep(2 * LEASE_SECONDS)
    fence_counts = [cluster.count_fences(mount) for mount in cluster.mounts]
    errors = [result for result, _ in results if result != "ok"]
    print("expected: writes continue under another leader, and no mount is fenced")
    print(f"actual: {write_count=}, {fence_counts=}, {errors=}")
    return write_count == 0 or any(fence_counts)


run_scenario(main)
