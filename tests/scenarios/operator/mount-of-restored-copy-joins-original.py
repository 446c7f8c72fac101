"""A mount whose cluster.toml names only a restored copy changes no file of the original cluster.

The copy's state has the original's published server addresses. While its leader waits for the stores, a node that looks for
the leader switches to those. --control starts the mount after the copy is healthy.
"""

import os
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import copy_all_disks
from fixture.processes import require, run_shell, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    original = start_servers_and_stores(binary, directory, mount_count=0)
    write_synced_file(original.start_mount(0) / "before-backup", b"a")
    original.stop_nodes("mount-0")
    time.sleep(2)
    restored = copy_all_disks(original)
    original_mount = original.start_mount(0)
    write_synced_file(original_mount / "after-backup", b"b")

    # "Nodes start in any order", and a new mount waits 5 min for a leader.
    restored.start_nodes(restored.servers + ([] if is_control else ["mount-1"]))
    time.sleep(8)
    restored.start_nodes(restored.stores)
    restored.wait_for_health()
    restored.start_nodes(["mount-1"])
    require(wait_until(lambda: restored.is_mounted("mount-1"), 60), "the copy's mount did not appear")
    restored_mount = restored.get_mount_point(1)
    print("names in the copy's mount:", sorted(os.listdir(restored_mount)))
    print(*[line for line in restored.read_log("mount-1").splitlines() if "switching" in line], sep="\n")
    print("rm in the copy's mount:", run_shell(f"rm {restored_mount}/* && sync -f {restored_mount}"))

    expected, actual = (0, "after-backup\nbefore-backup"), run_shell(f"ls {original_mount}")
    print(f"exit status and output of `ls` in the original\nexpected: {expected}\nactual: {actual}")
    return actual != expected


run_scenario(run_test, uses_tmpfs=True)
