"""Known snapshots stay readable without a leader, also on a mount that was idle while stores were added.

A snapshot mount fetches the placement only when it starts, and after a read has failed. --control reads all files once
between the rebalancing and the outage, with O_DIRECT and without a block cache, which refreshes the placement.
"""

import os
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import start_snapshot_mount
from fixture.processes import require

FILE_COUNT = 30
TIMEOUT_SECONDS = 60


def count_read_files(directory: Path) -> int:
    commands = [
        ["dd", f"if={directory}/file-{index}", "iflag=direct", "bs=1M"] for index in range(FILE_COUNT)
    ]
    readers = [
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for command in commands
    ]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline and any(reader.poll() is None for reader in readers):
        time.sleep(0.2)
    return sum(reader.poll() == 0 for reader in readers)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=["block_cache_size=0B"])
    # Each mount writes to segments of its own, and so to other placement groups.
    for index in range(FILE_COUNT):
        (cluster.start_mount(0) / f"file-{index}").write_bytes(os.urandom(100_000))
        cluster.stop_nodes("mount-0")
    cluster.check_command("snapshot", "create", "backup")
    snapshots, _ = start_snapshot_mount(cluster)
    for _ in range(9):
        cluster.add_store()
        cluster.format_node(cluster.stores[-1])
        cluster.start_nodes(cluster.stores[-1:])
    time.sleep(3)
    cluster.wait_for_health()
    time.sleep(15)
    if is_control:
        require(count_read_files(snapshots / "backup") == FILE_COUNT, "a read failed while a leader was up")
    cluster.kill_nodes(cluster.servers)
    file_count = count_read_files(snapshots / "backup")
    print(f"expected: {FILE_COUNT} files are read within {TIMEOUT_SECONDS} s, since all stores are up")
    print(f"actual: {file_count}")
    return file_count != FILE_COUNT


run_scenario(run_test, uses_tmpfs=True)
