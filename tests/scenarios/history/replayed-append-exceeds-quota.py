"""The replay of an append is charged to an id for which the client has no credit, and exceeds its limit.

A node appends to a file and is cut off for 12 s. Another node moves that file, which is small without those appends, into a project.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the node is not cut off, so the rename sees the appends
"""

import json
import os
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

LIMIT_BYTES, APPEND_COUNT, APPEND_BYTES = 100_000, 30, 100_000


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    (second / "project").mkdir()
    cluster.check_command("quota", "set", "--path", "/project", "--bytes", LIMIT_BYTES)
    write_synced_file(first / "log", b"")
    descriptor = os.open(first / "log", os.O_WRONLY | os.O_APPEND)
    for _ in range(APPEND_COUNT):  # Obtains the credit for space.
        os.write(descriptor, b"x" * APPEND_BYTES)
    os.ftruncate(descriptor, 0)
    os.fsync(descriptor)

    if not is_control:
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    for _ in range(APPEND_COUNT):
        os.write(descriptor, b"x" * APPEND_BYTES)
    rename_result = try_call(os.rename, second / "log", second / "project/log")
    cluster.unblock_traffic()
    require(
        is_control or wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60),
        "mount-0 did not rejoin",
    )
    fsync_result = try_call(os.fsync, descriptor)
    os.system(f"sync -f {first} {second}")

    rows = json.loads(cluster.check_command("quota", "list", "--json"))
    [used_bytes] = [row["used_bytes"] for row in rows if row["kind"] == "project"]
    print(f"expected: used_bytes<={LIMIT_BYTES}")
    print(f"actual:   {used_bytes=} {rename_result=} {fsync_result=} refused_uids={list_refused_uids(first)}")
    return used_bytes > LIMIT_BYTES


run_scenario(run_test, timeout=120)
