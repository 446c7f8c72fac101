"""A replay repeats the parts of a finished `writev` separately, so another node's appends land inside it.

A node is cut off for 12 s, and has just appended 200 records, each with one writev of 700 buffers. Other nodes keep appending lines.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the node is not cut off
"""

import os
import re
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_for_exit, wait_until

BUFFER_COUNT, RECORD_COUNT = 700, 200
RECORD_BUFFERS = [b"<"] + [b"a"] * (BUFFER_COUNT - 2) + [b">"]


def append_lines(path: Path, stop_path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_path.exists():
        os.write(descriptor, b"\n")
        time.sleep(0.001)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=3)
    paths = [mount_point / "log" for mount_point in cluster.mount_points]
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(20):  # Obtains the lock and the credit for space.
        os.writev(descriptor, RECORD_BUFFERS)
    os.fsync(descriptor)

    def start_appenders() -> list[int]:
        return [start_process(append_lines, path, directory / "stop") for path in paths[1:]]

    if is_control:
        appender_ids = start_appenders()
    else:
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    for _ in range(RECORD_COUNT):
        require(os.writev(descriptor, RECORD_BUFFERS) == BUFFER_COUNT, "a writev was short")
    os.close(descriptor)
    if not is_control:
        appender_ids = start_appenders()
        os.stat(paths[1])
        time.sleep(1)
        cluster.unblock_traffic()
        require(
            wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 40), "mount-0 did not rejoin"
        )
    (directory / "stop").touch()
    require(all(wait_for_exit(process_id, 30) == 0 for process_id in appender_ids), "an appender failed")

    records = re.findall(rb"<[^>]*>", paths[1].read_bytes())
    torn_indexes = [index for index, record in enumerate(records) if len(record) != BUFFER_COUNT]
    print(f"expected: torn_indexes=[]\nactual:   {torn_indexes=} record_count={len(records)}")
    return bool(torn_indexes)


run_scenario(run_test, timeout=120)
