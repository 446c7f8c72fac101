"""A user in an unprivileged user namespace removes another user's file from a sticky directory.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
On mount A, two users take turns at creating one name. On mount B, the first user keeps unlinking it.
--control leaves out unshare(CLONE_NEWUSER).
"""

import os
import time

from fixture.files import check_result, libc, try_call
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

REMOVER_UID, OWNER_UID, DURATION_SECONDS = 47001, 47002, 20
CLONE_NEWUSER = 0x10000000


def create_exclusively(path):
    os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    os.mkdir(f"{mount_a}/tmp")
    os.chmod(f"{mount_a}/tmp", 0o1777)
    path, end_time = f"{mount_a}/tmp/file", time.monotonic() + DURATION_SECONDS

    def create_and_remove():
        while time.monotonic() < end_time:
            try_call(create_exclusively, path)
            time.sleep(0.001)
            try_call(os.unlink, path)
            time.sleep(0.0005)

    def remove_repeatedly():
        if not IS_CONTROL:
            check_result(libc.unshare(CLONE_NEWUSER))
        while time.monotonic() < end_time:
            try_call(os.unlink, f"{mount_b}/tmp/file")

    def count_lost_files():
        created_count = lost_count = 0
        while time.monotonic() < end_time:
            if try_call(create_exclusively, path) == "ok":
                created_count += 1
                time.sleep(0.003)
                lost_count += try_call(os.unlink, path) != "ok"
                time.sleep(0.002)
        return created_count, lost_count

    children = [start_child(function, REMOVER_UID) for function in (create_and_remove, remove_repeatedly)]
    created_count, lost_count = start_child(count_lost_files, OWNER_UID)()
    for wait_for_child in children:
        wait_for_child()
    print(
        f"expected: none of the owner's {created_count} files is removed by the other user\nactual: {lost_count} were"
    )
    return int(lost_count > 0)


run_scenario(main)
