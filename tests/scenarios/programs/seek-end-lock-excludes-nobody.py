"""An `fcntl` lock with `l_whence = SEEK_END` covers the wrong bytes after another node has appended.

Usage: seek-end-lock-excludes-nobody.py BINARY [--control]
No fault is injected. The control calls `fstat` before the lock.
"""

import fcntl
import multiprocessing
import os
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

RECORD_BYTES = 100
LOCKED_EXIT_CODE = 10


def try_lock_last_record(descriptor: int) -> bool:
    if IS_CONTROL:
        os.fstat(descriptor)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, RECORD_BYTES, -RECORD_BYTES, os.SEEK_END)
    except BlockingIOError:
        return False
    return True


def count_lock_holders(first_path: Path, second_path: Path, open_flags: int) -> int:
    """Let two processes request a write lock on the last record, after the first has appended it."""
    first_path.write_bytes(b"a" * RECORD_BYTES)
    first, second = os.open(first_path, os.O_RDWR), os.open(second_path, open_flags)
    os.pwrite(first, b"b" * RECORD_BYTES, RECORD_BYTES)
    is_first_holder = try_lock_last_record(first)
    process = multiprocessing.Process(
        target=lambda: os._exit(LOCKED_EXIT_CODE * try_lock_last_record(second))
    )
    process.start()
    process.join()
    return is_first_holder + (process.exitcode == LOCKED_EXIT_CODE)


def main(binary, work_directory, is_control):
    mounts, modes = (
        start_small_cluster(binary, work_directory, 2).mounts,
        {"O_RDWR": os.O_RDWR, "O_WRONLY": os.O_WRONLY},
    )
    expected, actual = (
        {name: count_lock_holders(first / name, second / name, flags) for name, flags in modes.items()}
        for first, second in ([work_directory] * 2, mounts)
    )
    print(f"holders of the write lock: expected (local disk)={expected} actual={actual}")
    return int(expected != actual)


run_scenario(main)
