"""umount(2) of an unused mount fails with EBUSY in the first milliseconds after that mount has appeared.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the `umount` program, which sends a STATFS first, makes the call.
"""

import subprocess
import time

from fixture.cluster import is_mount_point
from fixture.files import check_result, get_result, libc
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, wait_until

MAX_MOUNT_COUNT, DELAY_STEP_SECONDS = 60, 0.0003


def mount_and_unmount(cluster, mount_point, delay_seconds):
    """Returns "success" or the errno name of the unmount."""
    mount_point.mkdir()
    command = cluster.build_command("mount", "mount", mount_point, "--read-only")
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    require(wait_until(lambda: is_mount_point(mount_point), 30, interval=0.0002), "the mount did not appear")
    time.sleep(delay_seconds)
    if IS_CONTROL:
        result = get_result(run_command, "umount", mount_point)
    else:
        result = get_result(check_result, libc.umount2(bytes(mount_point), 0))
    process.terminate()
    process.wait(30)
    return result


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 1)
    for index in range(MAX_MOUNT_COUNT):
        result = mount_and_unmount(cluster, directory / str(index), index * DELAY_STEP_SECONDS)
        if result != "success":
            break
    print(f"expected: every unmount succeeds\nactual:   {result} in mount {index + 1}")
    return result != "success"


run_scenario(run_test, timeout=90)
