"""The scrub cannot rewrite an unreadable zone header, and four of them prevent a start. Usage: SCRIPT LOGMERGE_BINARY [--control]

Each store in turn gets four such headers, scrubs, and passes `status --wait`. Then all stores restart.
With --control the headers are corrupt but readable.
"""

import os
import struct
import time
from pathlib import Path

from fixture.faulty_disk import SECTOR_BYTES, FaultyDisk
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

ZONE_COUNT = 4


def main(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=3s", "scrub_interval=1s", "scrub_rate=256MiB"]
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=settings, store_capacity="256MiB", is_started=False
    )
    disks = {store: FaultyDisk(cluster.get_path(store)) for store in cluster.stores}
    for store in cluster.stores:
        cluster.format_node(store)
    cluster.start_and_mount(*cluster.nodes)
    (zone_bytes,) = struct.unpack_from("<I", (cluster.get_path("store-0") / "identity").read_bytes(), 21)
    write_synced_file(cluster.get_mount_point(0) / "file", os.urandom((ZONE_COUNT + 1) * zone_bytes))
    cluster.wait_for_health()
    for store in cluster.stores:
        path = cluster.get_path(store) / "blocks"
        for offset in range(0, ZONE_COUNT * zone_bytes, zone_bytes):
            if is_control:
                with open(path, "r+b") as file:
                    os.pwrite(file.fileno(), bytes(SECTOR_BYTES), offset)
            else:
                disks[store].make_sector_unreadable(path, offset)
        require(wait_until(lambda node=store: '"ERROR"' in cluster.read_log(node), 30), "no scrub")
        time.sleep(4)
        cluster.wait_for_health()
    failure_counts = [cluster.read_log(store).count("write zone header failed") for store in cluster.stores]
    cluster.stop_nodes(*cluster.stores)
    cluster.start_nodes(cluster.stores)
    time.sleep(3)
    wait_status = cluster.run_admin("status", "--wait", timeout=40)[0]
    exit_statuses = [cluster.processes[store].poll() for store in cluster.stores]
    print("expected: the scrub has repaired the headers, and every store starts")
    print(f"actual: {failure_counts=}, {exit_statuses=}, {wait_status=}")
    return wait_status != 0 or any(disk.count_unreadable_sectors() for disk in disks.values())


run_scenario(main)
