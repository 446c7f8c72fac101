"""A store with 9 unreadable sectors does not start, although the limit is 64. Usage: SCRIPT LOGMERGE_BINARY [--control]

The sectors are in different pages of the open zone. With --control there are 8.
"""

import os
import time
from pathlib import Path

from fixture.faulty_disk import FaultyDisk
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=3s"], is_started=False)
    disk = FaultyDisk(cluster.get_path("store-0"))
    cluster.format_node("store-0")
    cluster.start_and_mount(*cluster.nodes)
    write_synced_file(cluster.get_mount_point(0) / "file", os.urandom(1 << 20))
    cluster.wait_for_health()
    cluster.stop_nodes("store-0")
    for index in range(8 if is_control else 9):
        disk.make_sector_unreadable(cluster.get_path("store-0") / "blocks", (index + 1) * (64 << 10))
    sector_count = disk.count_unreadable_sectors()
    cluster.start_nodes(["store-0"])
    time.sleep(3)
    wait_status = cluster.run_admin("status", "--wait", timeout=30)[0]
    store_exit_status = cluster.processes["store-0"].poll()
    print("expected: the store starts and fetches the hidden blocks")
    print(f"actual: {sector_count=}, {store_exit_status=}, {wait_status=}")
    print(cluster.read_log("store-0").splitlines()[-1])
    return store_exit_status is not None or wait_status != 0


run_scenario(main)
