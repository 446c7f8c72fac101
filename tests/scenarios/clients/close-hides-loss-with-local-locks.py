"""With --local-posix-locks, close succeeds on a descriptor whose write a fence discarded.

Usage: close-hides-loss-with-local-locks.py BINARY [--control]. With --control the mount lacks that option.
"""

import os

from fixture.fences import pause_and_evict_mount
from fixture.files import get_result
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    first, second = (
        cluster.start_mount(0, *([] if IS_CONTROL else ["--local-posix-locks"])),
        cluster.start_mount(1),
    )
    descriptor = os.open(first / "output", os.O_CREAT | os.O_WRONLY)
    os.fsync(descriptor)
    os.write(descriptor, b"result")
    pause_and_evict_mount(cluster, first, cluster.processes["mount-0"].pid)
    if (second / "output").read_bytes():
        raise RuntimeError("the write was committed before the pause")
    outcome = get_result(os.close, descriptor)
    print(f"close: expected EIO, actual {outcome}")
    return int(outcome == "success")


run_scenario(main)
