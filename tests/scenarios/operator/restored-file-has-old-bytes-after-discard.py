"""A file that `cp` restores after `discard-lost-metadata` must equal its backup. Usage: SCRIPT LOGMERGE_BINARY [--control]

The log tree leaf with the file's inode is corrupted on every replica; later leaves, with chunks, stay intact.
The backup is sparse. With --control the file is removed before it is restored.
"""

import re
import time

from fixture.files import write_chunks_in_one_transaction, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, run_shell
from fixture.store_files import corrupt_first_new_leaf, list_records

FILE_SIZE_BYTES = 16 << 20


def main(binary, directory, is_control):
    cluster = NetworkCluster(
        binary,
        directory,
        settings=["lease=4s", "commit_interval=1min"],
        store_capacity="1GiB",
        is_started=False,
    )
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "worker-0", "mount-0")
    path, backup_path = cluster.get_path("mount-0") / "image", directory / "backup"
    with open(backup_path, "wb") as file:
        file.write(b"header")
        file.truncate(FILE_SIZE_BYTES)
    write_synced_file(path, b"previous version")
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    cluster.wait_for_health()
    old_block_ids = set(list_records(cluster.get_path("store-0")))
    write_chunks_in_one_transaction(path, FILE_SIZE_BYTES)
    cluster.stop_nodes("mount-0")
    cluster.wait_for_health()
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        corrupt_first_new_leaf(cluster.get_path(node), old_block_ids)
    cluster.start_and_mount(*cluster.stores)
    cluster.check_command("merge", "resume")
    time.sleep(2)

    confirmation_code = re.search(r"--confirm (\w+)", cluster.run_admin("discard-lost-metadata")[1]).group(1)
    log_message(cluster.check_command("discard-lost-metadata", "--confirm", confirmation_code))
    cluster.stop_nodes(*cluster.servers)
    cluster.start_and_mount(*cluster.servers, "mount-0")
    log_message(f"size after the discard: {path.stat().st_size}")
    if IS_CONTROL:
        path.unlink()
    code, output = run_shell(f"cp {backup_path} {path} && sync {path}")
    if code:
        raise RuntimeError(f"cp failed (code={code}): {output}")
    cluster.stop_nodes("mount-0")
    cluster.start_and_mount("mount-1")
    contents = (cluster.get_path("mount-1") / "image").read_bytes()
    different_count = sum(left != right for left, right in zip(contents, backup_path.read_bytes()))
    print(f"expected: size={FILE_SIZE_BYTES}, 0 bytes differ from the backup")
    print(f"actual: size={len(contents)}, {different_count} bytes differ")
    return int(different_count > 0 or len(contents) != FILE_SIZE_BYTES)


run_scenario(main)
