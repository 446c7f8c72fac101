"""F_GETLK gives the lock of an open file description a process id instead of -1.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control makes only a conflict query. The same calls run on the host's file system for the expected results.
"""

import fcntl
import os
import struct
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def call_fcntl(descriptor: int, command: int, lock_type: int) -> dict[str, int]:
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 10, 0)
    result = struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, command, request))
    return {"l_type": result[0], "l_pid": result[4]}


def collect_results(local: Path, remote: Path, is_control: bool) -> dict[str, object]:
    holder, other = (os.open(root / "file", os.O_CREAT | os.O_RDWR) for root in (local, remote))
    call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
    if is_control:
        return {"conflict": call_fcntl(other, fcntl.F_OFD_GETLK, fcntl.F_WRLCK)}
    return {"F_GETLK": call_fcntl(other, fcntl.F_GETLK, fcntl.F_WRLCK)}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    expected = collect_results(directory, directory, is_control)
    actual = collect_results(local, remote, is_control)
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
