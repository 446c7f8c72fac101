"""A direct read on the writer's node returns part of a 1,000-byte pwritev.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the reader is on another node.
"""

import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child


def run_test(binary, directory, is_control):
    mounts = start_cluster(directory)
    write_synced_file(f"{mounts[0]}/data", b"a" * 1000)
    writer = os.open(f"{mounts[0]}/data", os.O_WRONLY)
    reader = os.open(f"{mounts[is_control]}/data", os.O_RDONLY | os.O_DIRECT)
    deadline = time.monotonic() + 2

    def write_vectors():
        while time.monotonic() < deadline:
            for byte in (b"a", b"b"):
                os.pwritev(writer, [byte] * 1000, 0)

    wait_for_writer, torn_count = start_child(write_vectors), 0
    while time.monotonic() < deadline:
        torn_count += len(set(os.pread(reader, 1000, 0))) > 1
    wait_for_writer()
    print(f"expected: torn_count=0\nactual:   torn_count={torn_count}")
    return torn_count > 0


run_scenario(run_test, timeout=90)
