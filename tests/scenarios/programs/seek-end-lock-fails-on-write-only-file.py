"""On a write-only descriptor, a lock relative to `SEEK_END` fails if it reaches back past the size before a remote append.

Usage: seek-end-lock-fails-on-write-only-file.py BINARY [--control]
The control calls `fstat` first.
"""

import fcntl
import os

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


def main(binary, work_directory, is_control):
    mounts = start_small_cluster(binary, work_directory, 2).mounts
    descriptor = os.open(mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    (mounts[1] / "file").write_bytes(b"x" * 200)
    if is_control:
        os.fstat(descriptor)
    print("expected: the last 100 bytes are locked")
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 100, -100, os.SEEK_END)
    except OSError as error:
        print(f"actual: {error}")
        return True
    return False


run_scenario(main)
