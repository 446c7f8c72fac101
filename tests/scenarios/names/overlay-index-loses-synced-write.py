"""With index=on,metacopy=on and a lower layer on logmerge, an open of one hard link undoes a synced write through the other.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--tmpfs] [--no-metacopy]
The overlay is mounted a second time on a node with a cold cache. --control looks the lower file up first.
--tmpfs has the layers on tmpfs. With --no-metacopy (only index=on), flock, st_ino and st_nlink are still wrong.
"""

import os
import sys

from fixture.files import read_file, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command, run_shell


def overwrite_start(path):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"new")
    os.fsync(descriptor)
    os.close(descriptor)


def run_test(binary, directory, is_control):
    roots = [directory] * 2 if "--tmpfs" in sys.argv else start_small_cluster(binary, directory, 2).mounts
    merged = directory / "merged"

    def mount_overlay(root):
        options = f"lowerdir={root}/lower,upperdir={directory}/upper,workdir={directory}/work,index=on"
        options += "" if "--no-metacopy" in sys.argv else ",metacopy=on"
        run_command("mount", "--mkdir", "-t", "overlay", "-o", options, "overlay", merged)

    for path in (roots[0] / "lower", directory / "upper", directory / "work"):
        path.mkdir()
    write_file(roots[0] / "lower/first", b"old")
    os.link(roots[0] / "lower/first", roots[0] / "lower/second")
    mount_overlay(roots[0])
    os.chmod(merged / "first", 0o600)
    run_command("umount", merged)
    if is_control:
        os.stat(roots[1] / "lower/first")
    mount_overlay(roots[1])
    first, second = merged / "first", merged / "second"
    actual = {
        "is_same_file": try_call(os.path.samefile, first, second),
        "second_flock_status": run_shell(f"flock {first} flock -n {second} true")[0],
        "write": try_call(overwrite_start, first),
        "second": try_call(read_file, second),
        "open_for_append": try_call(lambda: os.close(os.open(second, os.O_WRONLY | os.O_APPEND))),
        "first": try_call(read_file, first),
        "upper": read_file(directory / "upper/first"),
    }
    expected = dict(zip(actual, [True, 1, "ok", b"new", "ok", b"new", b"new"]))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60, uses_tmpfs=True)
