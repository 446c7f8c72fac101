"""After a crash, the last written pages of every disk are unreadable for 20 s. The servers drop commits without a confirmation.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  default    the last two pages of each server's log and each store's witness file are unreadable
  --control  the witness files stay readable
"""

import os
import time
from pathlib import Path

from fixture.faulty_disk import BLOCK_BYTES, FaultyDisk
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import log_message

FILE_COUNT, ERROR_SECONDS, UNREADABLE_PAGE_COUNT = 200, 20, 2


class FaultyDiskCluster(LoopbackCluster):
    def __init__(self, *arguments, **options):
        self.disks = {}
        super().__init__(*arguments, **options)

    def format_node(self, node):
        self.disks[node] = FaultyDisk(self.get_path(node))
        self.get_path(node).chmod(0o700)
        super().format_node(node)

    def make_end_unreadable(self, node, path):
        page_count = -(-len(path.read_bytes().rstrip(b"\0")) // BLOCK_BYTES)
        for page_index in range(page_count)[-UNREADABLE_PAGE_COUNT:]:
            self.disks[node].make_sector_unreadable(path, page_index * BLOCK_BYTES)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = FaultyDiskCluster(binary, directory, store_capacity="256MiB")
    cluster.start_nodes(cluster.servers + cluster.stores)
    cluster.wait_for_health()
    mount_point = cluster.start_mount(0)
    # Each fsync of this size is a commit.
    contents = os.urandom(100_000)
    for index in range(FILE_COUNT):
        write_synced_file(mount_point / f"file-{index}", contents)
    cluster.stop_nodes("mount-0")
    cluster.kill_nodes(cluster.servers + cluster.stores)
    for node in cluster.servers:
        cluster.make_end_unreadable(node, max(cluster.get_path(node).glob("raft-log-*")))
    for node in [] if is_control else cluster.stores:
        cluster.make_end_unreadable(node, cluster.get_path(node) / "log-position")
    cluster.start_nodes(cluster.servers + cluster.stores)
    time.sleep(ERROR_SECONDS)
    log_message(f"during the errors: leader={cluster.get_status()['leader']}")
    for disk in cluster.disks.values():
        disk.unreadable_flags[:] = bytes(len(disk.unreadable_flags))
    print("status --wait:", cluster.run_admin("status", "--wait", "--timeout", "30s")[0])
    mount_point = cluster.start_mount(1)
    results = [try_call((mount_point / f"file-{index}").read_bytes) for index in range(FILE_COUNT)]
    print("fsck:", cluster.run_admin("fsck", "--read-data")[0])
    print(f"expected: {FILE_COUNT} synced files")
    print(f"actual:   {results.count(contents)}; errors: {set(results) - {contents}}")
    return results.count(contents) != FILE_COUNT


run_scenario(run_test, timeout=150)
