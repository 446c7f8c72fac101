"""F_SETLEASE succeeds, and another node then rewrites the file without breaking the lease.

Usage: file-lease-ignores-other-nodes.py BINARY [--control]. With --control the writer is on the same mount.
"""

import fcntl
import os
import signal

from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    first, second = cluster.start_mount(0), cluster.start_mount(1)
    write_synced_file(first / "data", b"old")
    signals = []
    signal.signal(signal.SIGIO, lambda number, _: signals.append(number))
    if (
        get_result(fcntl.fcntl, os.open(first / "data", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
        != "success"
    ):
        return 0
    path = (first if IS_CONTROL else second) / "data"
    outcome = get_result(lambda: os.write(os.open(path, os.O_WRONLY | os.O_NONBLOCK), b"new"))
    print(f"expected: EAGAIN and one SIGIO; actual: {outcome}, signal_count={len(signals)}")
    return int(outcome == "success")


run_scenario(main)
