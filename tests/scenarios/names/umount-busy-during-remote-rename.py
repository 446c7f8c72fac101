"""umount(2) of an unused mount fails with EBUSY while another node renames and chowns directories.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the other node changes nothing.
"""

import os
import signal
import time

from fixture.files import check_result, get_result, libc
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster, start_mount
from fixture.processes import start_process

MOUNT_COUNT = 10


def change_repeatedly(root, path):
    while True:
        for uid, (source, target) in enumerate([(path, f"{path}-new"), (f"{path}-new", path)]):
            os.rename(source, target)
            os.chown(root, uid, uid)


def run_test(binary, directory, is_control):
    (remote,) = start_cluster(directory, 1)
    results = []
    for index in range(MOUNT_COUNT):
        local = start_mount(directory, f"local-{index}")
        os.mkdir(f"{remote}/{index}")
        # A negative dentry keeps the directory in the kernel's cache.
        os.path.exists(f"{local}/{index}/absent")
        changer_id = start_process(
            *([signal.pause] if is_control else [change_repeatedly, remote, f"{remote}/{index}"])
        )
        time.sleep(0.3)
        results.append(get_result(check_result, libc.umount2(local.encode(), 0)))
        os.kill(changer_id, signal.SIGKILL)
    print(f"expected: every umount succeeds\nactual:   {results}")
    return set(results) != {"success"}


run_scenario(run_test, timeout=90)
