"""After a fence has lost one job's copy, another job cannot remove a temporary file that it has created since.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control nothing is fenced.
"""

import os

from fixture.fences import fence_first_mount
from fixture.files import get_result, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    write_synced_file(remote / "input", b"the only copy")
    run_command("setsid", "--wait", "cp", local / "input", local / "output")
    if not is_control:
        fence_first_mount(cluster, lambda: os.listdir(remote))
    write_file(local / "temporary", b"new")
    results = [get_result(os.unlink, local / name) for name in ("temporary", "input")]
    expected = ["success", "success" if is_control else "EIO"]
    print(f"expected: unlink of temporary, input = {expected}\nactual:   {results}")
    return results != expected


run_scenario(run_test, timeout=90)
