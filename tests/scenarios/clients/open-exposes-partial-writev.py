"""Without any fault, a direct read sees a part of a writev around the opens and closes of a file that two nodes use.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--remote-writer] [--aio]
--control writes the same bytes in 250 buffers, which the kernel does not split. --remote-writer adds a writer on the other node.
--aio writes through AIO.
"""

import os
import random
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

from fixture.asynchronous_io import AioContext
from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

FILE_BYTES = 8000
BUFFER_COUNT = 250 if "--control" in sys.argv else 1000
ROUND_SECONDS, DURATION_SECONDS = 0.1, 15


def write_repeatedly(path: Path) -> list[str]:
    random.seed()
    write_buffers = AioContext().write_buffers if "--aio" in sys.argv else os.pwritev
    descriptor, deadline = os.open(path, os.O_WRONLY), time.monotonic() + ROUND_SECONDS
    while time.monotonic() < deadline:
        buffers = [random.randbytes(1) * (FILE_BYTES // BUFFER_COUNT)] * BUFFER_COUNT
        assert write_buffers(descriptor, buffers, 0) == FILE_BYTES
    return []


def list_torn_reads(path: Path) -> list[str]:
    descriptor, deadline = os.open(path, os.O_RDWR), time.monotonic() + ROUND_SECONDS
    torn_reads, read_index = [], 0
    while (start_time := time.monotonic()) < deadline:
        if (data := os.pread(descriptor, FILE_BYTES, 0)) != data[:1] * FILE_BYTES:
            lengths, seconds = list(Counter(data).values()), time.monotonic() - start_time
            torn_reads.append(f"mount={path.parent.name} {path.name} {read_index=} {lengths=} {seconds=:.3f}")
        read_index += 1
    return torn_reads


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    tasks = [(write_repeatedly, local), (list_torn_reads, local), (list_torn_reads, remote)]
    if "--remote-writer" in sys.argv:
        tasks.insert(1, (write_repeatedly, remote))
    deadline, round_count = time.monotonic() + DURATION_SECONDS, 0
    torn_reads: list[str] = []
    while time.monotonic() < deadline:
        name = f"file-{round_count}"
        write_file(local / name, bytes(FILE_BYTES))
        for get_result in [start_child(partial(function, root / name)) for function, root in tasks]:
            torn_reads += get_result()
        round_count += 1
    print(
        f"expected: no torn read\nactual:   {len(torn_reads)} in {round_count} rounds",
        *torn_reads[:10],
        sep="\n",
    )
    return bool(torn_reads)


run_scenario(run_test, timeout=90, uses_tmpfs=True)
