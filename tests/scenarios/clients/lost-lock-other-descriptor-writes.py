"""A process that lost its fcntl lock overwrites the next holder's data through its second descriptor of the file.

Usage: lost-lock-other-descriptor-writes.py BINARY [--control]. With --control it writes through the locking descriptor.
"""

import fcntl
import os
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    first, second = cluster.start_mount(0), cluster.start_mount(1)
    write_synced_file(first / "data", b"------")
    descriptors = [os.open(first / "data", os.O_RDWR) for _ in range(2)]
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX)

    def write_and_sync(descriptor, contents):
        os.pwrite(descriptor, contents, 0)
        os.fsync(descriptor)

    def update_on_other_node():
        descriptor = os.open(second / "data", os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        write_and_sync(descriptor, b"node 1")
        return descriptor

    holder_descriptor = cluster.pause_mount(0, update_on_other_node)
    time.sleep(2)
    outcome = get_result(write_and_sync, descriptors[0 if IS_CONTROL else 1], b"node 0")
    print(
        f"write and fsync: expected EIO, actual {outcome}; the lock holder reads {os.pread(holder_descriptor, 6, 0)}"
    )
    return int(outcome == "success")


run_scenario(main)
