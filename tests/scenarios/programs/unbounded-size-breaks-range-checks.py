"""After another node's append, `copy_file_range` within a file fails with EINVAL, and `ftruncate` ignores RLIMIT_FSIZE.

Usage: unbounded-size-breaks-range-checks.py BINARY [--control]
No fault is injected. The control calls `fstat` before each call.
"""

import errno
import os
import resource
from collections.abc import Callable
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster


def copy_to_end(descriptor: int) -> int:
    return os.copy_file_range(descriptor, descriptor, 1 << 30, 0, 400)


def truncate_above_limit(descriptor: int) -> None:
    old_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, old_limits[1]))
    try:
        os.ftruncate(descriptor, 1000000)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, old_limits)


def call_after_append(directory: Path, other_directory: Path, function: Callable[[int], object]) -> object:
    """Call function with a descriptor of a file that has grown from 200 to 400 bytes through other_directory."""
    (directory / function.__name__).write_bytes(b"a" * 200)
    descriptor = os.open(directory / function.__name__, os.O_RDWR)
    with open(other_directory / function.__name__, "ab") as file:
        file.write(b"b" * 200)
    if IS_CONTROL:
        os.fstat(descriptor)
    try:
        return function(descriptor)
    except OSError as error:
        return errno.errorcode[error.errno]


def main(binary, work_directory, is_control):
    expected, actual = (
        {
            function.__name__: call_after_append(*directories, function)
            for function in (copy_to_end, truncate_above_limit)
        }
        for directories in ([work_directory] * 2, start_small_cluster(binary, work_directory, 2).mounts)
    )
    print(f"expected (local disk): {expected}\nactual: {actual}")
    return int(expected != actual)


run_scenario(main)
