"""`stores drain` of a store that cannot write never returns while another store's disk is full too.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Every store is up, and two empty ones have been added. With --control the disk of store 1 has room.
"""

import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import run_command, run_shell


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    for node, size in (("store-0", "16m"), ("store-1", "1g" if is_control else "8m")):
        run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", cluster.get_path(node))
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    for index in range(12):
        write_synced_file(cluster.get_mount_point(0) / f"file-{index}", os.urandom(1 << 20))
    run_shell(f"dd if=/dev/urandom of={cluster.get_mount_point(0)}/large bs=1M count=8 conv=fsync &", 1)
    for _ in range(2):
        cluster.add_store()
        cluster.format_node(cluster.stores[-1])
    time.sleep(2)
    cluster.start_nodes(cluster.stores)
    time.sleep(2)
    print(*cluster.get_status()["problems"], sep="\n")
    exit_status, output = cluster.run_admin("stores", "drain", 0, timeout=30)
    print(
        f"expected: exit_status=0\nactual: {exit_status=} {output}",
        *cluster.get_status()["problems"],
        sep="\n",
    )
    return exit_status != 0


run_scenario(main)
