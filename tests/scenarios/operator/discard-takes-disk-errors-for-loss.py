"""`discard-lost-metadata` does not list an intact node as lost while its stores' disks fail every read.

The three disks fail all reads for a few seconds, as when a shared storage path is down. No stored byte changes. The command refuses
if a store is stopped, but offers the main tree's root here. --control stops the stores instead.
"""

import os
import re
from pathlib import Path

from fixture.faulty_disk import FaultyDisk
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster

FILE_COUNT = 20


def set_read_errors(disk: FaultyDisk, data_directory: Path, is_failing: bool) -> None:
    with open(data_directory / "blocks", "rb") as file:
        if is_failing:
            os.fsync(file.fileno())
        disk.unreadable_flags[:] = bytes([is_failing]) * len(disk.unreadable_flags)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LoopbackCluster(binary, directory, mount_count=0, store_capacity="128MiB")
    disks = {}
    for node in cluster.stores:
        cluster.erase_directory(node)
        disks[node] = FaultyDisk(cluster.get_path(node), 256 << 20)
        cluster.format_node(node)
    cluster.start_nodes(cluster.servers + cluster.stores)
    cluster.wait_for_health()
    mount_point = cluster.start_mount(0)
    for index in range(FILE_COUNT):
        write_synced_file(mount_point / f"sample-{index}", os.urandom(50_000))
    cluster.stop_nodes("mount-0")
    cluster.start_nodes(["worker-0"])
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()

    if is_control:
        cluster.kill_nodes(cluster.stores)
    else:
        for node, disk in disks.items():
            set_read_errors(disk, cluster.get_path(node), True)
    exit_status, output = cluster.run_admin("discard-lost-metadata", timeout=100)
    print(f"discard-lost-metadata ({exit_status=}): {output[-900:]}")
    if match := re.search(r"--confirm (\w+)", output):
        print(
            "confirmation:",
            cluster.run_admin("discard-lost-metadata", "--confirm", match[1], timeout=60)[1][-500:],
        )
    for node, disk in disks.items():
        set_read_errors(disk, cluster.get_path(node), False)
    cluster.kill_nodes(cluster.stores)
    cluster.start_nodes(cluster.stores)
    if match:
        print(
            "repetition:",
            cluster.run_admin("discard-lost-metadata", "--confirm", match[1], timeout=60)[1][-500:],
        )

    names = try_call(
        lambda: [name for name in os.listdir(cluster.start_mount(1)) if name.startswith("sample")]
    )
    print(f"expected: no lost node is listed, and {FILE_COUNT} files remain")
    print(f"actual: is_listed_as_lost={bool(match)}, file_count={len(names)}")
    return bool(match) or len(names) != FILE_COUNT


run_scenario(run_test, uses_tmpfs=True)
