"""The mount opens a mapped file at each commit_interval, so the holder of a write lease dies of SIGIO.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the file is not mapped.
"""

import fcntl
import mmap
import os
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import run_in_child


def run_test(binary, directory, is_control):
    [root] = start_cluster(directory, 1)

    def hold_lease():
        descriptor = os.open(f"{root}/data", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 4096)
        if not is_control:
            mapping = mmap.mmap(descriptor, 4096)
            mapping.read_byte()
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        time.sleep(4)

    exit_status = run_in_child(hold_lease, 20)
    print(f"expected: exit_status=0\nactual:   exit_status={exit_status}")
    return exit_status != 0


run_scenario(run_test, timeout=90)
