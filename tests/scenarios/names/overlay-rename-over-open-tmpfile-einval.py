"""On overlayfs, a rename over a file that was published from O_TMPFILE fails with EINVAL, and so does a link to its name.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--tmpfs] [--equal-names]
--control closes each descriptor before the rename. --tmpfs has the layers on tmpfs.
--equal-names publishes two files under one name in different directories.
"""

import os
import sys
from pathlib import Path

from fixture.files import check_result, get_result, libc, read_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000
PATHS = ("output", "other", "directory/output" if "--equal-names" in sys.argv else "directory/third")


def publish_file(path: str, contents: bytes, closes_descriptor: bool) -> None:
    descriptor = os.open(".", os.O_TMPFILE | os.O_RDWR)
    os.write(descriptor, contents)
    check_result(libc.linkat(descriptor, b"", AT_FDCWD, b"temporary", AT_EMPTY_PATH))
    if closes_descriptor:
        os.close(descriptor)
    os.rename("temporary", path)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    os.chdir(directory if "--tmpfs" in sys.argv else start_small_cluster(binary, directory, 1).mounts[0])
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    check_result(
        libc.mount(b"overlay", b"merged", b"overlay", 0, b"lowerdir=lower,upperdir=upper,workdir=work")
    )
    os.chdir("merged")
    os.mkdir("directory")
    expected, actual = [], []
    for contents in (b"0", b"1", b"2"):
        for path in PATHS:
            expected.append(["success", "EEXIST", "EEXIST", contents])
            result = get_result(publish_file, path, contents, is_control)
            actual.append(
                [result, get_result(os.link, path, path), get_result(os.mkdir, path), read_file(path)]
            )
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60, uses_tmpfs=True)
