"""After `discard-lost-metadata` is interrupted and repeated, no mount may still have the discarded names.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the first run is not interrupted.
"""

import os
import re
import subprocess

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until
from fixture.store_files import corrupt_first_new_leaf, list_records

NAMES = [f"sample-{index:03}" for index in range(200)]


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=["lease=4s", "mount_worker=false", "commit_interval=1h"]
    )
    results_directory = cluster.get_mount_point(0) / "results"
    results_directory.mkdir()
    write_synced_file(cluster.get_mount_point(0) / "file", b"")
    cluster.start_nodes(["worker-0"])
    cluster.check_command("merge", "wait")
    cluster.stop_nodes("worker-0")
    cluster.wait_for_health()
    old_block_ids = set(list_records(cluster.get_path("store-0")))
    for name in NAMES:
        (results_directory / name).write_bytes(os.urandom(100))
    os.fsync(os.open(results_directory, os.O_RDONLY))
    cluster.wait_for_health()
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        corrupt_first_new_leaf(cluster.get_path(node), old_block_ids)
    cluster.start_nodes(cluster.stores)

    def find_code():
        return re.search(r"--confirm (\w+)", cluster.run_admin("discard-lost-metadata")[1])

    def count_discarded_nodes():
        return cluster.get_status()["merge"]["discarded_nodes"]

    require(wait_until(find_code, 60), "no metadata is lost")
    arguments = ["discard-lost-metadata", "--confirm", find_code()[1]]
    with subprocess.Popen(cluster.build_command("admin", *arguments)) as command:
        require(wait_until(count_discarded_nodes, 60), "no node was discarded")
        if not is_control:
            command.kill()
        cluster.start_nodes(["worker-0"])
    require(wait_until(lambda: count_discarded_nodes() == 0, 60), "merging has not removed the node")
    cluster.check_command(*arguments)

    cluster.start_and_mount("mount-1")
    actual, expected = (
        sum((cluster.get_mount_point(index) / "results" / name).exists() for name in NAMES)
        for index in range(2)
    )
    print(f"expected: both mounts find the same names, fewer than {len(NAMES)}")
    print(f"actual:   the old mount finds {actual}, and a new one {expected}")
    return actual != expected or expected == len(NAMES)


run_scenario(run_test)
