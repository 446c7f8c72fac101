"""If LD_LIBRARY_PATH names a directory of the mount, the watchdog maps libgcc_s from it, and every unmount fails with EBUSY.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control, LD_LIBRARY_PATH is not set.
"""

import os
import shutil
import subprocess
import time

from fixture.cluster import is_mount_point
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_shell, wait_until


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 1)
    os.makedirs(cluster.mounts[0] / "conda/lib")
    shutil.copy("/lib/x86_64-linux-gnu/libgcc_s.so.1", cluster.mounts[0] / "conda/lib")
    mount_point = directory / "shared"
    mount_point.mkdir()
    environment = {**os.environ, **({} if is_control else {"LD_LIBRARY_PATH": f"{mount_point}/conda/lib"})}
    command = [binary, "mount", "--config", cluster.config_path, mount_point]
    subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL)
    require(wait_until(lambda: is_mount_point(mount_point), 30), "the mount did not appear")
    os.listdir(mount_point)
    time.sleep(2)
    users = run_shell(
        f"for path in $(grep -l {mount_point} /proc/[0-9]*/maps); do cat ${{path%maps}}comm; done"
    )[1]
    result = run_shell(f"umount {mount_point}")
    print(f"expected: result=(0, '') users=''\nactual:   {result=} {users=}")
    return result[0] != 0


run_scenario(run_test, timeout=60, uses_tmpfs=True)
