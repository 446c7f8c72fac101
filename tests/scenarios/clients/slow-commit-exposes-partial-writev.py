"""A direct read sees a part of a writev if the cluster stalls for 3 s.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--aio]
Each part of 256 buffers exceeds dirty_limit, so the later parts wait for a commit.
--control leaves the stores running. --aio writes through AIO.
"""

import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from fixture.asynchronous_io import AioContext
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_child

BUFFER_COUNT, BUFFER_BYTES = 1000, 512
FILE_BYTES = BUFFER_COUNT * BUFFER_BYTES
STALL_SECONDS = 3


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=1, options=["--set=dirty_limit=16KiB"])
    root = cluster.mounts[0]
    write_synced_file(root / "file", b"a" * FILE_BYTES)
    descriptor = os.open(root / "file", os.O_RDWR)

    def write_all_buffers() -> float:
        """Returns the duration in seconds."""
        start_time = time.monotonic()
        write_buffers = AioContext().write_buffers if "--aio" in sys.argv else os.pwritev
        written_bytes = write_buffers(descriptor, [b"b" * BUFFER_BYTES] * BUFFER_COUNT, 0)
        require(written_bytes == FILE_BYTES, f"the write is short ({written_bytes=})")
        return time.monotonic() - start_time

    def read_after_delay() -> bytes:
        time.sleep(0.3)
        return os.pread(descriptor, FILE_BYTES, 0)

    for node in () if is_control else ("store-0", "store-1"):
        cluster.signal_node(node, signal.SIGSTOP)
    get_write_seconds = start_child(write_all_buffers)
    get_contents = start_child(read_after_delay)
    time.sleep(STALL_SECONDS)
    for node in ("store-0", "store-1"):
        cluster.signal_node(node, signal.SIGCONT)
    counts = Counter(get_contents().decode())
    write_seconds = get_write_seconds()
    print(f"expected: only 'a' or only 'b'\nactual:   {dict(counts)}, {write_seconds=:.1f}")
    require(is_control or write_seconds > STALL_SECONDS / 2, "the write did not wait for a commit")
    return len(counts) > 1


run_scenario(run_test, timeout=60)
