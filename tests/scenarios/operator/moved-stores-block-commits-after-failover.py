"""After two stores have moved, a new leader commits nothing while those stores cannot open connections to it.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--old-config]
Two stores get new addresses in the shared cluster.toml, and the servers keep running. Then those stores' connections to the two
followers are dropped, and the leader stops. Every node can still connect to every store.
With --control the stores keep their addresses. With --old-config the servers' file keeps the old addresses.
"""

import sys
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, run_command, run_shell

LEASE_SECONDS = 2


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )
    mount_point, leader = cluster.get_mount_point(0), cluster.get_leader()
    followers = ", ".join(cluster.addresses[server] for server in cluster.servers if server != leader)
    old_config = cluster.config_path.read_text()
    for index, store in enumerate(cluster.stores[:2]):
        cluster.stop_nodes(store)
        if not is_control:
            address = f"192.168.77.{100 + index}"
            run_command("ip", "-n", store, "addr", "add", f"{address}/24", "dev", "eth0")
            text = cluster.config_path.read_text()
            cluster.config_path.write_text(text.replace(f'"{cluster.addresses[store]}:', f'"{address}:'))
        rules = (
            "add table ip faults\nadd chain ip faults output { type filter hook output priority 0; }\n"
            f"add rule ip faults output ip daddr {{ {followers} }} tcp dport 7400 drop\n"
        )
        run_command("nsenter", f"--net=/run/netns/{store}", "nft", "-f", "-", stdin_text=rules)
        cluster.start_nodes([store])
        cluster.wait_for_health()
    if "--old-config" in sys.argv:
        cluster.config_path.write_text(old_config)
    # The servers read the file once in a lease.
    time.sleep(2 * LEASE_SECONDS)
    write_synced_file(mount_point / "before", b"data")
    cluster.stop_nodes(leader)
    log_message("leader stopped")
    exit_statuses = []
    for index in range(3):
        exit_statuses.append(
            run_shell(f"date > {mount_point}/{index} && sync {mount_point}/{index}", 5 * LEASE_SECONDS)[0]
        )
        log_message(f"{exit_statuses=}")
        time.sleep(LEASE_SECONDS)
    print(cluster.run_admin("status", "--timeout", "3s")[1])
    print(f"expected: every commit succeeds\nactual:   {exit_statuses=} (124 is a timeout of 5 leases)")
    return any(exit_statuses)


run_scenario(run_test, uses_tmpfs=True)
