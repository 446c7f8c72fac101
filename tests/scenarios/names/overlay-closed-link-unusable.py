"""On overlayfs, a hard link fails with ESTALE after the first name is removed, although no file is open.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--reuse-name]
--control removes the second name. The same calls run on the host's file system for the expected results.
"""

import os
import sys
import time
from pathlib import Path

from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def collect_results(root: Path, is_control: bool) -> dict[str, object]:
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged")
    write_file("first", b"data")
    os.link("first", "second")
    os.stat("second")
    time.sleep(1)
    removed, remaining = ("second", "first") if is_control else ("first", "second")
    os.unlink(removed)
    if "--reuse-name" in sys.argv:
        write_file(removed)
    time.sleep(3)
    return {"read": try_call(read_file, remaining), "unlink": try_call(os.unlink, remaining)}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    expected, actual = (collect_results(root, is_control) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
