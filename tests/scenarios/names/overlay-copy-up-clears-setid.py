"""With an overlayfs upper directory on a mount, a copy-up clears the file's set-id bits.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the files start in the upper directory. The same calls run on the host's file system for the expected results.
"""

import os
from collections.abc import Callable
from pathlib import Path

from fixture.files import check_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster

CALLS: dict[str, Callable[[str], object]] = {
    "touch": os.utime,
    "link": lambda path: os.link(path, f"{path}.backup"),
    "open": lambda path: os.close(os.open(path, os.O_WRONLY)),
}


def collect_modes(root: Path, is_control: bool) -> dict[str, str]:
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    for name in CALLS:
        path = f"{'upper' if is_control else 'lower'}/{name}"
        write_file(path, b"data")
        os.chmod(path, 0o6755)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    for name, call in CALLS.items():
        call(f"merged/{name}")
    return {name: oct(os.stat(f"merged/{name}").st_mode & 0o7777) for name in CALLS}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    expected, actual = (collect_modes(root, is_control) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
