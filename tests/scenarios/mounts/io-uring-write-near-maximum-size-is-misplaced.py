"""A write through `io_uring` stores data at the requested offset, also shortly below the maximum size of 2^63 - 1.

--control uses an offset of 2^62.
"""

import os
from pathlib import Path

from fixture.asynchronous_io import IoUring
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount,) = start_small_cluster(binary, directory, mount_count=1).mounts
    offset = 1 << 62 if is_control else (1 << 63) - (1 << 48) + 4096
    descriptor = os.open(mount / "sparse", os.O_RDWR | os.O_CREAT)
    written_bytes = IoUring().write_data(descriptor, b"record", offset)
    actual = os.fstat(descriptor).st_size
    print(f"expected: size={offset + written_bytes}\nactual: size={actual}")
    return actual != offset + written_bytes


run_scenario(run_test, timeout=100, uses_tmpfs=True)
