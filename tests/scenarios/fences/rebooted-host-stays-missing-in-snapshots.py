"""A snapshot names no client of a crashed host once that host has restarted and has mounted the same path again.

Two hosts crash and restart: one after its fence, and one before it. A third is only cut off, and must still be named.
A bind mount over the kernel's boot id stands for the restart.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the two mounts stop cleanly
"""

import json
import os
import signal
import uuid
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=4, settings=["lease=3s"])

    def stop_host(node: str) -> None:
        cluster.kill_nodes([node], signal.SIGTERM if is_control else signal.SIGKILL)

    def list_missing_nodes(snapshot_name: str) -> list[str]:
        snapshot = json.loads(cluster.check_command("snapshot", "create", snapshot_name, "--json"))
        return sorted(os.path.basename(client["name"]) for client in snapshot["missing_clients"])

    for index, mount_point in enumerate(cluster.mount_points):
        write_synced_file(mount_point / f"file-{index}", b"data")
    stop_host("mount-0")
    cluster.block_traffic(["mount-2"], cluster.servers + cluster.stores)
    # A snapshot fences the silent clients.
    names_before = list_missing_nodes("before")
    stop_host("mount-1")

    (directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
    run_command("mount", "--bind", directory / "boot_id", "/proc/sys/kernel/random/boot_id")
    cluster.start_and_mount("mount-0", "mount-1")
    list_missing_nodes("during")
    actual = (names_before, list_missing_nodes("after"))
    expected = (["mount-2"] if is_control else ["mount-0", "mount-2"], ["mount-2"])
    print(f"expected: (names_before, names_after)={expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=200)
