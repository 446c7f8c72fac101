"""Files that are restored and synced after `discard-lost-metadata` must stay. Usage: SCRIPT LOGMERGE_BINARY [--control]

One log tree leaf, which holds only directory entries, is corrupted on every replica. The script then follows docs/operating/fsck.md: discard, unmount and mount
every client, restore the files. With --control the servers also restart after the discard, which empties their item caches.
"""

import os
import re
import time

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message
from fixture.store_files import corrupt_first_new_leaf, list_records

NAMES = [f"sample-{index:03}" for index in range(200)]


def sync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def list_intact_names(directory):
    def is_intact(name):
        try:
            return (directory / name).read_bytes() == generate_contents(name, 100)
        except OSError:
            return False

    return [name for name in NAMES if is_intact(name)]


def main(binary, directory, is_control):
    cluster = NetworkCluster(
        binary,
        directory,
        settings=["lease=4s", "commit_interval=1h"],
        store_capacity="1GiB",
        is_started=False,
    )
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "worker-0", "mount-0", "mount-1")
    first_directory, second_directory = (
        cluster.get_path("mount-0") / "results",
        cluster.get_path("mount-1") / "results",
    )
    first_directory.mkdir()
    sync_path(first_directory)
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    cluster.wait_for_health()
    old_block_ids = set(list_records(cluster.get_path("store-0")))

    for name in NAMES:
        (first_directory / name).write_bytes(generate_contents(name, 100))
    sync_path(first_directory)
    if list_intact_names(second_directory) != NAMES:
        raise RuntimeError("mount-1 does not see the files")
    cluster.wait_for_health()
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        corrupt_first_new_leaf(cluster.get_path(node), old_block_ids)
    cluster.start_and_mount(*cluster.stores)
    cluster.check_command("merge", "resume")
    time.sleep(2)

    output = cluster.run_admin("discard-lost-metadata")[1]
    log_message(output)
    log_message(
        cluster.check_command(
            "discard-lost-metadata", "--confirm", re.search(r"--confirm (\w+)", output).group(1)
        )
    )
    cluster.stop_nodes("mount-0", "mount-1")
    if IS_CONTROL:
        cluster.stop_nodes(*cluster.servers)
        cluster.start_and_mount(*cluster.servers)
    cluster.start_and_mount("mount-0", "mount-1")
    log_message(
        f"files that a new mount reads intact after the discard: {len(list_intact_names(first_directory))}"
    )

    for name in NAMES:
        write_synced_file(first_directory / name, generate_contents(name, 100))
    sync_path(first_directory)
    log_message(f"restored and synced: {len(list_intact_names(first_directory))}")
    cluster.check_command("merge", "wait")
    log_message(f"names that mount-1 lists: {len(os.listdir(second_directory))}")
    cluster.stop_nodes("mount-0", "mount-1")
    cluster.start_and_mount("mount-2")
    names = list_intact_names(cluster.get_path("mount-2") / "results")
    print(f"expected: {len(NAMES)} restored files on a new mount")
    print(f"actual: {len(names)}")
    return int(names != NAMES)


run_scenario(main)
