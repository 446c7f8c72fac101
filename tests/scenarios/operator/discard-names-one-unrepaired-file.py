"""Files that `cp` restores after `discard-lost-metadata` must equal their backups. Usage: SCRIPT LOGMERGE_BINARY [--control]

Large files are overwritten with small contents. The log tree leaves with their chunks are corrupted on every replica.
The operator removes each file that the command names, and restores all of them.
With --control every file is removed before it is restored.
"""

import os
import re
import time
from pathlib import Path

from fixture.files import generate_contents, try_call, write_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import log_message, run_command
from fixture.store_files import list_records

NAMES = ["a", "b", "c", "d"]
FILE_BYTES = 1 << 20
SMALL_FILE_BYTES = 3900


def corrupt_later_leaves(data_directory: Path, old_block_ids: set[tuple[int, int]]) -> None:
    """Corrupt each new leaf but the first, which has the inodes."""
    with open(data_directory / "blocks", "r+b") as file:
        for block_id, (offset, length) in list_records(data_directory).items():
            is_leaf = os.pread(file.fileno(), 2, offset) == b"\x01\x00"
            if block_id not in old_block_ids and block_id[1] > 0 and is_leaf:
                os.pwrite(file.fileno(), b"corrupt", offset + length // 2)


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1min"])
    mount_point = cluster.start_mount(0)
    for name in NAMES:
        write_file(mount_point / name, generate_contents(name, FILE_BYTES))
    inodes = {name: (mount_point / name).stat().st_ino for name in NAMES}
    run_command("sync", mount_point)
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    cluster.wait_for_health()
    old_block_ids = set(list_records(cluster.get_path("store-0")))
    for name in NAMES:
        write_file(mount_point / name, generate_contents(name, SMALL_FILE_BYTES))
    cluster.stop_nodes("mount-0")
    cluster.wait_for_health()
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        corrupt_later_leaves(cluster.get_path(node), old_block_ids)
    cluster.start_nodes([*cluster.stores, "worker-0"])
    cluster.check_command("merge", "resume")
    time.sleep(2)

    code = re.search(r"--confirm (\w+)", cluster.run_admin("discard-lost-metadata")[1])[1]
    exit_status, output = cluster.run_admin("discard-lost-metadata", "--confirm", code)
    log_message(f"inodes={inodes} exit_status={exit_status} output={output}")
    backup_path = directory / "backup"
    write_file(backup_path, b"header")
    os.truncate(backup_path, FILE_BYTES)
    cluster.start_mount(0)
    for name in NAMES:
        if is_control or str(inodes[name]) in output.partition("error:")[2]:
            (mount_point / name).unlink()
        run_command("cp", backup_path, mount_point / name)
    run_command("sync", mount_point)
    other_mount_point = cluster.start_mount(1)
    results = {name: try_call((other_mount_point / name).read_bytes) for name in NAMES}
    differences = {
        name: result[:20] for name, result in results.items() if result != backup_path.read_bytes()
    }
    print(f"expected: every file equals its backup\nactual: differences={differences}")
    return bool(differences)


run_scenario(main, uses_tmpfs=True)
