"""A thread whose io_uring write a fence discarded removes its input without an error.

Usage: io-uring-unlink-after-lost-write.py BINARY [--control]. With --control it writes with pwrite.
"""

import os

from fixture.asynchronous_io import IoUring
from fixture.fences import pause_and_evict_mount
from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    first, second = cluster.start_mount(0), cluster.start_mount(1)
    descriptor = os.open(first / "output", os.O_CREAT | os.O_WRONLY)
    write_synced_file(first / "input", b"only copy")
    write_data = os.pwrite if IS_CONTROL else IoUring().write_data
    write_data(descriptor, (first / "input").read_bytes(), 0)
    pause_and_evict_mount(cluster, first, cluster.processes["mount-0"].pid)
    if (second / "output").read_bytes():
        raise RuntimeError("the write was committed before the pause")
    outcome = get_result(os.unlink, first / "input")
    print(f"unlink: expected EIO, actual {outcome}")
    print({path.name: path.read_bytes() for path in second.iterdir()})
    return int(outcome == "success")


run_scenario(main)
