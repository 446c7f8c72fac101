"""On overlayfs with metacopy=on, fstat and fchmod of an open file fail after its removal, if its data was never copied.

Usage: SCRIPT LOGMERGE_BINARY [--control]
An earlier overlay mount, on another node, has changed the file's mode. With --control that mount was on the same node.
"""

import os
import time
from pathlib import Path

from fixture.files import check_result, libc, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def mount_overlay(root: str) -> None:
    os.chdir(root)
    options = b"lowerdir=lower,upperdir=upper,workdir=work,metacopy=on"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = start_cluster(directory)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(f"{local}/{name}")
    write_file(f"{local}/lower/file", b"old")
    mount_overlay(local if is_control else remote)
    os.chmod("merged/file", 0o600)
    check_result(libc.umount(b"merged"))
    mount_overlay(local)
    reader = os.open("merged/file", os.O_RDONLY)
    os.unlink("merged/file")
    time.sleep(0.5)
    actual = [try_call(lambda: os.fstat(reader).st_size), try_call(os.fchmod, reader, 0o640)]
    print(f"expected: [3, 'ok']\nactual:   {actual!r}")
    return actual != [3, "ok"]


run_scenario(run_test, timeout=50, uses_tmpfs=True)
