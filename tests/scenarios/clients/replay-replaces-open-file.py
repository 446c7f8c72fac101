"""A replay repeats a rename over a file that another node has opened during the fence.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the reader closes the file before the rejoin
"""

import os
from pathlib import Path

from fixture.fences import fence_first_mount
from fixture.files import read_file, try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mounts
    write_synced_file(local / "status", b"old")
    write_file(local / "temporary", b"new")
    os.rename(local / "temporary", local / "status")
    write_file(local / "output", b"result")
    fence_first_mount(
        cluster,
        lambda: read_file(remote / "status") if is_control else os.open(remote / "status", os.O_RDONLY),
    )
    actual = [
        try_call(read_file, remote / "status"),
        try_call(read_file, remote / "output"),
        try_call(write_file, local / "next"),
    ]
    print(f"expected: {[b'new', b'result', 'ok']}\nactual:   {actual}")
    return actual != [b"new", b"result", "ok"]


run_scenario(run_test)
