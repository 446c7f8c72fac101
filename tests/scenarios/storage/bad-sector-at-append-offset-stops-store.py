"""One unreadable sector in the open zone's last page fails every write of a store. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control the sector is 64 KiB earlier in the same zone.
"""

import os
import time
from pathlib import Path

from fixture.faulty_disk import FaultyDisk
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.store_files import list_records


def main(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=3s", "scrub_interval=1s"]
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=settings, is_started=False)
    data_directory = cluster.get_path("store-0")
    disk = FaultyDisk(data_directory)
    cluster.format_node("store-0")
    cluster.start_and_mount(*cluster.nodes)
    write_synced_file(cluster.get_mount_point(0) / "old", os.urandom(1 << 20))
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()
    end_offset = max(offset + length for offset, length in list_records(data_directory).values())
    disk.make_sector_unreadable(data_directory / "blocks", end_offset - 1 - is_control * (64 << 10))
    time.sleep(3)
    for index in range(10):
        write_synced_file(cluster.get_mount_point(0) / f"new-{index}", os.urandom(1 << 20))
    exit_status = cluster.run_admin("status", "--wait", timeout=30)[0]
    failure_count = cluster.read_log("store-0").count("write blocks failed")
    print("expected: the store fetches the hidden block and accepts writes, and `status --wait` returns")
    print(f"actual: {exit_status=}, {failure_count=}, store={cluster.get_status()['stores'][0]}")
    return exit_status != 0


run_scenario(main)
