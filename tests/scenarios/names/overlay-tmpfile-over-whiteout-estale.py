"""On overlayfs, a rename over an open file from O_TMPFILE can fail with ESTALE if it replaced a removed lower file, or its first directory is gone.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--tmpfs]
With --control no lower file had the name, and the directory stays. --tmpfs has the layers on tmpfs.
"""

import os
import sys

from fixture.files import check_result, get_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000


def publish_file(directory, path):
    descriptor = os.open(directory, os.O_TMPFILE | os.O_RDWR)
    check_result(libc.linkat(descriptor, b"", AT_FDCWD, path.encode(), AT_EMPTY_PATH))


def replace_file(path):
    write_file("new")
    return [get_result(os.symlink, "target", path), get_result(os.rename, "new", path)]


def run_test(binary, directory, is_control):
    os.chdir(directory if "--tmpfs" in sys.argv else start_small_cluster(binary, directory, 1).mounts[0])
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    if not is_control:
        write_file("lower/config")
    check_result(
        libc.mount(b"overlay", b"merged", b"overlay", 0, b"lowerdir=lower,upperdir=upper,workdir=work")
    )
    os.chdir("merged")
    get_result(os.unlink, "config")
    publish_file(".", "config")
    os.mkdir("staging")
    publish_file("staging", "output")
    if not is_control:
        os.rmdir("staging")
    actual = [replace_file("config"), replace_file("output")]
    print(f"expected: [[EEXIST, success], [EEXIST, success]]\nactual:   {actual}")
    return actual != [["EEXIST", "success"]] * 2


run_scenario(run_test, timeout=60, uses_tmpfs=True)
