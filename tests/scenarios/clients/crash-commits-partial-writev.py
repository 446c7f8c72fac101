"""The crash of a mount without a loop device leaves a part of a writev committed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control writes the same bytes in 250 buffers, which the kernel does not split.
"""

import contextlib
import itertools
import mmap
import os
import signal
import sys
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_process, wait_until

FILE_COUNT, FILE_BYTES = 12, 8000
BUFFER_COUNT = 250 if "--control" in sys.argv else 1000
# For each file, the number of finished calls, up to 255.
call_counts = mmap.mmap(-1, FILE_COUNT)


def write_until_error(path: Path, file_index: int) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    with contextlib.suppress(OSError):
        for call_count in itertools.count(1):
            buffer = bytes([call_count % 256]) * (FILE_BYTES // BUFFER_COUNT)
            os.pwritev(descriptor, [buffer] * BUFFER_COUNT, 0)
            call_counts[file_index] = min(call_count, 255)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, options=["--mount-option=--no-loop-device"])
    local, remote = cluster.mounts
    for index in range(FILE_COUNT):
        write_synced_file(local / str(index), bytes(FILE_BYTES))
        start_process(write_until_error, local / str(index), index)
    require(wait_until(lambda: min(call_counts[:]) >= 3, 60), "the writers made no progress")
    os.kill(cluster.get_pid("mount-0"), signal.SIGKILL)
    contents = [(remote / str(index)).read_bytes() for index in range(FILE_COUNT)]
    torn_count = sum(data != data[:1] * FILE_BYTES for data in contents)
    print(f"expected: torn_count=0\nactual:   torn_count={torn_count} of {FILE_COUNT} files")
    return torn_count > 0


run_scenario(run_test, timeout=150)
