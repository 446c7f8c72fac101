"""open_by_handle_at fails with ESTALE after another node's rename and a lookup of the old name.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--directory]
--control omits the rename. The same calls run on the host's file system for the expected results.
"""

import ctypes
import os
import struct
import sys
import time
from pathlib import Path

from fixture.files import check_result, get_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def collect_results(local: Path, remote: Path, is_control: bool) -> dict[str, object]:
    (os.mkdir if "--directory" in sys.argv else write_file)(local / "old")
    root = os.open(local, os.O_RDONLY)
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    check_result(libc.name_to_handle_at(root, b"old", handle, ctypes.byref(ctypes.c_int()), 0))
    if not is_control:
        os.rename(remote / "old", remote / "new")
    get_result(os.stat, local / "old")
    time.sleep(0.5)
    return {"open": get_result(check_result, libc.open_by_handle_at(root, handle, os.O_RDONLY))}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    expected = collect_results(directory, directory, is_control)
    actual = collect_results(local, remote, is_control)
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
