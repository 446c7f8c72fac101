"""`merge wait` does not return while one store's disk is full, although everything is merged.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control that store is stopped before `merge wait`.
"""

import os

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import run_command


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    run_command("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", cluster.get_path("store-2"))
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    for index in range(20):
        write_synced_file(cluster.get_mount_point(0) / f"file-{index}", os.urandom(1 << 20))
    if is_control:
        cluster.stop_nodes("store-2")
    exit_status, output = cluster.run_admin("merge", "wait", "--timeout", "20s")
    status = cluster.get_status()
    print(f"expected: exit_status=0\nactual: {exit_status=} {output}\n{status['backlog']} {status['merge']}")
    return exit_status != 0


run_scenario(main)
