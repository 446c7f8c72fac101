"""A rename that fails with ENOENT after another mount's rmdir breaks getcwd in its target, and detaches mounts.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
The target is not empty, so no rename succeeds. --control runs mkdir and rmdir on mount A too.
"""

import collections
import os
import time

from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

USER_ID, DURATION_SECONDS = 47001, 5


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    if IS_CONTROL:
        mount_b = mount_a
    os.makedirs(f"{mount_a}/data/scratch")
    os.chmod(mount_a, 0o777)
    check_result(libc.mount(b"tmpfs", f"{mount_a}/data/scratch".encode(), b"tmpfs", 0, None))
    write_file(f"{mount_a}/data/scratch/file", b"data")
    os.chdir(f"{mount_a}/data")
    end_time = time.monotonic() + DURATION_SECONDS

    def create_and_remove():
        while time.monotonic() < end_time:
            os.mkdir(f"{mount_b}/source")
            time.sleep(0.002)
            os.rmdir(f"{mount_b}/source")

    def rename_while_attached():
        counts = collections.Counter()
        while time.monotonic() < end_time and try_call(os.getcwd) != "ENOENT":
            counts[try_call(os.rename, f"{mount_a}/source", f"{mount_a}/data")] += 1
        return dict(counts)

    wait_for_child = start_child(create_and_remove, USER_ID)
    print(f"renames: {start_child(rename_while_attached, USER_ID)()}")
    wait_for_child()
    time.sleep(3)
    actual = (try_call(os.getcwd).removeprefix(mount_a), try_call(read_file, f"{mount_a}/data/scratch/file"))
    print(f"expected (getcwd, file in the tmpfs): {('/data', b'data')}\nactual: {actual}")
    return int(actual != ("/data", b"data"))


run_scenario(main)
