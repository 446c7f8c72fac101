"""After a fence, shutil.move of a directory publishes a truncated output that a child process has written.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The rename is refused, so shutil.move copies the tree. With --control the moving process has written the output itself.
"""

import os
import shutil

from fixture.fences import evict_first_mount
from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_in_child


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts

    def write_output():
        (local / "staging").mkdir()
        with open(local / "staging/output", "wb", buffering=0) as output:
            # Stands for a background commit.
            output.write(b"a" * 1000)
            os.stat(remote / "staging/output")
            output.write(b"b" * 1000)

    write_output() if is_control else run_in_child(write_output, 30)
    evict_first_mount(cluster)
    result = get_result(shutil.move, local / "staging", local / "final")
    sizes = {str(path.relative_to(remote)): path.stat().st_size for path in remote.glob("*/*")}
    print(f"expected: final/output is absent or has 2000 bytes\nactual:   {result=}, {sizes=}")
    return sizes.get("final/output", 2000) != 2000


run_scenario(run_test, timeout=90)
