"""fallocate by root clears the setuid bit of a file that has capabilities.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the file is on the local file system.
"""

import os
import struct

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def run_test(binary, directory, is_control):
    [root] = start_cluster(directory, 1)
    path = f"{directory if is_control else root}/program"
    modes = []
    for change in (lambda file: os.write(file, b"x"), lambda file: os.posix_fallocate(file, 0, 10)):
        write_file(path, b"old")
        os.chmod(path, 0o4755)
        os.setxattr(path, "security.capability", struct.pack("<5I", 0x2000000, 1, 0, 0, 0))
        change(os.open(path, os.O_WRONLY))
        modes.append(oct(os.stat(path).st_mode & 0o7777))
    print(f"expected: 0o4755 after write and after fallocate\nactual:   {modes}")
    return modes != ["0o4755"] * 2


run_scenario(run_test, timeout=90)
