"""A store whose capacity is lowered to the documented minimum refuses every write, although a third of it is free.

Usage: shrunk-store-cannot-write.py LOGMERGE_BINARY [--control]
With --control, the new capacity is one zone larger.
"""

import os
import signal
import struct

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, run_in_child

FILE_COUNT = 2400
FILE_BYTES = 128 << 10
FSYNC_TIMEOUT_SECONDS = 60


def run_test(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity", "1GiB")
    mount_point = cluster.get_mount_point(0)
    root_descriptor = os.open(mount_point, os.O_RDONLY)
    for index in range(FILE_COUNT):
        with open(f"{mount_point}/{index}", "wb") as file:
            file.write(os.urandom(FILE_BYTES))
    os.fsync(root_descriptor)
    for index in range(FILE_COUNT):
        if index % 5 < 2:
            os.unlink(f"{mount_point}/{index}")
    os.fsync(root_descriptor)
    cluster.run_admin("merge", "wait")
    log_message(cluster.format_space())

    for store_index in range(3):
        cluster.signal_node(f"store-{store_index}", signal.SIGKILL)
        data_directory = f"{cluster.directory}/store-{store_index}/data"
        with open(f"{data_directory}/identity", "rb") as file:
            zone_bytes = struct.unpack_from("<I", file.read(), 21)[0]
        file_bytes = os.path.getsize(f"{data_directory}/blocks")
        # A store refuses to start with exactly file_bytes, unless that is a multiple of zone_bytes.
        capacity_bytes = (-(-file_bytes // zone_bytes) + is_control) * zone_bytes
        cluster.lower_capacity(store_index, data_directory, capacity_bytes)
        cluster.start_nodes()
        wait_status = cluster.run_admin("status", "--wait", timeout=40)[0]
        log_message(
            f"store_index={store_index} file_bytes={file_bytes} capacity_bytes={capacity_bytes} "
            f"`status --wait` exit_status={wait_status}"
        )

    def write_one_byte():
        descriptor = os.open(f"{mount_point}/new", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"x")
        os.fsync(descriptor)

    exit_status = run_in_child(write_one_byte, FSYNC_TIMEOUT_SECONDS)
    log_message(cluster.format_space())
    print("expected: fsync of one byte succeeds, since available_bytes is positive")
    print(
        f"actual:   fsync_succeeded={exit_status == 0} (timeout={FSYNC_TIMEOUT_SECONDS} s), "
        f"write_error={cluster.get_status()['stores'][0]['write_error']}"
    )
    return int(exit_status != 0)


run_scenario(run_test)
