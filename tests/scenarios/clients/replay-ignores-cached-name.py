"""A job finds a directory in the kernel's cache, and so removes its copy. After a fence the removal is replayed, although another
node has removed that directory and missed the job's marker.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the directory is not cached beforehand, so its lookup sends a request.
"""

import os
from pathlib import Path

from fixture.fences import fence_first_mount, list_refused_uids
from fixture.files import write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, settings=["lease=4s", "commit_interval=60s"])
    local, remote = cluster.mounts
    (local / "flag").mkdir()
    write_synced_file(local / "copy", b"data")

    def check_flag() -> None:
        os.close(os.open(local / "flag", os.O_PATH))

    if not is_control:
        check_flag()
    write_file(local / "marker")
    check_flag()
    os.unlink(local / "copy")

    def run_other_node() -> None:
        require(not (remote / "marker").exists(), "the marker was committed before the fence")
        os.rmdir(remote / "flag")

    fence_first_mount(cluster, run_other_node)
    actual = ((remote / "copy").exists(), list_refused_uids(local))
    print(f"expected (the copy exists, refused uids): (True, [0])\nactual: {actual}")
    return actual != (True, [0])


run_scenario(run_test)
