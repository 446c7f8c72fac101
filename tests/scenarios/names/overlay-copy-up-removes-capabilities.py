"""On overlayfs, a copy-up removes the file's capabilities, and a chown or truncate that causes it fails with ENODATA.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the files start in the upper directory. The same calls run on the host's file system for the expected results.
"""

import os
import struct
from collections.abc import Callable
from pathlib import Path

from fixture.files import check_result, get_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster

XATTR_NAME = "security.capability"
# cap_net_raw=ep
XATTR_VALUE = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)
CALLS: dict[str, Callable[[str], object]] = {
    "touch": os.utime,
    "link": lambda path: os.link(path, f"{path}.backup"),
    "chown": lambda path: os.chown(path, 1000, 1000),
    "truncate": lambda path: os.truncate(path, 1),
}


def collect_results(root: Path, is_control: bool) -> dict[str, object]:
    """Returns the result of each call, and whether its file still has the capability."""
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    for name in CALLS:
        path = f"{'upper' if is_control else 'lower'}/{name}"
        write_file(path, b"data")
        os.setxattr(path, XATTR_NAME, XATTR_VALUE)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged")
    return {name: (get_result(call, name), XATTR_NAME in os.listxattr(name)) for name, call in CALLS.items()}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    expected, actual = (collect_results(root, is_control) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
