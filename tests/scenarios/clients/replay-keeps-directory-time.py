"""A clean replay leaves the mtime and ctime of a directory as they were, as `tar` and `make` require.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  there is no fence
"""

import os
from pathlib import Path

from fixture.fences import fence_first_mount
from fixture.files import read_file, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, mount_count=2, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mounts
    os.mkdir(local / "output")
    write_synced_file(local / "probe", b"")
    write_file(local / "probe", b"uncommitted")
    write_file(local / "output" / "file")
    write_file(local / "stamp")
    before = os.stat(local / "output")
    if not is_control:
        fence_first_mount(cluster, lambda: read_file(remote / "probe"))
    after, stamp = os.stat(local / "output"), os.stat(local / "stamp")
    changes = (after.st_mtime_ns - before.st_mtime_ns, after.st_ctime_ns - before.st_ctime_ns)
    is_stamp_older = stamp.st_mtime_ns < after.st_mtime_ns
    print(f"expected: changes=(0, 0) is_stamp_older=False\nactual:   {changes=} {is_stamp_older=}")
    return changes != (0, 0) or is_stamp_older


run_scenario(run_test)
