"""A small store that returns to a full cluster must catch up. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control nothing is written while the store is down.
"""

import os
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.processes import wait_until
from fixture.small_stores import SMALL_STORE_INDEXES, fill_file_system, start_with_small_stores


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_with_small_stores(binary, directory)
    mount_point = cluster.start_mount(0)
    write_synced_file(mount_point / "first", os.urandom(1 << 20))
    cluster.check_command("status", "--wait")
    stores = cluster.get_status()["stores"]
    store = cluster.stores[max(SMALL_STORE_INDEXES, key=lambda index: stores[index]["used_bytes"])]
    cluster.stop_nodes(store)
    if not is_control:
        fill_file_system(mount_point)
    cluster.start_nodes([store])
    duration = wait_until(lambda: cluster.get_status()["healthy"], 30)
    print(f"expected: healthy\nactual: {duration=}\n{cluster.check_command('status')}")
    return duration is None


run_scenario(main, uses_tmpfs=True)
