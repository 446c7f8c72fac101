"""open(O_CREAT | O_TRUNC) that fails with ETXTBSY empties the running program, if another mount has just linked it.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
The program runs on mount B, where the open is repeated. --control changes the name on mount B too.
"""

import collections
import mmap
import os
import random
import shutil
import subprocess
import time

from fixture.files import try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

DURATION_SECONDS = 60


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    linking_mount = mount_b if IS_CONTROL else mount_a
    shutil.copy(shutil.which("sleep"), f"{mount_a}/sleep")
    expected_size = os.stat(f"{mount_a}/sleep").st_size
    subprocess.Popen([f"{mount_b}/sleep", "250"])
    end_time, is_finished = time.monotonic() + DURATION_SECONDS, mmap.mmap(-1, 1)

    def publish_program():
        while not is_finished[0]:
            os.link(f"{linking_mount}/sleep", f"{linking_mount}/new")
            try_call(os.unlink, f"{linking_mount}/name")
            time.sleep(random.random() * 0.002)
            os.rename(f"{linking_mount}/new", f"{linking_mount}/name")
            time.sleep(0.002)

    wait_for_child, counts = start_child(publish_program), collections.Counter()
    while time.monotonic() < end_time and os.stat(f"{mount_b}/sleep").st_size == expected_size:
        result = try_call(write_file, f"{mount_b}/name")
        counts[result] += 1
    is_finished[0] = 1
    wait_for_child()
    actual_size = os.stat(f"{mount_a}/sleep").st_size
    print(f"opens: {dict(counts)}; the last: {result}")
    print(f"expected: the program has {expected_size} bytes\nactual: {actual_size} bytes")
    return int(actual_size != expected_size)


run_scenario(main)
