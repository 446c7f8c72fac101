"""A restored copy that runs on four of its five servers does not stop the original cluster.

The copy's leader keeps publishing the original's address for the fifth server. At the copy's next failover, its stores
try that address, and send their witness records to the original. --control starts all five servers.
"""

import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import copy_all_disks
from fixture.processes import run_shell


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    original = start_servers_and_stores(binary, directory, mount_count=0, server_count=5)
    write_synced_file(original.start_mount(0) / "before-backup", b"a")
    original.stop_nodes("mount-0")
    time.sleep(2)
    restored = copy_all_disks(original)
    mount_point = original.start_mount(0)
    write_synced_file(mount_point / "after-backup", b"b")

    restored.start_nodes(restored.stores + (restored.servers if is_control else restored.servers[:-1]))
    restored.get_leader()
    time.sleep(20)
    restored.kill_nodes([restored.get_leader()])
    time.sleep(15)
    print("original:", original.run_admin("status", "--timeout", "5s")[1])
    exit_status, _ = run_shell(f"date > {mount_point}/last && sync {mount_point}/last", timeout=30)
    print(
        f"expected: the original commits, with exit_status=0\nactual: {exit_status=} (124 is a timeout of 30 s)"
    )
    return exit_status != 0


run_scenario(run_test, uses_tmpfs=True)
