"""A mkdir whose caller runs late moves the directory's dentry back after another mount's rename.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
The caller of mkdir has niceness 19, on a core with a busy loop. --control renames only after mkdir has returned.
"""

import mmap
import os
import time

from fixture.files import read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

ROUND_COUNT, DURATION_SECONDS = 1000, 60


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    for name in ("old", "new"):
        os.mkdir(f"{mount_a}/{name}")
        write_file(f"{mount_a}/{name}/name", name.encode())
    # The last round that has started, and the last whose mkdir has returned.
    rounds = memoryview(mmap.mmap(-1, 16)).cast("q")
    rounds[0] = rounds[1] = -1
    core = max(os.sched_getaffinity(0))

    def run_busy_loop():
        os.sched_setaffinity(0, {core})
        while rounds[0] < ROUND_COUNT:
            pass

    def create_directories():
        os.sched_setaffinity(0, {core})
        os.nice(19)
        for index in range(ROUND_COUNT):
            while rounds[0] < index:
                time.sleep(0.0002)
            if rounds[0] == ROUND_COUNT:
                return
            os.mkdir(f"{mount_a}/old/{index}")
            rounds[1] = index

    def wait_for_mkdir():
        while rounds[1] < rounds[0]:
            time.sleep(0.0005)

    def get_location():
        return try_call(os.getcwd).removeprefix(mount_a), try_call(read_file, "../name")

    children, end_time = (
        [start_child(run_busy_loop), start_child(create_directories)],
        time.monotonic() + DURATION_SECONDS,
    )
    for index in range(ROUND_COUNT):
        rounds[0] = index
        if IS_CONTROL:
            wait_for_mkdir()
        while try_call(os.rename, f"{mount_b}/old/{index}", f"{mount_b}/new/{index}") != "ok":
            pass
        os.chdir(f"{mount_a}/new/{index}")
        wait_for_mkdir()
        expected = (f"/new/{index}", b"new")
        if get_location() != expected or time.monotonic() > end_time:
            break
    rounds[0] = ROUND_COUNT
    for wait_for_child in children:
        wait_for_child()
    time.sleep(12)
    actual = get_location()
    print(f"expected (getcwd and ../name, 12 s after round {index + 1}): {expected}\nactual: {actual}")
    return int(actual != expected)


run_scenario(main)
