"""rename(x, x) that races with another mount's change of x leaves a live directory empty and unusable on one mount.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
Mount A publishes new versions of a directory with RENAME_EXCHANGE. Nothing is removed.
--control calls stat(x) on mount B instead of rename(x, x).
"""

import mmap
import os
import time

from fixture.files import read_file, rename_with_flags, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

ROUND_COUNT, RENAME_EXCHANGE = 100, 2


def inspect_directory(path):
    return {
        "listdir": try_call(os.listdir, path),
        "read": try_call(read_file, f"{path}/data"),
        "create": try_call(lambda: (write_file(f"{path}/new"), os.unlink(f"{path}/new"))[0]),
    }


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    for index in range(ROUND_COUNT):
        for name in ("x", "y"):
            os.makedirs(f"{mount_a}/{index}/{name}")
            write_file(f"{mount_a}/{index}/{name}/data", b"data")
    for index in range(ROUND_COUNT):
        path, is_finished = f"{mount_b}/{index}/x", mmap.mmap(-1, 1)
        # A reference keeps the kernel's inode.
        os.chdir(f"{mount_b}/{index}/y")

        def repeat_call():
            while not is_finished[0]:
                try_call(os.stat, path) if IS_CONTROL else try_call(os.rename, path, path)

        wait_for_child = start_child(repeat_call)
        time.sleep(0.02)
        rename_with_flags(f"{mount_a}/{index}/y", f"{mount_a}/{index}/x", RENAME_EXCHANGE)
        is_finished[0] = 1
        wait_for_child()
        if try_call(os.listdir, path) != ["data"]:
            print(f"round {index + 1}: mount B: {inspect_directory(path)}")
            time.sleep(25)
            expected, actual = inspect_directory(f"{mount_a}/{index}/x"), inspect_directory(path)
            print(f"expected (mount A): {expected}\nactual (mount B, 25 s later): {actual}")
            return 1
    print(f"expected: mount B lists the directory\nactual: it did, in all {ROUND_COUNT} rounds")
    return 0


run_scenario(main)
