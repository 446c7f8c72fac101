"""After a fence, shutil.move of a directory succeeds and publishes a truncated output.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The rename is refused, so shutil.move copies the tree and removes the source. --control uses os.rename.
"""

import os
import shutil

from fixture.fences import evict_first_mount
from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    (local / "staging").mkdir()
    with open(local / "staging/output", "wb", buffering=0) as output:
        output.write(b"a" * 1000)
        # Stands for a background commit.
        os.stat(remote / "staging/output")
        output.write(b"b" * 1000)
    (local / "staging/_SUCCESS").touch()
    evict_first_mount(cluster)
    result = get_result(os.rename if is_control else shutil.move, local / "staging", local / "final")
    sizes = {str(path.relative_to(remote)): path.stat().st_size for path in remote.glob("*/*")}
    print(f"expected: EIO, or 2000 bytes in final/output\nactual:   {result=}, {sizes=}")
    return result == "success" and sizes.get("final/output") != 2000


run_scenario(run_test, timeout=90)
