"""On overlayfs, a lower file with two links that was opened before its copy-up is deleted while it is still open.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control it has one link. The same calls run on the host's file system for the expected results.
"""

import os
import time
from pathlib import Path

from fixture.files import check_result, libc, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def collect_results(root: Path, is_control: bool) -> dict[str, object]:
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    write_file("lower/file", b"old")
    if not is_control:
        os.link("lower/file", "lower/link")
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged")
    descriptor = os.open("file", os.O_RDONLY)
    write_file("file", b"new")
    os.unlink("file")
    time.sleep(3)
    return {"read": try_call(os.read, descriptor, 10), "close": try_call(os.close, descriptor)}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    expected, actual = (collect_results(root, is_control) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
