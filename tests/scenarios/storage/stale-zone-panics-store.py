"""A running store panics when its disk returns an earlier version of its zones, as a stale mirror would.

Usage: stale-zone-panics-store.py LOGMERGE_BINARY [--control]
With --control, the zones are overwritten with random bytes instead.
"""

import os
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster

FILE_COUNT = 100
FILE_BYTES = 100 << 10


def write_files(mount_point):
    for index in range(FILE_COUNT):
        with open(f"{mount_point}/{index}", "wb") as file:
            file.write(os.urandom(FILE_BYTES))
    os.fsync(os.open(mount_point, os.O_RDONLY))


def remove_files(cluster, indexes):
    for index in indexes:
        os.unlink(f"{cluster.get_mount_point(0)}/{index}")
    os.fsync(os.open(cluster.get_mount_point(0), os.O_RDONLY))
    cluster.run_admin("merge", "wait")
    time.sleep(5)


def run_test(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity", "64MiB", mount_count=1)
    data_directory = f"{cluster.directory}/store-0/data"
    blocks_descriptor = os.open(f"{data_directory}/blocks", os.O_RDWR)
    write_files(cluster.get_mount_point(0))
    time.sleep(1)
    old_bytes = os.pread(blocks_descriptor, 64 << 20, 0)
    remove_files(cluster, range(FILE_COUNT))
    write_files(cluster.get_mount_point(0))
    time.sleep(1)
    os.pwrite(blocks_descriptor, os.urandom(len(old_bytes)) if is_control else old_bytes, 0)
    os.fsync(blocks_descriptor)
    remove_files(cluster, [index for index in range(FILE_COUNT) if index % 8])

    with open(f"{cluster.directory}/store-0/log") as file:
        log_lines = [line.strip() for line in file if "panicked at" in line or line.startswith("assertion")]
    print("expected: the store repairs its blocks from its peers, and keeps running")
    print(f"actual:   panic_messages={log_lines}")
    return int(bool(log_lines))


run_scenario(run_test)
