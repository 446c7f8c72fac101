"""A user moves another user's directory to a new parent without the write permission that this needs.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
On mount A the user exchanges their own file and that directory within one parent, which is permitted.
On mount B they move the file's name to their private directory. --control runs both on mount A.
"""

import mmap
import os
import time

from fixture.files import rename_with_flags, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

MOVER_UID, OWNER_UID, DURATION_SECONDS, RENAME_EXCHANGE = 47001, 47002, 30, 2


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    if IS_CONTROL:
        mount_b = mount_a
    for name, mode, uid in (
        ("shared", 0o777, 0),
        ("shared/y", 0o755, OWNER_UID),
        ("private", 0o700, MOVER_UID),
    ):
        os.mkdir(f"{mount_a}/{name}")
        os.chmod(f"{mount_a}/{name}", mode)
        os.chown(f"{mount_a}/{name}", uid, uid)
    write_file(f"{mount_a}/shared/x")
    end_time, is_finished = time.monotonic() + DURATION_SECONDS, mmap.mmap(-1, 1)

    def exchange_names():
        while not is_finished[0]:
            try_call(rename_with_flags, f"{mount_a}/shared/x", f"{mount_a}/shared/y", RENAME_EXCHANGE)
            time.sleep(0.002)

    def move_name():
        attempt_count = 0
        while time.monotonic() < end_time:
            attempt_count += 1
            if try_call(os.rename, f"{mount_b}/shared/x", f"{mount_b}/private/x") == "ok":
                if os.stat(f"{mount_b}/private/x").st_uid == OWNER_UID:
                    break
                os.rename(f"{mount_b}/private/x", f"{mount_b}/shared/x")
        return attempt_count

    wait_for_child = start_child(exchange_names, MOVER_UID)
    attempt_count = start_child(move_name, MOVER_UID)()
    is_finished[0] = 1
    wait_for_child()
    is_moved = os.path.isdir(f"{mount_a}/private/x")
    print("expected: every move of the directory fails with EACCES")
    print(f"actual: the directory is in {'private' if is_moved else 'shared'} after {attempt_count} attempts")
    return int(is_moved)


run_scenario(main)
