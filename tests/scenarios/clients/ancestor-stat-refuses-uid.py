"""A job resolves its directory's path. After a fence its uid is refused, since another node created an unrelated name in an ancestor.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the job does not call realpath, so it only walks the ancestor.
"""

import os
from pathlib import Path

from fixture.fences import fence_first_mount, list_refused_uids
from fixture.files import get_result, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mounts
    job_directory = local / "jobs" / "first"
    job_directory.mkdir(parents=True)
    write_synced_file(job_directory / "input", b"data")
    write_file(job_directory / "output", b"data")
    if not is_control:
        os.path.realpath(job_directory)

    def run_other_node() -> None:
        os.mkdir(remote / "jobs" / "second")

    fence_first_mount(cluster, run_other_node)
    refused_uids = list_refused_uids(local)
    result = get_result(write_file, job_directory / "log", b"done")
    print(f"expected: no refused uid, and a write succeeds\nactual:   {refused_uids=} {result=}")
    return bool(refused_uids) or result != "success"


run_scenario(run_test)
