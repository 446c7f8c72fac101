"""An `open` on another mount stalls a `writev` with over 256 buffers, and an append then lands inside it.

Usage: remote-open-tears-vectored-append.py BINARY [--control]
No fault is injected. In each round, three mounts create one file and append to it.
The control has 100 buffers in each call.
"""

import multiprocessing
import os
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

BUFFER_COUNT = 100 if IS_CONTROL else 600
ROUND_COUNT, RECORD_COUNT = 150, 12
RECORDS = [letter * (4 * BUFFER_COUNT - 1) + b"\n" for letter in (b"a", b"b", b"c")]


def append_records(path: Path, record: bytes) -> None:
    buffers = [record[offset : offset + 4] for offset in range(0, len(record), 4)]
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(RECORD_COUNT):
        assert os.writev(descriptor, buffers) == len(record)


def main(binary: Path, work_directory: Path, is_control: bool) -> int:
    mounts = start_small_cluster(binary, work_directory).mounts
    print("expected: every record is whole")
    for index in range(ROUND_COUNT):
        writers = [
            multiprocessing.Process(target=append_records, args=[mount / str(index), record])
            for mount, record in zip(mounts, RECORDS, strict=True)
        ]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        lines = (mounts[0] / str(index)).read_bytes().splitlines(keepends=True)
        if sorted(lines) != sorted(RECORDS * RECORD_COUNT):
            print(f"actual: round={index}, torn_count={sum(line not in RECORDS for line in lines)}")
            return 1
    return 0


run_scenario(main)
