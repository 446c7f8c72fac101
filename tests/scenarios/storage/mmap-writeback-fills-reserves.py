"""Mapped writes that exceed the free space fill the stores completely once another mount calls stat.

Usage: mmap-writeback-fills-reserves.py LOGMERGE_BINARY [--control]
The writer calls msync 2 s after the stat has started. With --control it does so before the stat, and gets ENOSPC.
"""

import errno
import mmap
import os
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, run_in_child, start_process, wait_for_exit

MEBIBYTE = 1 << 20
SMALL_FILE_COUNT = 5000
MAPPING_BYTES = 100 * MEBIBYTE
STAT_TIMEOUT_SECONDS = 70
REMOVE_TIMEOUT_SECONDS = 60


def run_test(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity", "128MiB", mount_count=3)
    writer_mount, reader_mount, cleaner_mount = map(cluster.get_mount_point, range(3))
    os.mkdir(f"{cleaner_mount}/old")
    for index in range(SMALL_FILE_COUNT):
        with open(f"{cleaner_mount}/old/{index}", "wb") as file:
            file.write(os.urandom(1000))
    with open(f"{cleaner_mount}/large", "wb") as file:
        file.write(os.urandom(60 * MEBIBYTE))
        file.flush()
        os.fsync(file.fileno())
    cluster.run_admin("merge", "wait")
    log_message(cluster.format_space())

    def write_mapping():
        descriptor = os.open(f"{writer_mount}/output", os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, MAPPING_BYTES)
        mapping = mmap.mmap(descriptor, MAPPING_BYTES)
        for offset in range(0, MAPPING_BYTES, MEBIBYTE):
            mapping[offset : offset + MEBIBYTE] = os.urandom(MEBIBYTE)
        if not is_control:
            os.mkdir(f"{directory}/stat_may_start")
            time.sleep(2)
        try:
            mapping.flush()
        except OSError as error:
            if error.errno == errno.ENOSPC:
                log_message(f"msync failed: {error}")
        os.makedirs(f"{directory}/stat_may_start", exist_ok=True)
        time.sleep(280)

    writer = start_process(write_mapping)
    while not os.path.exists(f"{directory}/stat_may_start"):
        if wait_for_exit(writer, 0.1) is not None:
            return 2

    def stat_output():
        os.stat(f"{reader_mount}/output")

    def remove_small_files():
        for index in range(SMALL_FILE_COUNT):
            os.unlink(f"{cleaner_mount}/old/{index}")
        os.fsync(os.open(cleaner_mount, os.O_RDONLY))

    stat_task, stat_start_time = start_process(stat_output), time.monotonic()
    wait_for_exit(stat_task, STAT_TIMEOUT_SECONDS)
    log_message(cluster.format_space())
    write_errors = [store["write_error"] for store in cluster.get_status()["stores"]]
    remove_status = run_in_child(remove_small_files, REMOVE_TIMEOUT_SECONDS)
    stat_status = wait_for_exit(stat_task, 0)
    log_message(cluster.format_space())
    print(
        f"expected: stat on another mount returns, {SMALL_FILE_COUNT} unrelated files can be removed, and no store is full"
    )
    print(
        f"actual:   stat_returned={stat_status is not None} (after {time.monotonic() - stat_start_time:.0f} s), "
        f"removal_finished={remove_status == 0} (timeout={REMOVE_TIMEOUT_SECONDS} s), write_errors={write_errors}"
    )
    return int(stat_status is None or remove_status is None)


run_scenario(run_test)
