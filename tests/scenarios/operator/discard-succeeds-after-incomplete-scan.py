"""`discard-lost-metadata --confirm` must not succeed after an incomplete last scan. Usage: SCRIPT LOGMERGE_BINARY [--control]

The log tree leaf with a file's inode is corrupt on every replica. The stores restart while the command waits for its fence.
The file is then restored from a sparse backup. With --control the stores keep running.
"""

import re
import subprocess
import time

from fixture.files import write_chunks_in_one_transaction, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_shell, wait_until
from fixture.store_files import corrupt_first_new_leaf, list_records

FILE_SIZE_BYTES = 16 << 20
STORE_OUTAGE_SECONDS = 12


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
    cluster.start_and_mount("mount-2")
    command = cluster.build_command("admin", "discard-lost-metadata", "--confirm", confirmation_code)
    discard = subprocess.Popen(command)
    if not IS_CONTROL:

        def is_fence_pending():
            merge = cluster.get_status()["merge"]
            return merge["needs_discard_fence"] and merge["discarded_nodes"] == 0

        require(wait_until(is_fence_pending, 30), "the discard did not reach its fence")
        cluster.stop_nodes(*cluster.stores)
        wait_until(lambda: discard.poll() is not None, STORE_OUTAGE_SECONDS)
        cluster.start_nodes(cluster.stores)
    exit_status = discard.wait(60)
    log_message(f"discard-lost-metadata: {exit_status=}")
    cluster.wait_for_health()
    if exit_status:
        log_message(cluster.check_command("discard-lost-metadata", "--confirm", confirmation_code))
    cluster.stop_nodes("mount-2")
    cluster.stop_nodes(*cluster.servers)
    cluster.start_and_mount(*cluster.servers, "mount-0")
    log_message(f"size after the discard: {path.stat().st_size}")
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
