"""Three mounts finish creating files in one directory. Its times must not change afterward.

Usage: directory-time-changes-after-last-write.py LOGMERGE [--control]
With --control, all writers use one mount.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

ROUND_COUNT = 40


def create_files(directory: Path, writer_index: int) -> None:
    for index in range(80):
        (directory / f"{writer_index}-{index}").write_bytes(os.urandom(2048))


def main(binary, work_directory, is_control):
    mounts = start_small_cluster(binary, work_directory).mounts
    writer_mounts = [mounts[0]] * 3 if IS_CONTROL else mounts
    changed_count = 0
    for round_index in range(ROUND_COUNT):
        name = str(round_index)
        (mounts[0] / name).mkdir()
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(create_files, [mount / name for mount in writer_mounts], range(3)))
        directory = mounts[round_index % 3] / name
        first = directory.stat()
        os.listdir(directory)
        time.sleep(0.1)
        second = directory.stat()
        changed_count += (first.st_mtime_ns, first.st_ctime_ns) != (second.st_mtime_ns, second.st_ctime_ns)
    print(
        f"expected: in 0 of {ROUND_COUNT} rounds the directory's times change after every writer has returned"
    )
    print(f"actual: {changed_count}")
    return int(changed_count > 0)


run_scenario(main)
