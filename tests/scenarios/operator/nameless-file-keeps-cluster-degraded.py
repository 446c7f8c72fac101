"""After a discard, the cluster must be able to become healthy. Usage: SCRIPT LOGMERGE_BINARY [--control]

Two blocks are lost on every replica: the log tree node with a file's name, and a data block that another mount has
appended to that file. The operator follows docs/operating/fsck.md, and then deletes every file. With --control only the
data block is lost. With --directory the lost name is that of the file's directory, and `fsck` must be clean at the end.
"""

import os
import re
import sys

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import log_message, require, run_shell
from fixture.store_files import MAX_LOG_NODE_BYTES, list_records

IS_DIRECTORY = "--directory" in sys.argv


def corrupt_blocks(data_directory, block_ids):
    records = list_records(data_directory)
    with open(data_directory / "blocks", "r+b") as file:
        for offset, length in map(records.get, block_ids):
            byte = os.pread(file.fileno(), 1, offset + length // 2)
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), offset + length // 2)


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    first_mount, second_mount = cluster.start_mount(0), cluster.start_mount(1)
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")

    def list_blocks():
        cluster.wait_for_health()
        return {
            block_id: length for block_id, (_, length) in list_records(cluster.get_path("store-0")).items()
        }

    old_blocks = list_blocks()
    if IS_DIRECTORY:
        require(run_shell(f"mkdir {first_mount}/directory && sync {first_mount}")[0] == 0, "mkdir failed")
    else:
        write_synced_file(first_mount / "file", b"")
    name_block_ids = list_blocks().keys() - old_blocks.keys()
    if IS_DIRECTORY:
        second_mount /= "directory"
        second_mount.chmod(0o750)
    write_synced_file(second_mount / "file", os.urandom(100_000))
    data_block_ids = {block_id for block_id, length in list_blocks().items() if length > MAX_LOG_NODE_BYTES}
    require(bool(name_block_ids and data_block_ids), "the new blocks were not found")

    cluster.stop_nodes("mount-0", "mount-1")
    cluster.stop_nodes(*cluster.stores)
    for store in cluster.stores:
        corrupt_blocks(cluster.get_path(store), data_block_ids | (set() if is_control else name_block_ids))
    cluster.start_nodes(cluster.stores)
    cluster.check_command("merge", "resume")
    cluster.run_admin("fsck", "--read-data")

    if match := re.search(r"--confirm (\w{8})", cluster.run_admin("discard-lost-metadata")[1]):
        cluster.check_command("discard-lost-metadata", "--confirm", match[1])
    require(bool(match) != is_control, "the loss of metadata differs from the expected one")
    mount_point = cluster.start_mount(0)
    log_message(f"names={os.listdir(mount_point)}")
    if IS_DIRECTORY and not is_control and not list(mount_point.glob("lost+found-*/*/file")):
        print("expected: the directory is in lost+found")
        return True
    require(run_shell(f"rm -rf {mount_point}/* && sync {mount_point}")[0] == 0, "the removal failed")
    cluster.check_command("discard-lost-metadata", "--confirm", "0")

    actual = [
        cluster.run_admin(*command, timeout=15)[0] for command in (["status", "--wait"], ["merge", "wait"])
    ]
    fsck_status, fsck_output = cluster.run_admin("fsck", "--read-data")
    log_message(fsck_output)
    log_message(cluster.get_status()["problems"][:2])
    print(f"expected: `status --wait` and `merge wait` exit with [0, 0]\nactual: {actual}")
    return any(actual) or IS_DIRECTORY and fsck_status != 0


run_scenario(main)
