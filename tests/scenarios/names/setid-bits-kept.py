"""Calls that clear the setuid or setgid bit on ext4 and keep it on logmerge.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
--control runs the neighbouring calls. The same calls run on the host's file system for the expected results.
"""

import ctypes
import os

from fixture.files import check_result, libc, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

USER_ID, FALLOC_FL_KEEP_SIZE = 47001, 1


def allocate_range(path, mode):
    check_result(libc.fallocate(os.open(path, os.O_WRONLY), mode, ctypes.c_long(0), ctypes.c_long(4096)))


def append_byte(path):
    os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b"x")


# Name: (the mode of root's file, the caller, the call).
CASES = {
    "fallocate(KEEP_SIZE)": (0o4777, USER_ID, lambda path: allocate_range(path, FALLOC_FL_KEEP_SIZE)),
    "chown(-1, -1)": (0o4777, 0, lambda path: os.chown(path, -1, -1)),
    "write to 2666": (0o2666, USER_ID, append_byte),
    "truncate of 2666": (0o2666, USER_ID, lambda path: os.truncate(path, 1)),
}
CONTROL_CASES = {
    "write": (0o4777, USER_ID, append_byte),
    "fallocate(0)": (0o4777, USER_ID, lambda path: allocate_range(path, 0)),
    "chown(0, 0)": (0o4777, 0, lambda path: os.chown(path, 0, 0)),
    "write to 2777": (0o2777, USER_ID, append_byte),
}


def run_calls(root):
    modes = {}
    for name, (mode, uid, call) in (CONTROL_CASES if IS_CONTROL else CASES).items():
        path = f"{root}/{name}"
        write_file(path, b"data")
        os.chmod(path, mode)
        start_child(lambda: call(path), uid)()
        modes[name] = f"{os.stat(path).st_mode & 0o7777:o}"
    return modes


def main(binary, directory, is_control):
    (mount,) = start_cluster(directory, 1)
    expected, actual = run_calls(directory), run_calls(mount)
    print(f"expected: {expected}\nactual:   {actual}")
    return int(expected != actual)


run_scenario(main)
