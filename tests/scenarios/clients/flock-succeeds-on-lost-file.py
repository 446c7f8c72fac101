"""flock succeeds on a file whose creation a fence discarded, so two nodes hold one lock file.

Usage: flock-succeeds-on-lost-file.py BINARY [--control]. With --control the creation is synced.
"""

import fcntl
import os
import time

from fixture.files import get_result
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    first, second = cluster.start_mount(0), cluster.start_mount(1)
    descriptor = os.open(first / "lock", os.O_CREAT | os.O_RDWR)
    if IS_CONTROL:
        os.fsync(descriptor)
    cluster.pause_mount(
        0, lambda: fcntl.flock(os.open(second / "lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    )
    time.sleep(2)
    outcome = get_result(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    print(f"flock while the other node holds the lock: expected EIO or EAGAIN, actual {outcome}")
    print(f"fstat: {get_result(os.fstat, descriptor)}; close: {get_result(os.close, descriptor)}")
    return int(outcome == "success")


run_scenario(main)
