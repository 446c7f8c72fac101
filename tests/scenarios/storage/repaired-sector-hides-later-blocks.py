"""A corrupt sector that the scrub has found and repaired makes a store discard all later blocks at its next start.

Usage: repaired-sector-hides-later-blocks.py LOGMERGE_BINARY [--control]
With --control, the corrupt sector holds only block contents, and no record header.
"""

import os
import signal
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, run_in_child

SECTOR_BYTES = 512
RECORD_HEADER_BYTES = 23
FILE_BYTES = 8192
NEW_FILE_COUNT = 20


def write_file(path, contents):
    with open(path, "wb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


def run_test(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--set", "scrub_interval=1s")
    old_contents = os.urandom(FILE_BYTES)
    write_file(f"{cluster.get_mount_point(0)}/old", old_contents)
    cluster.check_command("merge", "wait")
    cluster.check_command("status", "--wait")

    for store_index in range(3):
        with open(f"{cluster.directory}/store-{store_index}/data/blocks", "r+b", buffering=0) as file:
            block_offset = file.read().index(old_contents)
            offset = block_offset + FILE_BYTES // 2 if is_control else block_offset - RECORD_HEADER_BYTES
            file.seek(offset // SECTOR_BYTES * SECTOR_BYTES)
            file.write(bytes(SECTOR_BYTES))
            os.fsync(file.fileno())
        while "read block failed" not in open(f"{cluster.directory}/store-{store_index}/log").read():
            time.sleep(0.2)
        time.sleep(3)
        cluster.check_command("status", "--wait")
        log_message(
            f"store_index={store_index}: the scrub found the corruption, and `status --wait` returned"
        )

    new_contents = [os.urandom(FILE_BYTES) for _ in range(NEW_FILE_COUNT)]
    for index, contents in enumerate(new_contents):
        write_file(f"{cluster.get_mount_point(0)}/new-{index}", contents)
    cluster.check_command("merge", "wait")
    cluster.check_command("status", "--wait")
    cluster.check_command("fsck", "--read-data")
    log_message(f"{NEW_FILE_COUNT} new files are committed and fsck is clean; restarting all stores")
    for store_index in range(3):
        cluster.signal_node(f"store-{store_index}", signal.SIGKILL)
    cluster.start_nodes()

    def read_new_files():
        for index, contents in enumerate(new_contents):
            with open(f"{cluster.get_mount_point(1)}/new-{index}", "rb") as file:
                assert file.read() == contents, f"wrong contents (index={index})"

    read_status = run_in_child(read_new_files, 45)
    lost_counts = [store["lost_blocks"] for store in cluster.get_status()["stores"]]
    fsck_status, fsck_output = cluster.run_admin("fsck", "--read-data")
    print(fsck_output[:1000])
    print("expected: every file that was written after the repairs is readable, and no block is lost")
    print(
        f"actual:   files_readable={read_status == 0}, lost_blocks={lost_counts}, fsck_exit_status={fsck_status}"
    )
    return int(read_status != 0 or any(lost_counts))


run_scenario(run_test)
