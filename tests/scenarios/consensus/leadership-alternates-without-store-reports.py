"""Two servers to which no store can connect pass the leadership back and forth. Usage: SCRIPT LOGMERGE_BINARY [--control]

A firewall rule drops the stores' packets to the ports of servers 1 and 2. A mount with a longer lease then dies, and another
mount reads its file. With --control only the leader has the rule.
"""

import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, run_shell, wait_until

LEASE_SECONDS = 3


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"])
    while (leader := cluster.get_leader()) == "server-0":
        cluster.stop_nodes(leader)
        cluster.get_leader()
        cluster.start_nodes([leader])
        cluster.wait_for_health()
    cluster.start_and_mount("mount-1", options=[f"--set=lease={3 * LEASE_SECONDS}s"])
    write_synced_file(cluster.get_mount_point(1) / "file", b"data")

    rule = f"ip saddr {{ {', '.join(cluster.addresses[store] for store in cluster.stores)} }} tcp dport 7400 drop"
    table = f"table ip port {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    filtered_servers = [leader] if is_control else cluster.servers[1:]
    for server in filtered_servers:
        run_command(*cluster.build_launcher(server), "nft", "-f", "-", stdin_text=table)
    cluster.kill_nodes(["mount-1"])
    result = run_shell(f"cat {cluster.get_mount_point(0)}/file", 15 * LEASE_SECONDS)
    wait_until(lambda: cluster.get_leader() not in filtered_servers, 15 * LEASE_SECONDS, 0.5)
    time.sleep(3 * LEASE_SECONDS)
    final_leader = cluster.get_leader()
    transfer_counts = [cluster.read_log(server).count("stepping down: another") for server in cluster.servers]
    print("expected: result=(0, 'data'), and a server without the rule becomes and stays the leader")
    print(f"actual: {result=}, {final_leader=}, {transfer_counts=}")
    return result != (0, "data") or final_leader in filtered_servers or max(transfer_counts) > 1


run_scenario(main, uses_tmpfs=True)
