"""setxattr does not change the ctime, so an incremental backup omits the changed file.

Usage: SCRIPT LOGMERGE [--control]
--control changes the attribute with removexattr.
"""

import os
import subprocess
import time

from fixture.files import write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster


def run_calls(directory, label, writer_root, reader_root):
    os.mkdir(f"{writer_root}/data")
    write_file(f"{writer_root}/data/file", b"contents")
    os.setxattr(f"{writer_root}/data/file", "user.checksum", b"old")
    time.sleep(1.1)
    backup = [
        "tar",
        "--xattrs",
        "-g",
        f"{directory}/{label}.snar",
        "-cvf",
        f"{directory}/{label}.tar",
        "-C",
        reader_root,
        "data",
    ]
    subprocess.run(backup, check=True, capture_output=True)
    old_ctime = os.stat(f"{reader_root}/data/file").st_ctime_ns
    time.sleep(1.1)
    if IS_CONTROL:
        os.removexattr(f"{writer_root}/data/file", "user.checksum")
    else:
        os.setxattr(f"{writer_root}/data/file", "user.checksum", b"new")
    return {
        "ctime changed": [
            os.stat(f"{root}/data/file").st_ctime_ns != old_ctime for root in (writer_root, reader_root)
        ],
        "incremental tar": subprocess.run(backup, check=True, capture_output=True, text=True).stdout.split(),
    }


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    expected = run_calls(directory, "host", directory, directory)
    actual = run_calls(directory, "logmerge", mount_a, mount_b)
    print(f"expected: {expected}\nactual:   {actual}")
    return int(expected != actual)


run_scenario(main)
