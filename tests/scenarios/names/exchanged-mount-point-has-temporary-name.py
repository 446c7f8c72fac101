"""During a remote RENAME_EXCHANGE of two mount points, getcwd succeeds with a 256-byte name that never existed.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--read-only | --remount]
With --control the directories are not mount points.
"""

import collections
import os
import subprocess
import sys
import time

from fixture.files import rename_with_flags, try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster, start_mount
from fixture.processes import require, run_command, start_child, wait_until


def is_read_only(mount_point):
    command = ["findmnt", "--noheadings", "--output", "VFS-OPTIONS,FS-OPTIONS", "--mountpoint", mount_point]
    return [options[:3] for options in subprocess.check_output(command, text=True).split()] == ["ro,", "ro,"]


def run_test(binary, directory, is_control):
    local, remote = start_cluster(directory)
    if "--read-only" in sys.argv:
        local = start_mount(directory, "read-only", ["--read-only"])
    for name in ("first", "second"):
        os.makedirs(f"{remote}/{name}")
        if not is_control:
            run_command("mount", "-t", "tmpfs", "tmpfs", f"{local}/{name}")
    if "--remount" in sys.argv:
        run_command("mount", "--internal-only", "--options", "remount,ro", local)
    os.chdir(f"{local}/first")
    deadline = time.monotonic() + 5

    def count_names():
        counts = collections.Counter()
        while time.monotonic() < deadline:
            counts[os.path.basename(try_call(os.getcwd))[:20]] += 1
            time.sleep(0.0005)
        return counts

    get_counts = start_child(count_names)
    while time.monotonic() < deadline:
        rename_with_flags(f"{remote}/first", f"{remote}/second", 2)
    counts = get_counts()
    if "--read-only" in sys.argv:
        require(wait_until(lambda: is_read_only(local), 30), "the mount or its superblock stays writable")
    print(f"expected: first, second or the documented ENOENT\nactual:   {dict(counts)}")
    return bool(set(counts) - {"first", "second", "ENOENT"})


run_scenario(run_test, timeout=90)
