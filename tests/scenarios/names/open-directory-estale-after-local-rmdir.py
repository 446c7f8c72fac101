"""If open of a directory races an rmdir on the same node, it succeeds, but calls on the descriptor fail with ESTALE.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the remover runs on another node.
"""

import collections
import os
import time
from pathlib import Path

from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_process


def recreate_directory(path: Path) -> None:
    while True:
        os.mkdir(path)
        os.rmdir(path)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = start_small_cluster(binary, directory, 2).mounts
    start_process(recreate_directory, (remote if is_control else local) / "directory")
    errors, open_count, end_time = collections.Counter(), 0, time.monotonic() + 10
    calls = {"flistxattr": os.listxattr, "futimens": os.utime, "fchmod": lambda fd: os.fchmod(fd, 0o700)}
    while time.monotonic() < end_time or not open_count:
        try:
            descriptor = os.open(local / "directory", os.O_RDONLY | os.O_DIRECTORY)
        except FileNotFoundError:
            continue
        open_count += 1
        for name, call in calls.items():
            if (result := get_result(call, descriptor)) != "success":
                errors[name, result] += 1
        os.close(descriptor)
    print(f"expected: no error\nactual:   {open_count=} {dict(errors)}")
    return bool(errors)


run_scenario(run_test, timeout=60, uses_tmpfs=True)
