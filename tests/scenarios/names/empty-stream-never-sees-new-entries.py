"""A stream that has listed an empty directory shows another node's new entry after seekdir.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the directory has one entry at the first listing
"""

import ctypes
import os
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

NAME_OFFSET = 19
LIBC = ctypes.CDLL(None)
LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
LIBC.telldir.restype = ctypes.c_long


def read_names(stream: ctypes.c_void_p) -> list[str]:
    entries = iter(lambda: LIBC.readdir(stream), None)
    return [ctypes.string_at(entry + NAME_OFFSET).decode() for entry in entries]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    reader, writer = start_small_cluster(binary, directory, mount_count=2).mounts
    os.mkdir(writer / "queue")
    if is_control:
        (writer / "queue/first").touch()
    stream = ctypes.c_void_p(LIBC.opendir(bytes(reader / "queue")))
    read_names(stream)
    position = ctypes.c_long(LIBC.telldir(stream))
    (writer / "queue/new").touch()
    actual = []
    for _ in range(3):
        LIBC.seekdir(stream, position)
        actual.append(read_names(stream))
    print(f"expected: {[['new']] * 3}\nactual:   {actual}")
    return actual != [["new"]] * 3


run_scenario(run_test, timeout=60)
