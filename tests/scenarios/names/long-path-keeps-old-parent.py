"""After another mount moves a working directory to a path over PATH_MAX, `..` is still the old parent.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
--control uses a path of 3,500 bytes instead of 4,500.
"""

import os
import time

from fixture.files import read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    os.makedirs(f"{mount_a}/old/job")
    write_file(f"{mount_a}/old/name", b"old parent")
    os.chdir(mount_a)
    for _ in range(14 if IS_CONTROL else 18):
        os.mkdir("d" * 249)
        os.chdir("d" * 249)
    write_file("name", b"new parent")
    new_parent = os.open(".", os.O_DIRECTORY)
    os.chdir(f"{mount_b}/old/job")
    os.rename(f"{mount_a}/old/job", "job", dst_dir_fd=new_parent)
    time.sleep(12)
    actual = try_call(read_file, "../name")
    print(f"expected (../name, 12 s after the rename): {b'new parent'}\nactual: {actual}")
    return int(actual != b"new parent")


run_scenario(main)
