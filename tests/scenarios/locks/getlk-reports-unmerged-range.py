"""F_GETLK reports only a part of a lock that its owner acquired in adjacent or overlapping calls.

Usage: getlk-reports-unmerged-range.py LOGMERGE_BINARY [--control]
With --control the owner locks the whole range with one call.
"""

import fcntl
import os
import struct
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

FLOCK_FORMAT = "hhqqi4x"


def get_conflicting_range(path: Path, is_control: bool) -> tuple[int, int]:
    """Lock bytes 0 to 29, and return the start and length of the conflict that another owner is told."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    for start, length in [(0, 30)] if is_control else [(0, 10), (10, 20), (12, 2)]:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, length, start)
    query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    return struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query))[2:4]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1)
    expected = get_conflicting_range(directory / "local", is_control)
    actual = get_conflicting_range(cluster.get_mount_point(0) / "file", is_control)
    print(f"expected: (l_start, l_len)={expected}, as on the local file system")
    print(f"actual:   (l_start, l_len)={actual}")
    return actual != expected


run_scenario(run_test)
