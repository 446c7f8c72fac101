"""Two sides of a partition are recovered, one with a confirmed rollback. It later discards the other side's commits.

Usage: two-recoveries-lose-commits.py LOGMERGE_BINARY [--control]
During the rollback the stores accept connections from server 0, but cannot open any to it. The second recovery needs no
confirmation. With --control the stores can reach server 0 until the second recovery starts.
"""

import mmap
import os
import re
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, start_process, wait_until

is_written = mmap.mmap(-1, 1)


def write_file(path: Path) -> None:
    with open(path, "wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())
    is_written[0] = 1


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=3s"])
    mount_point, majority = cluster.get_mount_point(0), cluster.servers[1:]
    write_file(mount_point / "before")
    time.sleep(2)
    cluster.kill_nodes(cluster.mounts + cluster.servers)
    cluster.block_traffic(["server-0", "admin"], majority)
    if not is_control:
        store_addresses = ", ".join(cluster.addresses[node] for node in cluster.stores)
        run_command(
            "nsenter",
            "--net=/run/netns/server-0",
            "nft",
            f"add rule ip faults input ip saddr {{ {store_addresses} }} tcp dport 7400 drop",
        )
    cluster.start_nodes(cluster.servers)
    time.sleep(4)
    arguments = ["recover", "--lost-servers", "1,2"]
    code = re.search(r"--confirm (\w+)", cluster.run_admin(*arguments)[1])[1]
    require(cluster.run_admin(*arguments, "--confirm", code)[0] == 0, "the rollback failed")
    time.sleep(5)

    cluster.block_traffic([*majority, *cluster.stores, *cluster.mounts, "admin"], ["server-0"])
    for node in [*majority, "admin"]:
        run_command("nsenter", f"--net=/run/netns/{node}", "nft", "flush chain ip faults input")
    time.sleep(4)
    exit_status, output = cluster.run_admin("recover", "--lost-servers", "0")
    print("expected: the second recovery is refused, or a file that is fsynced after it survives")
    if exit_status != 0:
        print(f"actual:   it is refused: {output[:300]}")
        return False
    is_written[0] = 0
    cluster.start_nodes(cluster.mounts)
    require(wait_until(lambda: cluster.is_mounted("mount-0"), 40), "mount-0 did not start")
    start_process(write_file, mount_point / "after")
    require(wait_until(lambda: is_written[0], 40), "the write did not finish")
    time.sleep(3)
    cluster.kill_nodes(cluster.mounts)
    cluster.unblock_traffic()
    time.sleep(25)
    exit_statuses = [cluster.processes[node].poll() for node in cluster.servers]
    cluster.start_nodes(cluster.mounts)
    wait_until(lambda: cluster.is_mounted("mount-0"), 30)
    names = (
        sorted(os.listdir(mount_point))
        if cluster.is_mounted("mount-0")
        else cluster.run_admin("status", "--timeout", "3s")
    )
    print(f"actual:   it succeeded; after the partition names={names} server_exit_statuses={exit_statuses}")
    return "after" not in names


run_scenario(run_test)
