"""Starting a restored copy, and deleting it afterward, loses no synced file of the original cluster.

The copy's servers start, and then its stores, a few seconds apart. While the copy's leader waits for over half of them, those
that are up switch to the original's published server address, and register there in place of the original's stores.
--control starts the copy's stores before its servers.
"""

import os
import shutil
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import copy_all_disks, count_readable_files
from fixture.processes import log_message

FILE_COUNT = 40


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    original = start_servers_and_stores(binary, directory, mount_count=0, store_count=6)
    write_synced_file(original.start_mount(0) / "before-backup", b"a")
    original.stop_nodes("mount-0")
    time.sleep(2)
    restored = copy_all_disks(original)

    if is_control:
        restored.start_nodes(restored.stores)
        time.sleep(2)
    restored.start_nodes(restored.servers)
    for node in restored.stores:
        time.sleep(3)
        restored.start_nodes([node])
    time.sleep(5)
    addresses = [store["address"] for store in original.get_status().get("stores", [])]
    log_message(f"the original's stores, where 127.1.* is the copy: {addresses}")

    # Each mount writes to segments of its own, and so to other placement groups.
    contents = {f"file-{index}": os.urandom(100_000) for index in range(FILE_COUNT)}
    for name in contents:
        write_synced_file(original.start_mount(0) / name, contents[name])
        original.stop_nodes("mount-0")
    log_message(f"the original has synced {FILE_COUNT} files (healthy={original.get_status()['healthy']})")

    restored.kill_nodes(restored.stores + restored.servers)
    shutil.rmtree(restored.directory)
    # A former store may take its index back after 1 min.
    time.sleep(65)
    original.kill_nodes(original.stores)
    original.start_nodes(original.stores)
    time.sleep(10)
    print(*original.get_status().get("problems", [])[:2], sep="\n")
    exit_status, output = original.run_admin("fsck", "--read-data")
    print(*output.splitlines()[:2], sep="\n")
    file_count = count_readable_files(original.start_mount(1), contents)
    print(f"expected: the original, whose own disks are intact, reads {FILE_COUNT} files, and `fsck` exits 0")
    print(f"actual: {file_count=} {exit_status=}")
    return file_count != FILE_COUNT or exit_status != 0


run_scenario(run_test, uses_tmpfs=True)
