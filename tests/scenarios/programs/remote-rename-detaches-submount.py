"""Another node's rename of a directory silently unmounts what is mounted below it, if a lookup of the old name races.

Usage: remote-rename-detaches-submount.py BINARY [--control]
No fault is injected. The control looks up the old name only after the rename has returned.
"""

import multiprocessing
import os
import subprocess
import time
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

RENAME_COUNT = 300


def poll_paths(paths: list[Path]) -> None:
    while True:
        for path in paths:
            path.exists()
        time.sleep(0.001)


def find_detaching_rename(local_directory: Path, remote_directory: Path) -> int | None:
    """Return the number of the rename after which the submount is gone."""
    names = ["run-a", "run-b"]
    (local_directory / names[0] / "scratch").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", local_directory / names[0] / "scratch"], check=True)
    (local_directory / names[0] / "scratch" / "result").write_text("only copy")
    job_directory = os.open(local_directory / names[0], os.O_RDONLY)
    poller = multiprocessing.Process(
        target=poll_paths, args=[[local_directory / name for name in names]], daemon=True
    )
    if not IS_CONTROL:
        poller.start()
    for rename_number in range(1, RENAME_COUNT + 1):
        time.sleep(0.02)
        os.rename(remote_directory / names[0], remote_directory / names[1])
        (local_directory / names[0]).exists()
        names.reverse()
        if not os.access("scratch/result", os.F_OK, dir_fd=job_directory):
            break
    else:
        rename_number = None
    if poller.is_alive():
        poller.kill()
    print(f"in mountinfo: {f'{local_directory}/run-' in Path('/proc/self/mountinfo').read_text()}")
    return rename_number


def main(binary, work_directory, is_control):
    expected = find_detaching_rename(work_directory, work_directory)
    actual = find_detaching_rename(*start_small_cluster(binary, work_directory, 2).mounts)
    print(f"number of the rename that detached the tmpfs: expected (local disk)={expected} actual={actual}")
    return int(expected != actual)


run_scenario(main)
