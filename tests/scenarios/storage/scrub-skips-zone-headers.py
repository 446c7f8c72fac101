"""No scrub finds a corrupt zone header, and the next start discards that zone's intact blocks.

Usage: scrub-skips-zone-headers.py LOGMERGE_BINARY [--control]
With --control, the flipped bit is in a block of the same zone, which the scrub repairs.
"""

import os
import signal
import struct
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, run_in_child

FILE_BYTES = 12 << 20
SCRUB_WAIT_SECONDS = 6


def run_test(binary, directory, is_control):
    cluster = LocalCluster(
        binary,
        directory,
        "--store-capacity",
        "256MiB",
        "--set",
        "scrub_interval=1s",
        "--set",
        "scrub_rate=1GiB",
    )
    contents = os.urandom(FILE_BYTES)
    with open(f"{cluster.get_mount_point(0)}/file", "wb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())
    cluster.check_command("merge", "wait")
    cluster.check_command("status", "--wait")

    for store_index in range(3):
        data_directory = f"{cluster.directory}/store-{store_index}/data"
        with open(f"{data_directory}/identity", "rb") as file:
            zone_bytes = struct.unpack_from("<I", file.read(), 21)[0]
        with open(f"{data_directory}/blocks", "r+b", buffering=0) as file:
            stored_bytes = file.read()
            offset = stored_bytes.index(contents[:4096]) + 1000
            if not is_control:
                offset = offset // zone_bytes * zone_bytes + 10
            file.seek(offset)
            file.write(bytes([stored_bytes[offset] ^ 1]))
            os.fsync(file.fileno())
        time.sleep(SCRUB_WAIT_SECONDS)
        cluster.check_command("status", "--wait")
        cluster.check_command("fsck", "--read-data")
        log_message(
            f"store_index={store_index}: one bit flipped at offset={offset}; after several scrubs, "
            "`status --wait` returned and fsck is clean"
        )

    for store_index in range(3):
        cluster.signal_node(f"store-{store_index}", signal.SIGKILL)
    cluster.start_nodes()

    def read_file():
        with open(f"{cluster.get_mount_point(1)}/file", "rb") as file:
            assert file.read() == contents, "wrong contents"

    read_status = run_in_child(read_file, 60)
    lost_counts = [store["lost_blocks"] for store in cluster.get_status()["stores"]]
    print("expected: after a restart of all stores, the file is readable and no block is lost")
    print(f"actual:   file_readable={read_status == 0}, lost_blocks={lost_counts}")
    return int(read_status != 0 or any(lost_counts))


run_scenario(run_test)
