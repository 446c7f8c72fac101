"""Two nodes that each write from a mapping of the other's output wait for a timeout.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control they copy the mapping into a private buffer first.
"""

import mmap
import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child


def run_test(binary, directory, is_control):
    mounts = start_cluster(directory)
    for index in range(2):
        write_synced_file(f"{mounts[0]}/{index}", b"x" * 65536)
    deadline = time.monotonic() + 6

    def list_stalls(index):
        output = os.open(f"{mounts[index]}/{index}", os.O_WRONLY)
        mapping = mmap.mmap(os.open(f"{mounts[index]}/{1 - index}", os.O_RDONLY), 65536, prot=mmap.PROT_READ)
        durations = []
        while (start_time := time.monotonic()) < deadline:
            os.pwrite(output, mapping[:] if is_control else mapping, 0)
            durations.append(time.monotonic() - start_time)
        return [round(duration, 2) for duration in durations if duration > 1.2]

    children = [start_child(lambda: list_stalls(index)) for index in range(2)]
    stalls = [get_stalls() for get_stalls in children]
    print(f"expected: no pwrite over 1.2 s\nactual:   {stalls}")
    return any(stalls)


run_scenario(run_test, timeout=90)
