"""Another node's overwrite of a file that is open here, but was never read, does not make a replay refuse a uid.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the file is not open
"""

import os
from pathlib import Path

from fixture.fences import fence_first_mount, list_refused_uids
from fixture.files import read_file, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, mount_count=2, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mounts
    write_synced_file(remote / "unread", b"old")
    write_synced_file(local / "output", b"")
    if not is_control:
        os.open(local / "unread", os.O_RDONLY)
    write_file(local / "output", b"data")

    def run_other_node() -> None:
        read_file(remote / "output")
        os.write(os.open(remote / "unread", os.O_WRONLY | os.O_SYNC), b"new")

    fence_first_mount(cluster, run_other_node)
    refused_uids = list_refused_uids(local)
    print(f"expected: refused_uids=[]\nactual:   {refused_uids=}")
    return bool(refused_uids)


run_scenario(run_test)
