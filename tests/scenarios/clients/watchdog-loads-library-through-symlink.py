"""If LD_LIBRARY_PATH reaches the mount through a symlink, the watchdog maps libgcc_s from it, and unmounts fail with EBUSY.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--preload] [--file-symlink]
With --control, LD_LIBRARY_PATH has the direct path. --preload names the library in LD_PRELOAD instead, by its direct path.
With --file-symlink the directory is local, and only its library is a symlink.
"""

import os
import shutil
import subprocess
import sys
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
    (directory / "conda").symlink_to(mount_point / "conda")
    variables = {"LD_LIBRARY_PATH": f"{mount_point if is_control else directory}/conda/lib"}
    if "--preload" in sys.argv:
        variables = {"LD_PRELOAD": f"{mount_point}/conda/lib/libgcc_s.so.1"}
    if "--file-symlink" in sys.argv and not is_control:
        (directory / "libgcc_s.so.1").symlink_to(mount_point / "conda/lib/libgcc_s.so.1")
        variables = {"LD_LIBRARY_PATH": str(directory)}
    command = [binary, "mount", "--config", cluster.config_path, mount_point]
    subprocess.Popen(command, env=os.environ | variables, stderr=subprocess.DEVNULL)
    require(wait_until(lambda: is_mount_point(mount_point), 30), "the mount did not appear")
    os.listdir(mount_point)
    time.sleep(2)
    result = run_shell(f"umount {mount_point}")
    print(f"expected: result=(0, '')\nactual:   {result=}")
    return result[0] != 0


run_scenario(run_test, timeout=60, uses_tmpfs=True)
