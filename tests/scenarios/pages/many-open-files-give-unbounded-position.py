"""On a single node with many open files, an append leaves the file position near 2^63, and FIONREAD reports no data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The lease is 6 s. Another process holds 16,000 files open, or 5,000 with --control.
"""

import fcntl
import os
import resource
import struct
import termios
import time
from pathlib import Path

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_in_child


def hold_files(directory: Path, file_count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_count + 100, file_count + 100))
    for index in range(file_count):
        os.open(directory / str(index), os.O_RDONLY | os.O_CREAT)
    time.sleep(2)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_small_cluster(binary, directory, 1, settings=["lease=6s"]).mounts
    for name in ("log", "input", "copy"):
        (mount_point / name).write_bytes(b"hello")
    log = open(mount_point / "log", "a+b", buffering=0)
    reader, copier = os.open(mount_point / "input", os.O_RDONLY), os.open(mount_point / "copy", os.O_RDWR)
    file_count = 5000 if is_control else 16_000
    require(run_in_child(lambda: hold_files(mount_point, file_count), 150) == 0, "the files were not opened")
    log.write(b"abc")
    actual = {
        "position": log.tell(),
        "readable_bytes": struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0],
        "copied_bytes": try_call(os.copy_file_range, copier, copier, 1 << 20, 0, 5),
    }
    expected = {"position": 8, "readable_bytes": 5, "copied_bytes": 5}
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=200, uses_tmpfs=True)
