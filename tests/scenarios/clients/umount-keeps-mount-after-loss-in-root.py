"""If a fence has lost a change in the root directory, `logmerge umount` neither unmounts nor prints inode numbers.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the lost change is in a subdirectory.
"""

import os

from fixture.cluster import is_mount_point
from fixture.fences import evict_first_mount
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_shell


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=3s", "commit_interval=1h"])
    local, remote = cluster.mounts
    name = "job/output" if is_control else "output"
    run_shell(f"mkdir {local}/job && sync {local} && mkdir {local}/{name}")
    evict_first_mount(cluster)
    first, is_mounted = run_shell(f"{binary} umount {local}"), is_mount_point(local)
    second = run_shell(f"{binary} umount {local}") if is_mounted else None
    print("expected: exit status 1 with first_inodes, is_mounted=False")
    print(f"actual:   {first=} {is_mounted=} {second=} exists={os.path.exists(remote / name)}")
    return is_mounted or "first_inodes" not in first[1]


run_scenario(run_test, timeout=60, uses_tmpfs=True)
