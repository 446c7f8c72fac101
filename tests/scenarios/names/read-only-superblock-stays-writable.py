"""A read-only mount's superblock stays `rw` after a remote exchange of two mount points, if a removed file is open.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the open file is not removed.
"""

import os
import subprocess

from fixture.files import get_result, rename_with_flags, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster, start_mount
from fixture.processes import require, run_command, wait_until

RENAME_EXCHANGE = 2


def read_superblock_mode(mount_point):
    command = ["findmnt", "--noheadings", "--output", "FS-OPTIONS", "--mountpoint", mount_point]
    return subprocess.check_output(command, text=True).split(",")[0]


def run_test(binary, directory, is_control):
    (remote,) = start_cluster(directory, 1)
    local = start_mount(directory, "read-only", ["--read-only"])
    for name in ("first", "second"):
        os.mkdir(f"{remote}/{name}")
        run_command("mount", "-t", "tmpfs", "tmpfs", f"{local}/{name}")
    write_synced_file(f"{remote}/file", b"data")
    descriptor = os.open(f"{local}/file", os.O_RDONLY)
    if not is_control:
        os.unlink(f"{remote}/file")
        require(os.fstat(descriptor).st_nlink == 0, "the open file still has a link")
    rename_with_flags(f"{remote}/first", f"{remote}/second", RENAME_EXCHANGE)
    wait_until(lambda: read_superblock_mode(local) == "ro", 5)
    expected = ("ro", "EROFS")
    actual = (read_superblock_mode(local), get_result(os.mkdir, f"{local}/directory"))
    print(f"expected (the superblock, a mkdir): {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
