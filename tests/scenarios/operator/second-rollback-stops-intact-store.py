"""A store exits with "missed a restore" although no store was restored. Usage: SCRIPT LOGMERGE_BINARY [--control]

Store 0 is down during one generation. The servers roll back to older disks. The operator then finds the newer disks, and rolls
back to those. With --control store 0 runs all the time.
"""

import re
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster, start_servers_and_stores
from fixture.processes import require, wait_until


def copy_server_disks(cluster: LoopbackCluster, source_suffix: str, destination_suffix: str) -> None:
    cluster.stop_nodes(*cluster.servers)
    for server in cluster.servers:
        cluster.copy_directory(server + source_suffix, server + destination_suffix)


def roll_back_servers(cluster: LoopbackCluster, suffix: str) -> None:
    def try_recovery() -> bool:
        match = re.search(r"--confirm (\w+)", cluster.run_admin("recover")[1])
        return bool(match) and cluster.run_admin("recover", "--confirm", match[1])[0] == 0

    copy_server_disks(cluster, suffix, "")
    cluster.start_nodes(cluster.servers + cluster.stores)
    require(wait_until(try_recovery, 60, 1), "the rollback did not succeed")


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    cluster.check_command("merge", "pause")
    copy_server_disks(cluster, "", "-older")
    if not is_control:
        cluster.stop_nodes("store-0")
    cluster.start_nodes(cluster.servers)
    write_synced_file(cluster.start_mount(0) / "file", b"data")
    cluster.stop_nodes("mount-0")
    copy_server_disks(cluster, "", "-newer")
    roll_back_servers(cluster, "-older")
    cluster.wait_for_health()
    roll_back_servers(cluster, "-newer")
    time.sleep(4)
    exit_status = cluster.processes["store-0"].poll()
    print("expected: store 0 keeps running")
    print(f"actual: {exit_status=}", cluster.read_log("store-0").splitlines()[-1])
    return exit_status is not None


run_scenario(main, uses_tmpfs=True)
