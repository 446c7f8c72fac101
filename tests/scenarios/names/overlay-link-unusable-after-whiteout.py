"""On overlayfs, a new link of a lower file fails with ESTALE after the file's first name is removed, on root's mount.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control creates the file in the upper directory. The same calls run on the host's file system for the expected results.
"""

import os
import time
from pathlib import Path

from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def collect_results(root: Path, is_control: bool) -> dict[str, object]:
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    write_file("upper/first" if is_control else "lower/first", b"data")
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged")
    os.link("first", "second")
    os.stat("second")
    time.sleep(1)
    os.unlink("first")
    time.sleep(3)
    return {"read": try_call(read_file, "second"), "unlink": try_call(os.unlink, "second")}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    expected, actual = (collect_results(root, is_control) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
