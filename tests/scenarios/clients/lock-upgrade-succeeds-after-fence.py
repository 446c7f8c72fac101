"""A waiting F_SETLKW upgrade succeeds although a fence took the read lock, so a synced update is overwritten.

Usage: lock-upgrade-succeeds-after-fence.py BINARY [--control]. With --control the upgrade starts after the rejoin.
"""

import fcntl
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def set_lock(descriptor, lock_type):
    fcntl.fcntl(descriptor, fcntl.F_SETLKW, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0))


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    mounts = [cluster.start_mount(index) for index in range(2)]
    write_synced_file(mounts[0] / "lock", b"")
    write_synced_file(mounts[0] / "jobs", b"initial\n")
    descriptors = [os.open(mount / "lock", os.O_RDWR) for mount in mounts]
    for descriptor in descriptors:
        set_lock(descriptor, fcntl.F_RDLCK)
    contents = (mounts[0] / "jobs").read_bytes()

    def start_upgrade():
        return ThreadPoolExecutor().submit(get_result, set_lock, descriptors[0], fcntl.F_WRLCK)

    def update_on_other_node():
        time.sleep(0.2)
        set_lock(descriptors[1], fcntl.F_UNLCK)
        set_lock(descriptors[1], fcntl.F_WRLCK)
        write_synced_file(mounts[1] / "jobs", (mounts[1] / "jobs").read_bytes() + b"node 1\n")
        set_lock(descriptors[1], fcntl.F_UNLCK)

    upgrade = None if IS_CONTROL else start_upgrade()
    time.sleep(0.5)
    cluster.pause_mount(0, update_on_other_node)
    time.sleep(2)
    outcome = (upgrade or start_upgrade()).result(30)
    print(f"upgrade of the lost read lock: expected EIO, actual {outcome}")
    if outcome == "success":
        write_synced_file(mounts[0] / "jobs", contents + b"node 0\n")
    final_contents = (mounts[1] / "jobs").read_bytes()
    print(f"contents: {final_contents}")
    return int(b"node 1" not in final_contents)


run_scenario(main)
