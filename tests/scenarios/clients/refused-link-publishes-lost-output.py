"""After a fence, a job answers a refused link with a copy, and so publishes a truncated output without an error.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the job has no such fallback.
"""

import os
import shutil

from fixture.fences import evict_first_mount
from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require


def link_or_copy(source, target):
    try:
        os.link(source, target)
    except OSError:
        shutil.copyfile(source, target)


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    write_synced_file(local / "temporary", b"a" * 1000)
    with open(local / "temporary", "ab") as file:
        file.write(b"b" * 1000)
    evict_first_mount(cluster)
    require((remote / "temporary").stat().st_size == 1000, "the fence lost no write")
    result = get_result(os.link if is_control else link_or_copy, local / "temporary", local / "output")
    has_output = (remote / "output").exists()
    print(f"expected: result='EIO', has_output=False\nactual:   {result=}, {has_output=}")
    return (result, has_output) != ("EIO", False)


run_scenario(run_test, timeout=90)
