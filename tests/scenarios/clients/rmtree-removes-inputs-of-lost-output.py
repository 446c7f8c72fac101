"""After a fence has lost its output, a process that continues after errors removes all but one of its inputs.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the output is synced.
"""

import os
import shutil

from fixture.fences import evict_mount
from fixture.files import read_file, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

NAMES = ["a", "b", "c", "symlink"]


def run_test(binary, directory, is_control):
    settings = ["lease=3s", "commit_interval=1h"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=settings)
    local, remote = cluster.mount_points
    (local / "inputs").mkdir()
    os.symlink("a", local / "inputs/symlink")
    for name in NAMES[:-1]:
        write_synced_file(local / "inputs" / name, name.encode())
    contents = b"".join(read_file(local / "inputs" / name) for name in NAMES)
    (write_synced_file if is_control else write_file)(local / "output", contents)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    evict_mount(cluster, local)
    has_output = (remote / "output").exists()
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 60), "mount-0 was not fenced")
    shutil.rmtree(local / "inputs", ignore_errors=True)
    names = [name for name in NAMES if os.path.lexists(remote / "inputs" / name)]
    print(f"expected: the output, or all of {NAMES}\nactual:   {has_output=}, {names=}")
    return not has_output and names != NAMES


run_scenario(run_test, timeout=90)
