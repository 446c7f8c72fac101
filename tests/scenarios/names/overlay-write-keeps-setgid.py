"""On overlayfs, setgid without group execute permission survives a write by a user outside the file's group.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the group may execute the file. The same calls run on the host's file system for the expected result.
"""

import os
from pathlib import Path

from fixture.files import check_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child


def get_mode_after_write(root: Path, mode: int) -> str:
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    write_file("merged/file", b"data")
    os.chmod("merged/file", mode)
    start_child(lambda: os.write(os.open("merged/file", os.O_WRONLY), b"new"), uid=1000)()
    return oct(os.stat("merged/file").st_mode & 0o7777)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    mode = 0o2777 if is_control else 0o2767
    expected, actual = (get_mode_after_write(root, mode) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=50)
