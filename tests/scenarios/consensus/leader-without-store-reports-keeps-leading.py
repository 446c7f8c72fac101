"""A leader to which no store can connect keeps leading, and the stores fill up. Usage: SCRIPT LOGMERGE_BINARY [--control]

A firewall rule drops the stores' packets to the leader's port. One mount keeps rewriting a file of 4 MiB.
With --control the rule drops all packets from the stores, so that the leader cannot connect to them either.
"""

import os
import threading
import time
from pathlib import Path

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

LEASE_SECONDS = 3


def main(binary: str, directory: Path, is_control: bool) -> bool:
    settings = [f"lease={LEASE_SECONDS}s"]
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=settings, store_capacity="128MiB")
    success_times = [time.monotonic()]

    def write_repeatedly() -> None:
        while True:
            if try_call(write_synced_file, cluster.get_mount_point(0) / "file", os.urandom(4 << 20)) == "ok":
                success_times.append(time.monotonic())
            time.sleep(0.3)

    leader = cluster.get_leader()
    store_addresses = ", ".join(cluster.addresses[store] for store in cluster.stores)
    rule = f"ip saddr {{ {store_addresses} }} {'' if is_control else 'tcp dport 7400'} drop"
    table = f"table ip port {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    run_command(*cluster.build_launcher(leader), "nft", "-f", "-", stdin_text=table)
    threading.Thread(target=write_repeatedly, daemon=True).start()
    time.sleep(15 * LEASE_SECONDS)
    stall_seconds = round(time.monotonic() - success_times[-1], 1)
    has_leader_changed = cluster.get_leader() != leader
    print(cluster.run_admin("status")[1], cluster.read_log("mount-0").splitlines()[-1], sep="\n")
    print("expected: writes continue under a leader that the stores reach")
    print(f"actual: {has_leader_changed=}, write_count={len(success_times) - 1}, {stall_seconds=}")
    return stall_seconds > 5 * LEASE_SECONDS


run_scenario(main, uses_tmpfs=True)
