"""The writeback of a store through a mapping sets mtime to the time of the writeback, over later changes.

Usage: mapped-store-overwrites-mtime.py BINARY [--control]
No fault is injected. The control calls `msync` directly after each store.
"""

import mmap
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster


def call_after_store(path: Path, function: Callable[[mmap.mmap], object]) -> None:
    """Store through a shared mapping of path, call function, and only then unmap."""
    path.write_bytes(bytes(8192))
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:4] = b"ACGT"
        if IS_CONTROL:
            mapping.flush()
        time.sleep(0.1)
        function(mapping)
        time.sleep(0.1)


def observe_times(directory: Path, other_directory: Path) -> dict[str, object]:
    call_after_store(directory / "restored", lambda _: os.utime(directory / "restored", (1000, 1000)))
    call_after_store(directory / "matrix", lambda mapping: (directory / "summary").write_bytes(mapping[:4]))
    (directory / "Makefile").write_text("summary: matrix\n\ttouch summary\n")
    return {
        "mtime after utime(1000)": int((other_directory / "restored").stat().st_mtime),
        "make -q exit status": subprocess.run(["make", "-q"], cwd=other_directory).returncode,
    }


def main(binary, work_directory, is_control):
    expected = observe_times(work_directory, work_directory)
    actual = observe_times(*start_small_cluster(binary, work_directory, 2).mounts)
    print(f"expected (local disk): {expected}\nactual: {actual}")
    return int(expected != actual)


run_scenario(main)
