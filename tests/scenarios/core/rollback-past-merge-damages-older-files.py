"""A confirmed rollback should keep a file that was synced before the remaining disk was copied, also if a merge has followed.

With --control, merging stays paused and no zone is reclaimed.
"""

import os
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require
from fixture.rollback import try_rollback

FILE_BYTES, FILE_COUNT = 4 << 20, 24


def test_rollback_past_merge(binary: Path, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(
        binary, directory, server_count=1, store_capacity="64MiB", settings=["lease=3s"]
    )
    cluster.check_command("merge", "pause")
    write_synced_file(cluster.start_mount(0) / "older", os.urandom(100_000))
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes("server-0")
    cluster.copy_directory("server-0", "old-copy")
    cluster.start_nodes(["server-0"])

    path = cluster.start_mount(0) / "later"
    write_synced_file(path, b"data")
    for _ in range(0 if is_control else FILE_COUNT):
        cluster.check_command("merge", "resume")
        write_synced_file(path, os.urandom(FILE_BYTES))
        cluster.check_command("merge", "wait")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes("server-0")
    cluster.copy_directory("old-copy", "server-0")
    cluster.start_nodes(["server-0"])
    require(try_rollback(cluster), "the rollback did not succeed")

    exit_status, output = cluster.run_admin("fsck", "--read-data", timeout=120)
    print("expected: the remaining state is intact (exit_status=0)")
    print(f"actual:   {exit_status=}\n{output[-700:]}")
    return exit_status != 0


run_scenario(test_rollback_past_merge, timeout=400, uses_tmpfs=True)
